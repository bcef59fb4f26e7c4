package suite

import (
	"fmt"
	"math/rand/v2"
)

// newAlternationFamily returns count random sequences whose calls are spread over two ranks, with a barrier
// after each. What a client has cached is then out of date without any race.
func newAlternationFamily(name string, count int) Family {
	return Family{Name: name, Count: count, RangeLength: 24, build: func(index int, random *rand.Rand) Workload {
		var start state = dataStarts[0]
		script, body := formatDataSetup(dataStarts[0], random)
		if index%2 == 1 {
			start, script, body = chainState{nameState: newNameState(&plainNames)}, formatNameSetup(random), nil
		}
		for _, statement := range drawStatements(start, 4+random.IntN(7), random) {
			body = append(body, "io.barrier()", fmt.Sprintf("if rank == %d: %s", random.IntN(2), statement))
		}
		return Workload{Script: "ranks = 2\n" + script + formatFunction("run", "io, rank", body...)}
	}}
}
