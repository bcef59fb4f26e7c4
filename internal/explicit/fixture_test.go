package explicit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/reference"
)

// randomJudge gives each image a pseudo-random outcome that depends on the cut.
type randomJudge struct {
	targetJudge
	graph   *persistence.Graph
	builder *image.Builder
	// passesAll makes every outcome empty, and passesReplays only the replays.
	passesAll, passesReplays bool
}

func (j *randomJudge) getOutcome(state persistence.Set) explore.Outcome {
	random := rand.New(rand.NewChaCha8(j.builder.Hash(state)))
	drawEvents := func() (events []int32) {
		for range random.IntN(3) {
			events = append(events, random.Int32N(int32(len(j.graph.Trace.Events))))
		}
		return events
	}
	var outcome explore.Outcome
	for !j.passesAll && random.IntN(2) == 0 {
		rejection := explore.Rejection{Executed: drawEvents(), NotExecuted: drawEvents()}
		if kind := random.IntN(4); kind == 3 {
			rejection.Limit = &task.LimitError{Reason: "step limit", Source: "check.star:1"}
		} else {
			layers := []task.Layer{task.Filesystem, task.Checkpoint, task.Application}
			rejection.Failure = &task.Failure{Layer: layers[kind], Damage: "data lost", File: "/a", Message: "message"}
		}
		outcome = append(outcome, rejection)
	}
	return outcome
}

func (j *randomJudge) JudgeImages(_ context.Context, probes []persistence.Set) ([]explore.Outcome, error) {
	var outcomes []explore.Outcome
	for _, probe := range probes {
		outcomes = append(outcomes, j.getOutcome(probe))
	}
	return outcomes, nil
}

func (j *randomJudge) Replay(_ context.Context, crash persistence.Set, _ string) (verdict protocol.ReplayResult, err error) {
	for _, rejection := range j.getOutcome(crash) {
		applies := !j.passesReplays
		for _, event := range rejection.Executed {
			applies = applies && crash.Contains(j.graph.GetEventNode(event))
		}
		for _, event := range rejection.NotExecuted {
			applies = applies && !crash.Contains(j.graph.GetEventNode(event))
		}
		if applies && rejection.Failure != nil {
			verdict.Failures = append(verdict.Failures, *rejection.Failure)
		} else if applies {
			verdict.Limits = append(verdict.Limits, *rejection.Limit)
		}
	}
	return verdict, nil
}

// lossyTable keeps the given share of the stored values.
type lossyTable struct {
	mutex     sync.Mutex
	values    map[digest.Hash][]byte
	keptShare float64
	random    *rand.Rand
}

func newLossyTable(keptShare float64) *lossyTable {
	return &lossyTable{values: map[digest.Hash][]byte{}, keptShare: keptShare, random: rand.New(rand.NewPCG(1, 2))}
}

func (t *lossyTable) Exchange(_ context.Context, request job.TableRequest) (values [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, key := range request.StoredKeys {
		if t.random.Float64() < t.keptShare {
			t.values[key] = request.StoredValues[index]
		}
	}
	for _, key := range request.Keys {
		if values = append(values, t.values[key]); t.values[key] == nil && t.random.Float64() < t.keptShare {
			t.values[key] = request.DefaultValue
		}
	}
	return values
}

// smallLimits make a trace of a few hundred states use every kind of split.
var smallLimits = limits{
	stateBudget: 1 << 20, sampleBudget: 1 << 20, stateCount: 40, imageCount: 12, localStateCount: 24,
	batchSize: 3, imageTime: time.Hour, pollCount: 1,
}

type testJob struct {
	judge  randomJudge
	limits limits
	table  job.Table
	spec   job.Spec
}

func newTestJob(g *persistence.Graph) testJob {
	return testJob{judge: randomJudge{graph: g, builder: image.NewBuilder(g)}, limits: smallLimits, table: newLossyTable(0)}
}

type testResult struct {
	summary   report.Summary
	states    map[string]JudgedState
	unitCount int
	errors    []string
}

func getStateKey(state persistence.Set) string { return fmt.Sprint(state) }

// runUnits executes the whole tree, and fails the test if a state is counted twice.
func (j testJob) runUnits(t *testing.T) testResult {
	t.Helper()
	result := testResult{states: map[string]JudgedState{}}
	scratchDirectory := t.TempDir()
	for queue := []job.Unit{{}}; len(queue) > 0; result.unitCount++ {
		unitTally := &tally{Evaluator: NewEvaluator(j.judge.graph, &j.judge, job.Options{}), scratchDirectory: scratchDirectory}
		unitTally.limits = j.limits
		unitTally.shareOutcomes(j.spec, j.table)
		unitTally.observeState = func(judged JudgedState) {
			if _, exists := result.states[getStateKey(judged.State)]; exists {
				t.Fatalf("state %v is counted twice", judged.State)
			}
			result.states[getStateKey(judged.State)] = JudgedState{FindingID: judged.FindingID, Limit: judged.Limit}
		}
		unitResult, err := unitTally.executeUnit(t.Context(), queue[0], nil)
		if err != nil {
			t.Fatal(err)
		}
		if unitResult.Error != "" {
			result.errors = append(result.errors, unitResult.Error)
		}
		result.summary.Merge(unitResult.Summary)
		queue = append(queue[1:], unitResult.Children...)
	}
	return result
}

func buildGraph(t *testing.T, source *trace.Trace) *persistence.Graph {
	t.Helper()
	g, err := persistence.Build(source)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

// drawGraph returns a graph with minimum to maximum states.
func drawGraph(t *testing.T, seed uint64, minimum, maximum int64) *persistence.Graph {
	t.Helper()
	for random := rand.New(rand.NewPCG(seed, 0)); ; {
		servers := tracetest.DrawServers(random, 1+random.IntN(3), reference.GetModelNames())
		g := buildGraph(t, tracetest.Generate(random, tracetest.Options{Servers: servers, ClientCount: 2, EventCount: 8 + random.IntN(16)}))
		if total := statespace.CountStates(g); total.IsInt64() && total.Int64() >= minimum && total.Int64() <= maximum {
			return g
		}
	}
}

func toInt64(count report.Count) int64 { return count.ToInt().Int64() }
