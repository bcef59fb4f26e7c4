package script

import (
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The limits of size_limit.go, for the operations that build a string from many parts.

const (
	// textLengthLimit bounds a result of join or replace, and the operands of formatting.
	textLengthLimit = 512 << 20
	textLimitReason = "a result of join, replace or formatting has at least 512 MiB"
	// elementLength is what each element of a container adds to estimateTextLength.
	elementLength = 8
)

// textMethodNames are the methods of a string whose result can be many times as long as each operand.
var textMethodNames = []string{"format", "join", "replace"}

// estimateTextLength returns the total length of the strings in value, or a number from limit on. enclosing holds the lists and
// dicts around value, which it may contain again. With expandsRanges, as in JSON, a range counts as the list of its elements.
func estimateTextLength(value starlark.Value, limit int, enclosing []starlark.Value, expandsRanges bool) (length int) {
	var elements starlark.Indexable
	switch container := value.(type) {
	case starlark.String, starlark.Bytes:
		return starlark.Len(value)
	case starlark.Tuple:
		elements = container
	case *starlark.List:
		elements = container
	case *starlark.Dict:
		elements = slices.Concat(container.Items()...)
	case *starlark.Set:
		elements = starlark.Tuple(slices.Collect(container.Elements()))
	default:
		if expandsRanges && IsLongRange(value) {
			return limit
		} else if expandsRanges && value.Type() == "range" {
			return elementLength * starlark.Len(value)
		}
		return 0
	}
	if _, isTuple := value.(starlark.Tuple); !isTuple {
		if slices.Contains(enclosing, value) {
			return 0
		}
		enclosing = append(enclosing, value)
	}
	for index := 0; index < elements.Len() && length < limit; index++ {
		length += elementLength + estimateTextLength(elements.Index(index), limit-length, enclosing, expandsRanges)
	}
	return length
}

// ExceedsFormatLimit reports whether restart and check refuse to format operand.
func ExceedsFormatLimit(operand starlark.Value) bool {
	return estimateTextLength(operand, textLengthLimit, nil, false) >= textLengthLimit
}

// ExceedsMethodLimit reports whether restart and check refuse to call the method of receiver that has that name.
func ExceedsMethodLimit(receiver starlark.Value, name string, arguments starlark.Tuple) bool {
	text, isString := receiver.(starlark.String)
	if !isString || len(arguments) == 0 {
		return false
	}
	switch name {
	case "format":
		return ExceedsFormatLimit(arguments) || estimateNamedFields(string(text), arguments) >= textLengthLimit
	case "join":
		return len(text)*(starlark.Len(arguments[0])-1)+estimateTextLength(arguments[0], textLengthLimit, nil, false) >= textLengthLimit
	case "replace":
		var old, replacement string
		count := -1
		if starlark.UnpackPositionalArgs(name, arguments, nil, 2, &old, &replacement, &count) != nil || len(replacement) <= len(old) {
			return false
		}
		if occurrenceCount := strings.Count(string(text), old); count < 0 || count > occurrenceCount {
			count = occurrenceCount
		}
		return len(text)+count*(len(replacement)-len(old)) >= textLengthLimit
	}
	return false
}

// estimateNamedFields is estimateTextLength for the fields of template that have an index or a name, and so can repeat an operand.
// arguments ends with the name and the value of each keyword argument.
func estimateNamedFields(template string, arguments starlark.Tuple) (length int) {
	operandLengths := map[string]int{"": 0}
	for field := range strings.SplitSeq(template, "{") {
		end := strings.IndexAny(field, "}!:")
		if end < 0 {
			continue
		}
		name := field[:end]
		if _, isKnown := operandLengths[name]; !isKnown {
			index, err := strconv.Atoi(name)
			if err != nil {
				for index = len(arguments) - 1; index > 0 && arguments[index-1] != starlark.Value(starlark.String(name)); {
					index -= 2
				}
			}
			if operandLengths[name] = 0; 0 <= index && index < len(arguments) && (err == nil || index > 0) {
				operandLengths[name] = estimateTextLength(arguments[index], textLengthLimit, nil, false)
			}
		}
		length += operandLengths[name]
	}
	return length
}

// estimateKeyedFields is estimateNamedFields for the fields "%(key)s" of template, if operand is a dict.
func estimateKeyedFields(template, operand starlark.Value) (length int) {
	text, _ := template.(starlark.String)
	dict, isDict := operand.(*starlark.Dict)
	if !isDict {
		return 0
	}
	for field := range strings.SplitSeq(string(text), "%(") {
		key, _, isField := strings.Cut(field, ")")
		if value, exists, _ := dict.Get(starlark.String(key)); isField && exists && length < textLengthLimit {
			length += estimateTextLength(value, textLengthLimit, nil, false)
		}
	}
	return length
}

// limitedTemplate is a left operand of % that has fields with keys. It serves no other operation.
type limitedTemplate struct {
	starlark.Value
	thread *starlark.Thread
}

// Binary implements starlark.HasBinary.
func (t limitedTemplate) Binary(operator syntax.Token, operand starlark.Value, _ starlark.Side) (starlark.Value, error) {
	if reason := FindSizeLimit(operator, t.Value, operand); reason != "" {
		return nil, newLimit(t.thread, reason)
	}
	return starlark.Binary(operator, t.Value, operand)
}

// limitedString is the receiver of one of textMethodNames. It serves no other operation.
type limitedString struct{ starlark.HasAttrs }

// Attr implements starlark.HasAttrs.
func (s limitedString) Attr(name string) (starlark.Value, error) {
	return starlark.NewBuiltin(name, callLimitedMethod).BindReceiver(s.HasAttrs), nil
}

func callLimitedMethod(
	thread *starlark.Thread, method *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple,
) (starlark.Value, error) {
	if ExceedsMethodLimit(method.Receiver(), method.Name(), append(slices.Clip(arguments), slices.Concat(keywords...)...)) {
		return nil, newLimit(thread, textLimitReason)
	}
	stock, _ := method.Receiver().(starlark.String).Attr(method.Name()) // Every string has the method.
	return stock.(*starlark.Builtin).CallInternal(thread, arguments, keywords)
}

var (
	stringReceiverWrapper = newLimitWrapper("<string receiver>", func(_ *starlark.Thread, receiver starlark.Value) (starlark.Value, error) {
		if text, isString := receiver.(starlark.String); isString {
			return limitedString{text}, nil
		}
		return receiver, nil
	})
	templateWrapper = newLimitWrapper("<template>", func(thread *starlark.Thread, template starlark.Value) (starlark.Value, error) {
		if text, isString := template.(starlark.String); isString && strings.Contains(string(text), "%(") {
			return limitedTemplate{text, thread}, nil
		}
		return template, nil
	})
	formatOperandWrapper = newLimitWrapper("<format operand>", func(thread *starlark.Thread, operand starlark.Value) (starlark.Value, error) {
		if ExceedsFormatLimit(operand) {
			return nil, newLimit(thread, textLimitReason)
		}
		return operand, nil
	})
)

func init() {
	for _, name := range []string{"repr", "str"} {
		starlark.Universe[name] = limitFormatting(starlark.Universe[name].(*starlark.Builtin))
	}
}

// limitFormatting returns stock, changed to return a *task.LimitError for arguments beyond textLengthLimit.
func limitFormatting(stock *starlark.Builtin) *starlark.Builtin {
	return starlark.NewBuiltin(stock.Name(),
		func(thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, keywords []starlark.Tuple) (starlark.Value, error) {
			isConversion := stock.Name() == "str" && len(arguments) == 1 && (arguments[0].Type() == "bytes" || arguments[0].Type() == "string")
			isJSON := strings.HasPrefix(stock.Name(), "json.")
			if !isConversion && estimateTextLength(arguments, textLengthLimit, nil, isJSON) >= textLengthLimit && readsCrashedFiles(thread) {
				return nil, newLimit(thread, textLimitReason)
			}
			return stock.CallInternal(thread, arguments, keywords)
		})
}
