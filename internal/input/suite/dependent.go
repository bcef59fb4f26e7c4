package suite

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A fault acts on what earlier calls have left in memory, such as unsynced changes and locks, and shows in a later or a
// concurrent call on the same object. The families of this file draw such calls.

// workloadStart is a script without its function run, the first statements of that, and the state after them.
type workloadStart struct {
	script  string
	opening []string
	state   state
}

func newDataStart(style setupStyle) workloadStart {
	script, opening := formatDataSetup(dataStarts[0], style)
	return workloadStart{script, opening, dataStarts[0]}
}

func newNameStart(style setupStyle) workloadStart {
	return workloadStart{script: formatNameSetup(style), state: chainState{nameState: newNameState(&plainNames), offersParents: true}}
}

// drawFaultSetupStyle mostly returns a setup with few requests and servers, because each execution with a fault repeats it.
func drawFaultSetupStyle(random *rand.Rand) setupStyle {
	const usualStylePeriod = 8
	if random.IntN(usualStylePeriod) == 0 {
		return drawSetupStyle(random)
	}
	return setupStyle{"pass", formatLayout(1+random.IntN(2), 4096), "stripe_count = 2, stripe_size = 4096", 100}
}

// newDependentFamily returns count random sequences of calls on related objects. Each ends in a race of two ranks, or else every
// third one is spread over two.
func newDependentFamily(count int, newStart func(setupStyle) workloadStart, hasRace bool) Family {
	return Family{Count: count, build: func(_ int, random *rand.Rand) Workload {
		start := newStart(drawFaultSetupStyle(random))
		if hasRace {
			return Workload{Script: start.formatRace(random)}
		}
		statements := drawStatements(start.state, 2+random.IntN(4), random)
		if random.IntN(3) == 0 {
			return Workload{Script: start.formatAlternation(statements, random)}
		}
		return Workload{Script: start.script + formatFunction("run", "io, rank", append(start.opening, statements...)...)}
	}}
}

// formatAlternation returns a script that runs each of statements on a random one of two ranks, after a barrier.
func (s workloadStart) formatAlternation(statements []string, random *rand.Rand) string {
	for _, statement := range statements {
		s.opening = append(s.opening, "io.barrier()", fmt.Sprintf("if rank == %d: %s", random.IntN(2), statement))
	}
	return "ranks = 2\n" + s.script + formatFunction("run", "io, rank", s.opening...)
}

// formatRace returns a script in which rank 0 makes up to one call, and each of two ranks then one or two with their syncs.
func (s workloadStart) formatRace(random *rand.Rand) string {
	appendStatements := func(rank int, statements []string) {
		for _, statement := range statements {
			s.opening = append(s.opening, fmt.Sprintf("if rank == %d: %s", rank, statement))
		}
	}
	prefix, current := drawCalls(s.state, random.IntN(2), random)
	appendStatements(0, prefix)
	s.opening = append(s.opening, "io.barrier()")
	for rank := range 2 {
		statements := drawStatements(current, drawElement(random, 1, 1, 2), random)
		if chain, isChain := current.(chainState); isChain {
			chain.recentPaths = slices.Concat(chain.recentPaths, quotedPath.FindAllString(statements[0], -1))
			current = chain
		}
		appendStatements(rank, statements)
	}
	return "ranks = 2\n" + s.script + formatFunction("run", "io, rank", s.opening...)
}
