package lazy

import (
	"strings"
	"testing"
)

// The fields of an overlong line are computed late, but are still one mutable list.
func TestFieldsOfLinesMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	const function = `
def change_fields(fields, line):
    alias, message = fields, "%s" % (fields,)
    if line[:1] == "1": fields.append("é"[:1])
    fields += ["last"]
    return alias, message, type(fields), len(fields)`
	for _, family := range []textFamily{
		{listStrings("1 \n\xff", 1), 4}, {listStrings("1 \n", 2), 2},
		{[]string{"\n1 \n\n", "\n11\n\n", "     "}, 2}, {[]string{"\n1\xff\n1", "11111"}, 3},
	} {
		for _, fields := range []string{`line.split(" ")`, `line.split()`} {
			family.requireSameResults(t, "[change_fields("+fields+`, line) for line in s.split("\n")]`+function)
		}
		// Whole cells give neighboring separators one condition.
		for _, lines := range []string{`.split("\n")[1:-1]`, `.splitlines()`, `.splitlines(True)`} {
			family.requireSameResults(t, "str(d[:len(d) // 5 * 5])"+lines)
		}
	}
}

func TestLinesBeforeTheFirstZeroMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	const expressions = `X ¦ X[:-1], X[1:-2], X[1:3], X[:0], X[9:], X[-2:] ¦ len(X), len(X[:-1])
		[(pair, len(pair[1])) for pair in enumerate(X[1:])]`
	for _, method := range []string{`split("\n")`, `splitlines()`, `splitlines(True)`} {
		requireSameResults(t, strings.ReplaceAll(expressions, "X", `s.split("\x00")[0].`+method),
			textFamily{[]string{"a\n", "b\n", "a\x00", "\x00\x00", "\x00\n"}, 3}, textFamily{listStrings("\n\x00", 1), 4})
	}
}
