package check_test

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// joinSource takes the fields of each version, and the bodies of write_fields, read_fields and encode_fields.
const joinSource = `
VERSIONS = %s
def write_fields(io, fields):
    %s
def read_fields(io):
    return %s
def fork_on_field(fields):
    hash(fields[-1] if fields else "")
    return fields
def encode_fields(fields):
    return %s
def setup(io):
    for name in ["data"] + list(range(len(VERSIONS[0]))):
        io.create("/%%s" %% name)
    write_fields(io, VERSIONS[0])
    io.write(io.create("/sum"), 0, str(io.crc32(encode_fields(VERSIONS[%[5]d]))))
def run(io, rank):
    for fields in VERSIONS[1:]:
        write_fields(io, fields)
def check(io):
    io.crc32(encode_fields(VERSIONS[%[5]d]))
    fields = read_fields(io)
    if io.crc32(encode_fields(fields)) == int(str(io.read_file("/sum"))) and fields != VERSIONS[%[5]d]:
        fail("a torn file is accepted")
`

// joinFormats has the bodies of write_fields and read_fields. The last element replaces each field atomically.
var joinFormats = [][2]string{
	{`io.write(io.open("/data"), 0, json.encode(fields))`, `json.decode(str(io.read_file("/data")))`},
	{`io.write(io.open("/data"), 0, "\n".join(fields))`, `str(io.read_file("/data")).split("\n")`},
	{`[io.write(io.open("/%d" % index), 0, field) for index, field in enumerate(fields)]`, fieldFilesExpression},
	{`[io.write(io.create("/%d" % index), 0, field) for index, field in enumerate(fields)]`, fieldFilesExpression},
	{
		`[(io.write(io.create("/n"), 0, field), io.fsync(io.open("/n")), io.rename("/n", "/%d" % index)) for index, field in enumerate(fields)]`,
		fieldFilesExpression,
	},
}

const fieldFilesExpression = `[str(io.read_file("/" + name)) for name in io.list_dir("/") if name.isdigit()]`

func (g generator) generateLetters(length int) []byte {
	letters := make([]byte, length)
	for index := range letters {
		letters[index] = 'a' + byte(g.IntN(26))
	}
	return letters
}

// generateCollidingText returns another text with the length and the CRC-32 of original. It needs no escape in JSON.
func (g generator) generateCollidingText(original []byte) []byte {
	for text, sum := g.generateLetters(len(original)), crc32.ChecksumIEEE(original); ; copy(text, g.generateLetters(4)) {
		suffix := string(forgeSuffix(text[:len(text)-4], sum))
		if !strings.ContainsFunc(suffix, func(r rune) bool { return r < '?' || r > 'z' || r == '\\' }) {
			return append(text[:len(text)-4], suffix...)
		}
	}
}

// generateJoinWorkload returns a script whose check takes the CRC of fields that it has joined. Most fields have one CRC in all versions.
func (g generator) generateJoinWorkload() string {
	versions, lengths, format := make([][]string, 2+g.IntN(4)/3), []int{12, 100, 400, 600}, joinFormats[g.IntN(len(joinFormats))]
	isAtomic := format == joinFormats[len(joinFormats)-1]
	if isAtomic {
		lengths = append(lengths, 3000, 9000, 20_000)
	}
	for range 5 - len(versions) + g.IntN(2) {
		original, isColliding := g.generateLetters(lengths[g.IntN(len(lengths))]), g.IntN(4) > 0
		paddingLength := []int{0, 200, sectorSize, sectorSize + 77}[g.IntN(4)]
		for index := range versions {
			text := g.generateLetters(len(original))
			if isAtomic && g.IntN(6) == 0 {
				text = g.generateLetters(lengths[g.IntN(len(lengths))])
			} else if isColliding {
				text = g.generateCollidingText(original)
			}
			versions[index] = append(versions[index], fmt.Sprintf(`%q + "p" * %d`, text, paddingLength))
		}
	}
	var lists []string
	for _, fields := range versions {
		lists = append(lists, formatList(fields))
	}
	encoded := g.pickString(`"".join(fields)`, `"--".join(fields)`, `",".join(["head"] + fields)`, `json.encode({"z": 1, "fields": fields})`)
	// fork_on_field makes the evaluator fork, so that some flows lack the checksummed content.
	fields := fmt.Sprintf(g.pickString("%s", "%s", "fork_on_field(%s)"), format[1])
	return fmt.Sprintf(joinSource, formatList(lists), format[0], fields, encoded, g.IntN(len(versions)))
}

// The lazy evaluator forks on a sector here, and no variant of a later field then equals the preimage.
func TestJoinedFieldsCollideIfNoneHasTheChecksummedContent(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	g, lists := generator{rand.New(rand.NewPCG(1, 0))}, make([]string, 3)
	for index := range lists {
		var fields []string
		for _, length := range []int{400, 400, 12} {
			fields = append(fields, fmt.Sprintf(`%q + "p" * 200`, g.generateCollidingText(make([]byte, length))))
		}
		lists[index] = formatList(fields)
	}
	for _, encoded := range []string{`"--".join(fields)`, `json.encode(fields)`} {
		source := fmt.Sprintf(joinSource, formatList(lists),
			`io.write(io.open("/data"), 0, json.encode(fields))`, `json.decode(str(io.read_file("/data")))`, encoded, 0)
		f := newFixture(t, source, workload.Options{MetadataModel: "ext4-journal", StorageModel: "ext4-journal", SectorSize: sectorSize})
		f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
	}
}

// A short version adds a variant to only the first sector of a long field.
func TestLongJoinedFieldCollidesBesideAShortVersion(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	g, format := generator{rand.New(rand.NewPCG(2, 0))}, joinFormats[len(joinFormats)-1]
	for shortIndex := 1; shortIndex < 3; shortIndex++ {
		lists := make([]string, 3)
		for index := range lists {
			length := 20_000
			if index == shortIndex {
				length = 600
			}
			lists[index] = fmt.Sprintf(`[%q, "last"]`, g.generateCollidingText(make([]byte, length)))
		}
		source := fmt.Sprintf(joinSource, formatList(lists), format[0], format[1], `",".join(fields)`, 0)
		f := newFixture(t, source, workload.Options{SectorSize: sectorSize})
		f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
	}
}

func TestCollisionsOfJoinedFieldsMatchStockInterpreter(t *testing.T) {
	compareRandomWorkloads(t, *workloadCount/2, generator.generateJoinWorkload)
}
