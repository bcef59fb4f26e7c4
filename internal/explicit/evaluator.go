package explicit

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// StateResult is the result of one state over all cuts that permit it. The state passes if both
// Failure and Limit are nil.
type StateResult struct {
	// Failure is the first failure of any cut, in the order of finding.CompareFailures.
	Failure *task.Failure
	// Limit is set if the state is unexplorable.
	Limit *task.LimitError

	// probe is the first one with Failure, and outcome is that of its image.
	probe   persistence.Set
	outcome *outcome
}

// Evaluator gives verdicts for the states of one trace, and judges each distinct image once.
// It is not safe for concurrent use.
type Evaluator struct {
	*closures
	judge    Judge
	builder  *image.Builder
	limits   limits
	outcomes outcomeSet
	sharing

	// indexes maps the key of each image that has been seen to its index in images.
	indexes map[digest.Hash]int32
	images  []imageRecord
	// judgedCount is the number of leading images that have an outcome.
	judgedCount int
	replayCount int64
	keyBuffer   []byte
}

// imageRecord is one distinct input of the judge.
type imageRecord struct {
	key digest.Hash
	// probe is an example of the image until the outcome is known.
	probe   persistence.Set
	outcome *outcome
}

// NewEvaluator returns an evaluator that shares no outcomes. It takes ownership of judge.
func NewEvaluator(g *persistence.Graph, judge Judge, options job.Options) *Evaluator {
	c := newClosures(g)
	return &Evaluator{
		closures: c,
		outcomes: newOutcomeSet(c),
		judge:    judge,
		builder:  image.NewBuilder(g),
		limits:   getLimits(g, options),
		indexes:  map[digest.Hash]int32{},
	}
}

// OpenEvaluator returns the evaluator of a job whose trace has the graph g. It judges with the
// trace's checker if there is one, and otherwise with the job's target.
func OpenEvaluator(g *persistence.Graph, spec job.Spec, environment job.Environment) *Evaluator {
	var judge Judge = &targetJudge{spec: spec, graph: g, environment: environment}
	if g.Trace.HasCheckerProgram() {
		judge = newCheckerJudge(g, environment)
	}
	e := NewEvaluator(g, judge, spec.Options)
	e.shareOutcomes(spec, environment)
	return e
}

func (e *Evaluator) shareOutcomes(spec job.Spec, table job.Table) {
	if !spec.Options.DisableSharedTable {
		e.table = table
		// The trace's hash covers its checker. Earlier releases also store the outcomes of images that add coverage.
		const format = "%s without coverage %s %s %s"
		e.keyPrefix = digest.HashBytes(fmt.Appendf(nil, format, explore.OutcomeFormat, spec.Trace, spec.Target, spec.Options.Contract))
	}
}

// Close shares the last outcomes, ends the judge's processes, and returns the processor time that they used.
func (e *Evaluator) Close() (cpuSeconds float64) {
	e.storeOutcomes(context.Background())
	e.storeHints(context.Background())
	return e.judge.Close()
}

// JudgeStates returns the verdict of each state. A state is a set of persist nodes; other nodes are ignored.
func (e *Evaluator) JudgeStates(ctx context.Context, states []persistence.Set) ([]StateResult, error) {
	persistStates := make([]persistence.Set, len(states))
	var imageIndexes []int32
	for index, state := range states {
		persistStates[index] = slices.Clone(state)
		persistStates[index].Intersect(e.persistSet)
		imageIndexes = e.appendImageIndexes(imageIndexes, persistStates[index])
	}
	if err := e.judgeNewImages(ctx, false); err != nil {
		return nil, err
	}
	verdicts := make([]StateResult, 0, len(states))
	for _, verdict := range e.iterateResults(slices.Values(persistStates), imageIndexes) {
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// getImageIndex returns the index in e.images of the image of probe, and adds it if it is new.
func (e *Evaluator) getImageIndex(probe persistence.Set) int32 {
	key := e.builder.Hash(probe)
	if e.keyBuffer = e.judge.AppendInput(append(e.keyBuffer[:0], key[:]...), probe); len(e.keyBuffer) > len(key) {
		key = digest.HashBytes(e.keyBuffer)
	}
	index, exists := e.indexes[key]
	if !exists {
		index = int32(len(e.images))
		e.indexes[key] = index
		e.images = append(e.images, imageRecord{key: key, probe: slices.Clone(probe)})
	}
	return index
}

// appendImageIndexes appends the image index of each probe of state.
func (e *Evaluator) appendImageIndexes(imageIndexes []int32, state persistence.Set) []int32 {
	probes, _ := e.judge.ListProbes(state)
	for _, probe := range probes {
		imageIndexes = append(imageIndexes, e.getImageIndex(probe))
	}
	return imageIndexes
}

// iterateResults yields each state with its verdict. imageIndexes is the result of
// appendImageIndexes for the same states, whose images have been judged.
func (e *Evaluator) iterateResults(states iter.Seq[persistence.Set], imageIndexes []int32) iter.Seq2[persistence.Set, StateResult] {
	return func(yield func(persistence.Set, StateResult) bool) {
		remaining := imageIndexes
		for state := range states {
			var verdict StateResult
			var probes []persistence.Set
			probes, verdict.Limit = e.judge.ListProbes(state)
			for index, probe := range probes {
				outcome := e.images[remaining[index]].outcome
				if r := outcome.findRejection(state); r != nil {
					verdict.addRejection(r, probe, outcome)
				}
			}
			remaining = remaining[len(probes):]
			if verdict.Failure != nil {
				verdict.Limit = nil
			}
			if !yield(state, verdict) {
				return
			}
		}
	}
}

// addRejection keeps the least failure and the least limit.
func (v *StateResult) addRejection(rejection *rejection, probe persistence.Set, outcome *outcome) {
	switch {
	case rejection.Failure == nil:
		if v.Limit == nil || task.CompareLimits(*rejection.Limit, *v.Limit) < 0 {
			v.Limit = rejection.Limit
		}
	case v.Failure == nil || finding.CompareFailures(*rejection.Failure, *v.Failure) < 0:
		v.Failure, v.probe, v.outcome = rejection.Failure, probe, outcome
	}
}

// getFailingCrash returns the least down-closed set with the state and the failure of verdict. That
// does not depend on how the outcome divides the failing cuts into rejections.
func (e *Evaluator) getFailingCrash(verdict StateResult) persistence.Set {
	var least persistence.Set
	for _, rejection := range verdict.outcome.rejections {
		if rejection.Failure == nil || finding.CompareFailures(*rejection.Failure, *verdict.Failure) != 0 ||
			!rejection.states.containsState(verdict.probe) {
			continue
		}
		crash := slices.Clone(verdict.probe)
		for _, event := range rejection.Executed {
			crash.Add(e.graph.GetEventNode(event))
		}
		if e.graph.CloseDownward(crash); least == nil || slices.Compare(crash, least) < 0 {
			least = crash
		}
	}
	return least
}

// listFailures returns the failures of one down-closed set.
func (e *Evaluator) listFailures(ctx context.Context, crash persistence.Set) ([]task.Failure, error) {
	index := e.getImageIndex(crash)
	if err := e.judgeNewImages(ctx, false); err != nil {
		return nil, err
	}
	isExecuted := func(event int32) bool { return crash.Contains(e.graph.GetEventNode(event)) }
	isNotExecuted := func(event int32) bool { return !isExecuted(event) }
	var failures []task.Failure
	for _, rejection := range e.images[index].outcome.rejections {
		if rejection.Failure != nil && !slices.ContainsFunc(rejection.Executed, isNotExecuted) && !slices.ContainsFunc(rejection.NotExecuted, isExecuted) {
			failures = append(failures, *rejection.Failure)
		}
	}
	return failures, nil
}
