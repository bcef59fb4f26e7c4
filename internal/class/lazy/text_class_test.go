package lazy

import "testing"

func TestClassesAndIntegersMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	const expressions = `s.isdigit(), s.isalpha(), s.isalnum(), s.isspace() ¦ int(s) ¦ s.isdigit() and int(s) ¦ s.isdigit(1)
		[f.isdigit() and int(f) for f in [line.rpartition(" ")[2] for line in s.split("\n")]]
		[f.isalnum() for f in [line.split(" ")[-1] for line in reversed(s.split("\n"))]] ¦ ["\x00" in line for line in s.split("\n")]
		s[:s.find("\n", 1)].find("\x00") ¦ s.index("1", 2), s.find("1", 1) ¦ (s or None).isspace() ¦ int(s[:1] + s[3:])
		max(len(s), s.find("1") * 3), max(s.count("1") * 7 % 5, len(s) % 4), min(len(s) * 3 % 5, s.count("1") or 3)`
	requireSameResults(t, expressions, textFamily{listStrings("10 \n\x00", 1), 4}, textFamily{listStrings("1Z \n", 2), 2},
		textFamily{[]string{"1\xd9", "\xa3\n", "\xa31", "é", " 0"}, 3})
}

func TestLongRangesMatchStockInterpreter(t *testing.T) {
	const cellLength = undividedLength*3/4 + 1
	family := textFamily{[]string{string(make([]byte, cellLength)), string(make([]byte, cellLength-1)) + "a"}, 4}
	tables := newTruthTables(1 << family.cellCount)
	cells := make([]cell, family.cellCount)
	for index := range cells {
		isSecond := tables.selectStates(func(state int) bool { return state>>index&1 == 1 })
		cells[index] = cell{variants: family.variants, conditions: []condition{isSecond.Not(), isSecond}}
	}
	length := int64(family.getMaximumLength())
	file := &source{cellLength: cellLength, getCell: func(index int64) *cell { return &cells[index] }}
	stored := &text{spans: []span{{source: file, end: length}}, length: newConstant(length)}
	e := newTestEvaluator(t, tables, "def compute(): pass")
	var contents []string
	for state := range 1 << family.cellCount {
		contents = append(contents, family.getContent((state+1)*family.getStride(0)-1))
	}
	for _, content := range contents {
		for _, bounds := range [][3]int64{{0, 0, length}, {0, 0, length - 1}, {5, 5, 3 * cellLength}, {cellLength, 0, 3 * cellLength}} {
			isEqual := e.testEqualRanges(stored, bounds[0], newLiteral(content, false), bounds[1], bounds[2])
			for state, other := range contents {
				expected := other[bounds[0]:][:bounds[2]] == content[bounds[1]:][:bounds[2]]
				if tables.hasState(isEqual, state) != expected {
					t.Fatalf("the comparison of the ranges %v in state %d is not %t", bounds, state, expected)
				}
			}
		}
	}
}
