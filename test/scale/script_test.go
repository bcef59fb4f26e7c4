package scale

import (
	"maps"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// checkSource follows each script. Every element of its list OBSERVATIONS is a task of its own, which fails where it is true.
const checkSource = `
def check(io):
    io.for_each(range(len(OBSERVATIONS)), run_observation)

def run_observation(io, index):
    if OBSERVATIONS[index](io):
        fail("observation %d" % index)
`

var sourcePattern = regexp.MustCompile(`^\S+:\d+(: fail: observation \d+)?`)

// getScriptFailureName identifies a failure of a check by its line and observation, and any other by its damage and file.
func getScriptFailureName(failure task.Failure) string {
	if failure.Layer == task.Application {
		return sourcePattern.FindString(failure.Message)
	}
	return failure.Damage + " " + failure.File
}

func TestScriptsHaveTheFailuresOfTheirImages(t *testing.T) {
	for _, c := range []struct {
		name, model, contract  string
		sectorSize, shardCount int
		lossStride             int
	}{
		{"long_file", "ext4-ordered", "commit", 4096, 1, 1},
		{"many_names", "ext4-ordered", "commit", 4096, 2, 3},
		{"many_ranks", "ext4-ordered", "commit", 4096, 1, 7},
		{"wide_values", "ext4-ordered", "commit", 512, 1, 1},
		{"log_lines", "ext4-ordered", "commit", 512, 1, 3},
		{"long_history", "ext4-ordered", "close", 512, 1, 3},
		{"long_history", "ext4-journal", "commit", 512, 1, 3},
		{"repeated_values", "ext4-ordered", "commit", 4096, 1, 1},
		{"shared_file", "ext4-ordered", "close", 512, 3, 5},
		{"shared_file", "btrfs", "strict", 4096, 1, 1},
		{"shared_file", "ext4-writeback", "commit", 4096, 1, 1},
	} {
		t.Run(c.name+"/"+c.model, func(t *testing.T) {
			t.Parallel()
			source := string(testutil.RequireValue(os.ReadFile("testdata/"+c.name+".star"))(t)) + checkSource
			files := trace.Workload{Main: "w.star", Files: map[string][]byte{"w.star": []byte(source)}}
			script := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
			options := workload.Options{MetadataModel: c.model, StorageModel: c.model, SectorSize: c.sectorSize}
			recorded := testutil.RequireValue(workload.Record(t.Context(), script, options))(t)
			graph := testutil.RequireValue(persistence.Build(recorded))(t)
			program := testutil.RequireValue(oracle.BuildIndexedProgram(trace.Indexed{Trace: recorded, Order: graph.Order}, c.contract))(t)
			explored := exploreProgram(t, graph, program, c.shardCount, getScriptFailureName)
			pairs := listPairs(graph, c.lossStride, 100)
			mixedCount := 0
			for _, count := range explored.compareWithImages(t, pairs) {
				if count < len(pairs) {
					mixedCount++
				}
			}
			// A model may make one observation constant.
			if expected := strings.Count(source, "lambda io") - 1; mixedCount < expected {
				t.Errorf("%d failures occur in some pairs and not in others, expected at least %d", mixedCount, expected)
			}
			explored.compareCounts(t)
		})
	}
}

// countWorkLimit bounds one count, which takes about a nanosecond per unit.
const countWorkLimit = 30_000_000

// compareCounts requires that a class without events and its complement have all states together.
func (e *exploration) compareCounts(t *testing.T) {
	t.Helper()
	countOthers := func(class guard.Guard) *big.Int {
		space := statespace.NewSpaceWithin(e.graph, e.table, []guard.Guard{class}, statespace.Rewriting{RewriteWork: countWorkLimit}, nil)
		return space.Count(statespace.Selection{TermCount: space.GetTermCount(1)}, &statespace.WorkBudget{Limit: countWorkLimit})
	}
	total := statespace.CountStates(e.graph)
	removeEvents := e.table.NewSubstitution(func(node persistence.Node) guard.Guard {
		if e.graph.IsPersist(node) {
			return e.table.NewLiteral(node)
		}
		return guard.True
	})
	for _, name := range slices.Sorted(maps.Keys(e.classes)) {
		class := removeEvents(e.classes[name])
		outside := countOthers(class)
		if outside == nil {
			continue
		}
		if inside := countOthers(class.Not()); inside != nil && new(big.Int).Add(inside, outside).Cmp(total) != 0 {
			t.Fatalf("the class %q has %v states and its complement %v, expected a sum of %v", name, inside, outside, total)
		}
	}
}
