package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// hasContractFailure reports whether the check of a script fails on the graph of one of its classes.
func hasContractFailure(t *testing.T, first *trace.Trace, guarantees trace.Guarantees) (hasFailure bool) {
	t.Helper()
	for _, class := range listClasses(t, first, schedule.NewSearch(0)) {
		class.Trace.System.Guarantees = guarantees
		g := testutil.RequireValue(graph.Build(class.Trace, class.Edges))(t)
		phases, _ := oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem())
		hasFailure = hasFailure || len(listFailures(t, g.Table, task.Program{Oracle: phases})) > 0
	}
	return hasFailure
}

// precisionScript takes the number of ranks, the body of run, and the condition on which check fails.
const precisionScript = `ranks = %d
def setup(io):
  io.mkdir("/a"); io.mkdir("/b"); io.mkdir("/a/d"); io.create("/a/d/x"); io.create("/file")
def get_record(rank): return "rank %%d." %% (10 + rank)
def run(io, rank):
  file = io.open("/file")
  %s
  io.mark(str(rank))
def check(io):
  if %s: fail("forbidden")
`

func TestGraphLacksTheOutcomesThatAPromiseExcludes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rankCount      int
		run, forbidden string
		// withdraw, unless nil, removes the guarantee that excludes the outcome. Otherwise the contract does.
		withdraw func(*trace.Guarantees)
	}{
		"move to a new directory": {1, `io.mkdir("/c"); io.mkdir("/c/d"); io.rename("/a/d/x", "/c/d/x")`,
			`io.exists("/a/d/x") == io.exists("/c/d/x")`, nil},
		"removal after a move": {1, `io.rename("/a/d/x", "/b/x"); io.rmdir("/a/d"); io.rmdir("/a")`,
			`io.exists("/a/d/x") == io.exists("/b/x")`, nil},
		"two ranks sync a move": {2, `rank or io.rename("/a/d/x", "/b/x"); io.barrier()
  io.fsync_dir(["/a/d", "/b"][rank]); io.barrier()`, `io.reached("0") and not io.exists("/b/x")`, nil},
		"appends": {1, `[io.write(file, 4 * step, "data") for step in range(40)]`,
			`len(str(io.read_file("/file")).rstrip("\x00")) % 4`, nil},
		"order in a sector": {1, `[io.write(file, 4 * step, "data") for step in range(40)]`,
			`"\x00d" in str(io.read_file("/file"))`, func(g *trace.Guarantees) { g.OrdersSector = false }},
		"synced tail of another rank": {2, `rank or io.write(file, 0, "a"); io.barrier()
  io.write(file, 2 * rank, "bc"); rank and io.fsync(file)`, `io.reached("1") and not io.holds("/file", 2, "bc")`, nil},
		"ranks share a sector": {64, `io.write(file, 8 * rank, get_record(rank)); io.fsync(file)`,
			`any([io.reached(str(r)) and str(io.read_file("/file"))[8 * r:8 * r + 8] != get_record(r) for r in range(64)])`, nil},
		"overwrites of a large file": {1, `[io.write(file, 0, io.pattern(label, 8 << 20)) for label in "abc".elems()]
  io.fsync(file)`, `io.reached("0") and not io.holds("/file", 0, io.pattern("c", 8 << 20))`, nil},
		"late syncs of many files": {2, `files = [io.create("/b/%d.%d" % (rank, index)) for index in range(300)]
  [io.write(each, 0, "x") for each in files]; [io.fsync(each) for each in files]; io.fsync_dir("/b")`,
			`io.reached("0") and not io.holds("/b/0.7", 0, "x")`, nil},
		"order of a truncate": {1, `io.write(file, 0, "x" * 9000); io.fsync(file); io.mark("full"); io.truncate(file, 0)`,
			`io.reached("full") and "x\x00" in str(io.read_file("/file"))`, func(g *trace.Guarantees) { g.OrdersTruncate = false }},
		"size of a long write": {1, `io.write(file, 0, "x" * 9000)`, `io.size("/file") not in (0, 9000)`,
			func(g *trace.Guarantees) { g.AtomicSizes = false }},
		"creation of a synced file": {1, `new = io.create("/new"); io.write(new, 0, "x"); io.fsync(new)`,
			`io.reached("0") and not io.exists("/new")`, func(g *trace.Guarantees) { g.OrdersDirectory = false }},
		"sync of a visible name": {2, `rank or io.create("/b/x")
  while not io.exists("/b/x"): pass
  rank and io.fsync_dir("/b")`, `io.reached("1") and not io.exists("/b/x")`,
			func(g *trace.Guarantees) { g.SyncsVisibleCalls = false }},
		"move of a directory": {1, `io.rename("/a/d", "/b/d")`, `io.reached("0") and io.exists("/a/d")`,
			func(g *trace.Guarantees) { g.SyncedRenames = trace.NoRenames }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := fmt.Sprintf(precisionScript, c.rankCount, c.run, c.forbidden)
			first := recordScript(t, source, workload.Options{ExecutionLimit: 1})[0]
			guarantees := stripefs.DeclareGuarantees(first.Servers)
			if hasContractFailure(t, first, guarantees) {
				t.Error("the graph has the outcome under the declared guarantees")
			}
			if c.withdraw != nil {
				c.withdraw(&guarantees)
			} else {
				guarantees = trace.Guarantees{}
			}
			if actual, expected := hasContractFailure(t, first, guarantees), c.withdraw != nil; actual != expected {
				t.Errorf("under %+v, the presence of the outcome is %v, expected %v", guarantees, actual, expected)
			}
		})
	}
}
