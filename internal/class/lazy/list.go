package lazy

import (
	"fmt"
	"slices"

	"go.starlark.net/starlark"
)

// container is the state that all mutable values have.
type container struct {
	opaque
	// creator is the selector of the flow that made the value. No other state can observe it.
	creator *stack
	// frozenOriginal is nil, or the stock form of a value that a top level has made.
	frozenOriginal value
	iterationCount int
	// denseCount is a number of leading entries that are always present.
	denseCount int
	// getLength, if not nil, returns the number of present entries with smaller conditions than counting them gives.
	getLength func() number
	// completeValues, if not nil, has for each entry but the last the value that it has where the next is present.
	completeValues []value
	// origin is nil unless the entries are the first fields of a split.
	origin *splitOrigin
	entryOrder
}

// entryOrder says where the absence of an entry implies that of all later ones.
type entryOrder struct {
	// isChain means everywhere.
	isChain bool
	// uncut, if not nil, has for each entry of a slice the condition that it is present or beyond the end, as all later ones then are.
	uncut []condition
}

func (e *evaluator) newContainer() container { return container{creator: e.selector.stack} }

// getContainer returns nil unless v is a list or a table.
func getContainer(v value) *container {
	switch v := v.(type) {
	case *list:
		return &v.container
	case *table:
		return &v.container
	}
	return nil
}

// beginWrite returns the condition that guards a write to c, or fails the flow if c cannot change.
func (e *evaluator) beginWrite(c *container) condition {
	c.getLength, c.completeValues, c.origin, c.entryOrder = nil, nil, nil, entryOrder{}
	switch {
	case c.frozenOriginal != nil:
		e.failFlow("cannot change a frozen " + c.frozenOriginal.Type())
	case c.iterationCount > 0:
		e.failFlow("cannot change a container during iteration")
	case e.selector.stack != c.creator && e.getSelector() != c.creator.conjoinFrom(e, 0):
		return e.getSelector()
	}
	return always
}

// removeEntries makes all entries of c absent in the flow.
func (e *evaluator) removeEntries(c *container, entries *[]guarded) {
	isKept := e.beginWrite(c).Not()
	e.chargeWork(conditionWork * len(*entries))
	*entries = slices.Clone(*entries)
	for index, entry := range *entries {
		(*entries)[index].condition = e.And(entry.condition, isKept)
	}
	c.denseCount = 0
}

// list is the sequence of the values of its entries whose conditions hold.
type list struct {
	container
	entries []guarded
	// isTuple marks a tuple with an entry that is not always present. It never changes.
	isTuple bool
}

// asSequence returns a list or a tuple as a list, which the caller must not change, and nil for any other value.
func asSequence(v value) *list {
	if elements, isTuple := v.(starlark.Tuple); isTuple {
		return &list{entries: listEntries(elements), isTuple: true}
	}
	l, _ := v.(*list)
	return l
}

// convertSequence returns l, which must be new, as a tuple if isTuple is set.
func (l *list) convertSequence(isTuple bool) value {
	if l.isTuple = isTuple; !isTuple || !l.isDense() {
		return l
	}
	elements := make(starlark.Tuple, len(l.entries))
	for index, entry := range l.entries {
		elements[index] = entry.value
	}
	return elements
}

// entryLimit bounds the memory of one list. It holds the entries of all states, and so can be far longer than in any one.
const entryLimit = 1 << 21

// chargeEntries charges for addedCount entries of a list that then has totalCount.
func (e *evaluator) chargeEntries(addedCount, totalCount int) {
	if totalCount > entryLimit {
		e.abandonFlow()
	}
	e.chargeWork(addedCount)
}

// newList returns a list with a copy of the concatenation of parts.
func (e *evaluator) newList(parts ...[]guarded) *list {
	entries := slices.Concat(parts...)
	e.chargeEntries(len(entries), len(entries))
	return &list{container: e.newContainer(), entries: entries}
}

func listEntries(values []value) []guarded {
	entries := make([]guarded, len(values))
	for index, element := range values {
		entries[index] = guarded{always, element}
	}
	return entries
}

func reverseEntries(entries []guarded) []guarded {
	entries = slices.Clone(entries)
	slices.Reverse(entries)
	return entries
}

// isDense reports whether all entries are always present.
func (l *list) isDense() bool {
	for l.denseCount < len(l.entries) && l.entries[l.denseCount].condition == always {
		l.denseCount++
	}
	return l.denseCount == len(l.entries)
}

// simplifyEntries returns the entries that can be present in the flow, without the conditions that it implies.
func (e *evaluator) simplifyEntries(entries []guarded) (simplified []guarded) {
	e.chargeWork(len(entries))
	simplifyPresence := e.newSimplifier()
	for _, entry := range entries {
		if entry.condition = simplifyPresence(entry.condition); entry.condition != never {
			simplified = append(simplified, entry)
		}
	}
	return simplified
}

func (e *evaluator) appendEntries(l *list, entries []guarded) value {
	isChain := len(entries) == 1 && (len(l.entries) == 0 || l.isChain && e.applyFacts(l.entries[len(l.entries)-1].condition) == always)
	isWritten := e.beginWrite(&l.container)
	l.isChain = isChain
	e.chargeEntries(len(entries), len(l.entries)+len(entries))
	for _, entry := range entries {
		l.entries = append(l.entries, guarded{e.And(isWritten, entry.condition), entry.value})
	}
	return starlark.None
}

// location is an index into entries, with the condition that it is the one that was looked for.
type location struct {
	index     int
	condition condition
}

// locateEntry finds the present entry at position, which counts from the end if it is negative. It
// fails the states that have none.
func (e *evaluator) locateEntry(entries []guarded, position int64) (locations []location) {
	rank, getIndex := int(position), func(step int) int { return step }
	if position < 0 {
		rank, getIndex = int(-position-1), func(step int) int { return len(entries) - 1 - step }
	}
	counter, isInRange := e.newCounter(), never
	simplifyPresence, simplifyRange, simplifySelection := e.newSimplifier(), e.newSimplifier(), e.newSimplifier()
	for step := 0; step < len(entries) && isInRange != always; step++ {
		e.chargeWork(2)
		isPresent := simplifyPresence(entries[getIndex(step)].condition)
		counter.appendCondition(isPresent, 1)
		// A list that merges those of several flows has entries that are never at position. Each would add a case to every derived value.
		isSelected := e.And(isPresent, counter.testAtLeast(step, rank), isInRange.Not())
		if isSelected != never && (isSelected == isPresent || simplifySelection(isSelected) != never) {
			locations = append(locations, location{getIndex(step), isSelected})
			isInRange = simplifyRange(counter.testAtLeast(step+1, rank+1))
		}
	}
	if isInRange != always {
		e.failWhere(isInRange.Not(), fmt.Sprintf("list index %d out of range", position))
	}
	return locations
}

func (e *evaluator) mergeLocations(locations []location, getValue func(index int) value) value {
	if len(locations) == 1 {
		return getValue(locations[0].index)
	}
	cases := make([]guarded, len(locations))
	for index, found := range locations {
		cases[index] = guarded{found.condition, getValue(found.index)}
	}
	return e.mergeCases(cases)
}

func (e *evaluator) getEntry(entries []guarded, position int64) value {
	return e.mergeLocations(e.locateEntry(entries, position), func(index int) value { return entries[index].value })
}

func (e *evaluator) locateListElement(l *list, position int64) []location {
	if length := int64(len(l.entries)); l.isDense() && -length <= position && position < length {
		return []location{{int((position + length) % length), always}}
	}
	return e.locateEntry(l.entries, position)
}

func (e *evaluator) getListElement(l *list, position int64) value {
	return e.mergeLocations(e.locateListElement(l, position), func(index int) value { return l.entries[index].value })
}

func (e *evaluator) setListElement(l *list, position int64, assigned value) value {
	for _, found := range e.locateListElement(l, position) {
		entry := &l.entries[found.index]
		entry.value = e.selectValue(e.And(e.beginWrite(&l.container), found.condition), assigned, entry.value)
	}
	return starlark.None
}

func (e *evaluator) popListElement(l *list, position int64) value {
	locations := e.locateListElement(l, position)
	isWritten := e.beginWrite(&l.container)
	popped := e.mergeLocations(locations, func(index int) value { return l.entries[index].value })
	for _, found := range locations {
		entry := &l.entries[found.index]
		entry.condition, l.denseCount = e.And(entry.condition, e.And(isWritten, found.condition).Not()), min(l.denseCount, found.index)
	}
	remaining := slices.DeleteFunc(l.entries[l.denseCount:], func(entry guarded) bool { return entry.condition == never })
	l.entries = l.entries[:l.denseCount+len(remaining)]
	return popped
}

// sliceEntries returns the list sequence[start:end].
func (e *evaluator) sliceEntries(entries []guarded, start, end int) *list {
	entries = e.simplifyEntries(entries)
	var counters [2]*sequentialCounter
	unions := e.newUnionTree(listConditions(entries))
	// testFrom returns the condition that a present entry is at bound or after it.
	testFrom := func(index, bound int) condition {
		if bound == 0 || bound >= len(entries) {
			return newCondition(bound == 0)
		}
		switch {
		case bound == 1 && index > 0 && entries[index-1].condition == entries[index].condition:
			return always
		case bound == -1 && index+1 < len(entries) && entries[index+1].condition == entries[index].condition:
			return never
		case bound == 1:
			return unions.uniteRange(0, index)
		case bound == -1:
			return unions.uniteRange(index+1, len(entries)).Not()
		}
		direction, ordered := 0, entries
		if bound < 0 {
			direction = 1
		}
		if counters[direction] == nil {
			if counters[direction] = e.newCounter(); bound < 0 {
				ordered = reverseEntries(entries)
			}
			for _, entry := range ordered {
				counters[direction].appendCondition(entry.condition, 1)
			}
		}
		if bound < 0 {
			return counters[direction].testAtLeast(len(entries)-1-index, -bound).Not()
		}
		return counters[direction].testAtLeast(index, bound)
	}
	sliced := e.newList()
	for index, entry := range entries {
		isFromStart := e.And(entry.condition, testFrom(index, start))
		if entry.condition = e.And(isFromStart, testFrom(index, end).Not()); entry.condition != never {
			sliced.entries, sliced.uncut = append(sliced.entries, entry), append(sliced.uncut, isFromStart)
		}
	}
	return sliced
}

// callListMethod returns nil if the method has no lazy form for the arguments.
func (e *evaluator) callListMethod(l *list, name string, arguments []value) value {
	switch {
	case name == "append" && len(arguments) == 1:
		return e.appendEntries(l, listEntries(arguments))
	case name == "extend" && len(arguments) == 1:
		return e.forkOnEntries(arguments[0], func(entries []guarded) value { return e.appendEntries(l, entries) })
	case name == "clear" && len(arguments) == 0:
		e.removeEntries(&l.container, &l.entries)
		return starlark.None
	case name == "pop" && len(arguments) == 0:
		return e.popListElement(l, -1)
	case name == "pop" && len(arguments) == 1:
		if position, isIndex := asIndex(arguments[0]); isIndex {
			return e.popListElement(l, position)
		}
	case name == "insert" && len(arguments) == 2 && arguments[0] == starlark.MakeInt(0):
		l.entries, l.denseCount = slices.Concat([]guarded{{e.beginWrite(&l.container), arguments[1]}}, l.entries), 0
		return starlark.None
	case name == "index" && len(arguments) == 1:
		matches, positions := e.filterEqual(l.entries, arguments[0]), e.listPositions(l.entries, 0)
		for index := range matches {
			matches[index].value = positions[index]
		}
		return e.getEntry(matches, 0)
	}
	return nil
}

// listPositions returns, for each entry, first plus the number of present entries before it.
func (e *evaluator) listPositions(entries []guarded, first int64) []value {
	positions, isDense := make([]value, len(entries)), true
	entries = slices.Clone(entries)
	for index, entry := range entries {
		positions[index] = starlark.MakeInt64(first + int64(index))
		if !isDense {
			// A loop usually knows which earlier entries are present by the time that it uses the position.
			compute := func() value { return e.countEntries(entries[:index]).addConstant(first).toValue() }
			positions[index] = &thunk{sample: positions[index], compute: compute}
		}
		isDense = isDense && e.applyFacts(entry.condition) == always
	}
	return positions
}
