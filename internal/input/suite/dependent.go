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

func drawDataStart(random *rand.Rand) workloadStart {
	script, opening := formatDataSetup(dataStarts[0], random)
	return workloadStart{script, opening, dataStarts[0]}
}

func drawNameStart(random *rand.Rand) workloadStart {
	return workloadStart{script: formatNameSetup(random), state: chainState{nameState: newNameState(&plainNames), offersParents: true}}
}

// newDependentFamily returns count random sequences of calls on related objects. With a racerCount of 1, every third one is
// spread over two ranks. With 2, it ends in concurrent calls of two ranks.
func newDependentFamily(name string, count int, drawStart func(*rand.Rand) workloadStart, racerCount int) Family {
	return Family{Name: name, Count: count, build: func(_ int, random *rand.Rand) Workload {
		start := drawStart(random)
		if racerCount == 2 {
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
