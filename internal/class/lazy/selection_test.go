package lazy

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// modelledText is a text of constant length, with its content in each state.
type modelledText struct {
	*text
	contents []string
}

func (m modelledText) cutRange(start, end int64) modelledText {
	part := modelledText{text: cutRange(m.text, start, end)}
	for _, content := range m.contents {
		part.contents = append(part.contents, content[start:end])
	}
	return part
}

// Selections nest with shifted bounds. Their ranges lie on both sides of memoizedLength, and so take both forms of a comparison.
func TestSelectionsMatchTruthTables(t *testing.T) {
	const stateCount, sectorSize, sectorCount = 32, memoizedLength / 2, 4
	const length = sectorSize * sectorCount
	tables, random := newTruthTables(stateCount), rand.New(rand.NewPCG(1, 2))
	drawCondition := func() condition {
		mask := []uint32{0, ^uint32(0), random.Uint32(), random.Uint32() | random.Uint32()}[random.IntN(4)]
		return tables.selectStates(func(state int) bool { return mask>>state&1 == 1 })
	}
	for range 100 {
		e := newTestEvaluator(t, tables, "def compute(): pass")
		var texts []modelledText
		for _, letter := range []string{"a", "b", "a"} {
			content := strings.Repeat(letter, length)
			texts = append(texts, modelledText{text: newLiteral(content, true)})
			for range stateCount {
				texts[len(texts)-1].contents = append(texts[len(texts)-1].contents, content)
			}
		}
		for range 6 {
			then, otherwise := texts[random.IntN(len(texts))], texts[random.IntN(len(texts))]
			s := selection{then: then.text, otherwise: otherwise.text, test: drawCondition(), sectorSize: sectorSize}
			if random.IntN(2) == 0 {
				s.isTorn, s.isKept = drawCondition(), []condition{drawCondition(), drawCondition(), drawCondition(), drawCondition()}
			}
			selected := modelledText{e.selectText(s), make([]string, stateCount)}
			for state := range stateCount {
				for index := range sectorCount {
					source := otherwise
					if tables.hasState(s.test, state) || s.isKept != nil && tables.hasState(tables.And(s.isTorn, s.isKept[index]), state) {
						source = then
					}
					selected.contents[state] += source.contents[state][index*sectorSize:][:sectorSize]
				}
			}
			shift := random.Int64N(3) * 1000
			head, tail := selected.cutRange(shift, length), then.cutRange(0, shift)
			for state := range stateCount {
				head.contents[state] += tail.contents[state]
			}
			texts = append(texts, modelledText{appendText(head.text, tail.text), head.contents})
		}
		for range 20 {
			a, b, size := texts[random.IntN(len(texts))], texts[random.IntN(len(texts))], 1+random.Int64N(length)
			startA, startB := random.Int64N(length-size+1), random.Int64N(length-size+1)
			isEqual := e.testEqualRanges(a.text, startA, b.text, startB, size)
			for state := range stateCount {
				if expected := a.contents[state][startA:][:size] == b.contents[state][startB:][:size]; tables.hasState(isEqual, state) != expected {
					t.Fatalf("the comparison of %d bytes at %d and %d in state %d is not %t", size, startA, startB, state, expected)
				}
			}
		}
	}
}
