package lifecycle

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

var guaranteeScriptCount = flag.Uint64("guarantee-scripts", 60, "number of random scripts whose real outcomes must keep the guarantees of the servers")

// stripedSource takes the layout of /a, the length of its data, and the bodies of run and restart.
const stripedSource = `
def setup(io):
    io.write(io.create("/a"%s), 0, "0" * %d)
def run(io, rank):
    path = "/a"
    file = io.open(path)
%s
def restart(io):
    if io.exists("/restarted"):
        io.create("/repeated")
        return
    io.create("/restarted")
    io.fsync_dir("/")
    path = "/a"
    file = io.open(path)
%s
def report_description(io, description):
    fail(description)
def check(io):
    if io.exists("/repeated"):
        io.for_each([[(name, io.read_file("/" + name)) for name in io.list_dir("/")]], report_description)
`

func drawLayout(random *rand.Rand) string {
	return []string{"", ", 1, 4096", ", 2, 4096", ", stripe_size = 4096, stripe_count = 2", ", stripe_size = 4096", ", 2, 8192"}[random.IntN(6)]
}

// drawStripedStatement changes the first three stripe units of 4,096 bytes, mostly near their boundaries.
func drawStripedStatement(random *rand.Rand, letter byte, offsets []int) string {
	offset, length := offsets[random.IntN(len(offsets))], []int{50, 200, 512, 700, 1024}[random.IntN(5)]
	write := fmt.Sprintf("io.write(file, %d, '%c' * %d)", offset, letter, length)
	return []string{
		write, write, write, write, "io.fsync(file)", "io.fsync(file)", fmt.Sprintf("io.truncate(file, %d)", offset),
		fmt.Sprintf("io.write(file, io.size(path), '%c' * %d)", letter, length), fmt.Sprintf("io.write(file, %d, io.read(file, 400, 300))", offset),
		"path = '/b'; file = io.create(path" + drawLayout(random) + ")", "path = '/a'; file = io.open(path)",
		"if io.size('/a') > 700: " + write, "if io.read(io.open('/a'), 0, 1) == b'0': io.fsync(file)",
	}[random.IntN(13)]
}

func drawStripedScript(random *rand.Rand) string {
	offsets := [][]int{{0, 300, 512, 700, 1024, 1536}, {0, 512, 3584, 3900, 4096, 4608}, {0, 4000, 4096, 8000, 8192}}[random.IntN(3)]
	var run, restart string
	for index := range 1 + random.IntN(2) {
		run += "    " + drawStripedStatement(random, 'A'+byte(index), offsets) + "\n"
	}
	if random.IntN(3) == 0 {
		restart = "    path = '/b'; file = io.create(path" + drawLayout(random) + ")\n"
	}
	for index := range 2 + random.IntN(4) {
		restart += "    " + drawStripedStatement(random, 'm'+byte(index), offsets) + "\n"
	}
	return fmt.Sprintf(stripedSource, drawLayout(random), []int{0, 700, 1024, 9000}[random.IntN(4)], run, restart)
}

// drawDirectoryScript changes names and sizes in three or four directories, two of which share a server in every placement.
func drawDirectoryScript(random *rand.Rand) string {
	drawPath := func() string {
		return "'" + []string{"/d1/b", "/d1/c", "/d2/b", "/d2/c", "/d3/b", "/d3/c", "/e"}[random.IntN(7)] + "'"
	}
	var restart string
	for index := range 4 + random.IntN(4) {
		create := "io.attempt(io.create, " + drawPath() + ")"
		restart += "    " + []string{
			create, create, create,
			"io.attempt(io.rename, " + drawPath() + ", " + drawPath() + ")", drawNameStatement(random, 'm'+byte(index)),
		}[random.IntN(5)] + "\n"
	}
	return fmt.Sprintf(outcomeSource, "    if rank == 0:\n        "+drawNameStatement(random, 'A'), restart)
}

// compareGuaranteedOutcomes requires that the pairs which keep the guarantees of the servers have each real outcome of source. excludedCount
// is the number of leaves that the guarantees remove.
func compareGuaranteedOutcomes(t *testing.T, source string, seed uint64) (excludedCount int, isEnumerated bool) {
	g, program, options := recordWithModels(t, source, seed)
	missed, pairCount := listRealOutcomes(t, g, program)
	if pairCount == 0 {
		return 0, false
	}
	budget := explore.Options{RunBudget: 2048}
	evaluation := testutil.RequireValue(secondcrash.EvaluateContract(g.Trace, nil, buildContractPhases, guard.Exported{}, nil, budget))(t)
	table, excluded := evaluation.Table, evaluation.TestExcludedPairs(confirm.GetServerGuarantees(g.Trace, stripefs.GetPlacement()))
	for _, leaf := range evaluation.Leaves {
		if leaf.Limit != nil {
			return 0, false // The contract permits too many outcomes of a long truncate.
		}
		if table.NewSolver().Solve(table.And(leaf.Guard, excluded.Not()), 1<<24, nil) == guard.Satisfiable {
			delete(missed, leaf.Failure.Message)
		} else {
			excludedCount++
		}
	}
	if len(missed) > 0 {
		t.Errorf("with %+v, the guarantees exclude the real outcome %s of:\n%s", options, slices.Min(slices.Collect(maps.Keys(missed))), source)
	}
	return excludedCount, true
}

func TestServerGuaranteesExcludeNoRealOutcome(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	var narrowedCount atomic.Uint64
	t.Cleanup(func() {
		t.Logf("the guarantees exclude outcomes of %d scripts", narrowedCount.Load())
		if count := narrowedCount.Load(); count < *guaranteeScriptCount/20 {
			t.Errorf("the guarantees exclude outcomes of %d scripts, expected at least a twentieth of %d", count, *guaranteeScriptCount)
		}
	})
	for seed := *firstOutcomeSeed; seed < *firstOutcomeSeed+*guaranteeScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, excludedCount, isEnumerated := rand.New(rand.NewPCG(seed, 11)), 0, false
			for !isEnumerated {
				drawScript := []func(*rand.Rand) string{drawStripedScript, drawStripedScript, drawStripedScript, drawDirectoryScript, drawOutcomeScript}[random.IntN(5)]
				excludedCount, isEnumerated = compareGuaranteedOutcomes(t, drawScript(random), seed)
			}
			narrowedCount.Add(uint64(min(1, excludedCount)))
		})
	}
}
