package explicit

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

// The tests in this file run on the fake clock of package synctest.

const replayTime = 100 * time.Microsecond

// slowJudge takes replayTime per image.
type slowJudge struct{ randomJudge }

func (j *slowJudge) JudgeImages(ctx context.Context, probes []persistence.Set) ([]explore.Outcome, error) {
	time.Sleep(time.Duration(len(probes)) * replayTime)
	return j.randomJudge.JudgeImages(ctx, probes)
}

// slowTable delays each request with look-ups by roundTripTime.
type slowTable struct {
	job.Table
	roundTripTime time.Duration
}

func (t slowTable) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	if len(request.Keys) > 0 {
		time.Sleep(t.roundTripTime)
	}
	return t.Table.Exchange(ctx, request)
}

func newSharingEvaluator(g *persistence.Graph, table job.Table) *Evaluator {
	e := NewEvaluator(g, &slowJudge{randomJudge{graph: g, builder: image.NewBuilder(g)}}, job.Options{})
	e.limits.imageTime = replayTime
	e.shareOutcomes(job.Spec{}, table)
	return e
}

// drawDistinctStates returns a graph and one state for each of count of its images.
func drawDistinctStates(t *testing.T, count int) (*persistence.Graph, []persistence.Set) {
	t.Helper()
	for seed := uint64(0); ; seed++ {
		g := drawGraph(t, seed, 2000, 20000)
		builder, isSeen := image.NewBuilder(g), map[digest.Hash]bool{}
		var states []persistence.Set
		for state := range g.EnumerateStates() {
			if hash := builder.Hash(state); !isSeen[hash] {
				if isSeen[hash], states = true, append(states, slices.Clone(state)); len(states) == count {
					return g, states
				}
			}
		}
	}
}

func judgeAllStates(t *testing.T, e *Evaluator, states []persistence.Set) {
	t.Helper()
	if _, err := e.JudgeStates(t.Context(), states); err != nil {
		t.Error(err)
	}
}

func TestConcurrentUnitsDivideTheirCommonImages(t *testing.T) {
	g, states := drawDistinctStates(t, 250)
	synctest.Test(t, func(t *testing.T) {
		table := slowTable{newLossyTable(1), time.Millisecond}
		var group sync.WaitGroup
		evaluators := []*Evaluator{newSharingEvaluator(g, table), newSharingEvaluator(g, table)}
		for _, e := range evaluators {
			group.Go(func() { judgeAllStates(t, e, states) })
		}
		group.Wait()
		if replayCount := evaluators[0].replayCount + evaluators[1].replayCount; replayCount < 250 || replayCount > 250+2*250/duplicateDivisor {
			t.Errorf("%d replays of 250 images", replayCount)
		}
	})
}

func TestLookUpsOverlapReplays(t *testing.T) {
	g, states := drawDistinctStates(t, 250)
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 10 * replayTime
		startTime := time.Now()
		judgeAllStates(t, newSharingEvaluator(g, slowTable{newLossyTable(1), roundTripTime}), states)
		if actual, expected := time.Since(startTime), roundTripTime+250*replayTime; actual != expected {
			t.Errorf("the unit took %s, expected %s", actual, expected)
		}
	})
}

func TestExclusiveRegionDoesNotWaitForItsLookUp(t *testing.T) {
	g, states := drawDistinctStates(t, 250)
	synctest.Test(t, func(t *testing.T) {
		table, startTime := newLossyTable(1), time.Now()
		e := newSharingEvaluator(g, slowTable{table, 50 * replayTime})
		e.limits.unclaimedCount = 50
		for _, state := range states {
			e.getImageIndex(state)
		}
		if err := e.judgeNewImages(t.Context(), true); err != nil {
			t.Fatal(err)
		}
		if actual, expected := time.Since(startTime), 250*replayTime; actual != expected || len(table.values) != 250 {
			t.Errorf("the unit took %s and stored %d outcomes, expected %s and 250", actual, len(table.values), expected)
		}
	})
}

func TestSingleImagesNeedFewRequestsToASlowTable(t *testing.T) {
	g, states := drawDistinctStates(t, 100)
	synctest.Test(t, func(t *testing.T) {
		table, startTime := newLossyTable(1), time.Now()
		e := newSharingEvaluator(g, slowTable{table, time.Second})
		for state := range slices.Chunk(states, 1) {
			judgeAllStates(t, e, state)
		}
		e.Close()
		if actual, expected := time.Since(startTime), time.Second+100*replayTime; actual != expected || len(table.values) != 101 { // One value is the list of hints.
			t.Errorf("the unit took %s and stored %d values, expected %s and 101", actual, len(table.values), expected)
		}
		e, startTime = newSharingEvaluator(g, slowTable{table, time.Second}), time.Now()
		for state := range slices.Chunk(states, 1) {
			judgeAllStates(t, e, state)
		}
		if actual := time.Since(startTime); actual != 2*time.Second || e.replayCount != 0 {
			t.Errorf("the next unit took %s for %d replays, expected two round trips and none", actual, e.replayCount)
		}
	})
}

func TestClaimsOfADeadUnitCostAtMostTheirReplayTime(t *testing.T) {
	g, states := drawDistinctStates(t, 250)
	synctest.Test(t, func(t *testing.T) {
		table := newLossyTable(1)
		judgeAllStates(t, newSharingEvaluator(g, table), states)
		for key := range table.values {
			table.values[key] = claimValue
		}
		e, startTime := newSharingEvaluator(g, table), time.Now()
		judgeAllStates(t, e, states)
		if actual, limit := time.Since(startTime), 2*250*replayTime+pollInterval; actual > limit || e.replayCount != 250 {
			t.Errorf("the unit took %s for %d replays, expected at most %s for 250", actual, e.replayCount, limit)
		}
	})
}

// labelJudge adds coverage for the image labelImage.
type labelJudge struct {
	randomJudge
	labelImage digest.Hash
	coverage   report.Coverage
}

func (j *labelJudge) JudgeImages(ctx context.Context, probes []persistence.Set) ([]explore.Outcome, error) {
	if slices.ContainsFunc(probes, func(probe persistence.Set) bool { return j.builder.Hash(probe) == j.labelImage }) {
		j.coverage = report.Coverage{{Kind: report.UnmarkedLabels, Items: []string{"saved 2"}}}
	}
	return j.randomJudge.JudgeImages(ctx, probes)
}

func (j *labelJudge) listCoverage() (report.Coverage, error) { return j.coverage, nil }

func TestCoverageDoesNotDependOnTheSharedTable(t *testing.T) {
	g, states := drawDistinctStates(t, 40)
	synctest.Test(t, func(t *testing.T) {
		for _, batchSize := range []int{1, len(states)} {
			table, builder := newLossyTable(1), image.NewBuilder(g)
			for jobIndex := range 3 {
				judge := &labelJudge{randomJudge: randomJudge{graph: g, builder: builder}, labelImage: builder.Hash(states[20])}
				e, summary := newSharingEvaluator(g, table), report.Summary{}
				e.judge = judge
				for batch := range slices.Chunk(states, batchSize) {
					judgeAllStates(t, e, batch)
				}
				if err := addCoverage(&summary, judge); err != nil || !summary.Coverage.HasKind(report.UnmarkedLabels) {
					t.Errorf("batch size %d: job %d has the coverage %v and the error %v, expected the label", batchSize, jobIndex, summary.Coverage, err)
				}
				e.Close()
			}
		}
	})
}
