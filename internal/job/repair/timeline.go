package repair

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// scriptCall is a call that the script's run function made itself.
type scriptCall struct {
	*trace.Call
	// index is that of the call in timeline.calls[Rank].
	index  int
	frames []sourcetext.Frame
}

// point is the moment of one rank before its call at index, or after its last call.
type point struct {
	rank  int32
	index int
}

func (c *scriptCall) getStart() point { return point{c.Rank, c.index} }
func (c *scriptCall) getEnd() point   { return point{c.Rank, c.index + 1} }

// timeline relates the calls of one execution to the statements of its script.
type timeline struct {
	trace *trace.Trace
	calls map[int32][]*scriptCall
	// byIndex is parallel to trace.Calls. It has the outermost call for each nested one, and nil for the setup.
	byIndex []*scriptCall
	// epochs holds, for each point of a rank, the number of collective calls before it.
	epochs map[int32][]int
}

func newTimeline(recorded *trace.Trace, source *sourcetext.Script) *timeline {
	t := &timeline{recorded, map[int32][]*scriptCall{}, make([]*scriptCall, len(recorded.Calls)), map[int32][]int{}}
	stacks := map[callSite][]sourcetext.Frame{}
	for index := range recorded.Calls {
		call := &recorded.Calls[index]
		if call.Parent != trace.None {
			t.byIndex[index] = t.byIndex[call.Parent]
		}
		if call.Parent != trace.None || call.Begin == trace.None || call.Site == trace.None {
			continue
		}
		site, position := getCallSite(call), len(t.calls[call.Rank])
		if stacks[site] == nil {
			stacks[site] = source.ResolveStack(recorded.Sites[call.Site], call.Name)
		}
		if position == 0 {
			t.epochs[call.Rank] = []int{0}
		}
		epoch := t.epochs[call.Rank][position]
		if call.Name == "barrier" || call.Name == "checkpoint" {
			epoch++
		}
		t.byIndex[index] = &scriptCall{call, position, stacks[site]}
		t.calls[call.Rank], t.epochs[call.Rank] = append(t.calls[call.Rank], t.byIndex[index]), append(t.epochs[call.Rank], epoch)
	}
	return t
}

// callSite tells the calls of one line apart.
type callSite struct {
	site int32
	name string
}

func getCallSite(call *trace.Call) callSite { return callSite{call.Site, call.Name} }

// findCall returns the script's call that caused operation, or nil.
func (t *timeline) findCall(operation report.Operation) *scriptCall {
	if operation.Event < 0 || int(operation.Event) >= len(t.trace.Events) || t.trace.Events[operation.Event].Call == trace.None {
		return nil
	}
	return t.byIndex[t.trace.Events[operation.Event].Call]
}

func (t *timeline) getEpoch(p point) int { return t.epochs[p.rank][p.index] }

// isOrdered reports whether a is b or precedes it in every schedule.
func (t *timeline) isOrdered(a, b point) bool {
	if a.rank == b.rank {
		return a.index <= b.index
	}
	return t.getEpoch(a) < t.getEpoch(b)
}

// findNextSignal returns the last point after call at which no other rank can know that call has returned:
// the start of the rank's next collective call, or of its next change to a name or to another file.
func (t *timeline) findNextSignal(call *scriptCall) point {
	calls := t.calls[call.Rank]
	for _, next := range calls[call.index+1:] {
		syncName := finding.GetSyncName(next.Call)
		if t.getEpoch(next.getEnd()) > t.getEpoch(call.getEnd()) || syncName == "fsync_dir" || syncName != "" && next.FileID != call.FileID {
			return next.getStart()
		}
	}
	return point{call.Rank, len(calls)}
}

// findExtent returns the consecutive calls around call that are made within statement, which belongs to the
// frame at depth. They span several iterations of an enclosing loop if that loop makes no other call.
func (t *timeline) findExtent(call *scriptCall, depth int, statement sourcetext.Statement) []*scriptCall {
	stack := call.frames[depth:]
	isWithin := func(other *scriptCall) bool {
		frames := other.frames[max(0, len(other.frames)-len(stack)):]
		return frames[0].File == stack[0].File && statement.ContainsLine(frames[0].Line) &&
			slices.EqualFunc(frames[1:], stack[1:], func(a, b sourcetext.Frame) bool { return a.Site == b.Site })
	}
	calls, first, end := t.calls[call.Rank], call.index, call.index+1
	if depth == 0 && !statement.IsLoop() {
		isWithin = func(other *scriptCall) bool {
			return other.Name != call.Name && slices.Contains(other.frames[0].Statements, statement)
		}
	}
	for first > 0 && isWithin(calls[first-1]) {
		first--
	}
	for end < len(calls) && isWithin(calls[end]) {
		end++
	}
	return calls[first:end]
}

// listCallsThrough returns those of calls that share the innermost depth+1 frames of call.
func listCallsThrough(calls []*scriptCall, call *scriptCall, depth int) (matches []*scriptCall) {
	for _, other := range calls {
		if other != nil && other.Name == call.Name && len(other.frames) > depth &&
			other.frames[0].Site == call.frames[0].Site && other.frames[depth].Site == call.frames[depth].Site {
			matches = append(matches, other)
		}
	}
	return matches
}
