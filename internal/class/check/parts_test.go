package check_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/exploretest"
	"lakemoor.example/crashcut/test/testutil"
)

// exploreParts explores f in parts that share no memory, and returns their number.
func (f fixture) exploreParts(options explore.Options) (united classes, partCount int) {
	f.Helper()
	united = classes{failed: guard.False, unexplored: guard.False}
	united.Result, partCount = exploretest.ExploreParts(f.T, f.table, func() task.Program {
		program := testutil.RequireValue(oracle.BuildProgram(f.table.GetGraph().Trace, ""))(f.T)
		program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
		return program
	}, options)
	for _, leaf := range united.Leaves {
		if leaf.Failure == nil {
			united.unexplored = f.table.Or(united.unexplored, leaf.Guard)
		} else {
			united.failed = f.table.Or(united.failed, leaf.Guard)
		}
	}
	return united, partCount
}

// requireSameFailuresInParts compares the parts that workBudget gives with the stock interpreter.
func (f fixture) requireSameFailuresInParts(workBudget explore.Work) {
	f.Helper()
	divided, partCount := f.exploreParts(explore.Options{WorkBudget: workBudget, CrossCheckBudget: 4000})
	f.requireSameFailures(divided, f.findClasses(true, 0))
	if partCount < 2 || len(divided.SuspectPairs) > 0 || !f.isPossible(divided.failed) || f.isPossible(divided.unexplored) {
		f.Errorf("%d parts and %d suspect crashes; expected several, none, a failure and no limit", partCount, len(divided.SuspectPairs))
	}
}

func TestItemsOfAllTypesReachOtherProcesses(t *testing.T) {
	t.Parallel()
	newFixture(t, fmt.Sprintf(appendingWorkload, 12, `"d" * 4095`, `
    if io.exists("/log"):
        io.for_each(enumerate(ITEMS), check_sector)
ITEMS = [None, True, -1 << 70, 0.1, float("-inf"), "█\n", "█"[:1], b"\xff", [()], {"a": (1,)}, set([2]), range(1, 9, 2)]
def check_sector(io, item):
    index, value = item
    if value == ITEMS[index] and io.size("/log") == 4096 * (index + 1):
        fail("selected")`), workload.Options{}).requireSameFailuresInParts(1)
}

func TestOneLazyTaskSpreadsOverRangesOfCuts(t *testing.T) {
	t.Parallel()
	source := fmt.Sprintf(appendingWorkload, 24, `"d" * 700 + " %d" % step`, `
    last = -1
    for line in str(io.read_file("/log")).splitlines():
        number = line.rpartition(" ")[2]
        if number.isdigit():
            if int(number) > last + 1:
                fail("a line is missing")
            last = int(number)`)
	source = strings.Replace(source, "offset += len(line)", "offset += len(line)\n        if step % 3 == 2: io.fsync(file)", 1)
	f := newFixture(t, source, workload.Options{SectorSize: 512})
	f.requireSameFailuresInParts(500_000)

	// The same loop as a restart, whose ranges take the check along.
	source = strings.NewReplacer("check(io)", "restart(io, rank)", `fail("a line is missing")`, `return io.mkdir("/gap")`).Replace(source)
	restarted := newFixture(t, source+"def check(io):\n    if io.exists('/gap'): fail('gap')", workload.Options{SectorSize: 512})
	divided, partCount := restarted.exploreParts(explore.Options{WorkBudget: 500_000})
	divided.failed = testutil.RequireValue(f.table.Import(restarted.table.Export([]guard.Guard{divided.failed})))(t)[0]
	expected := f.findClasses(true, 0).failed
	if partCount < 4 || f.isPossible(divided.failed, expected.Not()) || f.isPossible(divided.failed.Not(), expected) {
		t.Errorf("the %d parts of the restart do not have the failures of the check", partCount)
	}
}

func TestLastLoopOfACheckSpreadsOverParts(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	newFixture(t, fmt.Sprintf(appendingWorkload, 9, `"d" * 4095`, `
    offsets, size = [4096 * step for step in range(COUNT)], io.size("/log")
    if size == 4096:
        fail("one page")
    elif size > 8192:
        for offset in offsets:
            squares = [index * index for index in range(2000)]
            if io.read_file("/log", offset, 1) == b"\x00" and size == offset + 4096:
                fail("lost")`), workload.Options{}).requireSameFailuresInParts(2_000_000)
}
