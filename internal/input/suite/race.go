package suite

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// raceFrame is the part of a script that surrounds the calls of two racing ranks.
type raceFrame struct {
	script string
	// parameters are passed to the function of each rank. opening defines them, and closing follows the race.
	parameters       string
	opening, closing []string
}

// newRaceFamily returns every pair of a sequence of first and one of second, each on a rank of its own.
// The two ranks are symmetric, so a pair of sequences of one length occurs in one order only.
func newRaceFamily(name string, first, second *sequenceSet, drawFrame func(*rand.Rand) raceFrame) Family {
	family := Family{Name: fmt.Sprintf("%s-race%d%d", name, first.length, second.length), Count: first.count * second.count, RangeLength: 16}
	if first.length == second.length {
		family.Count = first.count * (first.count + 1) / 2
	}
	family.build = func(index int, random *rand.Rand) Workload {
		// Pairs are ordered by the cyclic distance of their indexes, so the mirror images are the last.
		firstIndex, distance, frame := index%first.count, index/first.count, drawFrame(random)
		race := []string{"io.barrier()", fmt.Sprintf("io.attempt([run_first, run_second][rank], %s)", frame.parameters), "io.barrier()"}
		script := "ranks = 2\n" + frame.script +
			formatFunction("run_first", frame.parameters, first.getStatements(firstIndex, random)...) +
			formatFunction("run_second", frame.parameters, second.getStatements((firstIndex+distance)%second.count, random)...) +
			formatFunction("run", "io, rank", slices.Concat(frame.opening, race, frame.closing)...)
		return Workload{Script: script}
	}
	return family
}

func newDataRaceFamily(firstLength, secondLength int) Family {
	start := dataStarts[0]
	return newRaceFamily("data", newSequenceSet(start, firstLength), newSequenceSet(start, secondLength), func(random *rand.Rand) raceFrame {
		script, opening := formatDataSetup(start, drawSetupStyle(random))
		return raceFrame{script, "io, file, other", opening, []string{"io.attempt(io.fsync, file)"}}
	})
}

func newNameRaceFamily(firstLength, secondLength int) Family {
	start := newNameState(&plainNames)
	return newRaceFamily("names", newSequenceSet(start, firstLength), newSequenceSet(start, secondLength), func(random *rand.Rand) raceFrame {
		return raceFrame{script: formatNameSetup(drawSetupStyle(random)), parameters: "io"}
	})
}
