package lazy

import (
	"math"
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// boundedMethodNames are the methods of a string that take a start and an end after their first argument.
var boundedMethodNames = []string{"count", "endswith", "find", "index", "rfind", "rindex", "startswith"}

// callWithoutOptions reduces a call of a method with optional arguments to simpler calls. It returns nil for any other call.
func (e *evaluator) callWithoutOptions(t *text, name string, arguments []value) value {
	isSplit := name == "split" || name == "rsplit"
	switch {
	case len(arguments) == 1 && (name == "splitlines" && arguments[0] == starlark.False || isSplit && arguments[0] == starlark.None):
		return e.callMethod(e.simplifyText(t), name, nil, nil)
	case len(arguments) == 2 && isSplit:
		return e.splitWithLimit(t, name, arguments[0], arguments[1])
	case len(arguments) < 2 || len(arguments) > 3:
		return nil
	}
	if index := 1 + slices.Index(arguments[1:], value(starlark.None)); index > 0 && slices.Contains(boundedMethodNames, name) {
		bound := starlark.MakeInt((index - 1) * math.MaxInt32)
		return e.callMethod(e.simplifyText(t), name, replaceOperand(arguments, index, bound), nil)
	}
	start, hasStart := asIndex(arguments[1])
	end, hasEnd := asIndex(append(slices.Clip(arguments), starlark.MakeInt(math.MaxInt32))[2])
	switch {
	case !hasStart || !hasEnd:
	case name == "startswith" || name == "endswith" || name == "count":
		return e.callMethod(e.sliceText(t, start, newConstant(end)), name, arguments[:1], nil)
	case min(start, end) < 0 && (strings.HasSuffix(name, "find") || strings.HasSuffix(name, "index")):
		return e.forkOnNumber(t.length, func(length int64) value {
			resolved := []value{arguments[0]}
			for _, bound := range []int64{start, end} {
				if bound < 0 {
					bound = max(0, length+bound)
				}
				resolved = append(resolved, starlark.MakeInt64(bound))
			}
			return e.callMethod(e.simplifyText(t.getSubtext(0, newConstant(length))), name, resolved, nil)
		})
	}
	return nil
}

// splitWithLimit implements split and rsplit with a negative or large maxsplit, and split without a separator. It returns nil for
// other arguments.
func (e *evaluator) splitWithLimit(t *text, name string, separator, maxsplit value) value {
	count, isIndex := asIndex(maxsplit)
	substring, _ := separator.(starlark.String)
	switch {
	case !isIndex || name == "rsplit" && len(substring) > 1: // The occurrences of a longer separator may overlap.
	case count < 0 || count > splitCountLimit && substring != "" && int64(len(e.listCandidates(t, string(substring), false))) <= count:
		return e.callMethod(e.simplifyText(t), "split", []value{separator}, nil)
	case substring != "" && count > splitCountLimit && !e.hasFewContents(t):
		if fields, isList := e.splitText(t, string(substring), false, 0).(*list); isList {
			starts := []occurrence{{0, always}}
			for _, end := range e.findSeparators(t, string(substring)) {
				starts = append(starts, occurrence{end.position + int64(len(substring)), end.condition})
			}
			return e.limitFields(t, fields.entries, starts, int(count), name == "rsplit")
		}
	case separator != starlark.None || e.hasFewContents(t) || !e.hasOnlyASCIISpaces(t):
	case name == "split" && count <= splitCountLimit:
		return e.splitAtFewSpaces(t, count, nil)
	default:
		return e.limitFields(t, e.splitAtSpaces(t).(*list).entries, e.findWordStarts(t), int(count), name == "rsplit")
	}
	return nil
}

// limitFields applies maxsplit to fields, those of a complete split of t, which begin at starts.
func (e *evaluator) limitFields(t *text, fields []guarded, starts []occurrence, maxsplit int, isFromEnd bool) value {
	counter := e.newCounter()
	var entries []guarded
	for ordinal := range fields {
		field, rest := fields[ordinal], t.getSuffix(starts[ordinal].position)
		if index := len(fields) - 1 - ordinal; isFromEnd {
			content, _ := asText(fields[index].value)
			field, rest = fields[index], t.getSubtext(0, content.length.addConstant(starts[index].position))
		}
		isRest, isOmitted := counter.testAtLeast(ordinal, maxsplit), counter.testAtLeast(ordinal, maxsplit+1)
		entries = append(entries,
			guarded{e.And(field.condition, isRest.Not()), field.value}, guarded{e.And(field.condition, isRest, isOmitted.Not()), rest})
		counter.appendCondition(field.condition, 1)
	}
	if isFromEnd {
		slices.Reverse(entries)
	}
	limited := e.newList(slices.DeleteFunc(entries, func(entry guarded) bool { return entry.condition == never }))
	limited.getLength = func() number { return e.countEntries(fields).clampRange(0, int64(maxsplit)+1) }
	return limited
}

// splitAtFewSpaces is splitFewTimes for runs of ASCII white space.
func (e *evaluator) splitAtFewSpaces(t *text, remainingCount int64, fields []value) value {
	return e.forkOnValue(e.stripText(t, "lstrip", isSpace), func(stripped value) value {
		rest, _ := asText(stripped)
		finishList := func() value {
			return e.newList(append(listEntries(fields), guarded{rest.length.testAtLeast(1), stripped}))
		}
		if remainingCount == 0 {
			return finishList()
		}
		spaces, end := e.indexOccurrences(e.findRunBounds(rest, isSpace, false)), newConstant(rest.length.maximum)
		return e.forkOnCondition(spaces.testAny(), func() value {
			return e.forkOnNumber(spaces.findFirst(0, end, spaces.listBounds(end)), func(position int64) value {
				field := e.simplifyText(rest.getSubtext(0, newConstant(position)))
				return e.splitAtFewSpaces(rest.getSuffix(position), remainingCount-1, append(slices.Clip(fields), field))
			})
		}, finishList)
	})
}
