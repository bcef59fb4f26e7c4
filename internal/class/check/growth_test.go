package check_test

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// appendingWorkload appends count lines without a sync. It takes count, the expression of a line, and the body of check.
const appendingWorkload = `
COUNT = %d
def setup(io):
    io.create("/log")
def run(io, rank):
    file, offset = io.open("/log"), 0
    for step in range(COUNT):
        line = %s + "\n"
        io.write(file, offset, line)
        offset += len(line)
    io.fsync(file)
    io.mark("synced")
def check(io):%s
`

func TestTornCharactersNeedNoEnumeration(t *testing.T) {
	requireLazyVerdict(t, fmt.Sprintf(appendingWorkload, 100, `"█" * 500 + " %d" % step`, `
    text = str(io.read_file("/log"))
    is_complete = "█ 99" in text and any([line.endswith("█ 98") for line in text.splitlines()])
    if io.reached("synced") and not is_complete:
        fail("incomplete")`), false)
}

func TestMaximumOfManyLinesMatchesStockInterpreter(t *testing.T) {
	f := newFixture(t, fmt.Sprintf(appendingWorkload, 60, `json.encode([step, "abcde"])`, `
    last_step = -1
    for line in str(io.read_file("/log")).splitlines():
        record = json.decode(line, None)
        if type(record) == "list":
            last_step = max(last_step, record[0])
    if last_step in [20, 45, 58]:
        fail("selected")`), workload.Options{SectorSize: sectorSize})
	lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
	f.requireSameFailures(lazyResult, stockResult)
	if lazyResult.usesInterpreter || !f.isPossible(stockResult.failed) || f.isPossible(stockResult.unexplored) {
		t.Error("expected both interpreters to decide all crashes, and some to fail")
	}
}

func TestEndlessLoopIsRefusedWithItsLine(t *testing.T) {
	testutil.SkipLongTest(t)
	f := newFixture(t, fmt.Sprintf(appendingWorkload, 30, `"d" * 99`, `
    data, offset, count = io.read_file("/log"), 0, 0
    while offset < len(data):
        offset += ord(data[offset])
        count += 1`), workload.Options{})
	f.findClasses(false, 0)
	if err := f.program.Oracle[0].Validate(); !strings.HasPrefix(fmt.Sprint(err), "test.star:15: a while loop") {
		t.Errorf("Validate returned %v, expected an error for the loop at line 15", err)
	}
}

func TestShardsOfDividedLoopHaveTheFailuresOfTheWhole(t *testing.T) {
	const loop = `
    for step in range(COUNT):
        if io.read_file("/log", 4096 * step, 1) == b"\x00":
            fail("lost")`
	const shardCount = 3
	f := newFixture(t, fmt.Sprintf(appendingWorkload, 7, `"d" * 4095`, loop), workload.Options{})
	whole := newFixture(t, fmt.Sprintf(appendingWorkload, 7, `"d" * 4095`, loop+"\n    pass"), workload.Options{})
	whole.table = f.table
	united := classes{failed: guard.False, unexplored: guard.False}
	for shard := range shardCount {
		result, err := explore.FindClasses(f.table, f.program, explore.Options{Shard: shard, ShardCount: shardCount})
		if count := len(result.Leaves); err != nil || count < 2 || count > 3 {
			t.Fatalf("shard %d has %d leaves and the error %v, expected 2 or 3 of the 7", shard, count, err)
		}
		for _, leaf := range result.Leaves {
			united.Leaves, united.failed = append(united.Leaves, leaf), f.table.Or(united.failed, leaf.Guard)
		}
	}
	f.requireSameFailures(united, whole.findClasses(true, 0))
}

// formatTextWorkload returns a script whose check fails if condition holds for the text of 30 unsynced sectors.
func formatTextWorkload(condition string) string {
	return fmt.Sprintf(appendingWorkload, 40, `"%d %s" % (step, "x" * 3000)`, `
    text = str(io.read_file("/log"))
    if `+condition+`:
        fail("unexpected")`)
}

func TestOptionalArgumentsNeedNoEnumeration(t *testing.T) {
	for _, condition := range []string{
		`text.startswith("Z", 1)`, `text.find("Z", -100) >= 0`, `text.count("Z", 5)`, `len(text.split(None, 1)) > 2`,
		`len(text.split("Z", 20)) > 1`, `len(text.splitlines(False)) > 40`,
	} {
		t.Run(condition, func(t *testing.T) { requireLazyVerdict(t, formatTextWorkload(condition), false) })
	}
}

func TestListedOperationsNeedNoEnumeration(t *testing.T) {
	for _, condition := range []string{`text.strip("é") == "Z"`, `text and text in "Z" * 200000`} {
		t.Run(condition, func(t *testing.T) { requireLazyVerdict(t, formatTextWorkload(condition), false) })
	}
}

func TestStripAndMembershipMatchStockInterpreter(t *testing.T) {
	for _, condition := range []string{
		`len(text.strip("é█\n")) % 3 == 1`, `text.lstrip("0é").startswith("█")`, `text.rstrip("\né█").endswith("x")`,
		`text in "Z" + "".join(["é%dé█%s█é\n" % (step, "x" * 300) for step in range(5)])`, `io.read_file("/log", 400) in b"\x00" * 900`,
	} {
		t.Run(condition, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 7, `"é%dé█%s█é" % (step, "x" * 300)`, `
    text = str(io.read_file("/log"))
    if `+condition+`:
        fail("selected")`), workload.Options{SectorSize: 512})
			lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
			f.requireSameFailures(lazyResult, stockResult)
			if lazyResult.usesInterpreter || !f.isPossible(stockResult.failed) || f.isPossible(stockResult.unexplored) {
				t.Error("expected both interpreters to decide all crashes, and some to fail")
			}
		})
	}
}

func TestLargeMaxsplitNeedsNoEnumeration(t *testing.T) {
	for _, call := range []string{`split("\n", 20)`, `rsplit("\n", 20)`, `split(None, 20)`, `rsplit(None, 20)`} {
		t.Run(call, func(t *testing.T) { requireLazyVerdict(t, formatTextWorkload("len(text."+call+") > 21"), false) })
	}
}

func TestLargeMaxsplitMatchesStockInterpreter(t *testing.T) {
	for _, call := range []string{`split(",", 17)`, `rsplit(",", 17)`, `split(", ", 18)`, `split(None, 17)`, `rsplit(None, 17)`, `rsplit(None, 0)`} {
		t.Run(call, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(appendingWorkload, 5, `(" %d%s, " % (step, "x" * 50)) * 6`, `
    fields = str(io.read_file("/log")).`+call+`
    if fields and (len(fields) + len(fields[0]) + 2 * len(fields[-1])) % 3 == 1:
        fail("selected")`), workload.Options{SectorSize: 512})
			lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
			f.requireSameFailures(lazyResult, stockResult)
			if lazyResult.usesInterpreter || !f.isPossible(stockResult.failed) || f.isPossible(stockResult.unexplored) {
				t.Error("expected both interpreters to decide all crashes, and some to fail")
			}
		})
	}
}

func TestLengthOfJoinedLinesNeedsNoEnumeration(t *testing.T) {
	for _, lines := range []string{`text.split("\n")[:25]`, `text.splitlines()[:-1]`} {
		requireLazyVerdict(t, formatTextWorkload(`len("\n".join(`+lines+`)) > 200000`), false)
		requireLazyVerdict(t, formatTextWorkload(`len("\n".join(`+lines+`)) > 20000`), true)
	}
}

func TestMembershipOfLinesWithFewContentsIsEnumerated(t *testing.T) {
	const workLimit = 200_000_000
	result := requireLazyVerdict(t, `
TEXT = "".join([("row %d " % index + "x" * 64)[:63] + "\n" for index in range(1000)])
def setup(io):
    io.create("/log")
def run(io, rank):
    io.write(io.open("/log"), 0, TEXT)
def check(io):
    for line in str(io.read_file("/log")).partition("\x00")[0].splitlines():
        if line not in TEXT:
            fail("unknown row")`, false)
	if result.Work > workLimit {
		t.Errorf("the work is %d, expected at most %d", result.Work, workLimit)
	}
}
