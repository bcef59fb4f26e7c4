package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// rotationSource takes the numbers of ranks and steps, the body of the loop over the files, and the failing condition.
const rotationSource = `ranks, STEPS = %d, %d
def get_size(rank, step): return 1000 * (rank + 1) + 7 * rank * rank + step
def get_total(steps):
    total = 0
    for size in [get_size(rank, step) for rank in range(ranks) for step in steps]:
        total += size
    return total
FINAL = get_total(range(STEPS - 2, STEPS))
def setup(io): io.mkdir("/out")
def run(io, rank):
    for step in range(STEPS):
        file = io.create("/out/%%d-%%d" %% (step, rank), stripe_count = 1)
        io.write(file, 0, "d" * get_size(rank, step))
        io.fsync(file)
        if step >= 2:
            io.unlink("/out/%%d-%%d" %% (step - 2, rank))
            io.fsync_dir("/out")
    io.barrier()
    io.mark("done")
def check(io):
    total, other = 0, 0
    for name in io.list_dir("/out"):
        size = io.size("/out/" + name)
        %s
    if %s:
        fail("selected: %%s" %% total)
`

func TestSumsOfUnequalSizesHaveTheFailuresOfTheStockInterpreter(t *testing.T) {
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	for _, body := range []string{
		"total += size", "total = total - size if name[0] == '1' else total + size + 3", "total += size; other += 1500 if size else 1",
		"if size % 2: continue\n        total += size; total += len(name) + size", "total += size\n        if total > 4000: break",
		"total, other = other + size, total", "total += size\n        if name == '2-1' and size: total = 5",
		"total += size; other = max(other, total // 2)", "total = total + size if size < 2009 else total + total",
	} {
		for _, condition := range []string{
			"total > 6016", "total <= 3008 and total", "total == 3007 or 5016 == total", "total - other >= 1003", "other < total", "total % 3 == 1",
			`io.reached("done") and total != FINAL`,
		} {
			f := newFixture(t, fmt.Sprintf(rotationSource, 3, 3, body, condition), workload.Options{})
			lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
			if f.requireSameFailures(lazyResult, stockResult); f.isPossible(lazyResult.unexplored) || f.isPossible(stockResult.unexplored) {
				t.Errorf("%q with %q leaves crashes undecided", body, condition)
			}
		}
	}
}
