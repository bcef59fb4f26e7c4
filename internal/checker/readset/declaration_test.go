//go:build amd64

package readset

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

// searchResult is a search that has ended, and its classes.
type searchResult struct {
	*Search
	explore.Result
	runner *Runner
	table  *guard.Table
}

func runDeclaredSearch(t *testing.T, g *persistence.Graph, declarations ...Declaration) searchResult {
	spec := job.Spec{Options: job.Options{DisableSharedTable: true}}
	for _, declaration := range declarations {
		spec.Options.Declarations = testutil.RequireValue(AddDeclaration(spec.Options.Declarations, declaration))(t)
	}
	result := searchResult{Search: runSearchWithSpec(t, g, spec), table: guard.NewTable(g)}
	result.runner = NewRunner(g, image.NewBuilder(g), spec, newEnvironment(t))
	t.Cleanup(func() { result.runner.Close() })
	result.Result = result.runner.GetClasses(result.Search, result.table, nil)
	return result
}

func (r searchResult) hasLimit(reason string) bool {
	return slices.ContainsFunc(r.Leaves, func(leaf explore.Leaf) bool { return leaf.Limit != nil && leaf.Limit.Reason == reason })
}

func repeatSectors(letter byte, sectorCount int) []byte {
	return bytes.Repeat([]byte{letter}, sectorCount*trace.PageSize)
}

// buildFallbackGraph writes a new checkpoint under its final name. Its checker needs an old one unless test accepts the new one.
func buildFallbackGraph(t *testing.T, sectorCount int, test string, removesEarly bool) *persistence.Graph {
	events := []trace.Event{
		{Op: trace.Create, Path: "/new.1"}, {Op: trace.Write, Path: "/new.1", Data: repeatSectors('n', sectorCount)},
		{Op: trace.Fsync, Path: "/new.1"}, {Op: trace.Unlink, Path: "/old"},
	}
	if removesEarly {
		events[2], events[3] = events[3], events[2]
	}
	program := fmt.Sprintf("#!/bin/sh\ncd \"$1/server0\"; length=%d\n%s\n", sectorCount*trace.PageSize, test)
	return buildGraph(t, trace.DefaultModel, program, []trace.Event{{Op: trace.Create, Path: "/old"}}, events)
}

const fallbackTest = `[ "$(cat new.1 | tr -cd n | wc -c)" = $length ] || [ -e old ]`

func TestChecksummedFileNeedsFewRunsAtAnySize(t *testing.T) {
	for _, sectorCount := range []int{20, 200} {
		result := runDeclaredSearch(t, buildFallbackGraph(t, sectorCount, fallbackTest, false), Declaration{Checksummed, "new.*"})
		if len(result.Leaves) > 0 || len(result.Runs) > 20 || result.TestCount < 5 {
			t.Errorf("%d sectors: %d leaves after %d runs with %d tests", sectorCount, len(result.Leaves), len(result.Runs), result.TestCount)
		}
		if actual := fmt.Sprint(result.Coverage); !strings.Contains(actual, "--checksummed 'new.*'") {
			t.Errorf("the coverage %s does not name the declaration", actual)
		}
	}
}

func TestSearchThatCannotFinishEndsSoonAndSuggestsADeclaration(t *testing.T) {
	result := runDeclaredSearch(t, buildFallbackGraph(t, 20, fallbackTest, false))
	actual := fmt.Sprint(result.runner.DescribeWidestRead(t.Context(), result.Search))
	if !result.hasLimit(BudgetReason) || int64(len(result.Runs)) > passingBudgets.sample || !strings.Contains(actual, "--checksummed 'new.*'") {
		t.Errorf("%d runs give %d leaves and the coverage %s", len(result.Runs), len(result.Leaves), actual)
	}
}

func TestFailingSearchEndsWithinItsBudget(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, declarations := range [][]Declaration{nil, {{Checksummed, "new.*"}}} {
		result := runDeclaredSearch(t, buildFallbackGraph(t, 20, fallbackTest, true), declarations...)
		if !result.hasFailure() || int64(len(result.Runs)) > failingBudgets.sample {
			t.Errorf("with %v, hasFailure is %v after %d runs", declarations, result.hasFailure(), len(result.Runs))
		}
	}
}

func TestWrongDeclarationIsDetected(t *testing.T) {
	testutil.SkipLongTest(t)
	for name, test := range map[string]string{
		"only the size":         `[ "$(wc -c <new.1)" != $length ] || [ "$(cat new.1 | tr -cd n | wc -c)" = $length ]`,
		"only the first sector": `[ "$(head -c 1 new.1)" != n ] || [ "$(cat new.1 | tr -cd n | wc -c)" = $length ]`,
		"only the last sector":  `[ "$(wc -c <new.1)" != $length ] || [ "$(tail -c 1 new.1)" != n ] || [ "$(head -c 1 new.1)" = n ]`,
	} {
		for _, kind := range []DeclarationKind{Checksummed, AppendOnly} {
			result := runDeclaredSearch(t, buildFallbackGraph(t, 40, "[ ! -e new.1 ] || "+test, false), Declaration{kind, "new.1"})
			if !result.hasFailure() || strings.Contains(fmt.Sprint(result.Coverage), kind.String()) {
				t.Errorf("%v of a checker that tests %s: hasFailure is %v, and the coverage is %v", kind, name, result.hasFailure(), result.Coverage)
			}
		}
	}
}

func TestEachGenerationOfAChecksummedFileIsJudged(t *testing.T) {
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: repeatSectors('a', 3)}}
	var events []trace.Event
	for generation := range byte(11) {
		for sector := range int64(3) {
			events = append(events, trace.Event{Op: trace.Write, Path: "/f", Offset: sector * trace.PageSize, Data: repeatSectors('b'+generation, 1)})
		}
	}
	const program = "#!/bin/sh\n[ \"$(tr -s a-z <\"$1/server0/f\")\" != f ]\n"
	if !runDeclaredSearch(t, buildGraph(t, trace.DefaultModel, program, setup, events), Declaration{Checksummed, "f"}).hasFailure() {
		t.Error("the rejected generation is not found")
	}
}

// buildHistoryGraph appends records, and counts them in the first sector. Its checker reads all, and verifies $count records.
func buildHistoryGraph(t *testing.T, countCommand string, syncsBeforeCount bool) *persistence.Graph {
	const sectorCount = 12
	setup := []trace.Event{{Op: trace.Create, Path: "/history"}, {Op: trace.Write, Path: "/history", Data: []byte("0")}}
	var events []trace.Event
	for index := range 2 {
		events = append(events,
			trace.Event{Op: trace.Write, Path: "/history", Offset: int64(1 + index*sectorCount*trace.PageSize), Data: repeatSectors('r', sectorCount)})
		if syncsBeforeCount {
			events = append(events, trace.Event{Op: trace.Fsync, Path: "/history"})
		}
		events = append(events, trace.Event{Op: trace.Write, Path: "/history", Data: []byte{byte('1' + index)}},
			trace.Event{Op: trace.Fsync, Path: "/history"}, trace.Event{Op: trace.Mark, Name: "saved"})
	}
	const format = "#!/bin/sh\ncd \"$1/server0\"; cksum history; length=$(($(%s) * %d))\n" +
		"[ \"$(head -c $((length + 1)) history | tr -cd r | wc -c)\" = $length ]\n"
	return buildGraph(t, trace.DefaultModel, fmt.Sprintf(format, countCommand, sectorCount*trace.PageSize), setup, events)
}

func TestAppendOnlyFileKeepsItsHeaderExact(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, test := range []struct {
		countCommand            string
		syncsBeforeCount, fails bool
	}{{`wc -l <"$2"`, false, false}, {"head -c 1 history", true, false}, {"head -c 1 history", false, true}} {
		result := runDeclaredSearch(t, buildHistoryGraph(t, test.countCommand, test.syncsBeforeCount), Declaration{AppendOnly, "history"})
		if result.hasFailure() != test.fails || !test.fails && len(result.Leaves) > 0 {
			t.Errorf("%+v: hasFailure is %v, with %d leaves", test, result.hasFailure(), len(result.Leaves))
		}
	}
}

// Only a class with a torn file may differ from its images, and every state must be in some class.
func TestDeclaredClassesCoverEveryStateOfRandomTraces(t *testing.T) {
	testutil.SkipLongTest(t)
	const maxStateCount = 150
	for seed := range *traceCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for random := rand.New(rand.NewPCG(seed, 1)); ; {
				servers := tracetest.DrawServers(random, 1, persistence.GetModelNames())
				recorded := tracetest.Generate(random, tracetest.Options{Servers: servers, EventCount: 6 + random.IntN(8)})
				// About a quarter of the contents fail.
				recorded.Checker = []byte("#!/bin/sh\nsum=$(find \"$1\" -type f | sort | xargs -r cat | cksum)\nexit $((${sum% *} % 4 == 0))\n")
				g := testutil.RequireValue(persistence.Build(recorded))(t)
				hasWrite := slices.ContainsFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Write })
				if total := statespace.CountStates(g); hasWrite && total.IsInt64() && total.Int64() <= maxStateCount {
					compareDeclaredClasses(t, g, runDeclaredSearch(t, g, Declaration{DeclarationKind(seed % 2), "*"}))
					return
				}
			}
		})
	}
}

func compareDeclaredClasses(t *testing.T, g *persistence.Graph, result searchResult) {
	for state := range g.EnumerateStates() {
		g.CloseDownward(state)
		expected := getDamage(testutil.RequireValue(result.runner.AuditImage(t.Context(), state, result.runner.source.Build(state)))(t))
		isCovered := false
		for _, run := range result.Runs {
			if run.HasNoClass || !result.table.Evaluate(result.runner.buildFormula(result.table, run.getClass()), state) {
				continue
			}
			if isCovered = true; len(run.Declarations) == 0 && run.Damage != expected {
				t.Fatalf("the state %v has the verdict %q, but its class %+v", slices.Collect(state.GetNodes()), expected, run)
			}
		}
		if !isCovered && !result.hasLimit(BudgetReason) {
			t.Fatalf("no class has the state %v", slices.Collect(state.GetNodes()))
		}
	}
}

func TestInvalidPatternsAreRefused(t *testing.T) {
	for _, pattern := range []string{"", "[", "/run/file", "two\nlines"} {
		if _, err := AddDeclaration("", Declaration{Checksummed, pattern}); err == nil {
			t.Errorf("the pattern %q is accepted", pattern)
		}
	}
}
