package workload

import (
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
)

// maximumFrameCount limits the frames of a site, so that a deep recursion gives few distinct sites.
const maximumFrameCount = 16

// currentSiteKey is that of a thread's *currentSite, if it has one.
const currentSiteKey = "site"

// currentSite is the site of the latest call. With isFixed it comes from a callLog, and the thread has no call stack.
type currentSite struct {
	site    trace.Site
	isFixed bool
}

// getCallSite returns the site of the call that thread is making.
func getCallSite(thread *starlark.Thread) trace.Site {
	current, isTracked := thread.Local(currentSiteKey).(*currentSite)
	if !isTracked {
		return getSiteWithCallers(thread)
	}
	if !current.isFixed {
		current.site = getSiteWithCallers(thread)
	}
	return current.site
}

// getSiteWithCallers returns the innermost script line of thread, with the script lines that called it.
func getSiteWithCallers(thread *starlark.Thread) trace.Site {
	frames := make([]trace.Site, 0, maximumFrameCount)
	for depth := 0; depth < thread.CallStackDepth() && len(frames) < maximumFrameCount; depth++ {
		if frame := thread.CallFrame(depth); frame.Pos.Line > 0 {
			frames = append(frames, trace.Site{Function: frame.Name, File: frame.Pos.Filename(), Line: int(frame.Pos.Line)})
		}
	}
	if len(frames) == 0 {
		return trace.Site{}
	}
	site := frames[0]
	site.Callers = trace.EncodeCallers(frames[1:])
	return site
}
