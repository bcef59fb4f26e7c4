package lazy

import (
	"math"
	"slices"

	"go.starlark.net/starlark"
)

// findOnlyContent returns the field of t from start to end as a stock value if an adjacent separator at position determines its bytes,
// as that of a line in the middle of a write does. Otherwise it returns nil.
func (e *evaluator) findOnlyContent(t *text, start, end, position int64, separator byte) (content value) {
	first := min(start, position)
	c, offset, length := t.locateByte(first)
	if first+length < max(end, position+1) {
		return nil
	}
	e.chargeWork(len(c.variants))
	for _, variant := range c.variants {
		if variant[offset+position-first] != separator {
			continue
		}
		field := newString(variant[offset+start-first:][:end-start], t.isBytes)
		if content != nil && content != field {
			return nil
		}
		content = field
	}
	return content
}

// newListThunk returns a thunk for the new list that build returns. The list has an identity, so build runs once, and must not
// depend on the flow.
func (e *evaluator) newListThunk(build func() value) *thunk {
	var built *list
	creator := e.selector.stack
	return &thunk{sample: starlark.NewList(nil), compute: func() value {
		if built == nil {
			built = build().(*list)
			built.creator = creator
		}
		return built
	}}
}

// isListThunk reports whether v is a result of newListThunk.
func isListThunk(v value) bool {
	delayed, isThunk := v.(*thunk)
	return isThunk && delayed.sample.Type() == "list"
}

// splitOverlongLine implements split without a maxsplit for a text that may be overlong, and returns nil for any other call.
// An overlong line has the fields of all later lines, and a parser often rejects it before it uses them.
func (e *evaluator) splitOverlongLine(t *text, name string, arguments []value) value {
	if name != "split" || len(arguments) > 1 || len(arguments) == 0 && !e.hasOnlyASCIISpaces(t) {
		return nil
	}
	splitFields := e.splitAtSpaces
	if len(arguments) == 1 {
		separator, _ := arguments[0].(starlark.String)
		if len(separator) != 1 {
			return nil
		}
		splitFields = func(t *text) value { return e.splitText(t, string(separator), false, 0) }
	}
	return e.forkOnOverlong(t, func(t *text) value { return e.callMethod(e.simplifyText(t), name, arguments, nil) }, func(t *text) value {
		// The searches of narrowText pay off only if a sync excludes most lengths.
		if e.simplifyCondition(t.length.testAtLeast((t.length.minimum+t.length.maximum)/2)) == never {
			t = e.narrowText(t)
		}
		return e.newListThunk(func() value { return splitFields(t) })
	})
}

// mayLoseSeparator reports whether t may include position with a byte other than separator there.
func (t *text) mayLoseSeparator(position int64, separator byte) bool {
	c, offset, _ := t.locateByte(position)
	return slices.ContainsFunc(c.variants, func(variant string) bool {
		return variant[offset] != separator && variant[offset:offset+1] != t.terminator
	})
}

// markChain shortens the fields of a split of t that cannot lose a separator.
func (e *evaluator) markChain(fields *list, t *text, starts, ends []occurrence, separator byte) {
	fields.isChain = true
	for index, end := range ends {
		start, field := starts[index].position, fields.entries[index].value.(*text)
		field = field.getSubtext(0, field.length.clampRange(0, end.position-start))
		fields.entries[index].value, field.overlongLength = field, 0
		complete := e.findOnlyContent(t, start, end.position, starts[index+1].position-1, separator)
		if complete == nil {
			complete = field.getSubtext(0, newConstant(end.position-start))
		}
		fields.completeValues = append(fields.completeValues, complete)
	}
}

// splitOrigin describes the list text.split(separator)[:end], with the bounds of all fields.
type splitOrigin struct {
	text         *text
	separator    string
	starts, ends []occurrence
	end          int
}

// joinFields returns the join of the fields with their separator, which is a prefix of their text.
func (e *evaluator) joinFields(origin *splitOrigin) value {
	indexes, cuts := make([]guarded, len(origin.starts)), slices.Concat([]occurrence{{0, always}}, origin.ends)
	for index, start := range origin.starts {
		indexes[index] = guarded{start.condition, starlark.MakeInt(index)}
	}
	for _, field := range e.sliceEntries(indexes, 0, origin.end).entries {
		index, _ := asInteger(field.value)
		cuts[index].condition = e.And(cuts[index].condition, field.condition.Not())
	}
	later, length := e.indexOccurrences(cuts[1:]), origin.text.length
	prefix := origin.text.getSubtext(0, later.findFirst(0, length, later.listBounds(length)))
	return e.selectValue(cuts[0].condition, starlark.String(""), prefix)
}

// sliceList returns l[start:end].
func (e *evaluator) sliceList(l *list, start, end int) (sliced *list) {
	if l.isChain && start >= 0 {
		sliced = e.sliceChain(l, start, end)
	} else {
		sliced = e.sliceEntries(l.entries, start, end)
	}
	if l.origin != nil && l.origin.end == math.MaxInt32 && start == 0 {
		sliced.origin = new(*l.origin)
		sliced.origin.end = end
	}
	return sliced
}

// sliceChain is sliceEntries for entries of which each implies its predecessor, and a start that is not negative.
func (e *evaluator) sliceChain(l *list, start, end int) *list {
	sliced, omittedCount := e.newList(), max(0, -end)
	for index := start; index < len(l.entries)-omittedCount && (end < 0 || index < end); index++ {
		entry := guarded{l.entries[index+omittedCount].condition, l.entries[index].value}
		if omittedCount > 0 && l.completeValues != nil {
			entry.value = l.completeValues[index]
		}
		sliced.entries = append(sliced.entries, entry)
	}
	e.chargeWork(len(sliced.entries))
	sliced.isChain = true
	return sliced
}
