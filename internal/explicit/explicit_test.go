package explicit

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/reference"
)

// listReferenceCrashes returns, for each state of the naive reference, the sets of all cuts that permit it.
func listReferenceCrashes(t *testing.T, g *persistence.Graph) map[string][]persistence.Set {
	t.Helper()
	space, err := reference.EnumerateStates(g.Trace, reference.Limits{StateCount: 2000, PairCount: 30000})
	if errors.Is(err, reference.ErrTooLarge) {
		return nil
	} else if err != nil {
		t.Fatal(err)
	}
	persistSet, crashes := newClosures(g).persistSet, map[string][]persistence.Set{}
	for _, state := range space.States {
		for _, cut := range state.Cuts {
			crash, err := g.DecodeCrash(space.DescribeCrash(state, cut))
			if err != nil {
				t.Fatal(err)
			}
			persisted := slices.Clone(crash)
			persisted.Intersect(persistSet)
			crashes[getStateKey(persisted)] = append(crashes[getStateKey(persisted)], crash)
		}
	}
	return crashes
}

func TestEachStateHasTheVerdictOfItsWorstCut(t *testing.T) {
	comparedCount := 0
	for seed := range uint64(40) {
		g := drawGraph(t, seed, 20, 500)
		crashes := listReferenceCrashes(t, g)
		if crashes == nil {
			continue
		}
		comparedCount++
		testJob := newTestJob(g)
		result := testJob.runUnits(t)
		if len(result.errors) > 0 || len(result.states) != len(crashes) || toInt64(result.summary.States.Total) != int64(len(crashes)) {
			t.Fatalf("seed %d: %d states with errors %q, expected %d", seed, len(result.states), result.errors, len(crashes))
		}
		layers := map[string]string{"": ""}
		for _, published := range result.summary.Findings {
			layers[published.ID] = published.Layer
		}
		for key, judged := range result.states {
			var all protocol.ReplayResult
			for _, crash := range crashes[key] {
				verdict, _ := testJob.judge.Replay(t.Context(), crash, "")
				all.Failures, all.Limits = append(all.Failures, verdict.Failures...), append(all.Limits, verdict.Limits...)
			}
			var expectedLayer task.Layer
			if len(all.Failures) > 0 {
				expectedLayer = slices.MinFunc(all.Failures, finding.CompareFailures).Layer
			}
			if layers[judged.FindingID] != string(expectedLayer) || (judged.Limit != nil) != (expectedLayer == "" && len(all.Limits) > 0) {
				t.Fatalf("seed %d: state %s is %+v, but its cuts give %+v", seed, key, judged, all)
			}
		}
		checkSummary(t, testJob, result)
	}
	if comparedCount < 20 {
		t.Fatalf("only %d traces were small enough for the reference", comparedCount)
	}
}

// checkSummary checks that the counts add up and that every witness fails at its finding's layer.
func checkSummary(t *testing.T, testJob testJob, result testResult) {
	t.Helper()
	states := result.summary.States
	if states.GetReportedCount().String() != states.Total.String() {
		t.Fatalf("the verdicts %+v do not add up to the total", states)
	}
	var failedCount report.Count
	for _, published := range result.summary.Findings {
		failedCount = failedCount.Add(published.FailedStates)
		if published.Crash == nil {
			t.Fatalf("finding %s has no witness", published.ID)
		}
		crash, err := testJob.judge.graph.DecodeCrash(*published.Crash)
		if err != nil {
			t.Fatal(err)
		}
		verdict, _ := testJob.judge.Replay(t.Context(), crash, "")
		if len(verdict.Failures) == 0 || string(slices.MinFunc(verdict.Failures, finding.CompareFailures).Layer) != published.Layer {
			t.Fatalf("the witness of %+v gives %+v", published, verdict)
		}
	}
	if failedCount.String() != states.Failed.String() {
		t.Fatalf("the findings have %v failed states, expected %v", failedCount, states.Failed)
	}
}

func TestResultDoesNotDependOnTheSharedTable(t *testing.T) {
	for seed := range uint64(6) {
		testJob := newTestJob(drawGraph(t, seed, 200, 800))
		expected := testJob.runUnits(t)
		for _, keptShare := range []float64{0.5, 1} {
			testJob.table = newLossyTable(keptShare)
			actual := testJob.runUnits(t)
			actual.summary.Statistics = expected.summary.Statistics
			if !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: a table that keeps a share of %v gives\n%+v, expected\n%+v", seed, keptShare, actual.summary, expected.summary)
			}
		}
		if replayCount := testJob.runUnits(t).summary.Statistics.ReplayCount; replayCount != 0 {
			t.Fatalf("seed %d: %d replays with a complete table", seed, replayCount)
		}
	}
}

func TestOutcomesAreNotSharedBetweenSpecs(t *testing.T) {
	testJob := newTestJob(drawGraph(t, 1, 50, 100))
	testJob.table = newLossyTable(1)
	expected := testJob.runUnits(t).summary.Statistics.ReplayCount
	for _, spec := range []job.Spec{{Trace: digest.Hash{1}}, {Target: digest.Hash{1}}, {Options: job.Options{Contract: "strict"}}} {
		testJob.spec = spec
		if actual := testJob.runUnits(t).summary.Statistics.ReplayCount; actual != expected {
			t.Errorf("spec %+v: %d replays, expected %d", spec, actual, expected)
		}
	}
}

func TestUnitsShareNoImageWhenServersCanBeListed(t *testing.T) {
	for seed := range uint64(10) {
		g := drawGraph(t, seed, 1000, 5000)
		testJob := newTestJob(g)
		testJob.judge.passesAll = true
		testJob.limits.stateCount, testJob.limits.localStateCount = 5000, 5000
		imageCount, err := image.CountNewImages(g, 5000, map[digest.Hash]struct{}{})
		if err != nil {
			t.Fatal(err)
		}
		result := testJob.runUnits(t)
		if replayCount := result.summary.Statistics.ReplayCount; replayCount != int64(imageCount) {
			t.Errorf("seed %d: %d replays in %d units, expected %d", seed, replayCount, result.unitCount, imageCount)
		}
		if minimum := imageCount / int(testJob.limits.imageCount+1); result.unitCount < minimum {
			t.Errorf("seed %d: %d units, expected at least %d", seed, result.unitCount, minimum)
		}
	}
}

func TestUnconfirmedWitnessIsAnErrorAndNoFinding(t *testing.T) {
	testJob := newTestJob(drawGraph(t, 1, 200, 500))
	testJob.judge.passesReplays = true
	result := testJob.runUnits(t)
	if len(result.summary.Findings) > 0 || len(result.errors) == 0 || !strings.Contains(result.errors[0], "not deterministic") {
		t.Fatalf("findings %+v and errors %q, expected only errors", result.summary.Findings, result.errors)
	}
}

func TestJudgeStatesAgreesWithTheUnits(t *testing.T) {
	g := drawGraph(t, 2, 200, 500)
	testJob := newTestJob(g)
	judged := testJob.runUnits(t).states
	var states []persistence.Set
	for state := range g.EnumerateStates() {
		states = append(states, slices.Clone(state))
	}
	verdicts, err := NewEvaluator(g, &testJob.judge, job.Options{}).JudgeStates(t.Context(), states)
	if err != nil {
		t.Fatal(err)
	}
	for index, verdict := range verdicts {
		if expected := judged[getStateKey(states[index])]; (verdict.Failure != nil) != (expected.FindingID != "") || (verdict.Limit != nil) != (expected.Limit != nil) {
			t.Fatalf("state %v is %+v, expected %+v", states[index], verdict, expected)
		}
	}
}

func TestOutcomeEncoding(t *testing.T) {
	failure := &task.Failure{}
	for _, field := range reflect.ValueOf(failure).Elem().Fields() { // A new field must be encoded too.
		switch field.Interface().(type) {
		case bool:
			field.SetBool(true)
		case trace.Site:
			failure.Site.Function = "text"
		default:
			field.SetString("text")
		}
	}
	failure.IsInterpreterError = false // Only the replay of a witness reports it.
	outcome := explore.Outcome{
		{Executed: []int32{1, 300}, NotExecuted: []int32{}, Failure: failure},
		{Executed: []int32{}, NotExecuted: []int32{2}, Limit: &task.LimitError{Reason: "reason"}},
	}
	data, decoder := explore.EncodeOutcome(outcome), new(explore.OutcomeDecoder)
	for length := range data {
		if _, isValid := decoder.DecodeOutcome(data[:length]); isValid {
			t.Errorf("a prefix of %d bytes was accepted", length)
		}
	}
	for range 2 { // The second result is that of the decoder's cache.
		if decoded, isValid := decoder.DecodeOutcome(data); !isValid || !reflect.DeepEqual(decoded, outcome) {
			t.Fatalf("decoded %+v, expected %+v", decoded, outcome)
		}
	}
	g := drawGraph(t, 1, 50, 100)
	outcomes, eventCount := newOutcomeSet(newClosures(g)), int32(len(g.Trace.Events))
	for _, event := range []int32{eventCount - 1, eventCount} {
		outcome[0].Executed[1] = event
		if isAccepted := outcomes.decodeOutcome(explore.EncodeOutcome(outcome)) != nil; isAccepted != (event < eventCount) {
			t.Errorf("event %d of %d: accepted = %t", event, eventCount, isAccepted)
		}
	}
}
