package lifecycle

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/test/testutil"
)

// listingLoopSource takes a statement that precedes the removal of each log.
const listingLoopSource = `ranks = 3
def setup(io):
    io.create("/shared")
    for rank in range(ranks):
        io.write(io.create("/data.%%d" %% rank), 0, "old")
def run(io, rank):
    file = io.create("/log.%%d" %% rank)
    io.write(file, 0, "new")
    io.fsync(file)
    io.fsync_dir("/")
    io.mark("saved/%%d" %% rank)
def restart(io):
    for name in io.list_dir("/"):
        file = None
        if name.startswith("log."):
            file = io.open("/data." + name[4:])
            io.write(file, 0, io.read_file("/" + name))
        %s
        if file:
            io.unlink("/" + name)
def check_rank(io, rank):
    if io.reached("saved/%%d" %% rank):
        io.expect("/data.%%d" %% rank, 0, "new")
def check(io):
    io.for_each(range(ranks), check_rank)
`

func TestGroupsOfAListingLoopFailAsTheWholeOrAreDependent(t *testing.T) {
	t.Parallel()
	const syncAll = "file and io.fsync(file)"
	for statement, expected := range map[string]string{
		syncAll: "[false false]", "pass": "[true true]",
		`name == "log.2" or ` + syncAll:                        "[false true]",
		`name == "log.0" or ` + syncAll:                        "[true false]",
		`io.size("/shared") or ` + syncAll:                     "[false false]",
		`name == "shared" and io.size("/data.2")`:              "dependent",
		`name == "shared" and io.create("/shared")`:            "dependent",
		`name == "log.1" and io.exists("/log.0")`:              "dependent",
		`name == "log.1" and io.list_dir("/")`:                 "dependent",
		`if file and io.fsync(file) == None and False: return`: "dependent",
	} {
		graph, program := recordScript(t, fmt.Sprintf(listingLoopSource, statement))
		evaluateRanks := func(ranks ...int) *secondcrash.Evaluation {
			return testutil.RequireValue(secondcrash.EvaluateExecution(graph, program, guard.Exported{}, explore.Options{Ranks: ranks}))(t)
		}
		first, second := evaluateRanks(0, 1), evaluateRanks(2)
		actual := fmt.Sprint([]bool{len(first.Leaves) > 0, len(second.Leaves) > 0})
		if first.HasDependentRanks || second.HasDependentRanks {
			actual = "dependent"
		} else if hasFailure := len(evaluateRanks().Leaves) > 0; hasFailure != (len(first.Leaves)+len(second.Leaves) > 0) {
			t.Errorf("%s: the groups give %s, but hasFailure = %t for all ranks", statement, actual, hasFailure)
		}
		if actual != expected {
			t.Errorf("%s: the groups give %s, expected %s", statement, actual, expected)
		}
	}
}
