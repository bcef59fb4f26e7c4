package tally

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/graphtest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newEnvironment(t *testing.T) job.Environment {
	t.Helper()
	directory := t.TempDir()
	environment, err := execution.Runner{Blobs: execution.NewLocalBlobs(directory), ScratchRoot: directory}.NewEnvironment()
	requireNoError(t, err)
	return environment
}

// fixture is a graph with random categories, defined by guards over (cut, state) pairs.
type fixture struct {
	graph   *persistence.Graph
	table   *guard.Table
	guards  []guard.Guard
	classes Classes
	// categories maps each state to its category, or to len(guards) if it passed.
	categories map[string]int
}

func newFixture(seed int, graph *persistence.Graph, termCount int, pairs []persistence.Set) *fixture {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	f := &fixture{graph: graph, table: guard.NewTable(graph), categories: map[string]int{}}
	pickLiteral := func() guard.Guard { return f.table.NewLiteral(persistence.Node(random.IntN(graph.GetNodeCount()))) }
	var stateGuards []guard.Guard
	for _, category := range []Category{{FindingID: "a", Source: "a:1"}, {FindingID: "b", Source: "b:2"}, {Reason: "limit", Source: "c:3"}} {
		var terms []guard.Guard
		for range termCount {
			terms = append(terms, f.table.And(pickLiteral(), pickLiteral().Not(), f.table.And(pickLiteral(), pickLiteral()).Not()))
		}
		f.guards, f.classes.Categories = append(f.guards, f.table.Or(terms...)), append(f.classes.Categories, category)
		stateGuards = append(stateGuards, f.table.ProjectOntoStates(f.table.Or(terms...)))
	}
	f.classes.Guards = f.table.Export(stateGuards)
	for _, pair := range pairs {
		category := slices.IndexFunc(slices.Concat(f.guards, []guard.Guard{guard.True}), func(g guard.Guard) bool { return f.table.Evaluate(g, pair) })
		if previous, exists := f.categories[f.formatState(pair)]; !exists || category < previous {
			f.categories[f.formatState(pair)] = category
		}
	}
	for _, pair := range pairs {
		if category := f.categories[f.formatState(pair)]; category < 2 {
			f.classes.Categories[category].Witness = pair
		}
	}
	return f
}

func (f *fixture) formatState(set persistence.Set) string {
	return fmt.Sprint(slices.DeleteFunc(slices.Collect(set.GetNodes()), func(node persistence.Node) bool { return !f.graph.IsPersist(node) }))
}

// runJob runs the units that follow root in a random order, and returns the job's summary and its payloads.
func runJob(t *testing.T, seed uint64, root job.Result, execute func(job.Unit) (job.Result, error)) (summary report.Summary, payloads []payload) {
	t.Helper()
	random := rand.New(rand.NewPCG(seed, 1))
	var pending []string
	tree, path := job.NewTree(), job.RootPath
	for result := root; ; {
		if result.Error != "" {
			t.Fatal(result.Error)
		}
		summary.Merge(result.Summary)
		if pending = append(pending, tree.CompleteUnit(path, result)...); len(pending) == 0 {
			return summary, payloads
		}
		index := random.IntN(len(pending))
		path = pending[index]
		unit := tree.Pending[path]
		decoded, err := unitKind.DecodeArguments(unit)
		requireNoError(t, err)
		pending, payloads = slices.Delete(pending, index, index+1), append(payloads, decoded)
		result, err = execute(unit)
		requireNoError(t, err)
	}
}

// namedBlobs refuses the blobs that a unit does not name, which a cluster may have deleted.
type namedBlobs struct {
	*memoryBlobs
	names []digest.Hash
}

func (b namedBlobs) getBlob(hash digest.Hash) ([]byte, error) {
	if !slices.Contains(b.names, hash) {
		return nil, fmt.Errorf("the unit does not name blob %s", hash)
	}
	return b.memoryBlobs.getBlob(hash)
}

// runUnits tallies the fixture through payloads and blobs, with a new tallier for each unit.
func (f *fixture) runUnits(t *testing.T, seed uint64, p policy, budget int64) (report.Summary, []payload) {
	t.Helper()
	blobs := new(memoryBlobs)
	root := &unitRun{blobs: blobs, policy: p}
	result, err := root.finishRun(root.runRoot(f.graph, f.classes, budget))
	requireNoError(t, err)
	summary, payloads := runJob(t, seed, result, func(unit job.Unit) (job.Result, error) {
		u := &unitRun{blobs: namedBlobs{blobs, unit.Blobs}, policy: p}
		u.loadGraph = func() (*persistence.Graph, error) { return f.graph, nil }
		u.loadTallier = func(digest.Hash) (*tallier, error) {
			return newTallier(f.graph, f.classes, nil)
		}
		result, err := u.finishRun(u.decodeAndRun(unit))
		for _, hash := range result.ListBlobs() {
			if p, _ := unitKind.DecodeArguments(unit); !p.State.IsZero() && !slices.Contains(unit.Blobs, hash) && (result.Join == nil || !slices.Contains(result.Join.Blobs, hash)) {
				t.Errorf("a join unit passes on blob %s, which nothing has retained", hash)
			}
		}
		return result, err
	})
	summary.Artifacts = nil
	return summary, payloads
}

// listAll checks each listed state against the guards, and returns the summary that the list adds up to.
func (f *fixture) listAll(t *testing.T, catalog *Catalog) (summary report.Summary) {
	t.Helper()
	isListed := map[string]bool{}
	for _, verdict := range []Verdict{Passed, Failed, Unexplorable} {
		var states []string
		for class := range catalog.ListClasses(verdict, new(big.Int)) {
			if class.First.Int64() != int64(len(states)) || class.Count.Sign() <= 0 || class.Category.GetVerdict() != verdict {
				t.Fatalf("class %+v follows %d %s states", class, len(states), verdict)
			}
			for position := range class.Count.Int64() {
				crash := class.GetCrash(big.NewInt(position))
				f.checkCrash(t, class.Category, crash)
				if states = append(states, f.formatState(crash)); isListed[f.formatState(crash)] {
					t.Fatalf("state %s is listed twice", f.formatState(crash))
				}
				isListed[f.formatState(crash)] = true
			}
			if verdict == Passed {
				summary.States.Passed = summary.States.Passed.Add(report.NewCount(class.Count))
			} else {
				summary.Merge(class.Category.summarizeStates(class.Count))
			}
		}
		offset := big.NewInt(int64(len(states) * 2 / 3))
		for class := range catalog.ListClasses(verdict, offset) {
			if state := f.formatState(class.GetCrash(new(big.Int).Sub(offset, class.First))); state != states[offset.Int64()] {
				t.Errorf("%s state %v is %s from an offset, but %s from the start", verdict, offset, state, states[offset.Int64()])
			}
			break
		}
	}
	if len(isListed) != len(f.categories) {
		t.Errorf("%d states are listed, expected %d", len(isListed), len(f.categories))
	}
	summary.States.Total = report.NewCount(big.NewInt(int64(len(isListed))))
	return summary
}

func (f *fixture) checkCrash(t *testing.T, listed Category, crash persistence.Set) {
	t.Helper()
	_, err := f.graph.DecodeCrash(f.graph.EncodeCrash(crash))
	requireNoError(t, err)
	if listed.Reason == report.TallyBudgetReason {
		if listed.Source == "" {
			t.Error("the states over the budget have no source")
		}
		return
	}
	category := f.categories[f.formatState(crash)]
	if category == len(f.guards) {
		if listed.GetVerdict() != Passed {
			t.Fatalf("state %s passed, but is listed under %+v", f.formatState(crash), listed)
		}
	} else if listed.Source != f.classes.Categories[category].Source || !f.table.Evaluate(f.guards[category], crash) {
		t.Fatalf("state %s of category %d is listed under %+v, or with a cut that does not fail", f.formatState(crash), category, listed)
	}
}

func encodeSummary(t *testing.T, summary report.Summary) string {
	t.Helper()
	summary.Statistics = report.Statistics{}
	encoded, err := json.Marshal(summary)
	requireNoError(t, err)
	return string(encoded)
}

var smallPolicy = policy{
	inlineWork: 4_000, sliceWork: 4_000, splitWork: 1_000, probeWork: 30_000, prefixWork: 100_000, attemptWork: 40_000,
	totalWork: noLimit,
}

func TestUnitsAndListsAgreeWithEnumerationUnderAnyBudget(t *testing.T) {
	var splitCount, alternativeCount, regionCount, partialCount atomic.Int64
	t.Cleanup(func() {
		if min(splitCount.Load(), alternativeCount.Load(), regionCount.Load(), partialCount.Load()) < 10 {
			t.Errorf("only %d tallies were split, %d tried an alternative, %d listed several regions and %d were partial",
				splitCount.Load(), alternativeCount.Load(), regionCount.Load(), partialCount.Load())
		}
	})
	budgets := []int64{1, noLimit / 4}
	for budget := int64(20_000); budget < 300_000; budget += budget / 6 {
		budgets = append(budgets, budget)
	}
	graphtest.RunOnVectors(t, 1500, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		f := newFixture(index, graph, 2+index%3, pairs)
		p := smallPolicy
		p.serialWork = int64(index%4/3) * p.sliceWork
		for _, budget := range budgets {
			summary, payloads := f.runUnits(t, uint64(index), p, budget)
			catalog, err := buildCatalog(t.Context(), graph, f.classes, budget, p)
			requireNoError(t, err)
			if actual, expected := encodeSummary(t, summary), encodeSummary(t, f.listAll(t, catalog)); actual != expected {
				t.Fatalf("budget %d: the units report\n%s\nbut the lists add up to\n%s", budget, actual, expected)
			}
			for _, category := range f.classes.Categories {
				if category.Witness != nil && !slices.ContainsFunc(summary.Findings, func(found report.Finding) bool { return found.ID == category.FindingID }) {
					t.Errorf("budget %d: finding %s has no failed state", budget, category.FindingID)
				}
			}
			if slices.ContainsFunc(summary.Unexplorable, func(entry report.Unexplorable) bool { return !entry.MayHideFindings() }) {
				if partialCount.Add(1); budget == noLimit/4 {
					t.Error("states are over an unlimited budget")
				}
			}
			isPartOfTally := func(p payload) bool { return p.Count != nil && p.Count.Budget != noLimit }
			for counter, hasOccurred := range map[*atomic.Int64]bool{
				&splitCount:       slices.ContainsFunc(payloads, isPartOfTally),
				&alternativeCount: slices.ContainsFunc(payloads, func(p payload) bool { return p.Attempt != nil && !p.Attempt.IsFirst }),
				&regionCount:      len(catalog.parts) > 1,
			} {
				if hasOccurred {
					counter.Add(1)
				}
			}
		}
	})
}

func readLargeVector(t *testing.T) (graph *persistence.Graph, traceData []byte) {
	t.Helper()
	recorded, err := trace.ReadFile("../../../testdata/vectors/large200.jsonl")
	requireNoError(t, err)
	tracePath := filepath.Join(t.TempDir(), "large.trace")
	requireNoError(t, trace.WriteFile(tracePath, recorded))
	graph, err = persistence.ReadGraphWithoutData(tracePath)
	requireNoError(t, err)
	traceData, err = os.ReadFile(tracePath)
	requireNoError(t, err)
	return graph, traceData
}

func TestExecuteContinuesStartDeterministically(t *testing.T) {
	t.Parallel()
	graph, traceData := readLargeVector(t)
	classes := newFixture(1, graph, 200, nil).classes
	var encodings []string
	for seed := range uint64(2) {
		environment, spec := newEnvironment(t), job.Spec{Options: job.Options{TallyBudget: 1}}
		var err error
		spec.Trace, err = environment.PutBlob(t.Context(), traceData)
		requireNoError(t, err)
		result, err := StartCounting(t.Context(), graph, classes, spec, environment)
		requireNoError(t, err)
		summary, payloads := runJob(t, seed, result, func(unit job.Unit) (job.Result, error) {
			return job.DispatchUnit(t.Context(), spec, unit, environment, NewHandler())
		})
		if states := summary.States; len(payloads) < 2 || states.Total.IsZero() || states.Total.String() != states.GetReportedCount().String() || summary.Artifacts[ClassesArtifact] == "" {
			t.Fatalf("%d units report %s", len(payloads), encodeSummary(t, summary))
		}
		encodings = append(encodings, encodeSummary(t, summary)+fmt.Sprint(result.Children))
	}
	if encodings[0] != encodings[1] {
		t.Errorf("two runs differ:\n%s\n%s", encodings[0], encodings[1])
	}
}

func TestSummaryDependsNeitherOnTheOrderOfUnitsNorOnAPrecount(t *testing.T) {
	t.Parallel()
	graph, _ := readLargeVector(t)
	var workBudget statespace.WorkBudget
	total := statespace.NewSpace(graph, nil, nil).Count(statespace.Selection{}, &workBudget)
	p := policy{sliceWork: workBudget.Work / 3, splitWork: workBudget.Work / 20, probeWork: workBudget.Work, prefixWork: 10 * workBudget.Work}
	p.totalWork = 40 * workBudget.Work
	precount, _ := precountTotal(graph, p)
	if precount.Total != nil {
		t.Fatal("a third of the work finished the total")
	}
	// The class engine passes a precount between units, and a coefficient of 0 must survive.
	precount.Equations[0].Monomials = append(precount.Equations[0].Monomials, statespace.Monomial{Coefficient: new(big.Int)})
	encoded := codec.MustMarshal(precount)
	precount = Precount{}
	requireNoError(t, codec.Unmarshal(encoded, &precount))
	for _, f := range []*fixture{{graph: graph}, newFixture(1, graph, 3, nil), newFixture(1, graph, 100, nil)} {
		var encodings []string
		for seed, each := range []Precount{{}, {}, precount} {
			f.classes.Precount = each
			summary, _ := f.runUnits(t, uint64(seed), p, 40*workBudget.Work)
			requireNoError(t, summary.States.Validate())
			encodings = append(encodings, encodeSummary(t, summary))
		}
		if len(slices.Compact(encodings)) != 1 || !strings.Contains(encodings[0], total.String()) {
			t.Errorf("the summaries differ, or lack the total %v: %q", total, encodings)
		}
	}
}

func TestTotalIsExactOrAbsentUnderEveryBudget(t *testing.T) {
	t.Parallel()
	graph, _ := readLargeVector(t)
	var workBudget statespace.WorkBudget
	total := statespace.NewSpace(graph, nil, nil).Count(statespace.Selection{}, &workBudget)
	p, f := policy{inlineWork: 1, sliceWork: workBudget.Work / 30, splitWork: workBudget.Work / 200}, &fixture{graph: graph}
	var areCounted []bool
	for p.totalWork = workBudget.Work / 16; p.totalWork < 32*workBudget.Work; p.totalWork *= 2 {
		summary, _ := f.runUnits(t, 0, p, 1)
		if reordered, _ := f.runUnits(t, 1, p, 1); encodeSummary(t, reordered) != encodeSummary(t, summary) {
			t.Errorf("with totalWork %d, the summary depends on the order of units", p.totalWork)
		}
		isCounted, expected := !summary.Coverage.HasKind(report.UncountedExecutions), new(big.Int)
		if isCounted {
			expected = total
		}
		if summary.States.Total.ToInt().Cmp(expected) != 0 || summary.States.Passed.ToInt().Cmp(expected) != 0 {
			t.Errorf("with totalWork %d, the summary is %s, expected %v states", p.totalWork, encodeSummary(t, summary), expected)
		}
		areCounted = append(areCounted, isCounted)
	}
	if areCounted[0] || !areCounted[len(areCounted)-1] {
		t.Errorf("areCounted is %v for increasing budgets, expected false first and true last", areCounted)
	}
}

func TestBadInputEndsTheJob(t *testing.T) {
	t.Parallel()
	graph, err := persistence.ReadGraphWithoutData("../../../testdata/vectors/small001.jsonl")
	requireNoError(t, err)
	never := guard.NewTable(graph).Export([]guard.Guard{guard.False})
	for expected, classes := range map[string]Classes{
		"1 guards but 0 categories":  {Guards: never},
		"does not satisfy its guard": {Guards: never, Categories: []Category{{FindingID: "a", Witness: graph.NewSet()}}},
		"state has 9 words":          {Guards: never, Categories: []Category{{FindingID: "a", Witness: make(persistence.Set, 9)}}},
	} {
		if result, err := StartCounting(t.Context(), graph, classes, job.Spec{}, newEnvironment(t)); err != nil || !strings.Contains(result.Error, expected) {
			t.Errorf("the errors are %q and %v, expected %q", result.Error, err, expected)
		}
	}
	result, err := executeUnit(t.Context(), job.Spec{}, job.Unit{}, newEnvironment(t), payload{})
	if err != nil || !strings.Contains(result.Error, "invalid blob") {
		t.Errorf("a join unit without a state: the errors are %q and %v, expected an invalid blob", result.Error, err)
	}
}

func TestCostlyGuardsAreLoadedOnce(t *testing.T) {
	graphtest.RunOnVectors(t, 1500, func(t *testing.T, index int, graph *persistence.Graph, pairs []persistence.Set) {
		f := newFixture(index, graph, 4, pairs)
		f.classes.RewriteWork = 1
		summary, payloads := f.runUnits(t, uint64(index), smallPolicy, 100_000)
		if loads := slices.DeleteFunc(payloads, func(p payload) bool { return p.Classes.IsZero() }); len(loads) > 1 {
			t.Errorf("%d units load the classes, expected at most 1", len(loads))
		}
		catalog, err := buildCatalog(t.Context(), graph, f.classes, 100_000, smallPolicy)
		requireNoError(t, err)
		if actual, expected := encodeSummary(t, summary), encodeSummary(t, f.listAll(t, catalog)); actual != expected {
			t.Fatalf("the units report\n%s\nbut the lists add up to\n%s", actual, expected)
		}
	})
}
