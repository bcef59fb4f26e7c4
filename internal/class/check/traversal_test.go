package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/stripefs/workload"
)

// requireStockFailures requires that both interpreters decide all crashes alike, and that some fail if and only if expectsFailure.
func requireStockFailures(t *testing.T, source string, expectsFailure bool) {
	t.Helper()
	defer check.SetEagerLimit(lazy.DefaultEagerLimit)
	check.SetEagerLimit(0)
	f := newFixture(t, source, workload.Options{SectorSize: sectorSize})
	lazyResult, stockResult := f.findClasses(false, 0), f.findClasses(true, 0)
	f.requireSameFailures(lazyResult, stockResult)
	if t.Failed() || lazyResult.usesInterpreter || f.isPossible(stockResult.unexplored) || f.isPossible(stockResult.failed) != expectsFailure {
		t.Fatalf("expected equal verdicts for all crashes, with expectsFailure=%t, in:\n%s", expectsFailure, source)
	}
}

func TestCountsOfMovedNamesMatchStockInterpreter(t *testing.T) {
	const source = `
ranks = 2
def setup(io):
    for directory in ["/a", "/b", "/c"]: io.mkdir(directory)
    for rank in range(ranks): io.create("/a/%%d" %% rank)
def run(io, rank):
    for old, new in [("/a/%%d" %% rank, "/b/%%d" %% rank), ("/b/%%d" %% rank, "/c/%%d.done" %% rank)]:
        %s
def check(io):
    a, b, c = [io.list_dir(directory) for directory in ["/a", "/b", "/c"]]
    if %s: fail("selected")
`
	const rename = "io.rename(old, new)"
	for _, move := range []string{rename, "io.create(new); io.unlink(old)"} {
		requireStockFailures(t, fmt.Sprintf(source, move, "len(a) + len(b) + len(c) != 2"), move != rename)
		for _, test := range []string{
			"len(a + c) == 1", "len(a) + 1 + (len(b) - 3) >= 0", "len(a) + len(a) + len(b) == 3", "min(len(a), 1) + len(b) == 2",
			"len(a) < len(c)", "len(a) + 1 == len(b)", "2 - len(a) - len(c) == 1", "len(a) + 3 - (len(c) + 2) > 1", "len(b) != 2 - len(a)",
		} {
			requireStockFailures(t, fmt.Sprintf(source, move, test), true)
		}
	}
}

func TestLinkedListTraversalsMatchStockInterpreter(t *testing.T) {
	const source = `
def setup(io): io.write(io.create("/head"), 0, bytes([0]))
def run(io, rank):
    for head in range(1, 10): io.write(io.open("/head"), 0, bytes([head]))
    io.create("/flag")
def add(left, right): return left + right
def traverse(io):
    node, total, visited = ord(io.read_file("/head")), 0, []
    while node not in [0, None]:
        total = add(total, node)
        visited.append(node)
        %s
    return total, visited, node
def check(io):
    total, visited, node = traverse(io)
    if %s: fail("selected")
`
	for _, advance := range []string{
		"node = add(node, -1) | 0",
		"node = (0, 2, 3, 4, 5, 6, 7, 8, 9, 0)[node]",
		"node = (0, 0, 1, 7, 3, 4, 5, 2, 6, 8)[node]",
		"node = (0, 0, 1, 2, 3, 4, 5, 6, 7, 8)[node] if len(visited) < 4 else None",
		"node = (0, 0, 1, 2, 3, 2 if io.exists('/flag') else 4, 5, 6, 7, 8)[node]",
		"node = (0, 0, 1, 2, 3, 4, 5, 6, 7, 8)[node]\n        if total > 17: break",
		"node = (0, 0, 1, 2, 3, 4, 5, 6, 7, 8)[node]\n        if total == 15: return 1, [], 4",
		"node = (0, 0, 1, 2, 3, 4, 5, 6, 7, 8)[node]\n        if total == 18: fail('inside')",
	} {
		for _, test := range []string{"total % 2", "len(visited) % 3 == 1 or node == 4", "visited[2:3] in [[3], [4], [5]]"} {
			requireStockFailures(t, fmt.Sprintf(source, advance, test), true)
		}
	}
}

func TestComprehensionOverReplacedFileMatchesStockInterpreter(t *testing.T) {
	requireStockFailures(t, `
def setup(io): io.create("/log")
def run(io, rank):
    for step in range(2):
        file = io.create("/new")
        for index in range(3): io.write(file, 2 * index, "%d\n" % (step + index))
        io.rename("/new", "/log")
def check(io):
    lines = [line + "!" for line in str(io.read_file("/log")).splitlines()]
    lines.append("end")
    if len(lines) > 2 and lines[1] == "2!": fail("selected")
`, true)
}
