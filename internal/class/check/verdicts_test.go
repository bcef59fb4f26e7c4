package check_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// runOnScripts runs test in parallel on each script in directory. The verdicts in the file names are model-labelled.
func runOnScripts(t *testing.T, directory string, test func(t *testing.T, source string, isFailureExpected bool)) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.star"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the scripts %q with the error %v", paths, err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			test(t, string(source), strings.HasSuffix(path, ".fail.star"))
		})
	}
}

func TestSmallCasesFailInTheStatesOfTheStockInterpreter(t *testing.T) {
	t.Parallel()
	runOnScripts(t, "testdata/verdicts", func(t *testing.T, source string, isFailureExpected bool) {
		f := newFixture(t, source, workload.Options{})
		lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
		f.requireSameFailures(lazyResult, stockResult)
		if f.isPossible(f.table.Or(lazyResult.unexplored, stockResult.unexplored)) {
			t.Error("some crashes are unexplored")
		}
		if hasFailure := f.isPossible(lazyResult.failed); hasFailure != isFailureExpected {
			t.Errorf("some crash fails: %t, expected the opposite", hasFailure)
		}
	})
}

// These logs have too many mixtures to be solved exactly.
func TestStructuralCollisionsOfLongLogsNeverPass(t *testing.T) {
	t.Parallel()
	const source = `
def encode(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def get_log(io, label, count = 48):
    log = b""
    for index in range(count):
        log += io.pattern(label + str(index), 4096 - len(%[1]s))
        log += %[1]s
    return log
def setup(io):
    io.create("/a")
    io.create("/b")
def run(io, rank):
    for path in ["/a", "/b"]:
        file, log = io.open(path), get_log(io, path)
        for offset in range(0, len(log), 4096):
            io.write(file, offset, log[offset:offset + 4096])
def check(io):
    a, b = io.read_file("/a"), io.read_file("/b")
    if %[2]s:
        fail("accepted")
`
	const crc, rawCRC, sha256 = "encode(io.crc32(log))", "encode(io.crc32(log) ^ 0xffffffff)", "bytes(io.sha256(log))"
	for _, test := range []struct {
		trailer, isAccepted string
		isDecided           bool
	}{
		{crc, "io.crc32(a) == io.crc32(get_log(io, '/a')) and len(a) == 40 * 4096", true},
		{crc, "encode(io.crc32(a[:-4])) == a[-4:] and len(a) == 40 * 4096", true},
		{sha256, "bytes(io.sha256(a[:-64])) == a[-64:] and len(a) == 40 * 4096", true},
		{rawCRC, "io.crc32(a) == 0xffffffff and a == get_log(io, '/a', 35) + b'\\x00' * 4096 * 7", true},
		{crc, "len(a) == 48 * 4096 and len(b) == 41 * 4096 and io.crc32(a) == io.crc32(b)", false},
		{crc, "io.crc32(a + b'end') == io.crc32(get_log(io, '/a') + b'end') and len(a) == 40 * 4096", true},
	} {
		f := newFixture(t, fmt.Sprintf(source, test.trailer, test.isAccepted), workload.Options{})
		runBudget := int64(64)
		if test.isDecided {
			runBudget = 0
		}
		if result := f.findClasses(false, runBudget); !f.isPossible(result.failed) && (test.isDecided || !f.isPossible(result.unexplored)) {
			t.Errorf("no crash satisfies %s", test.isAccepted)
		}
	}
}

// The content that the stored checksum was computed from is one that no process kill leaves, and that the check never computes.
func TestChecksumOfUnknownMixtureNeverPasses(t *testing.T) {
	t.Parallel()
	const source = `
def encode(number):
    return bytes([number >> shift & 255 for shift in (0, 8, 16, 24)])
def get_content(io, select_version):
    content = b""
    for page in range(48):
        content += io.pattern("%%d.%%d" %% (page, select_version(page)), 4096)
    return content
def setup(io):
    mixed = get_content(io, lambda page: page * page // 3 %% 2)
    io.write(io.create("/data"), 0, get_content(io, lambda page: 0) + encode(io.crc32(mixed)))
    io.write(io.create("/manifest"), 0, json.encode([io.crc32(mixed), io.sha256(mixed)]))
def run(io, rank):
    io.write(io.open("/data"), 0, get_content(io, lambda page: 1))
def check(io):
    manifest, data = str(io.read_file("/manifest")), io.read_file("/data")
    crc, sha256 = json.decode(manifest)
    if io.crc32(manifest) and io.sha256(manifest) and %s:
        fail("accepted")
`
	for _, isAccepted := range []string{
		"io.crc32(data[:-4]) == crc", "io.crc32(data[:-4]) ^ crc == 0", "not io.crc32(data[:-4]) - crc", "io.crc32(data) == 0x2144df1c",
		"io.sha256(data[:-4]) == sha256", "io.sha256(data[:-4])[:16] == sha256[:16]", "encode(io.crc32(data[:-4])) == data[-4:]",
	} {
		f := newFixture(t, fmt.Sprintf(source, isAccepted), workload.Options{})
		if result := f.findClasses(false, 64); !f.isPossible(f.table.Or(result.failed, result.unexplored)) {
			t.Errorf("all crashes pass %s, expected a failure or unexplored crashes", isAccepted)
		}
	}
}
