package guard

import "slices"

const (
	// wideGuardCount is the number of undecided guards above which AppendPossible searches only while that rules some out.
	wideGuardCount = 16
	// relaxedSizeLimit is the size of the largest disjunction that solveRelaxed satisfies.
	relaxedSizeLimit = 64
	// After ineffectiveSearchLimit full searches that ruled nothing out, one in ineffectiveSearchInterval is decided in full.
	ineffectiveSearchLimit    = 64
	ineffectiveSearchInterval = 61
)

// ineffectiveSearchCredits holds the number of further full searches that one pays for if it rules out a small or a large guard.
var ineffectiveSearchCredits = [2]int{4, ineffectiveSearchLimit}

// AppendPossible appends the indexes of the guards that the assumptions may permit, given that the
// guards partition all sets. An index is omitted only on proof, within stepBudget steps each.
//
// Each of the k versions of a location has a guard of size O(k), and usually all are possible. So in a wide partition, each
// search that rules nothing out doubles the number of guards that are kept without one.
func (s *Solver) AppendPossible(indexes []int32, guards []Guard, stepBudget int) []int32 {
	start := len(indexes)
	if s.startEvaluation(); len(s.literals) == 0 && len(s.abstractTerms) == 0 {
		s.table.values.stepLimit = 0 // Only constants have a value.
	}
	for index, f := range guards {
		switch s.evaluateTerm(f) {
		case truthTrue:
			return append(indexes[:start], int32(index))
		case truthUnknown:
			indexes = append(indexes, int32(index))
		default:
		}
	}
	possible, undecided := indexes[:start], indexes[start:]
	nextSearch, searchCount := 0, 0
	for position, index := range undecided {
		// The last guard holds if no other can, and an undecided literal can unless disjunctions are waiting.
		isOnly := len(possible) == start && position == len(undecided)-1
		isFreeLiteral := s.pendingClauses == (pendingClauses{}) && s.table.terms[guards[index]>>1].node != noNode
		answer, isWide := Satisfiable, len(undecided) > wideGuardCount
		if !isOnly && !isFreeLiteral && position >= nextSearch {
			if answer = s.solveAlternative(guards[index], stepBudget, isWide); answer == Unsatisfiable {
				searchCount = 0
			} else if isWide {
				nextSearch, searchCount = position+1<<searchCount, searchCount+1
			}
		}
		if answer != Unsatisfiable {
			possible = append(possible, index)
		}
	}
	return possible
}

// solveRelaxed searches without the large disjunctions. It returns Unknown if it finds a solution but has omitted one.
func (s *Solver) solveRelaxed(f Guard, stepBudget int) Answer {
	s.omitsLargeClauses, s.hasOmittedClause = true, false
	answer := s.searchFormula(f, min(stepBudget, searchStepLimit), nil)
	if s.omitsLargeClauses = false; answer == Satisfiable && s.hasOmittedClause {
		return Unknown
	}
	return answer
}

// solveAlternative decides one guard of a partition. It searches the large disjunctions only where they may rule it out.
func (s *Solver) solveAlternative(f Guard, stepBudget int, isWide bool) Answer {
	if answer := s.solveRelaxed(f, stepBudget); answer != Unknown {
		return answer
	}
	if isWide && s.hasOmittedClause && !s.hasLargeClause() {
		return Unknown
	}
	size := s.table.terms[f>>1].size
	if size > relaxedSizeLimit && size <= restrictSizeLimit {
		return s.Solve(f, stepBudget, nil) // Such a guard is the length of a sector or its zeros, which usually is impossible.
	}
	sizeClass := min(1, size/restrictSizeLimit)
	ineffectiveCount := &s.ineffectiveCounts[sizeClass]
	if *ineffectiveCount++; *ineffectiveCount > ineffectiveSearchLimit && *ineffectiveCount%ineffectiveSearchInterval != 0 {
		return Unknown
	}
	answer := s.Solve(f, stepBudget, nil)
	if answer == Unsatisfiable {
		*ineffectiveCount = max(0, min(*ineffectiveCount, ineffectiveSearchLimit)-ineffectiveSearchCredits[sizeClass])
	}
	return answer
}

// IsLarge reports whether a search through f costs more than a run.
func (t *Table) IsLarge(f Guard) bool { return t.terms[f>>1].size > minBisectedSize }

func (s *Solver) hasLargeClause() bool {
	return slices.ContainsFunc(s.cells, func(c cell) bool { return c.isLarge })
}
