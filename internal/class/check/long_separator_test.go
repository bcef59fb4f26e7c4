package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// separatorSource takes an expression of data and separator, and the length of separator.
const separatorSource = `TEXT = ("r" * 999 + "\n") * 20
def setup(io): io.create("/log", stripe_count = 1)
def run(io, rank): io.write(io.open("/log"), 0, TEXT)
def check(io):
    data, separator = str(io.read_file("/log")), "\x00" * %[2]d
    if %[1]s: fail("selected")
`

func TestSplitAtManyZerosHasBoundedWork(t *testing.T) {
	t.Parallel()
	const maximumWork = 100_000_000
	for _, width := range []int{300, 512, 4096} {
		for _, call := range []string{"split(separator)", "split(separator, 20)"} {
			condition := fmt.Sprintf(`not TEXT.startswith(data.%s[0].rstrip("\x00"))`, call)
			result := newFixture(t, fmt.Sprintf(separatorSource, condition, width), workload.Options{}).findClasses(false, 0)
			if result.usesInterpreter || len(result.Leaves) > 0 || result.Work > maximumWork {
				t.Fatalf("%s at %d zeros has usesInterpreter = %t, %d leaves and the work %d, expected false, 0 and at most %d",
					call, width, result.usesInterpreter, len(result.Leaves), result.Work, maximumWork)
			}
		}
	}
}

func TestSplitAtManyZerosHasTheFailuresOfTheStockInterpreter(t *testing.T) {
	t.Parallel()
	for _, width := range []int{1500, 4096, 5000} {
		for _, condition := range []string{"data.count(separator) == 2", "len(data.split(separator)[-1]) % 3 == 1"} {
			f := newFixture(t, fmt.Sprintf(separatorSource, condition, width), workload.Options{})
			f.requireSameFailures(f.findClasses(false, 0), f.findClasses(true, 0))
		}
	}
}
