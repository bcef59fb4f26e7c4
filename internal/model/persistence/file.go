package persistence

import (
	"fmt"

	"lakemoor.example/crashcut/internal/model/trace"
)

// ReadGraph returns the graph of a trace file.
func ReadGraph(tracePath string) (*Graph, error) { return readGraph(tracePath, trace.ReadFile) }

// ReadGraphWithoutData is like ReadGraph, but the data of effects may have the wrong content. That
// suffices for everything but images.
func ReadGraphWithoutData(tracePath string) (*Graph, error) {
	return readGraph(tracePath, trace.ReadFileWithoutData)
}

func readGraph(tracePath string, readTrace func(path string) (*trace.Trace, error)) (*Graph, error) {
	recorded, err := readTrace(tracePath)
	if err != nil {
		return nil, err
	}
	graph, err := Build(recorded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", tracePath, err)
	}
	return graph, nil
}
