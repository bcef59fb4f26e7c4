package faults

import (
	"bytes"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
)

// Linux marks the pages of a failed writeback as clean. A later sync then succeeds without them, and after their eviction a
// read returns the earlier content.

// ListDroppingWrites returns the writes that give the dirty pages of a failed sync their durable content again. The server has
// made the calls in prefix, and then those in pending, of which the sync is the last. A journal of data has no such pages.
func ListDroppingWrites(prefix *trace.Trace, server int, pending []trace.Event) (writes []trace.Event, err error) {
	projected, _, _ := projectServer(prefix, server)
	for _, event := range pending {
		projected.Events = append(projected.Events, projectEvent(event))
	}
	history, err := newServerHistory(projected)
	if err != nil {
		return nil, err
	}
	g, executed := history.graph, history.graph.NewPersistSet()
	isMetadata := func(node persistence.Node) bool {
		return slices.ContainsFunc(g.GetEffects(node), func(effect persistence.Effect) bool { return effect.Kind != persistence.SetSector })
	}
	var dirty []persistence.Node
	for node := range executed.GetNodes() {
		if int(g.GetForcingEvent(node)) == len(projected.Events)-1 && !isMetadata(node) {
			dirty = append(dirty, node)
		}
	}
	durable := history.loseNodes(executed, dirty)
	for node := range executed.GetNodes() {
		if !durable.Contains(node) && isMetadata(node) {
			return nil, nil
		}
	}
	cached, dropped := history.builder.Build(executed), history.builder.Build(durable).GetDisks()[0]
	for _, event := range cached.AppendSetup(nil, 0, nil) {
		if event.Op == trace.Truncate { // Each file with content has one, to its size.
			before, after := make([]byte, trace.PageSize), make([]byte, trace.PageSize)
			for _, offset := range listDirtyPages(g, dirty) {
				length, _ := cached.GetDisks()[0].ReadAt(event.Path, before, offset)
				if _, _ = dropped.ReadAt(event.Path, after, offset); !bytes.Equal(before[:length], after[:length]) {
					writes = append(writes, trace.Event{Op: trace.Write, Path: event.Path, Offset: offset, Data: bytes.Clone(after[:length])})
				}
			}
		}
	}
	return writes, nil
}

func listDirtyPages(g *persistence.Graph, dirty []persistence.Node) (offsets []int64) {
	for _, node := range dirty {
		for _, effect := range g.GetEffects(node) {
			offsets = append(offsets, effect.Offset-effect.Offset%trace.PageSize)
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}
