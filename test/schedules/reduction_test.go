package schedules

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// reducibleStatements has families of statements that race. LABEL stands for a unique label, and OWN for a unique name.
var reducibleStatements = map[string][]string{
	"attempts": {
		`io.attempt(io.mkdir, "/d/s")`, `io.attempt(io.mkdir, "/d/s"); io.create("/d/s/OWN")`,
		`if not io.exists("/d/s"): io.attempt(io.mkdir, "/d/s")`, `io.attempt(io.mkdir, "/d/s"); io.fsync_dir("/d")`,
		"eOWN = io.attempt(io.mkdir, \"/d/s\")\n    if eOWN not in (None, \"file exists\"): io.mark(LABEL)",
		`io.attempt(io.mkdir, "/d/s"); io.attempt(io.rename, "/d/a0", "/d/s/a0")`,
		`io.attempt(io.mkdir, "/d/s"); io.create("/d/OWN")`, `io.create("/d/OWN")`, `io.fsync_dir("/d")`,
		`if io.attempt(io.mkdir, "/d/s") == None: io.mark(LABEL)`, `io.attempt(io.rmdir, "/d/s")`,
		`if len(io.list_dir("/d")) > 2: io.mark(LABEL)`,
	},
	"writes": {
		`io.write(file, 0, "aa")`, `io.write(file, 0, "aa")`, `io.write(file, 0, "aa"); io.fsync(file)`,
		`io.write(file, 0, "aa"); io.mark(LABEL + str(io.size("/f")))`, `io.write(file, 1, "b")`,
		`io.truncate(file, 1)`, `io.mark(LABEL + repr(io.read(file, 0, 2)))`,
	},
	"listings": {
		`io.create("/d/aOWN")`, `io.create("/d/aOWN")`, `io.create("/d/aOWN")`, `io.create("/d/bOWN")`,
		`io.create("/d/bOWN"); io.rename("/d/bOWN", "/d/aOWN")`, `if io.exists("/d/a0"): io.attempt(io.unlink, "/d/a0")`,
		`io.attempt(io.rename, "/d/a0", "/d/b0")`, `io.attempt(io.rename, "/d/a0", "/a0")`,
		`if len(io.list_dir("/d")) == 3: io.mark(LABEL)`, `if len(io.list_dir("/d")) >= 2: io.mark(LABEL)`,
		`if not io.list_dir("/d"): io.mark(LABEL)`, `if "a0" in io.list_dir("/d"): io.mark(LABEL)`,
		`if len([n for n in io.list_dir("/d") if n[0] == prefix]) > 2: io.mark(LABEL)`,
		`if not [n for n in io.list_dir("/d") if prefix == n[:1]]: io.mark(LABEL)`,
		"for n in io.list_dir(\"/d\"):\n      if n.startswith(\"b\"): io.mark(LABEL + n)",
		"nOWN = io.list_dir(\"/d\")\n    if any([n in nOWN for n in [\"b0\", \"a10\"]]): io.mark(LABEL)",
		`if all([io.exists(p) for p in ["/d/b0", "/d/a10"]]): io.mark(LABEL)`,
		`while len(io.list_dir("/d")) < 3: pass`,
	},
	"barriers": {
		`if io.attempt(io.mkdir, "/lock") == None: publish(io, file)`, `if elect(io): publish(io, file)`,
		`if elect(io): publish(io, file)`, `if elect(io): publish(io, file)`, `io.create("/d/OWN")`,
		`io.create("/OWN")`, `io.fsync_dir("/d")`, `if io.exists("/lock"): sync_root(io)`,
	},
}

const reduciblePrelude = `ranks = 3
prefix = "a"
def setup(io):
  io.mkdir("/d")
  io.mkdir("/e")
  io.create("/d/a0")
def elect(io):
  return io.attempt(io.mkdir, "/lock") == None
def publish(io, file):
  io.create("/d/published")
  io.write(file, 0, "p")
def sync_root(io):
  io.fsync_dir("/")
def run(io, rank):
  if rank == 0: io.create("/f"); io.fsync_dir("/")
  io.barrier()
  file = io.open("/f")
`

func generateReducibleScript(random *rand.Rand, family string) string {
	var source strings.Builder
	statements := reducibleStatements[family]
	for rank, count := range []int{2, 1, 1} {
		fmt.Fprintf(&source, "  if rank == %d:\n", rank)
		for index := range count {
			replacer := strings.NewReplacer("OWN", fmt.Sprint(rank, "", index), "LABEL", fmt.Sprintf(`"if%d%d"`, rank, index))
			if random.IntN(3) == 0 {
				fmt.Fprintf(&source, "    io.mark(\"before%d%d\")\n", rank, index)
			}
			fmt.Fprintf(&source, "    %s\n", replacer.Replace(statements[random.IntN(len(statements))]))
		}
	}
	if family == "barriers" { // Only one of the executions that merge there continues with the other winner.
		source.WriteString(`  io.barrier()
  if rank < 2 and io.attempt(io.mkdir, "/e/last") == None: io.mark("last%d" % rank)
`)
	}
	return reduciblePrelude + source.String()
}

// listOutcomesOfClasses returns the files and the reached labels of each crash of each class of source.
func listOutcomesOfClasses(t *testing.T, source string, search *schedule.Search) (outcomes map[string]bool, classCount int) {
	first := &trace.Trace{
		Workload: trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}},
		Servers:  testutil.RequireValue(workload.Options{}.GetServers())(t),
	}
	outcomes, classes := map[string]bool{}, listClasses(t, first, search)
	for _, class := range classes {
		class.Trace.System.Guarantees = stripefs.DeclareGuarantees(first.Servers)
		g := testutil.RequireValue(graph.Build(class.Trace, class.Edges))(t)
		describeCrash := func(context task.Context, _ string) error {
			var files strings.Builder
			var labels []string
			err := describeTree(&files, fsview.View{Context: context, FileSystem: g.OpenFileSystem()}, "")
			for index, event := range g.Trace.Events {
				if event.Op == trace.Mark && !event.IsRankError() && context.HasExecutedAny(int32(index)) {
					labels = append(labels, event.Name)
				}
			}
			return &task.Failure{Damage: "outcome", File: fmt.Sprint(slices.Sorted(slices.Values(labels)), &files, err)}
		}
		phase := task.Phase{Name: "outcome", Keys: []string{""}, Run: describeCrash}
		maps.Copy(outcomes, listFailures(t, g.Table, task.Program{Oracle: []task.Phase{phase}}))
	}
	return outcomes, len(classes)
}

func TestReductionsKeepTheCrashesOfAllExactClasses(t *testing.T) {
	t.Parallel()
	// The instrumentation does not recognize a callee in parentheses.
	hideCalls := strings.NewReplacer(
		"io.list_dir", "(io.list_dir)", "io.attempt", "(io.attempt)", "io.barrier()", "[io.barrier()]", "all(", "(all)(", "any(", "(any)(",
	)
	for family := range reducibleStatements {
		for seed := *firstSeed; seed < *firstSeed+*scriptCount/4; seed++ {
			t.Run(fmt.Sprintf("%s/%d", family, seed), func(t *testing.T) {
				t.Parallel()
				source, exact := generateReducibleScript(rand.New(rand.NewPCG(seed, 2)), family), schedule.NewSearch(0)
				exact.RequireExactClasses()
				expected, exactCount := listOutcomesOfClasses(t, hideCalls.Replace(source), exact)
				actual, reducedCount := listOutcomesOfClasses(t, source, schedule.NewSearch(0))
				t.Logf("%d classes and %d outcomes, of %d and %d", reducedCount, len(actual), exactCount, len(expected))
				for outcome := range expected {
					if !actual[outcome] {
						t.Fatalf("the reduced search lacks %s of\n%s", outcome, source)
					}
				}
			})
		}
	}
}
