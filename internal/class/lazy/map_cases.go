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

// mapCases is applyStock without a fork, for operands of which one has many cases. It returns nil for others, and if operation fails in
// the flow or returns a container. operation has no effects and is cheap, because it also receives cases that the flow excludes.
func (e *evaluator) mapCases(operands []value, operation stockOperation) value {
	if e.selectSample != nil {
		return nil
	}
	operand := findOnlyLazyValue(operands)
	if n, isNumber := operand.(*number); isNumber {
		values, partition := e.partitionNumber(*n)
		integers := &choice{cases: make([]guarded, len(values))}
		for index, constant := range values {
			integers.cases[index] = guarded{partition[index], starlark.MakeInt64(constant)}
		}
		operand = integers
	}
	selected, isChoice := operand.(*choice)
	if !isChoice || len(selected.cases) <= choiceLimit && selected.nestedCases == nil && !e.selectsByExit(selected) {
		return nil
	}
	return e.mapCasesWhere(always, selected, func(stock value) (value, error) { return operation(replaceLazyValues(operands, stock)) })
}

// mapCasesWhere is mapCases for the one operand selected, which is valid where isValid holds.
func (e *evaluator) mapCasesWhere(isValid condition, selected *choice, operation func(value) (value, error)) value {
	cases := listForkCases(selected)
	if index := slices.IndexFunc(cases, func(current guarded) bool { return e.isKnown[current.condition] }); index >= 0 {
		cases = cases[index : index+1]
	}
	var results []guarded
	for _, current := range cases {
		if e.chargeWork(conditionWork); e.applyFacts(current.condition) == never {
			continue
		}
		var result value
		var err error
		switch operand := current.value.(type) {
		case *choice:
			result = e.mapCasesWhere(e.And(isValid, current.condition), operand, operation)
		case starlark.Int, starlark.String, starlark.NoneType:
			result, err = operation(operand)
		}
		switch result.(type) {
		case starlark.Int, starlark.Bool, starlark.Float, starlark.String, *choice:
			if content, _, _ := asString(result); err == nil {
				e.chargeWork(len(content) / bytesPerWork)
				results = append(results, guarded{current.condition, result})
				continue
			}
		}
		if e.simplifyCondition(e.And(isValid, current.condition)) != never {
			return nil
		}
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
