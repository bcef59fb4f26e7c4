package confirm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
)

// testObjects are three directories, of which the first is the root, and two files.
var testObjects = []object{
	{id: 1, serverCount: 2}, {id: 2, serverCount: 2}, {id: 3, recordedServer: 1, serverCount: 2},
	{id: 4, isFile: true, serverCount: 3}, {id: 5, isFile: true, serverCount: 3},
}

func generateChange(random *rand.Rand) change {
	selected := testObjects[random.IntN(len(testObjects))]
	generated := change{
		outcome:     outcome(random.IntN(3)),
		locations:   []location{{object: selected}},
		syncTargets: []syncTarget{{id: selected.id}},
	}
	if other := testObjects[random.IntN(3)]; selected.isFile {
		generated.locations[0].offset = random.IntN(selected.serverCount)
	} else if other != selected && random.IntN(3) == 0 {
		generated.locations = append(generated.locations, location{object: other})
		generated.syncTargets = append(generated.syncTargets, syncTarget{id: other.id})
	}
	return generated
}

func generateProblem(random *rand.Rand) *problem {
	p := &problem{rootID: testObjects[0].id, steps: make([]step, 3+random.IntN(4))}
	for index := range p.steps {
		current := &p.steps[index]
		for earlier := range index {
			if random.IntN(2) == 0 {
				current.predecessors = append(current.predecessors, earlier)
			}
		}
		if current.hasReturned = random.IntN(4) > 0; random.IntN(4) == 0 {
			current.synced = []syncTarget{{id: testObjects[random.IntN(len(testObjects))].id}}
			continue
		}
		for range 1 + random.IntN(2) {
			current.changes = append(current.changes, generateChange(random))
		}
	}
	return p
}

// isSolution simulates one journal per server, with the length of its prefix that must have persisted.
func isSolution(p *problem, candidate solution) bool {
	type server struct {
		isStorage bool
		index     int
	}
	journals, forcedLengths := map[server][]change{}, map[server]int{}
	for position, index := range candidate.order {
		current := p.steps[index]
		if slices.ContainsFunc(
			current.predecessors,
			func(earlier int) bool { return !slices.Contains(candidate.order[:position], earlier) },
		) {
			return false
		}
		for _, c := range current.changes {
			isMove := current.hasReturned && !candidate.sharesServer(c.locations[0], c.locations[len(c.locations)-1])
			for _, at := range c.locations {
				key := server{at.object.isFile, candidate.getServer(at)}
				if journals[key] = append(journals[key], c); c.outcome == persisted || isMove {
					forcedLengths[key] = len(journals[key])
				}
			}
		}
		for key, journal := range journals {
			for length, c := range journal {
				if len(current.synced) > 0 && slices.Contains(c.syncTargets, current.synced[0]) {
					forcedLengths[key] = max(forcedLengths[key], length+1)
				}
			}
		}
	}
	for key, length := range forcedLengths {
		if slices.ContainsFunc(journals[key][:length], func(c change) bool { return c.outcome == lost }) {
			return false
		}
	}
	return len(candidate.order) == len(p.steps)
}

// enumerateSolutions tries every value of testObjects[objectIndex:] with every extension of candidate.order.
func enumerateSolutions(p *problem, candidate solution, objectIndex int) (isFound bool) {
	if objectIndex < len(testObjects) {
		for server := 0; !isFound && server < testObjects[objectIndex].serverCount; server++ {
			candidate.servers[testObjects[objectIndex]] = server
			isFound = enumerateSolutions(p, candidate, objectIndex+1)
		}
		return isFound
	}
	isPending := func(index int) bool { return !slices.Contains(candidate.order, index) }
	for index := 0; !isFound && index < len(p.steps); index++ {
		if isPending(index) && !slices.ContainsFunc(p.steps[index].predecessors, isPending) {
			isFound = enumerateSolutions(
				p,
				solution{append(slices.Clip(candidate.order), index), candidate.servers},
				objectIndex,
			)
		}
	}
	return isFound || len(candidate.order) == len(p.steps) && isSolution(p, candidate)
}

func TestSolverAgreesWithEnumeration(t *testing.T) {
	counts := map[guard.Answer]int{}
	for seed := range uint64(3000) {
		p := generateProblem(rand.New(rand.NewPCG(seed, 0)))
		found, answer := p.solveConstraints()
		counts[answer]++
		if _, movesRoot := found.servers[testObjects[0]]; answer == guard.Satisfiable &&
			(movesRoot || !isSolution(p, found)) {
			t.Fatalf("seed %d: %+v does not solve %+v", seed, found, p.steps)
		}
		if answer != guard.Satisfiable && enumerateSolutions(p, solution{servers: map[object]int{}}, 1) {
			t.Fatalf("seed %d: the answer is %v, but %+v has a solution", seed, answer, p.steps)
		}
	}
	if counts[guard.Unknown] > 0 || min(counts[guard.Satisfiable], counts[guard.Unsatisfiable]) < 300 {
		t.Errorf("the answers are %v, expected at least 300 of both decisions and none unknown", counts)
	}
}
