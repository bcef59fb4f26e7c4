package assumption

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// alternativeLimit bounds the values between one pair of braces.
	alternativeLimit = 1 << 16
	// anyValue stands for the text of a wildcard in an expansion. Only a wildcard matches it.
	anyValue = "\x00*"
	// anyNumberValue stands for the text of AnyNumber in an expansion. Only that and a wildcard match it.
	anyNumberValue = "\x00#"
)

const (
	// AnyNumber is the pattern of a number, a date, a time, a hash or a UUID.
	AnyNumber = "{#}"
	// EmptyText is the pattern that matches only the empty text, whereas the empty pattern matches everything.
	EmptyText = "{}"
)

var anyNumberExpression = regexp.MustCompile(`^(\d+([.:-]\d+)*|[0-9a-f]{8,}(-[0-9a-f]{4,})*|\x00#)$`)

var literalEscaper = strings.NewReplacer("*", "{*}", "{", "{{}")

// EscapeLiteral returns the pattern that matches only literal.
func EscapeLiteral(literal string) string { return literalEscaper.Replace(literal) }

// pattern is a sequence of parts, each with its sorted alternatives. A nil part matches any text without a slash.
type pattern [][]string

// parsePattern reads literal text, *, AnyNumber, and braces with values and ranges, as in {a,b}, {0..63} and {0..8192..4096}.
func parsePattern(text string) (parsed pattern, err error) {
	for rest := text; rest != ""; {
		switch length := strings.IndexAny(rest+"*", "*{"); {
		case length > 0:
			parsed, rest = append(parsed, []string{rest[:length]}), rest[length:]
		case rest[0] == '*':
			parsed, rest = append(parsed, nil), rest[1:]
		case strings.HasPrefix(rest, AnyNumber):
			parsed, rest = append(parsed, []string{anyNumberValue}), rest[len(AnyNumber):]
		default:
			items, after, isClosed := strings.Cut(rest[1:], "}")
			if !isClosed {
				return nil, fmt.Errorf("the pattern %.80q lacks a closing brace", text)
			}
			var values []string
			for item := range strings.SplitSeq(items, ",") {
				if values, err = appendRange(values, item); err != nil {
					return nil, err
				}
			}
			parsed, rest = append(parsed, slices.Compact(slices.Sorted(slices.Values(values)))), after
		}
	}
	return parsed, nil
}

// appendRange appends item, or its values if it has the form FIRST..LAST or FIRST..LAST..STEP.
func appendRange(values []string, item string) ([]string, error) {
	fields := strings.Split(item, "..")
	if len(fields) == 1 {
		return append(values, item), nil
	}
	first, firstErr := strconv.ParseUint(fields[0], 10, 62)
	last, lastErr := strconv.ParseUint(fields[1], 10, 62)
	step, stepErr := strconv.ParseUint(append(fields, "1")[2], 10, 62)
	if cmp.Or(firstErr, lastErr, stepErr) != nil || len(fields) > 3 || step == 0 || last < first {
		return nil, fmt.Errorf("the range %.40q is not FIRST..LAST or FIRST..LAST..STEP, in ascending order", item)
	}
	if uint64(len(values))+(last-first)/step >= alternativeLimit {
		return nil, fmt.Errorf("the range %.40q exceeds %d values; use * instead", item, alternativeLimit)
	}
	for value := first; value <= last; value += step {
		values = append(values, fmt.Sprintf("%0*d", len(fields[0]), value))
	}
	return values, nil
}

// matchesText reports whether p matches all of text. The empty pattern matches everything.
func (p pattern) matchesText(text string) bool {
	isReached := make([]bool, len(text)+1)
	isReached[0] = true
	for _, part := range p {
		next := make([]bool, len(text)+1)
		for start := range isReached {
			if part == nil {
				next[start] = isReached[start] || start > 0 && next[start-1] && text[start-1] != '/'
				continue
			}
			for end := start; isReached[start] && end <= len(text); end++ {
				if part[0] == anyNumberValue {
					next[end] = next[end] || anyNumberExpression.MatchString(text[start:end])
					continue
				}
				index, isFound := slices.BinarySearch(part, text[start:end])
				if index == len(part) || !strings.HasPrefix(part[index], text[start:end]) {
					break
				}
				next[end] = next[end] || isFound
			}
		}
		isReached = next
	}
	return len(p) == 0 || isReached[len(text)]
}

// listExpansions returns the texts that p matches, or nil if there are more than limit.
func (p pattern) listExpansions(limit int) []string {
	expansions := []string{""}
	for _, part := range p {
		if part == nil {
			part = []string{anyValue}
		}
		if len(expansions)*len(part) > limit {
			return nil
		}
		var extended []string
		for _, prefix := range expansions {
			for _, value := range part {
				extended = append(extended, prefix+value)
			}
		}
		expansions = extended
	}
	return expansions
}
