package check_test

import (
	"fmt"
	"hash/crc32"
	"strings"

	"go.starlark.net/syntax"
)

// logFunctions are the functions that the log parsers of the grammar call.
const logFunctions = `
def has_crc(io, fields):
    return len(fields) > 1 and "%x" % io.crc32(fields[0]) == fields[-1]
def has_decimal_crc(io, fields):
    return len(fields) > 1 and fields[-1].isdigit() and io.crc32(fields[0]) == int(fields[-1])
def has_json_crc(io, record):
    return type(record) == "dict" and io.crc32(record.get("a", "")) == record.get("crc")
def helper(io, i, d):
    return i + len(d)
`

const lineKindCount = 5

// generateLine returns a line without its newline. Some lines are longer than a sector.
func (g generator) generateLine(kind, index int, unit string) string {
	payload := fmt.Sprintf("%s%x", strings.Repeat(unit, g.IntN([]int{20, 250, 250, 700}[g.IntN(4)])/len(unit)), g.Uint32())
	getCRC := func(body string) uint32 { return crc32.ChecksumIEEE([]byte(body)) }
	switch body := fmt.Sprint(index, " ", payload); kind {
	case 0:
		return fmt.Sprintf("%s %x", body, getCRC(body))
	case 1:
		return fmt.Sprint(payload, " ", getCRC(payload))
	case 2:
		return fmt.Sprintf(`{"a": "%s", "crc": %d, "index": %d}`, payload, getCRC(payload), index)
	case 3:
		return fmt.Sprintf("%s%d,k=%s,%d%s", g.pickString("", "", " "), index, payload, g.IntN(1000), g.pickString("", "", " ", "\r"))
	default:
		return g.pickString(body, body, body, "", fmt.Sprint(g.Uint32()))
	}
}

// generateLogWorkload returns a script that writes lines to a few sectors, with a random parser as its check.
func (g generator) generateLogWorkload() string {
	kind, unit := g.IntN(lineKindCount), g.pickString("x", "x", "ab", "7", "é", "x ")
	generateLines := func(length int) (lines []string) {
		for length > 0 {
			line := g.generateLine(kind, len(lines), unit)
			lines, length = append(lines, syntax.Quote(line, false)), length-len(line)-60
		}
		return lines
	}
	var source strings.Builder
	fmt.Fprintf(&source, "BASE, SALT, MIXED_CRC, LINES = 0, '%d', 0, [%s]\n", g.Uint32(), strings.Join(generateLines(1200), ", "))
	fmt.Fprintf(&source, "OLD, NEW = bytes('\\n'.join([%s])), bytes('\\n'.join(LINES))\n", strings.Join(generateLines(700), ", "))
	fmt.Fprintf(&source, `%s%s
def setup(io):
    io.mkdir("/d")
    io.create("/b")
    io.write(io.create("/a"), 0, %s)
def run(io, rank):
    file, offset = io.open("/a"), 0
    for index, line in enumerate(LINES):
        io.write(file, offset, line + "\n")
        offset += len(line) + 1
        if index == %d: io.fsync(file)
        io.mark("m%%d" %% index)
def check(io):
    i, j, b, d, e, s, l, m, t, w, x = 0, 1, False, io.read_file("/a"), b"a", "", [2], {}, set(), [], None
    fuel, inner, records = 4, add_three, []
    if fuel == 0: late = 0
    `, preludeText, logFunctions, g.pickString(`""`, `""`, `""`, "OLD", `"\x00" * 1500`), g.IntN(8))
	header := g.pickString("for s in <lines>:", "for s in <lines>:", "for j, s in enumerate(<lines>):")
	source.WriteString(strings.ReplaceAll(g.expandTemplate(header, g.IntN(3))+g.expandTemplate("<body>", 2+g.IntN(3)), "\n", "\n        "))
	source.WriteString(g.expandTemplate("\n    observe(i, j, <result>, <result>)\n", 1))
	return source.String()
}
