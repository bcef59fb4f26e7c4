package secondcrash

import (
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

// estimateCounts returns enough variables for a restart that repeats recorded twice. An evaluation that needs more is repeated.
func estimateCounts(recorded *trace.Trace) variableCounts {
	const reservedStepCount, reservedLossCount = 256, 2048
	counts := variableCounts{reservedStepCount, reservedLossCount}
	for index := range recorded.Calls {
		counts.steps, counts.losses = counts.steps+2, counts.losses+2*(1+len(recorded.Calls[index].Data)/trace.PageSize)
	}
	return counts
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

// appendVariables returns base with two more servers, whose micro-operations are the variables. The nodes and the
// events of base keep their indexes.
func appendVariables(base *persistence.Graph, counts variableCounts) (*persistence.Graph, variables, error) {
	const path = "/variables"
	t, lossServer := *base.Trace, int32(len(base.Trace.Servers))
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
	return extended, variables{counts, persistence.Node(base.GetNodeCount())}, err
}
