package workload

import (
	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/trace"
)

// maximumFrameCount limits the frames of a site, so that a deep recursion gives few distinct sites.
const maximumFrameCount = 16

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
