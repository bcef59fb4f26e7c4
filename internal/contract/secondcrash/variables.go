package secondcrash

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/heap"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// variableCounts are the numbers of the nodes that describe a second crash.
type variableCounts struct{ steps, losses int }

func (c variableCounts) exceedsCounts(limits variableCounts) bool {
	return c.steps > limits.steps || c.losses > limits.losses
}

// estimateCounts returns enough variables for a restart that repeats twice the share of recorded that ranks have, or all if
// that is empty. An evaluation that needs more is repeated.
func estimateCounts(recorded *trace.Trace, ranks []int) variableCounts {
	const spareStepCount, spareLossCount = 256, 2048
	pageCount, rankCount := 0, len(recorded.Processes)-len(recorded.Servers)
	for index := range recorded.Calls {
		pageCount += 1 + len(recorded.Calls[index].Data)/trace.PageSize
	}
	getShare := func(count int) int { return 2 * count * cmp.Or(len(ranks), rankCount) / max(1, rankCount) }
	return variableCounts{spareStepCount + getShare(len(recorded.Calls)), spareLossCount + getShare(pageCount)}
}

// variables are the nodes that follow those of the first crash: one event, the losses, and then an event and a node per step.
type variables struct {
	variableCounts
	// first is the number of nodes of the first crash.
	first persistence.Node
}

func (v variables) getLossNode(index int) persistence.Node {
	return v.first + 1 + persistence.Node(index)
}

// getStepNode returns a node that implies those of all lower indexes.
func (v variables) getStepNode(index int) persistence.Node {
	return v.getLossNode(v.losses) + 1 + 2*persistence.Node(index)
}

// appendVariables returns the graph of base with two more servers, whose micro-operations are the variables. The nodes and the
// events of base keep their indexes.
func appendVariables(base *trace.Trace, counts variableCounts) (*persistence.Graph, variables, error) {
	const path = "/variables"
	t, lossServer := *base, int32(len(base.Servers))
	added := []trace.Server{
		{Name: "second-crash-losses", Model: "unordered", SectorSize: trace.MinSectorSize},
		{Name: "second-crash-steps", Model: "ext4-journal", SectorSize: trace.MinSectorSize},
	}
	t.Servers = slices.Concat(t.Servers, added)
	t.Processes = slices.Insert(slices.Clone(t.Processes), int(lossServer), added[0].Name, added[1].Name)
	t.Setup, t.Events = slices.Clip(t.Setup), slices.Clone(t.Events)
	for index := range t.Events {
		if event := &t.Events[index]; event.Process >= lossServer {
			event.Process += int32(len(added))
		}
	}
	newEvent := func(op trace.Op, server int32, offset int, data []byte) trace.Event {
		return trace.Event{
			Op: op, Process: server, Call: trace.None, Site: trace.None, Path: path, Offset: int64(offset), Data: data,
		}
	}
	sectors := heap.GetZeros(counts.losses * trace.MinSectorSize)
	for _, server := range []int32{lossServer, lossServer + 1} {
		t.Setup = append(t.Setup, newEvent(trace.Create, server, 0, nil), newEvent(trace.Truncate, server, len(sectors), nil))
	}
	t.Events = append(t.Events, newEvent(trace.Write, lossServer, 0, sectors))
	for range counts.steps {
		t.Events = append(t.Events, newEvent(trace.Write, lossServer+1, 0, sectors[:1]))
	}
	extended, err := persistence.Build(&t)
	if err != nil {
		return nil, variables{}, err
	}
	return extended, variables{counts, extended.GetEventNode(int32(len(base.Events)))}, nil
}
