package branch

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

func (d decision) isOpen() bool { return d.current+1 < d.end }

// HasRemainingPaths reports whether ExplorePaths would continue after the finished run.
func (e *Engine) HasRemainingPaths() bool {
	return slices.ContainsFunc(e.decisions[e.base:], decision.isOpen)
}

// OpenPaths are paths that have not run yet, and leave the finished run at a depth from FirstDepth to before EndDepth.
type OpenPaths struct {
	Guard                guard.Guard
	FirstDepth, EndDepth int
	// BranchCount is a lower bound of their number.
	BranchCount int
}

// ListOpenPaths partitions the OpenPaths of the depths from first to before end into at most count ranges of depths.
func (e *Engine) ListOpenPaths(first, end, count int) (classes []OpenPaths) {
	var depths []int
	for depth := first; depth < end; depth++ {
		if e.decisions[e.base+depth].isOpen() {
			depths = append(depths, depth)
		}
	}
	for chunk := range slices.Chunk(depths, max(0, len(depths)-1)/count+1) {
		paths := OpenPaths{FirstDepth: chunk[0], EndDepth: chunk[len(chunk)-1] + 1}
		for _, d := range e.decisions[e.base+paths.FirstDepth : e.base+paths.EndDepth] {
			paths.BranchCount += d.end - d.current - 1
		}
		paths.Guard = e.describeOpenPaths(paths.FirstDepth, paths.EndDepth)
		classes = append(classes, paths)
	}
	return classes
}

// AbandonPaths skips the paths that have not run yet and share the finished run's first depth
// decisions, and returns their guard.
func (e *Engine) AbandonPaths(depth int) guard.Guard {
	depth = min(depth, len(e.decisions)-e.base)
	remaining := e.describeOpenPaths(depth, len(e.decisions)-e.base)
	for len(e.decisions) > e.base+depth {
		e.popDecision()
	}
	e.position = len(e.decisions)
	return remaining
}

// describeOpenPaths returns the guard of the later paths that leave the finished run at a depth from first to before end.
func (e *Engine) describeOpenPaths(first, end int) guard.Guard {
	remaining := guard.False
	for decisions := e.decisions[e.base+first : e.base+end]; len(decisions) > 0; {
		// Below decisions that are still at their first alternatives, only a part of that one path has
		// run. One conjunction drops the literals that others imply, which keeps the tally cheap.
		var firstChoices []guard.Guard
		for ; len(decisions) > 0; decisions = decisions[:len(decisions)-1] {
			d := &decisions[len(decisions)-1]
			if d.current > d.first {
				break
			}
			firstChoices = append(firstChoices, d.condition)
		}
		if len(firstChoices) > 0 {
			remaining = e.Table.Or(e.Table.And(firstChoices...).Not(), remaining)
		} else {
			d := &decisions[len(decisions)-1]
			parts := []guard.Guard{e.Table.And(d.condition, remaining)}
			for _, index := range e.alternatives[d.current+1 : d.end] {
				parts = append(parts, d.partition.guards[index])
			}
			remaining, decisions = e.Table.Or(parts...), decisions[:len(decisions)-1]
		}
		remaining = e.Table.Simplify(remaining)
	}
	var prefix []guard.Guard
	for _, d := range e.decisions[e.base : e.base+first] {
		prefix = append(prefix, d.condition)
	}
	return e.Table.And(e.Table.And(prefix...), remaining)
}
