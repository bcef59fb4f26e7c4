package lazy

import (
	"errors"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/sdk/task"
)

// stockOperation is the stock implementation of an operation.
type stockOperation func(operands []value) (value, error)

// forkOnValues is forkOnValue for each operand, the last one first.
func (e *evaluator) forkOnValues(operands []value, body func([]value) value) value {
	for index, operand := range slices.Backward(operands) {
		if needsFork(operand) {
			return e.forkOnValue(operand, func(selected value) value {
				return e.forkOnValues(replaceOperand(operands, index, selected), body)
			})
		}
	}
	return body(operands)
}

func replaceOperand(operands []value, index int, replacement value) []value {
	operands = slices.Clone(operands)
	operands[index] = replacement
	return operands
}

// forkUntilStock calls body for each combination of stock values that operands can have.
func (e *evaluator) forkUntilStock(operands []value, keepsDigests bool, body func(*exporter, []value) value) value {
	x := &exporter{evaluator: e, keepsDigests: keepsDigests}
	exported := x.exportValues(operands)
	if x.undecided == nil {
		return body(x, exported)
	}
	return e.enumerateCases(func() value {
		return e.runBranches(x.undecided, listIndexes(len(x.undecided)), func(int) value {
			return e.forkUntilStock(operands, keepsDigests, body)
		})
	})
}

func listIndexes(count int) []int32 {
	indexes := make([]int32, count)
	for index := range indexes {
		indexes[index] = int32(index)
	}
	return indexes
}

// runStock runs operation on stock operands, and fails the flow if it returns an error.
func (e *evaluator) runStock(operands []value, operation stockOperation, imported map[value]value) value {
	result, err := operation(operands)
	if _, isLimit := errors.AsType[*task.LimitError](err); isLimit {
		return e.abandonFlow()
	}
	if err != nil {
		return e.failFlow(err.Error())
	}
	if content, _, isString := asString(result); isString && e.enumerationLimit > 0 {
		e.chargeWork(len(content) / bytesPerWork)
	}
	return e.importValue(result, imported)
}

// applyStock is the general form of every operation that does not change its operands.
func (e *evaluator) applyStock(operands []value, operation stockOperation) value {
	if areStock(operands) {
		return e.runStock(operands, operation, nil)
	}
	return e.forkOnValues(operands, func(operands []value) value {
		return e.forkUntilStock(operands, false, func(x *exporter, exported []value) value {
			return e.runStock(exported, operation, x.imported)
		})
	})
}

// forkOnStock calls body for each stock value that v can have. A container keeps its identity.
func (e *evaluator) forkOnStock(v value, body func(value) value) value {
	return e.forkOnValue(e.applyStock([]value{v}, func(operands []value) (value, error) { return operands[0], nil }), body)
}

// applyPure is applyStock for an operation that depends only on its operands, and that name identifies.
// It maps a digest to a digest if package sumformat lists it.
func (e *evaluator) applyPure(name string, operands []value, operation stockOperation) value {
	if areStock(operands) {
		return e.runStock(operands, operation, nil)
	}
	return e.forkOnValues(operands, func(operands []value) value {
		return e.forkUntilStock(operands, true, func(x *exporter, exported []value) value {
			if len(x.digests) == 0 {
				return e.runStock(exported, operation, x.imported)
			}
			if format := e.formats.DeriveFormat(name, exported, operation); format != nil {
				return &digest{subject: x.digests[0].subject, format: format}
			}
			return e.applyStock(operands, operation)
		})
	})
}

// applyMutation is the general form of a method that changes its receiver, the first operand.
func (e *evaluator) applyMutation(operands []value, operation stockOperation) value {
	return e.forkUntilStock(operands, false, func(x *exporter, exported []value) value {
		state := getContainer(operands[0])
		if state.frozenOriginal != nil || state.iterationCount > 0 {
			// The stock method decides whether a call that changes nothing is an error.
			defer starlark.Iterate(exported[0]).Done()
			return e.runStock(exported, operation, x.imported)
		}
		result := e.runStock(exported, operation, x.imported)
		m := &importer{evaluator: e, imported: x.imported}
		switch receiver := operands[0].(type) {
		case *list:
			e.removeEntries(&receiver.container, &receiver.entries)
			for element := range starlark.Elements(exported[0].(starlark.Iterable)) {
				e.appendEntries(receiver, []guarded{{always, m.importValue(element)}})
			}
		case *table:
			e.removeEntries(&receiver.container, &receiver.keys)
			for key := range starlark.Elements(exported[0].(starlark.Iterable)) {
				var stored value = starlark.None
				if !receiver.isSet {
					stored, _, _ = exported[0].(*starlark.Dict).Get(key)
				}
				receiver.addEntry(e.beginWrite(&receiver.container), key, m.importValue(stored))
			}
		}
		return result
	})
}

// applyFormat is applyPure for an operation that formats the operands after the first, which is stock.
// Messages are often built and never read, so it returns a thunk where that saves an enumeration.
func (e *evaluator) applyFormat(name string, operands []value, operation stockOperation) value {
	if areStock(operands) {
		return e.runStock(operands, operation, nil)
	}
	formatOperands := func(operands []value) value {
		if result := e.mapCases(operands, operation); result != nil {
			return result
		}
		return e.applyPure(name, operands, operation)
	}
	s := &snapshot{evaluator: e, copies: map[value]value{}}
	copies, samples := s.copyValues(operands, 0)
	// Whether formatting fails depends only on the types, except for a character or a key.
	format, _, _ := asString(operands[0])
	if arguments, isList := operands[len(operands)-1].(*list); isList && arguments.isTuple && name == "%" {
		return formatOperands(operands) // The number of arguments varies.
	}
	if s.isExpensive && !s.isUnsupported && isStock(operands[0]) && !strings.Contains(format, "%c") && !strings.Contains(format, "%(") {
		if sample, err := operation(samples); err == nil {
			return &thunk{sample: sample, compute: func() value { return e.formatEncoded(copies, formatOperands) }}
		}
	}
	return formatOperands(operands)
}

// snapshot copies values, so that later writes do not change them.
type snapshot struct {
	*evaluator
	// isExpensive means that the values may have many stock forms, and isUnsupported that the results are void.
	isExpensive, isUnsupported bool
	// isForJSON converts tuples to lists, which have the same encoding.
	isForJSON bool
	// copies maps each container that has been copied completely to its copy.
	copies map[value]value
}

func (s *snapshot) copyValues(values []value, depth int) (copies, samples []value) {
	for _, element := range values {
		copied, sample := s.copyValue(element, depth)
		copies, samples = append(copies, copied), append(samples, sample)
	}
	return copies, samples
}

// copyValue also returns a stock value that formats without an error if v does.
func (s *snapshot) copyValue(v value, depth int) (copied, sample value) {
	s.chargeWork(2)
	if s.isUnsupported = s.isUnsupported || depth > 4*nestingLimit; s.isUnsupported {
		return v, starlark.None
	}
	if isListThunk(v) {
		v = v.(*thunk).compute()
	}
	if getContainer(v) != nil {
		if known := s.copies[v]; known != nil {
			return known, s.getSample(v)
		}
		defer func() { s.copies[v] = copied }()
	}
	copyEntries := func(entries []guarded) []guarded {
		entries = slices.Clone(entries)
		for index, entry := range entries {
			s.isExpensive = s.isExpensive || entry.condition != always
			entries[index].value, _ = s.copyValue(entry.value, depth+1)
		}
		return entries
	}
	switch v := v.(type) {
	case starlark.Tuple:
		copies, samples := s.copyValues(v, depth+1)
		if s.isForJSON {
			return s.newList(listEntries(copies)), nil
		}
		return starlark.Tuple(copies), starlark.Tuple(samples)
	case *choice:
		sample = s.getSample(v.cases[0].value)
		for _, current := range v.cases {
			typeName := s.getSample(current.value).Type()
			s.isUnsupported = s.isUnsupported || depth < 2 && (typeName != sample.Type() || typeName == "tuple" || typeName == "float")
		}
		wasExpensive := s.isExpensive
		cases := copyEntries(v.cases)
		s.isExpensive = wasExpensive || slices.ContainsFunc(cases, func(current guarded) bool { return !isStock(current.value) })
		return &choice{cases: cases}, sample
	case *list:
		s.isExpensive = s.isExpensive || slices.ContainsFunc(v.entries, func(entry guarded) bool { return needsFork(entry.value) })
		return s.newList(copyEntries(v.entries)).convertSequence(v.isTuple && !s.isForJSON), s.getSample(v)
	case *table:
		result := s.newTable(v.isSet)
		values, _ := s.copyValues(v.values, depth+1)
		for index, key := range copyEntries(v.keys) {
			result.addEntry(key.condition, key.value, values[index])
		}
		return result, s.getSample(v)
	case *number: // A restart formats numbers in order to write them.
		s.isExpensive = s.isExpensive || s.restart == nil || s.isForJSON || s.narrowNumber(*v).countValues() > s.eagerLimit
	case *text, *thunk:
		s.isExpensive = true
	}
	return v, s.getSample(v)
}
