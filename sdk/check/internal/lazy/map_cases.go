package lazy

import (
	"errors"
	"slices"

	"go.starlark.net/starlark"
)

// findOnlyLazyValue returns the one value in operands and their tuples that is not stock. It returns nil if there are several.
func findOnlyLazyValue(operands []value) (found value) {
	for _, operand := range operands {
		if isStock(operand) {
			continue
		}
		if elements, isTuple := operand.(starlark.Tuple); isTuple {
			operand = findOnlyLazyValue(elements)
		}
		if operand == nil || found != nil && found != operand {
			return nil
		}
		found = operand
	}
	return found
}

// replaceLazyValues returns operands with replacement for each value that findOnlyLazyValue may return.
func replaceLazyValues(operands []value, replacement value) []value {
	results := slices.Clone(operands)
	for index, operand := range operands {
		if elements, isTuple := operand.(starlark.Tuple); isTuple {
			results[index] = starlark.Tuple(replaceLazyValues(elements, replacement))
		} else if !isStock(operand) {
			results[index] = replacement
		}
	}
	return results
}

// listManyCases returns the stock values of v if a fork on them would be costly, and otherwise nil.
func (e *evaluator) listManyCases(v value) (cases []guarded) {
	switch v := v.(type) {
	case *choice:
		cases = v.cases
	case *number:
		values, partition := e.partitionNumber(*v)
		for index, constant := range values {
			cases = append(cases, guarded{partition[index], starlark.MakeInt64(constant)})
		}
	}
	if len(cases) <= 2 || len(cases) <= choiceLimit && e.decisionLists[cases[len(cases)/2].condition] == nil {
		return nil
	}
	for _, current := range cases {
		switch current.value.(type) {
		case starlark.Int, starlark.String, starlark.NoneType:
			if !e.isKnown[current.condition] {
				continue
			}
		}
		return nil
	}
	return cases
}

// mapCases is applyStock without a fork, for operands of which one has many cases. It returns nil for others, and if operation fails in
// the flow or returns a container. operation has no effects and is cheap, because it also receives cases that the flow excludes.
func (e *evaluator) mapCases(operands []value, operation stockOperation) value {
	if e.selectSample != nil {
		return nil
	}
	return e.mapCasesWhere(always, findOnlyLazyValue(operands), func(selected value) (value, error) {
		return operation(replaceLazyValues(operands, selected))
	})
}

// mapCasesWhere is mapCases for the one operand v, which is valid where isSelected holds.
func (e *evaluator) mapCasesWhere(isSelected condition, v value, operation func(value) (value, error)) value {
	var results []guarded
	if selected, isChoice := v.(*choice); isChoice && selected.scans != nil {
		for _, scan := range selected.scans {
			if scan.value = e.mapCasesWhere(e.And(isSelected, scan.condition), scan.value, operation); scan.value == nil {
				return nil
			}
			results = append(results, scan)
		}
		return e.mergeCases(results)
	}
	for _, current := range e.listManyCases(v) {
		if e.applyFacts(current.condition) == never {
			continue
		}
		e.chargeWork(conditionWork)
		result, err := operation(current.value)
		if err != nil && e.simplifyCondition(e.And(isSelected, current.condition)) == never {
			continue
		} else if err != nil {
			return nil
		}
		switch result := result.(type) {
		case starlark.Int, starlark.Bool, starlark.Float, *choice:
		case starlark.String:
			e.chargeWork(len(result) / bytesPerWork)
		default:
			return nil
		}
		results = append(results, guarded{current.condition, result})
	}
	if results == nil {
		return nil
	}
	return e.mergeCases(results)
}

var errUnmarkedLabel = errors.New("the workload never marks the label")

// mapReached is mapCases for io.reached. It asks for no unmarked label, because that may be an error of the script.
func (e *evaluator) mapReached(labels value) value {
	return e.mapCases([]value{labels}, func(operands []value) (value, error) {
		label, isString := operands[0].(starlark.String)
		if !isString || !e.call.Host.IsMarked(string(label)) {
			return nil, errUnmarkedLabel
		}
		return checker{e}.HasReached(string(label)), nil
	})
}
