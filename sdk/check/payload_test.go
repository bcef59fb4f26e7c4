package check_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs/workload"
)

const appendSealed = `write_all(io, file, seal(io, get_data(io, "new")))`

func TestTrailerAfterLongRealDataPasses(t *testing.T) {
	t.Parallel()
	for _, isValid := range trailerTests {
		for name, steps := range map[string][2]string{
			"append":    {`b""`, appendSealed},
			"separate":  {`b""`, `data = get_data(io, "new"); write_all(io, file, data); io.write(file, len(data), encode(io.crc32(data)))`},
			"rewrite":   {`seal(io, get_data(io, "old"))`, `io.truncate(file, 0); ` + appendSealed},
			"overwrite": {`seal(io, get_data(io, "old"))`, appendSealed},
		} {
			t.Run(name, func(t *testing.T) {
				source := fmt.Sprintf(trailerWorkload, steps[0], steps[1], isValid)
				requireLazyVerdict(t, strings.ReplaceAll(source, `"old"`, `"old", 50 * 4096`), false)
			})
		}
	}
}

func TestTrailerThatReaderInvertsPasses(t *testing.T) {
	t.Parallel()
	source := fmt.Sprintf(trailerWorkload, `b""`, appendSealed, "io.crc32(data[:-4]) == decode(data[-4:]) ^ 0xffffffff") + `
def decode(field):
    number = 0
    for index, byte in enumerate(field.elems()):
        number |= byte << 8 * index
    return number
`
	requireLazyVerdict(t, strings.Replace(source, "encode(io.crc32(data))", "encode(io.crc32(data) ^ 0xffffffff)", 1), false)
}

func TestTrailerFormatsAfterRealDataPass(t *testing.T) {
	t.Parallel()
	const source = `
def encode(number):
    return bytes([number >> shift & 255 for shift in (24, 16, 8, 0)])
def get_data(io):
    length = 70 * 4096 + 5
    return bytes(%s)[:length]
def get_trailer(io, data):
    return %s
def setup(io):
    io.create("/data")
def run(io, rank):
    file, data = io.open("/data"), get_data(io) + get_trailer(io, get_data(io))
    for offset in range(0, len(data), 20481):
        io.write(file, offset, data[offset:offset + 20481])
def check(io):
    data, length = io.read_file("/data"), len(get_trailer(io, b""))
    if len(data) > length and get_trailer(io, data[:-length]) == data[-length:] and data[:-length] != get_data(io):
        fail("a torn file is accepted")
`
	const random, digits = `io.pattern("data", length)[::-1]`, `io.sha256("data")[:61] * (length // 61 + 1)`
	for _, format := range [][2]string{
		{random, `encode(io.crc32c(data))`},
		{random, `encode(io.crc32(data) ^ 0xa282ead8)`},
		{`io.pattern("data", 24) * (length // 24 + 1)`, `encode(io.crc32(data))`},
		{`b"\x00\x00\x00\x00\x00\x00\xf0\x3f" * (length // 8 + 1)`, `encode(io.crc32(data))`},
		{digits, `bytes(("0000000%x" % io.crc32(data))[-8:])`},
		{digits, `bytes(io.sha256(data))`},
		{digits, `bytes(io.sha256(data)[:16])`},
	} {
		t.Run(format[1], func(t *testing.T) { requireLazyVerdict(t, fmt.Sprintf(source, format[0], format[1]), false) })
	}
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
		"computed":             `sum_with_holes(lambda page: page * page // 3 % 2)`,
		"exclusive or":         `sum_with_holes(lambda page: page % 7 == 1) ^ sum_with_holes(lambda page: page % 5 == 1) ^ io.crc32(data)`,
		"arithmetic, pair":     formatExpression(computeSum(7, 41)),
		"arithmetic, run":      formatExpression(computeSum(30, 31, 32, 33, 34)),
		"arithmetic, periodic": formatExpression(computeSum(2, 3, 14, 15, 26, 27, 38, 39, 50, 51)),
		"integer literal":      fmt.Sprint(irregularSum),
		"string literal":       fmt.Sprintf(`int("%08x", 16)`, irregularSum),
	} {
		for _, isValid := range trailerTests {
			t.Run(name, func(t *testing.T) { requireNoPass(t, formatWorkload(stored, isValid)) })
		}
	}
	for _, isValid := range trailerTests {
		requireLazyVerdict(t, formatWorkload(formatExpression(0x12345678), isValid), false)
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
