package lifecycle

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// otherCrashAttemptCount is the number of first crashes that searchOtherFirstCrashes builds for one candidate.
	otherCrashAttemptCount = 8
	// addedNodeLimit bounds the nodes that it tries to add to each.
	addedNodeLimit = 256
	// classCostPerRun is the Runner.explorationCost that each run of the run budget grants to searchFirstCrashClasses: by default
	// about 3 s. recordingCost is that of a restart on real servers, without its exploration.
	classCostPerRun, recordingCost = 96, 10_000
)

// searchOtherFirstCrashes is searchPlacements for some maximal first crashes of candidate. All of them read the same, but the
// real second crashes also depend on what a read does not show, such as the length of a chunk.
func (s *search) searchOtherFirstCrashes(candidate secondcrash.Candidate, scenario *scenarioView) (hasFailure bool) {
	var classes []guard.Guard
	if classes, s.err = s.table.Import(candidate.FirstCrashes); s.err != nil {
		return false
	}
	var missing []persistence.Node
	for node := range persistence.Node(s.graph.GetNodeCount()) {
		if !candidate.FirstCrash.Contains(node) {
			missing = append(missing, node)
		}
	}
	class, random := s.table.Or(classes...), rand.New(rand.NewPCG(uint64(len(missing)), 0))
	isSearched := map[digest.Hash]bool{s.builder.Hash(candidate.FirstCrash): true}
	for attempt := 0; attempt < otherCrashAttemptCount && !hasFailure && s.err == nil; attempt++ {
		crash := candidate.FirstCrash
		for _, node := range missing[:min(len(missing), addedNodeLimit)] {
			larger := slices.Clone(crash)
			larger.Add(node)
			if s.graph.CloseDownward(larger); s.table.Evaluate(class, larger) {
				crash = larger
			}
		}
		if hash := s.builder.Hash(crash); !isSearched[hash] {
			isSearched[hash], hasFailure = true, s.searchPlacements(crash, scenario)
		}
		random.Shuffle(len(missing), func(a, b int) { missing[a], missing[b] = missing[b], missing[a] })
	}
	return hasFailure
}

// searchFirstCrashClasses is searchPlacements, and then searchOtherFirstCrashes, for each class of first crashes after which the
// assertion at source can break. The pair that stands for a cause may be one that servers lack, while they have another.
func (s *search) searchFirstCrashClasses(evaluation *secondcrash.Evaluation, source string, scenario *scenarioView) (hasFailure bool) {
	costLimit := s.explorationCost + classCostPerRun*min(cmp.Or(s.runBudget, explore.DefaultRunBudget), 1<<32)
	var candidates []secondcrash.Candidate
	for candidate := range evaluation.IterateFirstCrashClasses(source) {
		costLimit -= recordingCost
		hasFailure = s.searchPlacements(candidate.FirstCrash, scenario)
		if candidates = append(candidates, candidate); hasFailure || s.err != nil || s.explorationCost > costLimit {
			return hasFailure
		}
	}
	for _, candidate := range candidates {
		costLimit -= otherCrashAttemptCount * recordingCost
		if hasFailure = s.searchOtherFirstCrashes(candidate, scenario); hasFailure || s.err != nil || s.explorationCost > costLimit {
			break
		}
	}
	return hasFailure
}
