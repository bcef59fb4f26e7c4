package finding

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// side is one node of a cause, as the developer of one layer sees it.
type side struct {
	report.Operation
	// event is nil for the start and the end of the trace.
	event *trace.Event
	// call is nil if no client call caused the event.
	call *trace.Call
	// diskFunction is the server function that made the disk call.
	diskFunction string
	// hasDeclaredCall is whether the target declares its own calls, and declaredSync is then the one that makes call durable.
	hasDeclaredCall bool
	declaredSync    string
}

// ordering is a cause, as the developer of one layer sees it.
type ordering struct {
	layer         task.Layer
	kind          report.OrderingKind
	first, second side
	// isSequenced is whether the first call ended before the second event in every cut, and not only by chance of the schedule.
	isSequenced bool
	// runsRestart is the result of that function. It is set only to format advice.
	runsRestart bool
	// libraryFunction and librarySource are set if the checkpoint library relies on an unsynced call of the
	// program. They name the library's first sync of the kind that this call needs.
	libraryFunction, librarySource string
}

func resolveCause(g *persistence.Graph, layer task.Layer, cause Cause) ordering {
	o := ordering{
		layer:  layer,
		kind:   cause.Kind,
		first:  resolveSide(g, layer, cause.First, "start"),
		second: resolveSide(g, layer, cause.Second, "end"),
	}
	if call := o.first.call; layer == task.Checkpoint && call != nil && call.Parent == trace.None {
		o.libraryFunction, o.librarySource = describeSite(g.Trace, findLibrarySite(g.Trace, GetSyncName(call)))
	}
	if o.first.event == nil || o.second.event == nil {
		o.isSequenced = true
		return o
	}
	end := o.first.Event
	if o.first.call != nil && o.first.call.End != trace.None && layer != task.Filesystem {
		end = o.first.call.End
	}
	o.isSequenced = g.Order.HappensBefore(end, o.second.Event) && (layer != task.Application || !lacksBarrier(g.Trace, o.first.call, o.second.call))
	if o.kind == report.Order && o.isWithinOneCall() {
		o.kind = report.Atomicity // The caller cannot put a sync between two parts of one call.
	}
	return o
}

// findLibrarySite returns the site of the first nested call with the given name, or trace.None.
func findLibrarySite(t *trace.Trace, name string) int32 {
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Parent != trace.None && call.Name == name {
			return call.Site
		}
	}
	return trace.None
}

// isWithinOneCall reports whether both sides belong to one call of the layer.
func (o ordering) isWithinOneCall() bool {
	if o.layer != task.Filesystem && o.first.call != nil {
		return o.first.call == o.second.call
	}
	return o.first.event != nil && o.first.event == o.second.event
}

// resolveSide describes node. boundary names the side if node is NoNode.
func resolveSide(g *persistence.Graph, layer task.Layer, node persistence.Node, boundary string) side {
	if node == NoNode {
		return resolveEvent(g.Trace, layer, trace.None, false, boundary)
	}
	return resolveEvent(g.Trace, layer, g.GetEvent(node), g.IsPersist(node), boundary)
}

// resolveEvent describes the event at index, or one of its micro-operations if isPersist.
func resolveEvent(t *trace.Trace, layer task.Layer, index int32, isPersist bool, boundary string) side {
	if index == trace.None {
		return side{Operation: report.Operation{Call: boundary, Source: boundary + " of the trace", Event: trace.None}}
	}
	s := side{event: &t.Events[index]}
	s.Event = index
	function, source := describeSite(t, s.event.Site)
	if source == "" {
		source = fmt.Sprintf("event %d", s.Event)
	}
	if isPersist {
		s.Server = t.Servers[s.event.Process].Name
		s.DiskCall, s.DiskPath, s.DiskSource, s.diskFunction = s.event.Op.String(), s.event.Path, source, function
	}
	if s.event.Call == trace.None {
		s.Call, s.Path, s.Function, s.Source = s.event.Op.String(), s.event.Path, function, source
		if s.event.Op == trace.Mark {
			s.Path = s.event.Name
		}
		s.describeStructure(t, s.event.Site, s.event.Offset, s.event.Data)
		return s
	}
	s.call = &t.Calls[s.event.Call]
	for layer == task.Application && s.call.Parent != trace.None {
		s.call = &t.Calls[s.call.Parent]
	}
	s.Call, s.Path = s.call.Name, s.call.Path
	s.hasDeclaredCall, s.declaredSync = len(t.System.CallTypes) > 0, t.System.GetSyncName(s.Call)
	s.Function, s.Source = describeSite(t, s.call.Site)
	s.describeStructure(t, s.call.Site, s.call.Offset, s.call.Data)
	return s
}

// describeSite returns the function and the source line of t.Sites[index].
func describeSite(t *trace.Trace, index int32) (function, source string) {
	if index == trace.None {
		return "", ""
	}
	site := t.Sites[index]
	if site.Line == 0 {
		return site.Function, site.File
	}
	return site.Function, fmt.Sprintf("%s:%d", site.File, site.Line)
}

// IsCallOf reports whether call, which is one of t, has the name, the path and the source line of operation.
func IsCallOf(t *trace.Trace, call *trace.Call, operation report.Operation) bool {
	if call.Name != operation.Call || call.Path != operation.Path {
		return false
	}
	_, source := describeSite(t, call.Site)
	return source == operation.Source
}
