package batching

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

type randomUnit struct {
	Seed  uint64
	Depth int
}

const randomKind job.Kind[randomUnit] = "random"

// computeRandomResult has each part of a result with some probability. Its summary records the unit and its blobs.
func computeRandomResult(rootSeed uint64, unit job.Unit) (result job.Result) {
	arguments, err := randomKind.DecodeArguments(unit)
	if err != nil {
		arguments = randomUnit{rootSeed, 3}
	}
	random := rand.New(rand.NewPCG(arguments.Seed, 0))
	newUnit := func(depth int) job.Unit {
		created := randomKind.NewUnit(randomUnit{random.Uint64(), depth})
		created.PredictedWork = random.Int64N(4)
		return created
	}
	count := report.NewCount(big.NewInt(random.Int64N(1000)))
	result.Summary.States = report.States{Total: count, Passed: count}
	result.Summary.Artifacts = map[string]string{fmt.Sprint(arguments.Seed): digest.HashBytes(codec.MustMarshal(unit.Blobs)).String()}
	result.Outputs = []digest.Hash{digest.HashBytes(unit.Payload)}
	if err != nil {
		result.FinalJoin = new(newUnit(0))
	}
	if arguments.Depth == 0 {
		if random.IntN(40) == 0 {
			result.Group = 1 // No join of this group waits, so the outputs are dropped.
		}
		return result
	}
	for range random.IntN(8) {
		result.Children = append(result.Children, newUnit(arguments.Depth-1))
	}
	if random.IntN(2) == 0 {
		result.Join = new(newUnit(0))
	}
	if random.IntN(3) == 0 {
		result.Subtrees = []job.Subtree{{Children: []job.Unit{newUnit(0), newUnit(0)}, Join: new(newUnit(0))}}
	}
	return result
}

func TestBatchesChangeNoReport(t *testing.T) {
	commitCounts := map[time.Duration]int{}
	for seed := range uint64(100) {
		var expected string
		for _, batchWork := range []time.Duration{0, 5, 100} {
			summary, failure, err := job.RunUnits(func(unit job.Unit) (job.Result, error) {
				commitCounts[batchWork]++
				return ExecuteUnit(unit, batchWork, func(member job.Unit) (job.Result, error) { return computeRandomResult(seed, member), nil })
			})
			actual := fmt.Sprint(summary, failure.Message, err)
			if batchWork == 0 {
				expected = actual
			} else if actual != expected {
				t.Fatalf("seed %d has another report with batchWork %d:\n%.500s\nexpected\n%.500s", seed, batchWork, actual, expected)
			}
		}
	}
	if commitCounts[100] > commitCounts[5] || commitCounts[5] > commitCounts[0]*9/10 {
		t.Errorf("the commit counts by batchWork are %v, expected fewer for more", commitCounts)
	}
}

func TestErrorOfAMemberIsThatOfItsOwnUnit(t *testing.T) {
	members := []job.Unit{{Payload: []byte("passes"), PredictedWork: 1}, {Payload: []byte("fails"), PredictedWork: 1}}
	result, err := ExecuteUnit(packUnits(members, 2)[0], 2, func(member job.Unit) (job.Result, error) {
		if string(member.Payload) == "fails" {
			return job.Result{Error: "the target has crashed"}, nil
		}
		return job.Result{Outputs: []digest.Hash{{1}}}, nil
	})
	if err != nil || result.Error != "" || len(result.Outputs) != 1 || len(result.Children) != 1 || string(result.Children[0].Payload) != "fails" {
		t.Errorf("the batch has the result %+v and the error %v, expected one output, and the failing member as its child", result, err)
	}
}
