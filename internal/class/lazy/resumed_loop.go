package lazy

import (
	"slices"

	"go.starlark.net/starlark"
)

// mergeSuffixes returns nil unless iterable, in a restart, is a choice of stock sequences that are all suffixes of one, as
// range(saved_step, step_count) is. Otherwise it returns one list with the same elements in each state. A loop over that
// makes each write once, and not once for each step from which it can resume.
func (e *evaluator) mergeSuffixes(iterable value) *list {
	cases := listCases(iterable)
	if e.restart == nil || len(cases) <= 2 {
		return nil
	}
	var longest starlark.Indexable
	for _, current := range cases {
		sequence, isIndexable := current.value.(starlark.Indexable)
		if _, isIterable := current.value.(starlark.Iterable); !isIndexable || !isIterable || !isStock(sequence) {
			return nil
		}
		if longest == nil || sequence.Len() > longest.Len() {
			longest = sequence
		}
	}
	if longest.Len() > stepLimit {
		return nil
	}
	for _, current := range cases {
		sequence := current.value.(starlark.Indexable)
		e.chargeWork(sequence.Len())
		for index := range sequence.Len() {
			if !isIdentical(sequence.Index(index), longest.Index(longest.Len()-sequence.Len()+index)) {
				return nil
			}
		}
	}
	e.logPosition(iterable)
	e.restart.hasResumedLoop = true
	var entries []guarded
	truths := slices.Clone(cases)
	for index := range longest.Len() {
		for position, current := range cases {
			truths[position].value = starlark.Bool(starlark.Len(current.value) >= longest.Len()-index)
		}
		entries = append(entries, guarded{e.getTruth(e.mergeCases(truths)), longest.Index(index)})
	}
	return e.newList(entries)
}

// mergeRunningOffset is mergeEqualOffsets for a variable that a resumed loop advances, which then keeps few cases.
func (e *evaluator) mergeRunningOffset(advanced value) value {
	if e.restart == nil || !e.restart.hasResumedLoop {
		return advanced
	}
	return e.mergeEqualOffsets(advanced)
}

// mergeEqualOffsets returns offset with constants in place of some numbers. The offset of a resumed loop has a case per first
// step, each a shifted copy of one number, and few distinct values. A loop then writes once per value, not once per case.
func (e *evaluator) mergeEqualOffsets(offset value) value {
	copyCounts := map[*orderEncoding]int{}
	for _, current := range listCases(offset) {
		if n, isNumber := current.value.(*number); isNumber {
			copyCounts[n.source]++
		}
	}
	if _, isChoice := offset.(*choice); !isChoice || len(copyCounts) == 0 {
		return offset
	}
	return e.forkOnChoice(offset, func(selected value) value {
		if n, isNumber := selected.(*number); isNumber && copyCounts[n.source] > 1 {
			return e.forkOnArgument(selected, func(constant value) value { return constant })
		} else if isNumber {
			if narrowed := e.narrowNumber(*n); narrowed.isConstant() {
				return narrowed.toValue()
			}
		}
		return selected
	})
}
