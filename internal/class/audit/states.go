package audit

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// EnumerationLimit is the largest number of states that a Selector enumerates.
const EnumerationLimit = 1 << enumerableNodeCount

// listStates returns the minimal lost nodes of each combination of persistNodes, if there are at most limit.
func (s *Selector) listStates(limit int) (states [][]persistence.Node, isComplete bool) {
	limit = min(limit, EnumerationLimit)
	if len(s.persistNodes) >= limit {
		return nil, false
	}
	class := s.graph.NewClass()
	// Nodes are lost in topological order, so only earlier losses constrain the remaining ones.
	var addStates func(lost, remaining []persistence.Node) bool
	addStates = func(lost, remaining []persistence.Node) bool {
		states = append(states, lost)
		for index := len(remaining) - 1; index >= 0 && len(states) <= limit; index-- {
			if node, mark := remaining[index], class.GetMark(); class.GetValue(node) != persistence.Out {
				class.Exclude(node)
				addStates(append(slices.Clip(lost), node), remaining[index+1:])
				class.Undo(mark)
			}
		}
		return len(states) <= limit
	}
	isComplete = addStates(nil, s.persistNodes)
	return states, isComplete
}

// HasAtMostStates reports whether SelectPairs with limit yields all states.
func (s *Selector) HasAtMostStates(limit int) bool {
	_, isComplete := s.listStates(limit)
	return isComplete
}

// selectAllStates yields every state at its latest cut, and then every state at its earliest cut, both in random order.
func (s *Selector) selectAllStates(states [][]persistence.Node) Pairs {
	return func(yield func(persistence.Set) bool) {
		order := s.newRandom(6).Perm(len(states))
		for _, index := range order {
			if !yield(s.BuildLatestPair(states[index]...)) {
				return
			}
		}
		for _, index := range order {
			if earliest, _ := s.BuildExtremePairs(s.BuildLatestPair(states[index]...)); !yield(earliest) {
				return
			}
		}
	}
}

// FindCategory returns the index of the first root of guards that the state of pair satisfies, or the number of roots. The
// roots are formulas over states, as guard.Table.ProjectOntoStates returns them.
func (s *Selector) FindCategory(guards guard.Exported, pair persistence.Set) int {
	if len(guards.Roots) == 0 {
		return 0
	}
	earliest, latest := s.BuildExtremePairs(pair)
	// isPossible[f] is whether some cut of the state satisfies f. A formula and its complement can both be possible.
	isPossible := []bool{guard.True: true, guard.False: false}
	for terms := guards.Terms; len(terms) > 0; terms = terms[1:] {
		if node := persistence.Node(terms[0]); node >= 0 {
			isPossible = append(isPossible, latest.Contains(node), !earliest.Contains(node))
			continue
		}
		canHold, canFail := true, false
		for _, operand := range terms[1 : 1-terms[0]] {
			canHold, canFail = canHold && isPossible[operand], canFail || isPossible[operand^1]
		}
		isPossible, terms = append(isPossible, canHold, canFail), terms[-terms[0]:]
	}
	if index := slices.IndexFunc(guards.Roots, func(root guard.Guard) bool { return isPossible[root] }); index >= 0 {
		return index
	}
	return len(guards.Roots)
}

// CountCategories returns the number of states for each result of FindCategory, by enumeration. It returns nil if that
// would exceed budget.
func (s *Selector) CountCategories(guards guard.Exported, budget Cost) []int64 {
	states, isComplete := s.listStates(int(budget / (3*GetPairCost(s.graph) + Cost(len(guards.Terms))/nodesPerCost)))
	if !isComplete {
		return nil
	}
	counts := make([]int64, len(guards.Roots)+1)
	for _, lost := range states {
		counts[s.FindCategory(guards, s.BuildLatestPair(lost...))]++
	}
	return counts
}
