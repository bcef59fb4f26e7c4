package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// leafCollector merges the paths of one task, or of the indexes of one ForEach, by their errors.
type leafCollector struct {
	keys   branch.Interner[leafKey]
	leaves []Leaf
	// paths holds the current function's paths by leaf index, and unions those of earlier functions.
	paths  branch.PathUnions[int]
	unions [][]guard.Guard
}

type leafKey struct {
	failure task.Failure
	limit   task.LimitError
}

func newLeafKey(leaf Leaf, separatesMessages bool) (key leafKey) {
	failure := leaf.Failure
	if failure == nil {
		return leafKey{limit: *leaf.Limit}
	}
	key.failure = task.Failure{Layer: failure.Layer, Damage: failure.Damage, File: failure.File, Site: failure.Site}
	if separatesMessages {
		key.failure.Message = numbered.GetShape(failure.Message)
	}
	return key
}

// addPath records that the runs on path end as leaf describes. Unless separatesMessages is set,
// failures that differ only in their text form one leaf, which keeps the first text.
func (c *leafCollector) addPath(table *guard.Table, runIndex int, path branch.Path, leaf Leaf, separatesMessages bool) {
	index := int(c.keys.InternValue(newLeafKey(leaf, separatesMessages)))
	if index == len(c.leaves) {
		c.leaves, c.unions = append(c.leaves, leaf), slices.Grow(c.unions, 1)[:index+1]
		c.unions[index] = c.unions[index][:0]
	}
	c.paths.Add(table, index, runIndex, path)
}

// endFunction closes the paths of one function. Those of different functions are not disjoint
// neighbors, so simplifying their union would gain nothing.
func (c *leafCollector) endFunction(table *guard.Table) {
	c.paths.Drain(table, func(index int, union guard.Guard) { c.unions[index] = append(c.unions[index], union) })
}

// takeLeaves returns the leaves, which are valid until the next addPath, and empties the collector.
func (c *leafCollector) takeLeaves(table *guard.Table) []Leaf {
	if len(c.leaves) == 0 {
		return nil
	}
	c.endFunction(table)
	leaves := c.leaves
	for index := range leaves {
		leaves[index].Guard = table.Or(c.unions[index]...)
	}
	c.keys.Clear()
	c.leaves, c.unions = leaves[:0], c.unions[:0]
	return leaves
}

// samplesPerPhase is the number of paths that a pathSampler keeps.
const samplesPerPhase = 2

// pathSampler keeps the paths of the latest runs whose ordinals are powers of 3, which are spread
// over a phase of any length and fall on different branches of its tasks.
type pathSampler struct {
	runCount, nextOrdinal int64
	samples               []guard.Guard
}

// countRun reports whether the run that has just ended is to be sampled.
func (s *pathSampler) countRun() bool {
	s.runCount++
	return s.runCount >= s.nextOrdinal
}

func (s *pathSampler) addSample(path guard.Guard) {
	s.samples, s.nextOrdinal = append(s.samples, path), 3*s.runCount
}

// appendSamples appends the current phase's samples to paths, and starts the next phase.
func (s *pathSampler) appendSamples(paths []guard.Guard) []guard.Guard {
	paths = append(paths, s.samples[max(0, len(s.samples)-samplesPerPhase):]...)
	*s = pathSampler{}
	return paths
}
