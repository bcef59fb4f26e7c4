package suite

import "math/rand/v2"

// newAlternationFamily returns count random sequences whose calls are spread over two ranks, with a barrier
// after each. What a client has cached is then out of date without any race.
func newAlternationFamily(name string, count int) Family {
	return Family{Name: name, Count: count, RangeLength: 24, build: func(index int, random *rand.Rand) Workload {
		start := newDataStart(drawSetupStyle(random))
		if index%2 == 1 {
			start = workloadStart{script: formatNameSetup(drawSetupStyle(random)), state: chainState{nameState: newNameState(&plainNames)}}
		}
		return Workload{Script: start.formatAlternation(drawStatements(start.state, 4+random.IntN(7), random), random)}
	}}
}
