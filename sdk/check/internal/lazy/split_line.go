package lazy

import "go.starlark.net/starlark"

// findOnlyContent returns the field of t from start to end as a stock value if the separator before it determines its bytes, as that
// of a line in the middle of a write does. Otherwise it returns nil.
func (e *evaluator) findOnlyContent(t *text, start, end int64, separator byte) (content value) {
	c, offset, length := t.locateByte(start - 1)
	if length <= end-start {
		return nil
	}
	e.chargeWork(len(c.variants))
	for _, variant := range c.variants {
		if variant[offset] != separator {
			continue
		}
		field := newString(variant[offset+1:][:end-start], t.isBytes)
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
