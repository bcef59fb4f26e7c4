package check_test

import (
	"fmt"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
)

// formatInnerTrailerWorkload returns a script that stores the expression field after 60 pages, inside checksummed data.
// An irregular mixture of these pages has the CRC sum.
func formatInnerTrailerWorkload(sum uint32, field, isValid string) string {
	const run = `data = get_data(io, "new", 60 * 4096 - 4) + %s
    inner = data + %s
    write_all(io, file, inner)
    io.write(file, len(inner), seal(io, inner + b"\x01" * 5000)[len(inner):])`
	mixture := pattern.Generate("new", 60*4096-4)
	slices.Reverse(mixture)
	for _, page := range []int{2, 3, 8, 9, 10, 14, 23, 31, 40, 57} {
		clear(mixture[page*4096:][:4096])
	}
	steps := fmt.Sprintf(run, formatBytes(forgeSuffix(mixture, sum)), field)
	return fmt.Sprintf(trailerWorkload, `b""`, steps, "len(data) < 61 * 4096 and "+isValid)
}

func TestCRCFromScriptArithmeticNeverPasses(t *testing.T) {
	t.Parallel()
	const function = `
def compute_torn_crc(data):
    table = []
    for entry in range(256):
        for _ in range(8):
            entry = entry >> 1 ^ (entry & 1) * (0xedb8 << 16 | 0x8320)
        table.append(entry)
    crc = 0xffffffff
    for index, byte in enumerate(data.elems()):
        crc = crc >> 8 ^ table[crc & 255 ^ (0 if index // 4096 in (2, 3, 8, 9, 10, 14, 23, 31, 40, 57) else byte)]
    return crc ^ 0xffffffff
`
	for _, isValid := range trailerTests {
		requireNoPass(t, formatInnerTrailerWorkload(0x5d3c91a7, "encode(compute_torn_crc(data))", isValid)+function)
	}
}

func TestLiteralCRCOfTornPrefixNeverPasses(t *testing.T) {
	t.Parallel()
	for field, sum := range map[string]uint32{
		`encode(0x3c91a7)`:                 0x3c91a7,
		`encode(0x5d3c9100)`:               0x5d3c9100,
		`encode(4660)`:                     4660,
		`encode(int("3c91a7", 16))`:        0x3c91a7,
		`encode(int("1234567"))`:           1234567,
		`encode(-0x22c36e59)`:              0xdd3c91a7,
		`b"\xa7\x91\x3c\x00"`:              0x3c91a7,
		`b"wxyz"`:                          0x7a797877,
		`b"\x07\xa7\x91\x3c\x5d\x07"[1:5]`: 0x5d3c91a7,
		`bytes([0xa7, 0x91, 0x3c, 0x5d])`:  0x5d3c91a7,
	} {
		for _, isValid := range trailerTests {
			t.Run(field, func(t *testing.T) { requireNoPass(t, formatInnerTrailerWorkload(sum, field, isValid)) })
		}
	}
	t.Run("masked", func(t *testing.T) {
		requireNoPass(t, formatInnerTrailerWorkload(0x5d3c91a7, "encode(0xa2c36e58)", "encode(io.crc32(data[:-4]) ^ 0xffffffff) == data[-4:]"))
	})
}
