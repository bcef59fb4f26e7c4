package lazy

import (
	"math"
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// callWithoutOptions reduces a call of a method with optional arguments to simpler calls. It returns nil for any other call.
func (e *evaluator) callWithoutOptions(t *text, name string, arguments []value) value {
	isSplit := name == "split" || name == "rsplit"
	switch {
	case len(arguments) == 1 && (name == "splitlines" && arguments[0] == starlark.False || isSplit && arguments[0] == starlark.None):
		return e.callMethod(e.simplifyText(t), name, nil, nil)
	case len(arguments) == 2 && name == "split":
		return e.splitWithLimit(t, arguments[0], arguments[1])
	case len(arguments) < 2 || len(arguments) > 3:
		return nil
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

// splitWithLimit implements split with a maxsplit that has no effect, or without a separator. It returns nil for other arguments.
func (e *evaluator) splitWithLimit(t *text, separator, maxsplit value) value {
	count, isIndex := asIndex(maxsplit)
	substring, _ := separator.(starlark.String)
	switch {
	case !isIndex:
	case count < 0 || count > splitCountLimit && substring != "" && int64(len(e.listCandidates(t, string(substring), false))) <= count:
		return e.callMethod(e.simplifyText(t), "split", []value{separator}, nil)
	case separator == starlark.None && count <= splitCountLimit && !e.hasFewContents(t) && e.hasOnlyASCIISpaces(t):
		return e.splitAtFewSpaces(t, count, nil)
	}
	return nil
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
