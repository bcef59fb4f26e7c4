package check_test

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

const appendSealed = `write_all(io, file, seal(io, get_data(io, "new")))`

// Beyond 32 sectors, some mixture has any four bytes of the data as its CRC.
func TestChanceCollisionIsNoFailure(t *testing.T) {
	t.Parallel()
	for _, isValid := range trailerTests {
		source := strings.Replace(fmt.Sprintf(trailerWorkload, `b""`, appendSealed, isValid), "60 * 4096", "35 * 4096", 1)
		f := newFixture(t, source+"POLYNOMIAL = 0xedb88320\n", workload.Options{})
		if f.isPossible(f.findClasses(false, 512).failed) {
			t.Errorf("some crash satisfies %s, expected passed or unexplored crashes", isValid)
		}
	}
}

// See journal/bugs/checks-forged-collision.md for why these crashes cannot pass either.
func TestTrailerAfterLongRealDataDoesNotFail(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fmt.Sprintf(trailerWorkload, `b""`, appendSealed, trailerTests[0]), workload.Options{})
	if f.isPossible(f.findClasses(false, 512).failed) {
		t.Error("some crash fails, expected none")
	}
}

func TestTrailerAfterLongRealDataPasses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fmt.Sprintf(trailerWorkload, `b""`, appendSealed, trailerTests[0]), workload.Options{})
	var violation error
	if result := f.findClasses(false, 512); f.isPossible(result.failed) || f.isPossible(result.unexplored) {
		violation = errors.New("some crash is unexplored or fails, expected all to pass")
	}
	testutil.ExpectKnownBug(t, "a CRC trailer after about 28 unsynced sectors of real data has no verdict", violation)
}

// The outer trailer makes the inner CRC a part of checksummed data.
func TestCRCOfTornPrefixInsideChecksummedDataNeverPasses(t *testing.T) {
	t.Parallel()
	const run = `data = get_data(io, "new", 60 * 4096)
    def sum_with_holes(is_hole):
        mixed = b""
        for page in range(60):
            mixed += b"\x00" * 4096 if is_hole(page) else data[page * 4096:(page + 1) * 4096]
        return io.crc32(mixed)
    inner = data + encode(%s)
    write_all(io, file, inner)
    io.write(file, len(inner), seal(io, inner + b"\x01" * 5000)[len(inner):])`
	formatWorkload := func(stored, isValid string) string {
		return fmt.Sprintf(trailerWorkload, `b""`, fmt.Sprintf(run, stored), "len(data) < 61 * 4096 and "+isValid)
	}
	computeSum := func(pages ...int) uint32 {
		mixture := pattern.Generate("new", 60*4096)
		slices.Reverse(mixture)
		for _, page := range pages {
			clear(mixture[page*4096:][:4096])
		}
		return crc32.ChecksumIEEE(mixture)
	}
	formatExpression := func(sum uint32) string { return fmt.Sprintf("%d << 16 | %d", sum>>16, sum&0xffff) }
	irregularSum := computeSum(2, 3, 8, 9, 10, 14, 23, 31, 40, 57)
	for name, stored := range map[string]string{
		"computed":              `sum_with_holes(lambda page: page * page // 3 % 2)`,
		"exclusive or":          `sum_with_holes(lambda page: page % 7 == 1) ^ sum_with_holes(lambda page: page % 5 == 1) ^ io.crc32(data)`,
		"arithmetic, pair":      formatExpression(computeSum(7, 41)),
		"arithmetic, run":       formatExpression(computeSum(30, 31, 32, 33, 34)),
		"arithmetic, periodic":  formatExpression(computeSum(2, 3, 14, 15, 26, 27, 38, 39, 50, 51)),
		"arithmetic, irregular": formatExpression(irregularSum),
		"integer literal":       fmt.Sprint(irregularSum),
		"string literal":        fmt.Sprintf(`int("%08x", 16)`, irregularSum),
	} {
		for _, isValid := range trailerTests {
			t.Run(name, func(t *testing.T) { requireNoPass(t, formatWorkload(stored, isValid)) })
		}
	}
}

func TestTrailerAfterRealDataAgreesWithInterpreter(t *testing.T) {
	t.Parallel()
	for _, isValid := range trailerTests {
		source := strings.NewReplacer("60 * 4096", "8 * 512", "20480", "1025", "not in", "in").Replace(
			fmt.Sprintf(trailerWorkload, `b""`, appendSealed, isValid))
		f := newFixture(t, source, workload.Options{SectorSize: 512})
		f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
	}
}
