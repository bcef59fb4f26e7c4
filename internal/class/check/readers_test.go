package check_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/workload"
)

// requireLazyVerdict requires that the lazy evaluator decides every crash, and that some crash fails only if expected.
func requireLazyVerdict(t *testing.T, source string, isFailureExpected bool) classes {
	t.Helper()
	f := newFixture(t, source, workload.Options{})
	result := f.findClasses(false, 0)
	if result.usesInterpreter || f.isPossible(result.unexplored) {
		t.Error("the lazy evaluator left some crashes undecided")
	}
	if hasFailure := f.isPossible(result.failed); hasFailure != isFailureExpected || !f.isPossible(result.failed.Not()) {
		t.Errorf("some crash fails: %t, expected %t and some that pass", hasFailure, isFailureExpected)
	}
	return result
}

func TestReadersGetTheirVerdicts(t *testing.T) {
	t.Parallel()
	runOnScripts(t, "testdata/readers", func(t *testing.T, source string, isFailureExpected bool) {
		requireLazyVerdict(t, source, isFailureExpected)
	})
}

func TestLogParsersNeedNoEnumeration(t *testing.T) {
	const source = `
def get_line(io, index):
    body = '[%%d,"%%s"]' %% (index, "x" * (1200 + index))
    return "%%s %%d" %% (body, io.crc32(body))
def setup(io):
    io.create("/log")
def run(io, rank):
    file = io.open("/log")
    for index in range(70):
        io.write(file, io.size("/log"), get_line(io, index) + "\n")
    %s
    io.mark("saved")
def check(io):
    text, count, offset = str(io.read_file("/log")), 0, 0%s
        count += 1
    if io.reached("saved") and count != 70:
        fail("%%d lines" %% count)
`
	for name, loop := range map[string]string{
		"split": `
    for line in text.split("\n"):
        if line + "\n" != get_line(io, count) + "\n": break`,
		"fields": `
    for line in text.splitlines():
        fields = line.split()
        if len(fields) != 2 or not fields[1].isdigit() or io.crc32(fields[0]) != int(fields[1]): break`,
		"skip invalid lines": `
    for line in text.split("\n")[:-1]:
        body, _, checksum = line.rpartition(" ")
        if str(io.crc32(body)) != checksum or not json.decode(body, None): continue`,
		"find": `
    while text.find("\n", offset) >= 0:
        end = text.find("\n", offset)
        if "\x00" in text[offset:end]: break
        offset = end + 1`,
		"index": `
    lines = text.rstrip("\x00").split("\n")
    for index in range(len(lines) - 1):
        if lines[index] != get_line(io, index): break`,
		"characters": `
    for character in text.elems():
        if character == "\x00": break
        if character != "\n": continue`,
	} {
		t.Run(name, func(t *testing.T) {
			requireLazyVerdict(t, fmt.Sprintf(source, "pass", loop), true)
			if !testing.Short() {
				requireLazyVerdict(t, fmt.Sprintf(source, "io.fsync(file)", loop), false)
			}
		})
	}
}

func TestJSONArrayIsEmptyInOneVariant(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	requireLazyVerdict(t, `
def setup(io):
    io.write(io.create("/f"), 4095, "[] ")
def run(io, rank):
    io.write(io.open("/f"), 4096, "1]")
def check(io):
    if not json.decode(str(io.read_file("/f", 4095))):
        fail("empty")
`, true)
}

// newOverwriteWorkload returns a script that overwrites pageCount pages in place, and fails a torn file that satisfies isAccepted.
func newOverwriteWorkload(pageCount int, page, isAccepted string) string {
	return fmt.Sprintf(`
def encode(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def seal(io, body):
    return body + encode(io.crc32(body))
def get_content(io, version):
    data = b""
    for index in range(%d):
        label = "%%d/%%d" %% (version, index)
        data += %s
    return data
def setup(io):
    io.write(io.create("/data"), 0, get_content(io, 0))
def run(io, rank):
    io.write(io.open("/data"), 0, get_content(io, 1))
def check(io):
    data, new = io.read_file("/data"), get_content(io, 1)
    if data not in [get_content(io, 0), new] and (%s):
        fail("a torn file is accepted")
`, pageCount, page, isAccepted)
}

const randomPage = "io.pattern(label, 4096)"

func TestChecksumsRejectTornDataByAssumption(t *testing.T) {
	for _, isAccepted := range []string{
		"io.crc32(data) == io.crc32(new)", "encode(io.crc32c(data)) == encode(io.crc32c(new))",
		"io.sha256(data)[:16] == io.sha256(new)[:16]",
		`("0000000%x" % io.crc32(data))[-8:] in ["00000000"]`, "io.crc32(data[:4096 * 32]) == io.crc32(data[4096 * 32:])",
	} {
		result := requireLazyVerdict(t, newOverwriteWorkload(64, randomPage, isAccepted), false)
		if !slices.ContainsFunc(result.Coverage, func(coverage task.Coverage) bool { return coverage.Kind == "checksum_assumption" }) {
			t.Errorf("the coverage of %s is %v, expected the assumption", isAccepted, result.Coverage)
		}
	}
}

func TestNestedChecksumsCollide(t *testing.T) {
	for _, pageSize := range []int{4096, 6144, 8192, 20480} {
		page := fmt.Sprintf("seal(io, io.pattern(label, %d))", pageSize-4)
		requireLazyVerdict(t, newOverwriteWorkload(64, page, "io.crc32(data) == io.crc32(new)"), true)
		requireLazyVerdict(t, newOverwriteWorkload(64, page, "io.sha256(data) == io.sha256(new)"), false)
	}
	f := newFixture(t, newOverwriteWorkload(5, "seal(io, io.pattern(label, 8188))", "io.crc32(data) == io.crc32(new)"), workload.Options{})
	f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
}

func TestMissingPreimageAndWeakChecksumNeverPass(t *testing.T) {
	for _, pageCount := range []int{24, 64} {
		var torn []byte
		for index := range pageCount {
			torn = append(torn, pattern.Generate(fmt.Sprintf("%d/%d", index*index/3%2, index), 4096)...)
		}
		for _, isAccepted := range []string{fmt.Sprint("io.crc32(data) == ", crc32.ChecksumIEEE(torn)), "io.crc32(data) & 0xffff == 0"} {
			f := newFixture(t, newOverwriteWorkload(pageCount, randomPage, isAccepted), workload.Options{})
			if result := f.findClasses(false, 64); !f.isPossible(f.table.Or(result.failed, result.unexplored)) {
				t.Errorf("all crashes pass %s over %d pages, expected a failure or unexplored crashes", isAccepted, pageCount)
			}
		}
	}
}
