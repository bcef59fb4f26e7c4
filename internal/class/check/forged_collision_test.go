package check_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/workload"
)

const forgedWorkload = `
LENGTH = %d
def get_new(io):
    return io.pattern("new", LENGTH - 4) + %s
def setup(io):
    io.write(io.create("/data"), 0, io.pattern("old", LENGTH))
def run(io, rank):
    io.write(io.open("/data"), 0, get_new(io))
def check(io):
    data = io.read_file("/data")
    if io.crc32(data) == io.crc32(get_new(io)) and data != get_new(io):
        fail("a torn file is accepted")
`

// judgeForgedCollision reports whether all crashes of an overwrite pass, although losing lostPages and the last page preserves its CRC.
func judgeForgedCollision(t *testing.T, pageCount int, lostPages ...int) (isPassed bool, coverage []task.Coverage) {
	t.Helper()
	oldData, newData := pattern.Generate("old", pageCount*4096), pattern.Generate("new", pageCount*4096)
	mixture := slices.Clone(newData)
	for _, page := range append(lostPages, pageCount-1) {
		copy(mixture[page*4096:][:4096], oldData[page*4096:])
	}
	suffix := forgeSuffix(newData[:len(newData)-4], crc32.ChecksumIEEE(mixture))
	f := newFixture(t, fmt.Sprintf(forgedWorkload, len(newData), formatBytes(suffix)), workload.Options{})
	result := f.findClasses(false, 512)
	return !f.isPossible(result.failed) && !f.isPossible(result.unexplored), result.Coverage
}

func TestForgedCollisionThatChanceCannotExplainDoesNotPass(t *testing.T) {
	t.Parallel()
	if isPassed, _ := judgeForgedCollision(t, 90, 10, 50); isPassed {
		t.Error("all crashes pass, although three of 90 pages cancel")
	}
}

// Five of 240 pages of random data cancel with a probability of 77%, so only the stated assumption excludes such a set.
func TestPassWithACollisionThatResemblesChanceStatesTheAssumption(t *testing.T) {
	t.Parallel()
	isPassed, coverage := judgeForgedCollision(t, 240, 10, 50, 120, 170)
	if isPassed && !slices.ContainsFunc(coverage, func(entry task.Coverage) bool { return entry.Kind == "checksum_assumption" }) {
		t.Errorf("all crashes pass with the coverage %v, expected the checksum assumption", coverage)
	}
}
