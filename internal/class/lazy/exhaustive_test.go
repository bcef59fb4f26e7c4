package lazy

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// textFamily is each prefix of each concatenation of cellCount variants, which have one length.
type textFamily struct {
	variants  []string
	cellCount int
}

// listStrings returns all strings of length bytes of alphabet.
func listStrings(alphabet string, length int) (results []string) {
	if length == 0 {
		return []string{""}
	}
	for _, prefix := range listStrings(alphabet, length-1) {
		for index := range len(alphabet) {
			results = append(results, prefix+alphabet[index:index+1])
		}
	}
	return results
}

func (f textFamily) getMaximumLength() int { return f.cellCount * len(f.variants[0]) }

// getStride returns the number of consecutive states in which a cell keeps its variant. The length changes fastest.
func (f textFamily) getStride(cellIndex int) int {
	if cellIndex == 0 {
		return f.getMaximumLength() + 1
	}
	return len(f.variants) * f.getStride(cellIndex-1)
}

func (f textFamily) getContent(state int) (content string) {
	for index := range f.cellCount {
		content += f.variants[state/f.getStride(index)%len(f.variants)]
	}
	return content[:state%f.getStride(0)]
}

func (f textFamily) newText(tables *truthTables) *text {
	cells := make([]cell, f.cellCount)
	for index := range cells {
		stride := f.getStride(index)
		cells[index] = cell{variants: f.variants, failed: never}
		for variant := range f.variants {
			isSelected := tables.selectStates(func(state int) bool { return state/stride%len(f.variants) == variant })
			cells[index].conditions = append(cells[index].conditions, isSelected)
		}
	}
	lengths := make([]int64, f.getStride(0))
	for index := range lengths {
		lengths[index] = int64(index)
	}
	length := newNumber(lengths, func(index int) condition {
		return tables.selectStates(func(state int) bool { return state%len(lengths) >= index })
	})
	file := &source{cellLength: int64(len(f.variants[0])), getCell: func(index int64) *cell { return &cells[index] }}
	return &text{isBytes: true, spans: []span{{source: file, end: length.maximum}}, length: length}
}

// newTestEvaluator returns an evaluator for the function compute of source.
func newTestEvaluator(t *testing.T, tables *truthTables, source string) *evaluator {
	t.Helper()
	predeclared := starlark.StringDict{"json": script.JSONModule, "io": ioModule}
	parsed, compiled, err := starlark.SourceProgramOptions(&syntax.FileOptions{Set: true}, "test.star", source, predeclared.Has)
	if err != nil {
		t.Fatal(err)
	}
	globals, err := compiled.Init(new(starlark.Thread), predeclared)
	if err != nil {
		t.Fatal(err)
	}
	program := NewProgram(&script.Script{Modules: []script.Module{{Syntax: parsed}}}, 0)
	return program.newEvaluator(tables, Call{Function: globals["compute"].(*starlark.Function)}, map[storedSum]bool{})
}

// requireSameResults evaluates expression lazily, and compares it with the stock interpreter for each text of the family.
// The text is d as bytes, and s as a string.
func (f textFamily) requireSameResults(t *testing.T, expression string) {
	t.Helper()
	tables := newTruthTables(f.getStride(f.cellCount))
	e := newTestEvaluator(t, tables, "def compute(d):\n s = str(d)\n return "+expression)
	function := e.call.Function
	evaluate := func() value { return e.callValue(function, []value{f.newText(tables)}, nil) }
	result, failed := e.runFlow(evaluate), never
	for !e.confirmClaims() {
		e = e.newEvaluator(tables, e.call, e.needsExactMatch)
		result = e.runFlow(evaluate)
	}
	for _, failure := range e.result.Failures {
		failed = tables.Or(failed, tables.And(failure.Path...))
	}
	for state := range f.getStride(f.cellCount) {
		actual, expected := "error", "error"
		if stock, err := starlark.Call(&e.thread, function, starlark.Tuple{starlark.Bytes(f.getContent(state))}, nil); err == nil {
			expected = stock.String()
		}
		selectCase := func(partition []condition) int32 {
			return int32(slices.IndexFunc(partition, func(part condition) bool { return tables.hasState(part, state) }))
		}
		storeResult := func(operands []value) (value, error) {
			actual = operands[0].String()
			return starlark.None, nil
		}
		if !tables.hasState(failed, state) {
			e.runOnSample(selectCase, e.enumerationBudget, func() value { return e.applyStock([]value{result}, storeResult) })
		}
		if actual != expected {
			t.Errorf("%s is %s for %q in cells of %d bytes, expected %s",
				expression, actual, f.getContent(state), len(f.variants[0]), expected)
			return
		}
	}
}

func requireSameResults(t *testing.T, expressions string, families ...textFamily) {
	t.Helper()
	for expression := range strings.FieldsFuncSeq(expressions, func(character rune) bool { return character == '\n' || character == '¦' }) {
		for _, family := range families {
			family.requireSameResults(t, strings.TrimSpace(expression))
		}
	}
}

func TestSearchesMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	const expressions = `X in s ¦ bytes(X) in d ¦ s == X ¦ s.count(X) ¦ s.startswith(X) ¦ s.endswith(X) ¦ X.startswith(s)
		s.find(X) ¦ s.rfind(X) ¦ s.index(X, 1) ¦ s.rindex(X, 1, 4) ¦ s.removeprefix(X) ¦ s.removesuffix(X)
		s.split(X) ¦ s.rsplit(X) ¦ s.split(X, 1) ¦ s.rsplit(X, 1) ¦ s.partition(X) ¦ s.rpartition(X) ¦ s.strip(X)
		s.find(X, None, 4) ¦ s.rfind(X, 1, None) ¦ s.count(X, None) ¦ s.startswith(X, 1, None) ¦ s.split(X, 17) ¦ X.join(s.split(X)[:2])
		s.split(X)[1:-1] ¦ s.split(X)[-2] ¦ len(s.split(X)) ¦ X.join(s.split("b")) == "aab"
		[(f.find("a"), f.rfind("b"), "ab" in f, f.rstrip("b"), f.lstrip("a"), f.split("a")) for f in s.split(X)]
		[(f.rpartition(X), f.rsplit(X, 1), f[-2:], f[f.rfind(X) + 1:]) for f in s.split("bb")] ¦ [f.rpartition(X) for f in s.split("b")]
		[(X in f, f.partition(X), f.endswith(X), X in f + "ab") for f in s[1:].split("b")]`
	for _, separator := range []string{"a", "aa", "aaa", "ab", "aab", "aba", "abb"} {
		requireSameResults(t, strings.ReplaceAll(expressions, "X", `"`+separator+`"`),
			textFamily{listStrings("ab", 1), 6}, textFamily{listStrings("ab", 3), 2})
	}
}

func TestLinesAndSlicesMatchStockInterpreterOnAllShortTexts(t *testing.T) {
	const expressions = `s.split() ¦ s.rsplit() ¦ s.splitlines() ¦ s.splitlines(True) ¦ s.strip() ¦ s.lstrip() ¦ s.rstrip()
		[line.split() for line in s.splitlines()] ¦ [line.strip() for line in s.splitlines(True)] ¦ s.strip().split("\n")
		[field.splitlines(True) for field in s.split(" ")] ¦ s.isdigit() ¦ s.isspace() ¦ int(s) ¦ len(d) ¦ any(d.elems())
		d[1:3] ¦ d[-2:] ¦ d[:-1] ¦ d[-3:-1] ¦ d[2] ¦ d[-2] ¦ d[:len(d) // 2] ¦ d + d[1:] ¦ d + b"1" == b"11" ¦ d[:2] == d[2:]
		s.startswith(s[2:]) ¦ sorted(s.split(" ")) ¦ {field: 1 for field in s.split(" ")}
		enumerate(d.elems(), 2) ¦ [i for i, b in enumerate(s.elems()) if b == "1"] ¦ max(d.elems()) ¦ set(d.elems()) ¦ zip(d.elems(), s[1:].elem_ords())
		len([b for b in d.elems() if b == 49]) + len([b for b in d.elems() if b != 49]) ¦ s.count("1") + s.count(" ") + s.count("\n")
		max([set(field.elems()) for field in s.split(" ")])
		sorted(s.split("1"), key = lambda field: [set(field.elems())], reverse = True)`
	requireSameResults(t, expressions, textFamily{listStrings("1 \n\x00", 1), 4}, textFamily{listStrings("1 \n\r", 2), 2})
}

func TestDecodingMatchesStockInterpreterOnAllShortTexts(t *testing.T) {
	requireSameResults(t, `s ¦ len(s) ¦ "é" in s ¦ "\ufffd" in s ¦ " " in s ¦ s.split(" ") ¦ s.split() ¦ s.strip()
		bytes(s[1:]) ¦ s == "é " ¦ s.count("é") ¦ s.startswith("é") ¦ s.endswith(("é", " ")) ¦ s.rpartition("é")
		s.strip("é") ¦ s.removesuffix("€") ¦ s.split("\ufffd")
		[(bool(f), f == "é", len(f), f.rsplit("é", 1), "é" in f, f.strip()) for f in s.split(" ")]`,
		textFamily{listStrings(" é\xa0\xc2", 1), 3}, textFamily{listStrings(" é", 2), 2}, textFamily{listStrings("€", 1), 4})
	requireSameResults(t, `json.decode(s, None) ¦ len(json.decode(s)) ¦ json.encode(json.decode(s, 0)) == "[1]"`,
		textFamily{listStrings(`[]1,"`, 1), 4}, textFamily{[]string{`{"`, `":`, `1}`, `1,`, `""`, `:1`, `} `}, 3},
		textFamily{listStrings(`"\n`, 1), 5})
}

// A line is "a" or "aaaaaaa" with its CRC, so an overlong line can be valid.
func TestChecksummedLinesMatchStockInterpreter(t *testing.T) {
	family := textFamily{[]string{"aaaaaa", "\x00\x00\x00\x00\x00\x00"}, 4}
	for _, body := range []string{"a", "aaaaaaa"} {
		digits := fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(body)))
		family.variants = append(family.variants, "a "+digits[:4], digits[4:]+"\n\n")
	}
	requireSameResults(t, `["%x" % io.crc32(p[0]) == p[2] for p in [line.rpartition(" ") for line in s.split("\n")]]
		[io.crc32("a" * 7) and "%x" % io.crc32(line[:-9]) == line[-8:] for line in s.splitlines()]
		[io.sha256(line[:-9]) == io.sha256("a" * 7) for line in s.splitlines()]`, family)
}
