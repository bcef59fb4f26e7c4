package check_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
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

// passesForgedCollision reports whether all crashes of an overwrite pass, although losing lostPages and the last page preserves its CRC.
func passesForgedCollision(t *testing.T, pageCount int, lostPages ...int) bool {
	t.Helper()
	oldData, newData := pattern.Generate("old", pageCount*4096), pattern.Generate("new", pageCount*4096)
	mixture := slices.Clone(newData)
	for _, page := range append(lostPages, pageCount-1) {
		copy(mixture[page*4096:][:4096], oldData[page*4096:])
	}
	suffix := forgeSuffix(newData[:len(newData)-4], crc32.ChecksumIEEE(mixture))
	f := newFixture(t, fmt.Sprintf(forgedWorkload, len(newData), formatBytes(suffix)), workload.Options{})
	result := f.findClasses(false, 512)
	return !f.isPossible(result.failed) && !f.isPossible(result.unexplored)
}

func TestForgedCollisionThatChanceCannotExplainDoesNotPass(t *testing.T) {
	t.Parallel()
	if passesForgedCollision(t, 90, 10, 50) {
		t.Error("all crashes pass, although three of 90 pages cancel")
	}
}

// Five of 240 pages of random data cancel with a probability of 77%.
func TestForgedCollisionThatResemblesChanceDoesNotPass(t *testing.T) {
	t.Parallel()
	var violation error
	if passesForgedCollision(t, 240, 10, 50, 120, 170) {
		violation = errors.New("all crashes pass")
	}
	testutil.ExpectKnownBug(t, "a constructed CRC collision of distant sectors is taken for chance", violation)
}
