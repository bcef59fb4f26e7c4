package readset

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// budgets are in the unit of Run.Cost.
type budgets struct {
	// complete is spent only on a search that may finish within it. Any other spends sample, of which probes get probes.
	complete, sample, probes int64
}

var (
	passingBudgets = budgets{complete: 5000, sample: 320, probes: 256}
	// failingBudgets replace them after the first failure, which has decided the verdict.
	failingBudgets = budgets{complete: 512, sample: 128, probes: 64}
)

const (
	// furtherExecutionDivisor reduces a sample after the first execution, because the others make the same kinds of calls.
	furtherExecutionDivisor = 4
	// explainedNodeBudget bounds the nodes in the failing classes of a sample, to which the time of their explanation is proportional.
	explainedNodeBudget = 16_384
	// testBudget is what the tests of declarations get beyond minTestCount, and beyond one for each class.
	testBudget, minTestCount = 96, 16
)

func (s *Search) getBudgets(spec job.Spec) budgets {
	if requested := cmp.Or(spec.Options.RunBudget, spec.Options.StateBudget); requested != 0 {
		return budgets{complete: requested, sample: requested, probes: requested / 2}
	}
	result := passingBudgets
	if s.hasFailure() {
		result = failingBudgets
	}
	if spec.Execution > 0 {
		result.sample /= furtherExecutionDivisor
		result.probes /= furtherExecutionDivisor
	}
	return result
}

// estimateRunCount predicts the runs that s still needs. Each open region needs one, and a kill whose class needs n unsynced nodes
// leads to 2^n classes, as far as the checker is known to read on after a loss.
func (s *Search) estimateRunCount(openCount int) int64 {
	const maxExponent = 32
	var classCount int64
	for _, run := range s.Runs {
		request := run.Request
		if !request.isRegion() || request.Parent != noParent && s.Runs[request.Parent].Levels[request.Split] > 0 {
			continue
		}
		lossCount := 0
		for _, level := range run.Levels {
			if level > 0 {
				lossCount++
			}
		}
		classCount += 1 << min(lossCount, s.maxWidthAfterLoss+1, maxExponent)
	}
	return max(int64(openCount), classCount-int64(len(s.Runs)))
}

// measureWidthAfterLoss returns the number of independent nodes that the class of r needs although it lacks an earlier one. A checker that
// stops at the first damage has few of them, and a class per node. One that reads on has a class for each of their combinations.
func (r *Run) measureWidthAfterLoss(g *persistence.Graph) int {
	index := slices.IndexFunc(r.Out, func(node persistence.Node) bool { return isSectorNode(g, node) })
	if index < 0 || r.HasNoClass {
		return 0
	}
	// In descends, and Out ascends.
	count, _ := slices.BinarySearchFunc(r.In, r.Out[index], func(node, lost persistence.Node) int { return cmp.Compare(lost, node) })
	return count
}

func isSectorNode(g *persistence.Graph, node persistence.Node) bool {
	effects := g.GetEffects(node)
	return len(effects) > 0 && effects[0].Kind == persistence.SetSector
}

// takeWidthProbes loses the first and the last unsynced sector of the widest class. The former shows whether the checker reads on after a loss.
func (s *Search) takeWidthProbes(g *persistence.Graph) {
	required := s.Runs[s.widestIndex].In
	s.ProbedWidth = len(required)
	sectors := slices.DeleteFunc(slices.Clone(required), func(node persistence.Node) bool { return !isSectorNode(g, node) })
	if len(sectors) == 0 {
		return
	}
	for _, node := range slices.Compact([]persistence.Node{sectors[len(sectors)-1], sectors[0]}) {
		probe := &Probe{Earlier: g.GetEvent(node), Later: g.GetEvent(required[0]), FirstLost: node, EndLost: node + 1}
		s.Round = append(s.Round, Request{Parent: noParent, Probe: probe})
	}
}

// omitWideFailures returns the indexes of the failing runs whose states stay unexplorable, because their explanation would exceed
// explainedNodeBudget. A complete search has none, and each damage keeps its narrowest class.
func (s *Search) omitWideFailures(isComplete bool) (isOmitted map[int]bool) {
	var indexes []int
	for index := range s.Runs {
		if !isComplete && s.Runs[index].Damage != "" {
			indexes = append(indexes, index)
		}
	}
	countNodes := func(index int) int { return len(s.Runs[index].In) + len(s.Runs[index].Out) }
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(countNodes(a), countNodes(b)) })
	isOmitted = map[int]bool{}
	hasClass, nodeCount := map[string]bool{}, 0
	for _, index := range indexes {
		nodeCount += countNodes(index)
		isOmitted[index] = nodeCount > explainedNodeBudget && hasClass[s.Runs[index].Damage]
		hasClass[s.Runs[index].Damage] = true
	}
	return isOmitted
}

// takeTests adds the tests of all classes that rest on a declaration. It takes one of each class in turn, and starts each at another.
func (s *Search) takeTests(spec job.Spec, meanCost int64) {
	var parents []int32
	totalCount := 0
	for index := range s.Runs {
		if count := len(s.Runs[index].Tests); count > 0 {
			parents = append(parents, int32(index))
			totalCount += count
		}
	}
	budgetCount := max(int(testBudget/meanCost), minTestCount)
	if spec.Execution > 0 {
		budgetCount /= furtherExecutionDivisor
	}
	s.TestCount = min(totalCount, max(budgetCount, len(parents)))
	for turn := 0; len(s.Round) < s.TestCount; turn++ {
		for position, parent := range parents {
			if count := len(s.Runs[parent].Tests); turn < count && len(s.Round) < s.TestCount {
				s.Round = append(s.Round, Request{Parent: parent, Split: int32((position + turn) % count), IsTest: true})
			}
		}
	}
}
