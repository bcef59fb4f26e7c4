package lazy

import "testing"

// A replacement character is longer than the byte that it replaces, so an index in the string is not one in the bytes.
func TestIndexArgumentsApplyToTheDecodedString(t *testing.T) {
	requireSameResults(t, `s.count("a", 2) ¦ s.startswith("a", 3) ¦ s.endswith("a", 0, 2) ¦ [f.startswith("a", 1) for f in s.split(" ")]`,
		textFamily{listStrings("a \xff", 1), 4})
}

func TestJSONKeywordEndsAtTheLengthOfTheText(t *testing.T) {
	requireSameResults(t, `json.decode(s, 0)`, textFamily{[]string{"tr", "ue", "nu", "ll", "fa", "ls", "e1", "  "}, 3})
}

func TestMergeKeepsTheSignOfZero(t *testing.T) {
	textFamily{listStrings("ab", 1), 1}.requireSameResults(t, "select(s)\ndef select(s):\n x = 0.0\n if s: x = -0.0\n return x")
}

func TestDuplicateKeysInAllVariantsMatchStockInterpreter(t *testing.T) {
	requireSameResults(t, `json.decode(s, 0) ¦ len(json.decode(s))`,
		textFamily{[]string{`{"a":1,`, `{"a":2,`, `{"b":3,`, `"a":4, `, `"b":5, `, `"a":6} `, `"b":7} `, `    "a"`, `:8}    `}, 3})
}
