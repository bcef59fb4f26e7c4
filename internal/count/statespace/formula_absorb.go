package statespace

import "slices"

// absorbSiblings rewrites "x and not (x and y)" as "x and not y", and drops "not (not x and y)" beside x, in
// the sorted operands of a conjunction. The class engine repeats the literals of a path at each level of a
// formula, which hides that a thousand levels are one cube, whose sectors are interchangeable.
func (t *formulaTable) absorbSiblings(operands []formula) []formula {
	hasOperand := func(f formula) bool {
		_, isFound := slices.BinarySearch(operands, f)
		return isFound
	}
	hasNegation := func(f formula) bool { return hasOperand(f.negateFormula()) }
	var result []formula
	for index, operand := range operands {
		nested := t.getEntry(operand).operands
		if !operand.isNegated() || len(nested) == 0 {
			continue
		}
		t.budget.addWork(absorbOperandCost, len(nested), 0)
		isImplied := slices.ContainsFunc(nested, hasNegation)
		if !isImplied && !slices.ContainsFunc(nested, hasOperand) {
			continue
		}
		if result == nil {
			result = slices.Clone(operands)
		}
		// A formula can only contain older ones, so no two operands are each rewritten because of the other.
		if result[index] = trueFormula; !isImplied {
			result[index] = t.internConjunction(slices.DeleteFunc(slices.Clone(nested), hasOperand)).negateFormula()
		}
	}
	if result == nil {
		return operands
	}
	return t.flattenOperands(result, maxFlattenedOperands)
}
