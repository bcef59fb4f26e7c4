package explain

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
)

// Shrinking replays at most replayNodeBudget divided by the node count images, which takes about a minute, and
// at least minimumReplayBudget.
const (
	replayNodeBudget    = 20_000_000
	minimumReplayBudget = 128
)

// Replayer returns the failures of the whole image of a (cut, state) pair.
type Replayer func(pair persistence.Set) ([]task.Failure, error)

// FailingSample is a pair whose whole image fails.
type FailingSample struct {
	Pair    persistence.Set
	Failure task.Failure
}

// imageEvaluator decides the pairs in unexplored classes, about which the leaves say nothing. If
// shrinking took them for passing ones, it would name the boundary of the exploration as the cause.
type imageEvaluator struct {
	replay Replayer
	// unexplored is the union of the leaves with a limit, or False if there is no replay function.
	unexplored guard.Guard
	// results holds one failure per damage, by the hash of the pair.
	results      map[xxh3.Uint128][]task.Failure
	replayBudget int
	isOverBudget bool
	err          error

	// failure is the one whose cause is being searched, and knownClass the union of its leaves.
	failure    task.Failure
	knownClass guard.Guard
}

// BuildExplanation is Explain for a result that may have unexplored classes. Each sample that no
// failing leaf covers, and that lies in such a class, is a failing class of its own.
func BuildExplanation(table *guard.Table, result explore.Result, samples []FailingSample, replay Replayer) (*Explanation, error) {
	var failed, unexplored []guard.Guard
	for _, leaf := range result.Leaves {
		if leaf.Limit != nil {
			unexplored = append(unexplored, leaf.Guard)
		} else {
			failed = append(failed, leaf.Guard)
		}
	}
	images := &imageEvaluator{
		replay: replay, unexplored: table.Or(unexplored...), results: map[xxh3.Uint128][]task.Failure{},
		replayBudget: max(minimumReplayBudget, replayNodeBudget/(table.GetGraph().GetNodeCount()+1)),
	}
	undecided := table.And(images.unexplored, table.Or(failed...).Not())
	for _, sample := range samples {
		if table.Evaluate(undecided, sample.Pair) {
			result.Leaves = append(slices.Clip(result.Leaves), explore.Leaf{Guard: table.NewSingleton(sample.Pair), Failure: &sample.Failure})
		}
	}
	explanation := explainLeaves(table, result, images)
	explanation.IsOverReplayBudget = images.isOverBudget
	return explanation, images.err
}

// selectFailure starts the search for a cause of failure, whose leaves cover knownClass. It returns the pairs that may end in it.
func (e *explainer) selectFailure(failure task.Failure, knownClass guard.Guard) guard.Guard {
	e.images.failure, e.images.knownClass = failure, knownClass
	return e.table.Or(knownClass, e.images.unexplored)
}

// isFailingPair reports whether pair is in candidates, which implies the result of selectFailure, and ends in that failure.
func (e *explainer) isFailingPair(candidates guard.Guard, pair persistence.Set) bool {
	images := e.images
	if !e.table.Evaluate(candidates, pair) {
		return false
	}
	if images.unexplored == guard.False || e.table.Evaluate(images.knownClass, pair) {
		return true
	}
	return slices.Contains(images.replayPair(pair), task.Failure{Layer: images.failure.Layer, Damage: images.failure.Damage})
}

// replayPair returns the distinct layers and damages of the failures of pair.
func (v *imageEvaluator) replayPair(pair persistence.Set) []task.Failure {
	var encoded []byte
	for _, word := range pair {
		encoded = binary.LittleEndian.AppendUint64(encoded, word)
	}
	key := xxh3.Hash128(encoded)
	kinds, isKnown := v.results[key]
	if isKnown || v.err != nil {
		return kinds
	}
	if len(v.results) == v.replayBudget {
		v.isOverBudget = true
		return nil
	}
	var failures []task.Failure
	failures, v.err = v.replay(pair)
	for _, failure := range failures {
		if kind := (task.Failure{Layer: failure.Layer, Damage: failure.Damage}); !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	v.results[key] = kinds
	return kinds
}
