package lazy

import "testing"

// scanFunctions leave their loops at any byte of s.
const scanFunctions = `
def count_prefix(s):
    count = 0
    for character in s.elems():
        if character == "b": break
        count += 1
    return count
def find_end(s):
    for index in range(7):
        if index == len(s): return index, None
        if s[index] == "b": return index, s[index + 1:] == "a"
def list_prefix(s):
    indexes = []
    for index in range(7):
        if s[index:index + 1] != "a": break
        indexes.append(index)
        if index % 3 == 1: indexes.append(-index)
        if s[index + 1:index + 3] == "bb": return indexes[:1]
        if index == 2 and s[3:5] == "ab": fail()
    return indexes
def count_indexes(s):
    count = 0
    for index in range(7):
        if s[index:index + 1] != "a": break
        count += 1
    return count
def apply_to(argument, function): return function(argument)
`

func TestFunctionsOfLoopExitsMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	family := textFamily{listStrings("ab", 1), 6}
	for _, count := range []string{
		`count_indexes(s)`, `count_prefix(s)`, `find_end(s)[0]`, `len(list_prefix(s))`, `(count_indexes(s[1:]) if s[:1] == "a" else 2)`,
		`count_indexes(s[1:] if s[5:] == "b" else s)`,
	} {
		for _, function := range []string{
			`(n // 2, n % 3, 7 - n, n * n, 6 // (n - 4))`, `(n + 1 < 4, n == 3, "%d/%d" % (n, n), str(n // 2))`, `s[n:]`,
			`n < 5 and len(s) > n + 1`, `n > 1 and s[n + 1:n + 2] == "b"`, `n and 5 // n`,
			`(n < len(s), n != len(s), n <= len(s) - 1, n > len(s) - 2, n >= len(s), len(s) - 1 == n)`,
			`[index for index in range(n)]`, `(min(n, 3), max(n, len(s) - 2))`,
		} {
			family.requireSameResults(t, "apply_to("+count+", lambda n: "+function+")"+scanFunctions)
		}
	}
	family.requireSameResults(t, "find_end(s), [(pair, s[pair[0]:]) for pair in enumerate(list_prefix(s), 1)]"+scanFunctions)
}

func TestAppendAtEachLengthMatchesConcatenation(t *testing.T) {
	family := textFamily{listStrings("ab", 2), 3}
	tables := newTruthTables(family.getStride(family.cellCount))
	e := newTestEvaluator(t, tables, "def compute(): pass")
	for _, step := range []int64{1, 2, 3} {
		left := family.newText(tables)
		left.length = e.mapNumber(left.length, func(length int64) int64 { return length - length%step })
		for _, right := range []string{"x", "xy", "xyxyz"} {
			appended := e.appendAtEachLength(left, newLiteral(right, true))
			for state := range family.getStride(family.cellCount) {
				content := family.getContent(state)
				expected := content[:len(content)-len(content)%int(step)] + right
				if !tables.hasState(e.testEqualTexts(appended, newLiteral(expected, true)), state) {
					t.Fatalf("the result for lengths in steps of %d differs from %q", step, expected)
				}
			}
		}
	}
}
