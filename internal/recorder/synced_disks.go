package recorder

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// BuildSyncedDisks implements record.BuildSyncedDisks.
func BuildSyncedDisks(servers []Server, events []trace.Event) ([]disk.Disk, error) {
	t := &Trace{Servers: servers, Events: slices.Clone(events)}
	for _, server := range servers {
		t.Processes = append(t.Processes, server.Name)
	}
	slices.SortStableFunc(t.Events, func(first, second trace.Event) int { return cmp.Compare(first.Process, second.Process) })
	graph, err := persistence.Build(t)
	if err != nil {
		return nil, err
	}
	state := graph.NewSet()
	for node := range persistence.Node(graph.GetNodeCount()) {
		if !graph.IsPersist(node) {
			state.Add(node)
		}
	}
	graph.CloseDownward(state)
	return image.NewBuilder(graph).Build(state).GetDisks(), nil
}
