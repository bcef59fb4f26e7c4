package lazy

import (
	"math"
	"slices"

	"go.starlark.net/starlark"
)

type value = starlark.Value

// opaque makes a type a starlark.Value, so that tuples can hold it. No stock operation may receive one.
type opaque struct{}

const opaqueMessage = "a lazy value has reached the stock interpreter"

func (opaque) String() string        { panic(opaqueMessage) }
func (opaque) Type() string          { panic(opaqueMessage) }
func (opaque) Freeze()               { panic(opaqueMessage) }
func (opaque) Truth() starlark.Bool  { panic(opaqueMessage) }
func (opaque) Hash() (uint32, error) { panic(opaqueMessage) }
func (opaque) markOpaque()           {}

// isStock reports whether the stock interpreter can use v as it is. Such a value is immutable.
func isStock(v value) bool {
	switch v := v.(type) {
	case starlark.Int, starlark.String, starlark.Bytes:
	case starlark.Tuple:
		return areStock(v)
	case interface{ markOpaque() }:
		return false
	}
	return true
}

func areStock(values []value) bool {
	for _, element := range values {
		if !isStock(element) {
			return false
		}
	}
	return true
}

// guarded is a value with the condition under which it applies.
type guarded struct {
	condition condition
	value     value
}

// choice is one of at least two values, none of which is a choice. The conditions partition every flow that can observe it.
type choice struct {
	opaque
	cases []guarded
	// nestedCases is nil, or the same value with cases that may be choices. It keeps the conditions that are ranges of a decisionList.
	nestedCases []guarded
	// encoded is nil or the same integer as a number.
	encoded *number
	// growthCount is the number of successive merges that have added cases.
	growthCount int
	// derivation is nil, or serves findLinearForm.
	derivation *derivation
	// addition is nil, or the operation that has returned the choice. It serves findSum.
	addition *addition
}

// pendingMerge is the value of a local variable after a join. Most are never read, and so never merged.
// A nil value in cases means that the variable is unbound.
type pendingMerge struct {
	opaque
	cases  []guarded
	merged value
}

// thunk is a value that compute returns in any flow that can observe it, without an error.
type thunk struct {
	opaque
	// sample is a stock value of the same type.
	sample  value
	compute func() value
	// lengthLimit, if not 0, exceeds the length of the bytes or string.
	lengthLimit int64
	// operands has those of a concatenation with lengthLimit, each with its lengths in all states.
	operands []*text
	// testTruth, if not nil, returns the truth of the value without compute.
	testTruth func() condition
	// mayEqual, if not nil, returns a condition that holds at least where the string equals content,
	// and nowhere else if isExact.
	mayEqual func(content string) (result condition, isExact bool)
	// encoded, if not nil, is the string whose invalid bytes the value has replaced.
	encoded *text
	// suffix, if not nil, describes the value.
	suffix *suffixText
	// encoding is set for a result of join or json.encode that has mayEqual.
	encoding *encoding
	// sum, if not nil, describes the value.
	sum *weightedSum
}

func listCases(v value) []guarded {
	if selected, isChoice := v.(*choice); isChoice {
		return selected.cases
	}
	return []guarded{{always, v}}
}

// listForkCases is listCases, except that the values may be choices again.
func listForkCases(v value) []guarded {
	if selected, isChoice := v.(*choice); isChoice && selected.nestedCases != nil {
		return selected.nestedCases
	}
	return listCases(v)
}

func listConditions(cases []guarded) []condition {
	conditions := make([]condition, len(cases))
	for index, current := range cases {
		conditions[index] = current.condition
	}
	return conditions
}

// getIdentity returns a comparable key. Values with equal keys are indistinguishable.
func getIdentity(v value) any {
	type tupleAddress struct {
		first  *value
		length int
	}
	switch v := v.(type) {
	case starlark.Int:
		if small, isSmall := v.Int64(); isSmall {
			return small
		}
	case starlark.Float:
		return math.Float64bits(float64(v))
	case starlark.Tuple:
		if len(v) == 0 {
			return tupleAddress{}
		}
		var identities [4]any
		if len(v) > len(identities) {
			return tupleAddress{&v[0], len(v)}
		}
		for index, element := range v {
			identities[index] = getIdentity(element)
		}
		return identities
	case *number:
		return *v
	case *text: // Each file that a name may have gives its own copy of one encoded string.
		if d, start := v.findEncodedRange(); d != nil {
			return encodedRange{d, start, v.overlongLength, v.length, v.isBytes}
		}
	}
	return v
}

func isIdentical(a, b value) bool {
	switch a.(type) {
	case starlark.Tuple, starlark.Float: // == panics for tuples, and equates 0.0 with -0.0.
		return getIdentity(a) == getIdentity(b)
	}
	return a == b || getIdentity(a) == getIdentity(b)
}

// resolveMerge returns v, or the merged value if it is a pendingMerge.
func (e *evaluator) resolveMerge(v value) value {
	pending, isPending := v.(*pendingMerge)
	if !isPending {
		return v
	}
	if pending.cases != nil {
		for index := range pending.cases {
			pending.cases[index].value = e.resolveMerge(pending.cases[index].value)
		}
		pending.merged, pending.cases = e.mergeCases(pending.cases), nil
	}
	return pending.merged
}

// mergeCases returns the value that is each of cases under its condition. It uses no fact of the flow.
func (e *evaluator) mergeCases(cases []guarded) value {
	if !slices.ContainsFunc(cases, func(other guarded) bool { return !isIdentical(other.value, cases[0].value) }) {
		return cases[0].value
	}
	if sum := e.mergeDelayedSums(cases); sum != nil {
		return sum
	}
	if d, located := e.findExitCases(cases); len(located) > 0 {
		return e.mergeExitCases(d, located)
	}
	outer := e.groupCases(cases)
	if len(outer) == 1 {
		return outer[0].value
	}
	if counter := e.mergeCounters(outer); counter != nil {
		counter.(*number).source.derivation = &derivation{cases: outer}
		return counter
	}
	if encoded := e.mergeEncoded(outer); encoded != nil {
		return encoded
	}
	flat := e.flattenCases(outer)
	merged, isChoice := flat.(*choice)
	if !isChoice {
		return flat
	}
	switch merged.cases[0].value.(type) {
	case starlark.Int, *number:
		merged.derivation = &derivation{cases: outer}
	}
	for _, current := range outer {
		if inner, isChoice := current.value.(*choice); isChoice {
			merged.growthCount = max(merged.growthCount, inner.growthCount+max(0, min(1, len(merged.cases)-len(inner.cases))))
		}
	}
	return merged
}

// flattenCases replaces each choice among the results of groupCases by its cases.
func (e *evaluator) flattenCases(outer []guarded) value {
	flat := make([]guarded, 0, len(outer))
	for _, current := range outer {
		for _, inner := range listCases(current.value) {
			flat = append(flat, guarded{e.And(current.condition, inner.condition), inner.value})
		}
	}
	if len(flat) > len(outer) {
		flat = e.groupCases(flat)
	}
	if len(flat) == 1 {
		return flat[0].value
	}
	if len(flat) > 2 && slices.ContainsFunc(outer, func(current guarded) bool { return e.selectsByExit(current.value) }) {
		return &choice{cases: flat, nestedCases: outer}
	}
	return &choice{cases: flat}
}

// groupCases unites the conditions of identical values, and returns at least one case.
func (e *evaluator) groupCases(cases []guarded) (groups []guarded) {
	e.chargeWork(conditionWork * len(cases))
	var conditions [][]condition
	indexes := map[any]int{}
	for _, current := range cases {
		if current.condition == never {
			continue
		}
		identity := getIdentity(current.value)
		index, isKnown := indexes[identity]
		if !isKnown {
			index, indexes[identity] = len(groups), len(groups)
			groups, conditions = append(groups, current), append(conditions, nil)
		}
		conditions[index] = append(conditions[index], current.condition)
	}
	if len(groups) == 0 {
		return cases[:1] // No state observes the value.
	}
	for index, united := range e.uniteGroups(conditions) {
		groups[index].condition = united
	}
	return groups
}

// uniteGroups returns the union of each group. All conditions together are a partition.
func (e *evaluator) uniteGroups(groups [][]condition) []condition {
	unions := make([]condition, len(groups))
	switch {
	case len(groups) == 2 && len(groups[0]) <= len(groups[1]):
		unions[0] = e.Unite(groups[0]...)
		unions[1] = unions[0].Not()
	case len(groups) == 2:
		unions[1] = e.Unite(groups[1]...)
		unions[0] = unions[1].Not()
	case len(groups) > 2:
		for index, group := range groups {
			unions[index] = e.Unite(group...)
		}
	}
	return unions
}

// selectValue returns the value that is then where test holds, and otherwise elsewhere.
func (e *evaluator) selectValue(test condition, then, otherwise value) value {
	switch test {
	case always:
		return then
	case never:
		return otherwise
	default:
		return e.mergeCases([]guarded{{test, then}, {test.Not(), otherwise}})
	}
}

func newBoolean(isTrue condition) value {
	if isTrue == always || isTrue == never {
		return starlark.Bool(isTrue == always)
	}
	return &choice{cases: []guarded{{isTrue, starlark.True}, {isTrue.Not(), starlark.False}}}
}

func newCondition(isTrue bool) condition {
	if isTrue {
		return always
	}
	return never
}

// needsFork reports whether forkOnValue does more than call its body.
func needsFork(v value) bool {
	switch v.(type) {
	case *choice, *thunk:
		return true
	}
	return false
}

// forkOnValue calls body for each case of v with a value that is neither a choice nor a thunk.
func (e *evaluator) forkOnValue(v value, body func(value) value) value {
	switch v := v.(type) {
	case *choice:
		return e.forkOnChoice(v, func(selected value) value { return e.forkOnValue(selected, body) })
	case *thunk:
		return e.forkOnValue(v.compute(), body)
	}
	return body(v)
}

// getTruth returns the condition that v is true.
func (e *evaluator) getTruth(v value) condition {
	switch v := v.(type) {
	case *choice:
		var truths []guarded
		for _, current := range v.cases {
			switch current.value.(type) {
			case *thunk, *digest: // Their truth may fork, which only the states of their case may do.
				return e.getTruth(e.forkOnValue(v, func(selected value) value { return newBoolean(e.getTruth(selected)) }))
			}
			truths = append(truths, guarded{current.condition, newBoolean(e.getTruth(current.value))})
		}
		for _, current := range listCases(e.mergeCases(truths)) {
			if current.value == starlark.True {
				return current.condition
			}
		}
		return never
	case *thunk:
		if v.testTruth != nil {
			return v.testTruth()
		}
		return e.getTruth(v.compute())
	case *number:
		return e.testEqualNumber(*v, 0).Not()
	case *text:
		return v.length.testAtLeast(1)
	case *list:
		return e.Or(listConditions(v.entries)...)
	case *table:
		return e.Or(listConditions(v.keys)...)
	case *digest:
		return e.testEqualValues(v, v.getFalseValue(), 0).Not()
	case *lazyRange:
		return v.stop.testAtLeast(v.start + 1)
	case *closure, *method, *elementIterator:
		return always
	}
	return newCondition(bool(v.Truth()))
}
