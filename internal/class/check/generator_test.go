package check_test

import (
	_ "embed"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.starlark.net/syntax"
)

const sectorSize = 512

var (
	//go:embed testdata/grammar.txt
	grammarText string
	//go:embed testdata/prelude.star
	preludeText string

	symbolPattern = regexp.MustCompile(`<[a-z]+>`)
)

// getGrammar returns the lines of alternatives of each symbol.
var getGrammar = sync.OnceValue(func() map[string][][]string {
	grammar := map[string][][]string{}
	for line := range strings.Lines(grammarText) {
		if symbol, alternatives, _ := strings.Cut(line, "  "); alternatives != "" {
			grammar["<"+symbol+">"] = append(grammar["<"+symbol+">"], strings.Split(strings.TrimSpace(alternatives), " ¦ "))
		}
	}
	return grammar
})

// generator writes random workloads.
type generator struct{ *rand.Rand }

func (g generator) pickString(options ...string) string { return options[g.IntN(len(options))] }

// expandTemplate replaces the symbols of the grammar in template.
func (g generator) expandTemplate(template string, depth int) string {
	return symbolPattern.ReplaceAllStringFunc(strings.ReplaceAll(template, "↵", "\n"), func(symbol string) string {
		if symbol == "<block>" || symbol == "<loop>" {
			body := strings.Repeat("\n<statement>", 1+g.IntN(2))
			if symbol == "<loop>" {
				body = g.pickString("", "\n<jump>") + body + g.pickString("", "\n<jump>\n<statement>")
			}
			return strings.ReplaceAll(g.expandTemplate(body, depth), "\n", "\n    ")
		}
		lines := getGrammar()[symbol]
		if depth <= 0 {
			lines = lines[:1]
		}
		return g.expandTemplate(g.pickString(slices.Concat(lines...)...), depth-1-g.IntN(2)*g.IntN(2))
	})
}

func (g generator) generateJSON(depth int) string {
	var elements []string
	isObject := g.IntN(2) == 0
	for range g.IntN(4) + depth {
		element := g.pickString("1", "-20", "3.5e1", "true", "null", `"a"`, `"ab ab ab"`, `"é\n\""`, `"\\"`, "[]", "{ }")
		if depth > 0 && g.IntN(3) == 0 {
			element = g.generateJSON(depth - 1)
		}
		if isObject {
			element = g.pickString(`"a":`, `"b": `, `"abab" :`) + element
		}
		elements = append(elements, element)
	}
	if isObject {
		return "{" + strings.Join(elements, ",") + "}"
	}
	return "[" + strings.Join(elements, g.pickString(",", ", ")) + "]"
}

const contentKindCount = 5

// generateContent returns lines, JSON, text that is not always UTF-8, or records that end with their CRC.
func (g generator) generateContent(kind int) (content string) {
	switch kind {
	case 0, 1:
		content = g.generateJSON(1) + g.pickString("", "", "\n", "\n"+g.generateJSON(0))
	case 2:
		for range 4 + g.IntN(12) {
			content += g.pickString("a", "ab", "12", " ", "\n", "\n", ",", "b a")
		}
	case 3:
		for range 4 + g.IntN(10) {
			content += g.pickString("a", "é", "€", "\n", " ", "\u00a0", "ab", "\xff")
		}
	default:
		for range 1 + g.IntN(2) {
			body := fmt.Appendf(nil, "%08x", g.Uint32())
			content += string(binary.LittleEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
		}
	}
	if position := g.IntN(len(content)); g.IntN(8) == 0 {
		content = content[:position] + strings.Repeat(g.pickString("c", " "), sectorSize) + content[position:]
	}
	return content
}

// generateWorkload returns a script whose files have contents across a sector boundary, with a random check.
func (g generator) generateWorkload() string {
	kind, base := g.IntN(contentKindCount), sectorSize-1-g.IntN(16)
	old, updated := g.generateContent(kind), g.generateContent(kind)
	// No state that a process kill leaves has this content, so its CRC has no known preimage.
	mixed := old[:min(len(old), sectorSize-base)] + updated[min(len(updated), sectorSize-base):]
	var source strings.Builder
	fmt.Fprintf(&source, "BASE, SALT, MIXED_CRC = %d, '%d', %d\n", base, g.Uint32(), crc32.ChecksumIEEE([]byte(mixed)))
	fmt.Fprintf(&source, "OLD = %s\nNEW = %s\n", syntax.Quote(old, true), syntax.Quote(updated, true))
	fmt.Fprintf(&source, "OTHER = %s\n%s", syntax.Quote(g.generateContent(kind), true), preludeText)
	fmt.Fprintf(&source, `
def setup(io):
    io.mkdir("/d")
    io.create("/d/e")
    io.write(io.create("/a"), BASE, %s)
    io.write(io.create("/b"), BASE, %s)
def run(io, rank):
    a, b = io.open("/a"), io.open("/b")
`, g.pickString("OLD", "OLD", `""`), g.pickString("OLD", "NEW", "encode(io.crc32(OLD))"))
	calls := []string{g.pickString("io.write(a, BASE, NEW)", "io.write(a, BASE, NEW); io.truncate(a, BASE + len(NEW))")}
	for range 3 {
		calls = slices.Insert(calls, g.IntN(len(calls)+1), g.pickString(
			"io.write(a, BASE + len(NEW), OTHER)", "io.write(a, BASE, NEW[:len(NEW) // 2])", "io.truncate(a, BASE)", "io.fsync(a)",
			"io.write(b, BASE, NEW)", "io.write(b, BASE, encode(io.crc32(NEW)))", "io.fsync(b)", `io.create("/d/f")`,
			`io.write(io.create("/d/c.tmp"), BASE, OTHER[:9]); io.rename("/d/c.tmp", "/d/c")`, `io.exists("/d/e") and io.unlink("/d/e")`))
	}
	for index, call := range calls {
		fmt.Fprintf(&source, "    %s\n    io.mark('m%d')\n", call, index)
	}
	const variables = `
    j, b, s, l, m, t, x, fuel = 1, io.exists("/d/f"), str(d), [2], {}, set(), None, 4
    e, w = io.read_file("/b", BASE), s.split("\n")
    if fuel == 0: late = 0`
	inner := "\n    def inner(j): return <int>"
	if g.IntN(2) == 0 {
		inner = "\n    inner = add_three" // The variables are then not captured.
	}
	expandBody := func(template string, depth int, forbidden ...string) string {
		for {
			body := g.expandTemplate(template, depth)
			if !slices.ContainsFunc(forbidden, func(call string) bool { return strings.Contains(body, call) }) {
				return body
			}
		}
	}
	inner = strings.Replace(inner, "<int>", expandBody("<int>", 1, "inner(", "helper("), 1)
	fmt.Fprintf(&source, "def helper(io, i, d):%s%s%s\n", variables, inner, expandBody("<block>\n    return <int>", 2, "helper("))
	fmt.Fprintf(&source, "def check(io):\n    i, d = 0, io.read_file('/a', BASE)%s%s", variables, inner)
	source.WriteString(g.expandTemplate(strings.Repeat("<block>", g.IntN(4)), 2+g.IntN(3)))
	source.WriteString(g.expandTemplate(g.pickString(
		"\n    x = json.decode(s, None)\n    observe(len(members(x)), x, <strs>)\n",
		"\n    observe(<any>)\n", "\n    observe(<any>, i, j, b)\n", "\n    observe(i, j, b, d, e, s, l, w, m, t, x)\n",
		"\n    if <bool>: fail()\n"), 4))
	return source.String()
}
