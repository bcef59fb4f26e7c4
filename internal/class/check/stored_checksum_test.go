package check_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs/workload"
)

// forgeSuffix returns the four bytes after which prefix has the CRC expected.
func forgeSuffix(prefix []byte, expected uint32) []byte {
	register := ^expected
	for range 32 {
		register = register<<1 ^ (crc32.IEEE<<1&0xffffffff|1)&-(register>>31)
	}
	return binary.LittleEndian.AppendUint32(nil, register^^crc32.ChecksumIEEE(prefix))
}

func formatBytes(data []byte) string {
	return "bytes(" + strings.ReplaceAll(fmt.Sprintf("%d", data), " ", ",") + ")"
}

func requireNoPass(t *testing.T, source string) {
	t.Helper()
	f := newFixture(t, source, workload.Options{})
	result := f.findClasses(false, 512)
	if isAbandoned := result.usesInterpreter && f.isPossible(result.unexplored); !isAbandoned && !f.isPossible(result.failed) {
		t.Error("all crashes pass, expected a failure or unexplored crashes")
	}
}

func TestIntactCRCThatResemblesTornOneNeverPasses(t *testing.T) {
	t.Parallel()
	var mixture []byte
	for index := range 20 {
		mixture = append(mixture, pattern.Generate(fmt.Sprintf("%d/%d", index*index/3%2, index), 4096)...)
	}
	spliced := crc32.ChecksumIEEE([]byte("a"))&0xffff0000 | crc32.ChecksumIEEE([]byte("b"))&0xffff
	for _, stored := range []uint32{0x1234, spliced} {
		isAccepted := fmt.Sprintf("io.crc32('a') and io.crc32('b') and io.crc32(data + %s) == %d",
			formatBytes(forgeSuffix(mixture, stored)), stored)
		requireNoPass(t, newOverwriteWorkload(20, randomPage, isAccepted))
	}
}

// "plumless" and "buckeroo" have the same CRC-32.
func TestReencodedValuesCollideStructurally(t *testing.T) {
	t.Parallel()
	const source = `
def get_fields(word):
    return [word + str(index) * %d + (word[0] if index == 5 else "") for index in range(6)]
def setup(io):
    io.write(io.create("/data"), 0, json.encode(get_fields("plumless")))
    fields = get_fields("buckeroo")
    io.write(io.create("/sum"), 0, str(io.crc32(%[2]s)))
def run(io, rank):
    io.write(io.open("/data"), 0, json.encode(get_fields("buckeroo")))
def check(io):
    fields = json.decode(str(io.read_file("/data")))
    if io.crc32(%[2]s) == int(str(io.read_file("/sum"))) and fields != get_fields("buckeroo"):
        fail("a torn file is accepted")
`
	for _, encoded := range []string{`"".join(fields)`, `"--".join(fields)`, `json.encode({"z": 1, "fields": fields})`} {
		for _, fieldLength := range []int{4200, 9000} {
			t.Run(fmt.Sprint(encoded, fieldLength), func(t *testing.T) {
				f := newFixture(t, fmt.Sprintf(source, fieldLength, encoded), workload.Options{})
				result := f.findClasses(false, 0)
				if !f.isPossible(result.failed) || f.isPossible(result.unexplored) {
					t.Error("expected a failure and no unexplored crash")
				}
				if fieldLength == 4200 {
					f.requireSameFailures(result, f.findClasses(true, 0))
				}
			})
		}
	}
}

// The first line, with its last sector lost, has the CRC 0 and so does not change the CRC of the second.
func TestLineWithoutSeparatorCollidesStructurally(t *testing.T) {
	t.Parallel()
	var head string
	for attempt := 0; head == ""; attempt++ {
		prefix := fmt.Appendf(nil, "%s%08d%s", strings.Repeat("a", 4*4096-8), attempt, make([]byte, 4096))
		if suffix := string(forgeSuffix(prefix, 0)); !strings.ContainsFunc(suffix, func(r rune) bool { return r < '0' || r > 'z' }) {
			head = fmt.Sprintf(`"a" * (4 * 4096 - 8) + "%08d" + "b" * 4000 + "\n" + "c" * 95 + %q`, attempt, suffix)
		}
	}
	f := newFixture(t, `
BODY = "d" * 5000
def setup(io):
    io.create("/log")
def run(io, rank):
    io.write(io.open("/log"), 0, `+head+` + "%s %x\n" % (BODY, io.crc32(BODY)))
def check(io):
    io.crc32(BODY)
    for line in str(io.read_file("/log")).split("\n")[:-1]:
        body, _, stored = line.rpartition(" ")
        if "%x" % io.crc32(body) == stored and body != BODY:
            fail("a torn line is accepted")
`, workload.Options{})
	expected := f.findClasses(true, 0)
	if !f.isPossible(expected.failed) {
		t.Fatal("no crash fails in the stock interpreter")
	}
	f.requireSameFailures(f.findClasses(false, 0), expected)
}

const trailerWorkload = `
def encode(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def get_data(io, label, length = 60 * 4096 - 2):
    return io.pattern(label, length)[::-1]
def seal(io, data):
    return data + encode(io.crc32(data))
def write_all(io, file, data):
    for offset in range(0, len(data), 20480):
        io.write(file, offset, data[offset:offset + 20480])
def setup(io):
    io.write(io.create("/data"), 0, %s)
def run(io, rank):
    file = io.open("/data")
    %s
def check(io):
    data = io.read_file("/data")
    if len(data) > 4 and %s and data[:-4] not in (get_data(io, "old"), get_data(io, "new")):
        fail("a torn file is accepted")
`

var trailerTests = []string{"encode(io.crc32(data[:-4])) == data[-4:]", "io.crc32(data) == 0x2144df1c"}

func TestTrailerAfterPatternOrShortRealDataIsDecided(t *testing.T) {
	t.Parallel()
	for _, isValid := range trailerTests {
		for name, steps := range map[string][2]string{
			"append":   {`b""`, `write_all(io, file, seal(io, get_data(io, "new")))`},
			"separate": {`b""`, `data = get_data(io, "new"); write_all(io, file, data); io.write(file, len(data), encode(io.crc32(data)))`},
			"rewrite":  {`seal(io, get_data(io, "old"))`, `io.truncate(file, 0); write_all(io, file, seal(io, get_data(io, "new")))`},
		} {
			t.Run(name, func(t *testing.T) {
				source := fmt.Sprintf(trailerWorkload, steps[0], steps[1], isValid)
				requireLazyVerdict(t, strings.Replace(source, "60 * 4096", "20 * 4096", 1), false)
				requireLazyVerdict(t, strings.Replace(source, "[::-1]", "", 1), false)
			})
		}
	}
}

func TestTrailerOfDataWithHolesAtInterruptedLengthNeverPasses(t *testing.T) {
	t.Parallel()
	const run = `data, mixed = get_data(io, "new", 60 * 4096), b""
    for page in range(60):
        mixed += b"\x00" * 4096 if page * page // 3 % 2 else data[page * 4096:(page + 1) * 4096]
    write_all(io, file, data + encode(io.crc32(mixed)))
    io.write(file, len(data) + 4, b"\x00" * 100)`
	for _, isValid := range trailerTests {
		requireNoPass(t, fmt.Sprintf(trailerWorkload, `b""`, run, isValid))
	}
}

func TestTrailerOfUnknownMixtureIsNoPayload(t *testing.T) {
	t.Parallel()
	const run = `old, new, mixed = get_data(io, "old"), get_data(io, "new"), b""
    for page in range(60):
        mixed += (old, new)[page * page // 3 % 2][page * 4096:(page + 1) * 4096]
    io.write(file, 0, new + encode(io.crc32(mixed)))
    io.write(file, len(new) + 4, b"\x00" * 100)`
	for _, isValid := range trailerTests {
		requireNoPass(t, fmt.Sprintf(trailerWorkload, `get_data(io, "old")`, run, "len(data) == 60 * 4096 + 2 and "+isValid))
	}
}

func TestCRCThatEqualsDataAtAnotherLengthNeverPasses(t *testing.T) {
	t.Parallel()
	const pageCount = 100
	for _, step := range []int{1, -1} {
		mixture := pattern.Generate("data", pageCount*4096)
		if step < 0 {
			slices.Reverse(mixture)
		}
		stored := binary.LittleEndian.Uint32(mixture[50*4096:])
		for _, page := range []int{3, 20, 21, 70} {
			clear(mixture[page*4096:][:4096])
		}
		requireNoPass(t, fmt.Sprintf(`
def setup(io):
    io.create("/data")
def run(io, rank):
    file, data = io.open("/data"), io.pattern("data", %[1]d)[::%d] + %s
    for offset in range(0, len(data), 4096):
        io.write(file, offset, data[offset:offset + 4096])
def check(io):
    data = io.read_file("/data")
    if len(data) > %[1]d and io.crc32(data) == %[4]d:
        fail("a file with holes is accepted")
`, len(mixture), step, formatBytes(forgeSuffix(mixture, stored)), stored))
	}
}

// formatTrailer returns eight bytes after which prefix has the CRC residue. The last four encode stored.
func formatTrailer(prefix []byte, stored uint32) string {
	return formatBytes(binary.LittleEndian.AppendUint32(forgeSuffix(prefix, stored), stored))
}

func TestResidueWithTrailerThatResemblesTornOneNeverPasses(t *testing.T) {
	t.Parallel()
	mixture := pattern.Generate("data", 20*4096+100)
	for _, page := range []int{1, 3, 4, 8, 11, 12, 17} {
		clear(mixture[page*4096:][:4096])
	}
	requireNoPass(t, fmt.Sprintf(`
def setup(io):
    io.write(io.create("/data"), 20 * 4096, io.pattern("data", 20 * 4096 + 100)[-100:] + %s)
def run(io, rank):
    io.write(io.open("/data"), 0, io.pattern("data", 20 * 4096))
def check(io):
    if io.crc32(io.read_file("/data")) == 0x2144df1c:
        fail("a file with holes is accepted")
`, formatTrailer(mixture, 0x1234)))
}

func TestResidueWithTrailerThatEqualsDataAtAnotherLengthNeverPasses(t *testing.T) {
	t.Parallel()
	mixture := pattern.Generate("data", 100*4096)
	stored := binary.LittleEndian.Uint32(mixture[50*4096:])
	for _, page := range []int{3, 20, 21, 70} {
		clear(mixture[page*4096:][:4096])
	}
	requireNoPass(t, fmt.Sprintf(`
def setup(io):
    io.create("/data")
def run(io, rank):
    file, data = io.open("/data"), io.pattern("data", 100 * 4096) + %s
    for offset in range(0, len(data), 4096):
        io.write(file, offset, data[offset:offset + 4096])
def check(io):
    if io.crc32(io.read_file("/data")) == 0x2144df1c:
        fail("a file with holes is accepted")
`, formatTrailer(mixture, stored)))
}

func TestTruncatedSHA256ThatResemblesTornOneNeverPasses(t *testing.T) {
	t.Parallel()
	var mixture []byte
	for index := range 20 {
		mixture = append(mixture, pattern.Generate(fmt.Sprintf("%d/%d", index*index/3%2, index), 4096)...)
	}
	stored := sha256.Sum256(mixture)
	// findNumeral returns one whose hash has the two bytes of stored at offset.
	findNumeral := func(offset int) (number int) {
		for ; ; number++ {
			if sum := sha256.Sum256(fmt.Append(nil, number)); bytes.Equal(sum[offset:][:2], stored[offset:][:2]) {
				return number
			}
		}
	}
	isAccepted := fmt.Sprintf("io.sha256(data)[:8] in [io.sha256('%d')[:8], io.sha256('%d')[:8], '%x']", findNumeral(0), findNumeral(2), stored[:4])
	requireNoPass(t, newOverwriteWorkload(20, randomPage, isAccepted))
}
