package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// binaryFieldSource takes the number of versions of a field of 8 bytes, its offset, and the statements that decode it from data.
const binaryFieldSource = `COUNT, OFFSET = %d, %d
VALUES = [version * 0x9e3779b97f4a7c15 & (1 << 64) - 1 for version in range(COUNT)]
def setup(io):
    io.write(io.create("/field", stripe_count = 1), 0, "\x00" * (OFFSET + 20))
def run(io, rank):
    file = io.open("/field")
    for value in VALUES[1:]:
        io.write(file, OFFSET, bytes([value >> 8 * index & 255 for index in range(8)]))
def check(io):
    data, number = io.read_file("/field", OFFSET - 4, 16), 0
    %s
    if number not in VALUES:
        fail("the field is torn")
`

func TestFieldThatIsDecodedFromItsBytesHasTheFailuresOfTheStockInterpreter(t *testing.T) {
	for _, decoder := range []string{
		"for index, byte in enumerate(data[4:12].elems()): number |= byte << 8 * index",
		"for byte in reversed(data[4:12].elems()): number = number * 256 + byte",
		"for byte, shift in zip(list(data.elems())[4:], range(0, 64, 8)): number += byte << shift",
	} {
		for _, test := range []struct {
			versionCount, offset int
			isTorn               bool
		}{{100, 100, false}, {12, 4092, true}} {
			f := newFixture(t, fmt.Sprintf(binaryFieldSource, test.versionCount, test.offset, decoder), workload.Options{})
			const runBudget = 2048 // The product of the values of the bytes exceeds it.
			lazyResult := f.findClasses(false, runBudget)
			if lazyResult.usesInterpreter || (len(lazyResult.Leaves) > 0) != test.isTorn {
				t.Fatalf("%q with %+v needs the stock interpreter, or has %d leaves", decoder, test, len(lazyResult.Leaves))
			}
			f.requireSameFailures(lazyResult, f.findClasses(true, 0))
		}
	}
}
