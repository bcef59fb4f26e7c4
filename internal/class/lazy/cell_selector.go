package lazy

import "slices"

// cellSelector merges pairs of cells under one test. Consecutive cells have been covered by the same guarded writes, so all
// their conditions are equal except those of the stored sector.
type cellSelector struct {
	evaluator *evaluator
	test      condition
	// remainders[i] caches the conjunction of test.Not() and operands[i], which is condition i of an earlier cell.
	operands, remainders []condition
}

// selectCell returns the cell that is then where s.test holds, and otherwise elsewhere.
func (s *cellSelector) selectCell(then, otherwise *cell) *cell {
	if then == otherwise {
		return then
	}
	e, variantCount := s.evaluator, len(then.variants)+len(otherwise.variants)
	e.chargeWork(forkWork * variantCount)
	selected := &cell{
		variants:   append(make([]string, 0, variantCount), otherwise.variants...),
		conditions: append(make([]condition, 0, variantCount), s.computeRemainders(otherwise.conditions)...),
	}
	for variant, content := range then.variants {
		isSelected := s.test
		if then.conditions[variant] != always {
			isSelected = e.And(s.test, then.conditions[variant])
		}
		if index := slices.Index(selected.variants, content); index < 0 {
			selected.variants, selected.conditions = append(selected.variants, content), append(selected.conditions, isSelected)
		} else if isSelected == s.test {
			selected.conditions[index] = e.Or(s.test, otherwise.conditions[index])
		} else {
			selected.conditions[index] = e.Or(isSelected, selected.conditions[index])
		}
	}
	if len(selected.variants) == 1 {
		selected.conditions = alwaysList
	}
	return selected
}

// computeRemainders returns the conjunction of s.test.Not() with each of conditions. The next call overwrites the result.
func (s *cellSelector) computeRemainders(conditions []condition) []condition {
	for len(s.operands) < len(conditions) {
		s.operands, s.remainders = append(s.operands, always), append(s.remainders, s.test.Not())
	}
	for index, operand := range conditions {
		if s.operands[index] != operand {
			s.operands[index], s.remainders[index] = operand, s.evaluator.And(s.test.Not(), operand)
		}
	}
	return s.remainders[:len(conditions)]
}
