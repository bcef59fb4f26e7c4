package persistence

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/trace"
)

// The limits of a graph.
const (
	MaxNodeCount = 1 << 24
	// MaxEdgeCount limits the edges, and separately the entries of the reachability index.
	MaxEdgeCount = 1 << 27
)

// Build returns the graph of a trace whose indexes are in range, as trace.Trace.Validate checks.
// The graph shares payload memory with t.
func Build(t *trace.Trace) (*Graph, error) {
	order, err := trace.BuildOrder(t)
	if err != nil {
		return nil, err
	}
	serverModels := make([]*model, len(t.Servers))
	for index, server := range t.Servers {
		if serverModels[index], err = findModel(server.Model); err != nil {
			return nil, fmt.Errorf("server %q: %w", server.Name, err)
		}
	}
	s, err := splitAndOrder(t, order, serverModels)
	if err != nil {
		return nil, err
	}
	if err := s.graph.indexReachability(); err != nil {
		return nil, err
	}
	return s.graph, nil
}

// splitAndOrder returns the splitter whose graph has all nodes and edges. See reuse.go for the second pass.
func splitAndOrder(t *trace.Trace, order *trace.Order, models []*model) (*splitter, error) {
	runPass := func(reuses []reuse) (*splitter, error) {
		s, err := splitCalls(&Graph{Trace: t, Order: order}, models, reuses)
		if err != nil {
			return nil, err
		}
		return s, addEdges(s.graph, models, s.operations)
	}
	s, err := runPass(nil)
	if err != nil || t.IsVersion1 {
		return s, err
	}
	if reuses := s.planReuses(); len(reuses) > 0 {
		return runPass(reuses)
	}
	return s, nil
}
