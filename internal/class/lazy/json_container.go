package lazy

import (
	"slices"
)

// duplicateKeyLimit is the number of keys that may be duplicates up to which the parser counts the entries of an object.
const duplicateKeyLimit = 4096

// parserState is a cursor after the opening bracket, a comma or the closing bracket of one container.
type parserState struct {
	cursor    cursor
	isReached condition
	// incoming lists the ways in which the state is reached, and count is nil or the number of elements before it.
	incoming []transition
	count    *number
}

// transition leads from source, which is nil at the opening bracket, where isTaken holds. It adds an element where isNew holds.
type transition struct {
	source         *parserState
	isTaken, isNew condition
}

// addTransition adds a way to reach at to states, which are in the order of their cursors.
func (p *jsonParser) addTransition(states *[]*parserState, at cursor, added transition) {
	if added.isTaken == never {
		return
	}
	index, exists := slices.BinarySearchFunc(*states, at, func(known *parserState, at cursor) int {
		return compareCursors(known.cursor, at)
	})
	if !exists {
		*states = slices.Insert(*states, index, &parserState{cursor: at, isReached: never})
	}
	state := (*states)[index]
	state.isReached, state.incoming = p.Unite(state.isReached, added.isTaken), append(state.incoming, added)
}

// countElements returns the number of elements before state, where it is reached.
func (p *jsonParser) countElements(state *parserState) number {
	if state == nil || len(state.incoming) == 0 {
		return newConstant(0)
	}
	if state.count != nil {
		return *state.count
	}
	var counts []number
	var conditions []condition
	var values []int64
	for _, current := range state.incoming {
		for increment, hasIncrement := range []condition{current.isNew.Not(), current.isNew} {
			if hasIncrement != never {
				counts = append(counts, p.countElements(current.source).addConstant(int64(increment)))
				conditions = append(conditions, p.And(current.isTaken, hasIncrement))
			}
		}
	}
	if state.count = &counts[0]; len(counts) == 1 {
		return counts[0]
	}
	for _, count := range counts {
		values = append(values, count.listValues()...)
	}
	p.work += int64(len(values))
	values = uniteValues(values)
	state.count = new(newNumber(values, func(index int) condition {
		p.work += int64(conditionWork * len(counts))
		disjuncts := make([]condition, len(counts))
		for position, count := range counts {
			disjuncts[position] = p.And(conditions[position], count.testAtLeast(values[index]))
		}
		return p.Unite(disjuncts...)
	}))
	return *state.count
}

// containerParser parses one array or object.
type containerParser struct {
	*jsonParser
	closer byte
	// starts holds the states that precede an element and have not been continued, and ends those after the closer.
	starts, ends []*parserState
	// keyEnds has the cursor after the key of each entry of an object.
	keyEnds []cursor
}

// mergeElement returns the value of an element with the given parses, or nil if neither a comma nor the closer follows any.
func (p *containerParser) mergeElement(parses []parse) value {
	var cases []guarded
	for _, parsed := range parses {
		if len(p.skipPunctuation(parsed.end, ','))+len(p.skipPunctuation(parsed.end, p.closer)) > 0 {
			cases = append(cases, parsed.guarded)
		}
	}
	if len(cases) == 0 {
		return nil
	}
	return p.mergeCases(cases)
}

// continueAfter adds the states that follow the parses of an element, through step.
func (p *containerParser) continueAfter(parses []parse, step transition) {
	for _, parsed := range parses {
		addAll := func(states *[]*parserState, punctuation byte) {
			for _, next := range p.skipPunctuation(parsed.end, punctuation) {
				p.addTransition(states, next.end, transition{step.source, p.And(step.isTaken, parsed.condition, next.condition),
					step.isNew})
			}
		}
		addAll(&p.starts, ',')
		addAll(&p.ends, p.closer)
	}
}

// parseMember adds the member after start to object, and returns the number of its keys that may be duplicates.
func (p *containerParser) parseMember(object *table, start *parserState) (duplicateCount int) {
	for _, key := range p.parseNextValue(always, start.cursor) {
		if p.getSample(key.value).Type() != "string" {
			continue
		}
		var parses []parse
		for _, colon := range p.skipPunctuation(key.end, ':') {
			parses = append(parses, p.parseNextValue(colon.condition, colon.end)...)
		}
		member, hasKey := p.mergeElement(parses), p.And(start.isReached, key.condition)
		if member == nil {
			continue
		}
		// Each of the n versions of a rewritten sector has the same keys, and no state has two versions.
		locations := slices.DeleteFunc(p.locateKey(object, key.value), func(found location) bool {
			return p.keyEnds[found.index].excludesCursor(key.end)
		})
		isNew := p.storeAtLocations(object, locations, hasKey, key.value, member)
		if len(p.keyEnds) < len(object.keys) {
			p.keyEnds = append(p.keyEnds, key.end)
		}
		p.continueAfter(parses, transition{start, hasKey, isNew})
		if isNew != always {
			duplicateCount++
		}
	}
	return duplicateCount
}

// parseContainer parses an array or an object. All its parses share one value, whose entries are present where they are reached.
func (p *jsonParser) parseContainer(at cursor, isObject bool) (parses []parse) {
	array, object, parser := p.newList(), p.newTable(false), &containerParser{jsonParser: p, closer: ']'}
	var result value = array
	if isObject {
		result, parser.closer = object, '}'
	}
	at = p.advanceCursor(at, 1)
	hasElement := always
	for _, end := range p.skipPunctuation(at, parser.closer) {
		p.addTransition(&parser.ends, end.end, transition{nil, end.condition, never})
		hasElement = p.And(hasElement, end.condition.Not())
	}
	p.addTransition(&parser.starts, at, transition{nil, hasElement, never})
	duplicateCount := 0
	for len(parser.starts) > 0 {
		start := parser.starts[0]
		parser.starts = parser.starts[1:]
		if isObject {
			duplicateCount += parser.parseMember(object, start)
			continue
		}
		elementParses := p.parseNextValue(always, start.cursor)
		if element := parser.mergeElement(elementParses); element != nil {
			array.entries = append(array.entries, guarded{start.isReached, element})
			parser.continueAfter(elementParses, transition{start, start.isReached, always})
		}
	}
	final := new(parserState)
	for _, end := range parser.ends {
		parses = append(parses, parse{guarded{end.isReached, result}, end.cursor})
		final.incoming = append(final.incoming, transition{end, end.isReached, never})
	}
	if duplicateCount <= duplicateKeyLimit {
		getContainer(result).getLength = func() number { return p.countElements(final) }
	}
	return parses
}
