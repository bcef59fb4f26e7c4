package explicit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/internal/result/report"
)

const replaceChecker = `#!/bin/sh
content=$(cat "$1"/*/file)
[ "$content" = new ] || [ "$content" = old ] || exit 1
[ "$content" = new ] || [ ! -s "$2" ] || exit 2
`

// buildReplaceGraph replaces /file via rename, with the syncs that are named, and then prints a line.
func buildReplaceGraph(t *testing.T, syncs ...string) *persistence.Graph {
	events := slices.DeleteFunc([]trace.Event{
		{Op: trace.Create, Path: "/temporary"},
		{Op: trace.Write, Path: "/temporary", Data: []byte("new")},
		{Op: trace.Fsync, Path: "/temporary"},
		{Op: trace.Rename, Path: "/temporary", NewPath: "/file"},
		{Op: trace.Fsync, Path: "/"},
		{Op: trace.Mark, Name: "saved"},
	}, func(event trace.Event) bool { return event.Op == trace.Fsync && !slices.Contains(syncs, event.Path) })
	setup := []trace.Event{{Op: trace.Create, Path: "/file"}, {Op: trace.Write, Path: "/file", Data: []byte("old")}}
	source := tracetest.NewSingleServer("ext4-ordered", setup, events)
	source.Checker = []byte(replaceChecker)
	return buildGraph(t, source)
}

func newCheckerRunner(t *testing.T, g *persistence.Graph) execution.Runner {
	return execution.Runner{
		Table: newLossyTable(1), ScratchRoot: t.TempDir(),
		Executor: func(ctx context.Context, spec job.Spec, unit job.Unit, environment job.Environment) (job.Result, error) {
			return Execute(ctx, g, spec, unit, environment)
		},
	}
}

func TestCheckerFindsEachMissingSync(t *testing.T) {
	for _, test := range []struct {
		syncs    []string
		expected []string
	}{
		{nil, []string{"durability rename mark", "order write rename"}},
		{[]string{"/"}, []string{"order write rename"}},
		{[]string{"/temporary"}, []string{"durability rename mark"}},
		{[]string{"/", "/temporary"}, nil},
	} {
		result, err := newCheckerRunner(t, buildReplaceGraph(t, test.syncs...)).Execute(t.Context(), job.Spec{}, job.Unit{})
		if err != nil || result.Error != "" || len(result.Children) > 0 {
			t.Fatalf("syncs %q: result %+v, error %v", test.syncs, result, err)
		}
		var actual []string
		for _, published := range result.Summary.Findings {
			ordering := published.Orderings[0]
			actual = append(actual, fmt.Sprint(ordering.Kind, " ", ordering.First.Call, " ", ordering.Second.Call))
			if published.Crash.GetLostCount() != 1 || len(published.CrashedServers) != 1 {
				t.Errorf("syncs %q: witness %+v does not lose exactly one operation", test.syncs, published.Crash)
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, test.expected) {
			t.Errorf("syncs %q: orderings %q, expected %q", test.syncs, actual, test.expected)
		}
	}
}

func TestVisitJudgedStatesMatchesTheSummary(t *testing.T) {
	g := buildReplaceGraph(t)
	runner := newCheckerRunner(t, g)
	result, err := runner.Execute(t.Context(), job.Spec{}, job.Unit{})
	if err != nil {
		t.Fatal(err)
	}
	environment, err := runner.NewEnvironment()
	if err != nil {
		t.Fatal(err)
	}
	defer environment.Close()
	counts := map[string]int64{}
	if err := VisitJudgedStates(t.Context(), g, job.Spec{}, environment, func(judged JudgedState) bool { counts[judged.FindingID]++; return true }); err != nil {
		t.Fatal(err)
	}
	for _, expected := range append(result.Summary.Findings, report.Finding{FailedStates: result.Summary.States.Passed}) {
		if counts[expected.ID] != toInt64(expected.FailedStates) {
			t.Errorf("finding %q has %d visited states, expected %v", expected.ID, counts[expected.ID], expected.FailedStates)
		}
	}
}

func TestCheckerWithoutVerdictPassesNothing(t *testing.T) {
	g := buildReplaceGraph(t)
	g.Trace.Checker = []byte("#!/bin/sh\nkill -KILL $$\n")
	if result, err := newCheckerRunner(t, g).Execute(t.Context(), job.Spec{}, job.Unit{}); err == nil {
		t.Errorf("a killed checker gives %+v, expected a retry", result)
	}
	g.Trace.Checker = []byte("#!/bin/sh\n./missing-program\n")
	result, err := newCheckerRunner(t, g).Execute(t.Context(), job.Spec{}, job.Unit{})
	if !errors.Is(err, job.ErrMissingProgram) || !strings.Contains(err.Error(), "missing-program") ||
		!result.Summary.States.GetReportedCount().IsZero() {
		t.Errorf("a checker that cannot run gives %+v and %v, expected %v", result, err, job.ErrMissingProgram)
	}
}

func TestProbesAreTheOutputsOfAllCuts(t *testing.T) {
	markCount := 0
	for seed := range uint64(25) {
		source := drawGraph(t, seed, 10, 200).Trace
		for index := range 3 { // Marks on several processes, at several points.
			position := len(source.Events) * (index + 1) / 4
			mark := trace.Event{Op: trace.Mark, Process: source.Events[position].Process, Name: fmt.Sprint(index), Call: trace.None, Site: trace.None}
			source.Events = slices.Insert(source.Events, position, mark)
		}
		g := buildGraph(t, source)
		judge, crashes := newCheckerJudge(g, nil), listReferenceCrashes(t, g)
		if crashes == nil {
			continue
		}
		markCount += len(judge.marks)
		listOutputs := func(sets []persistence.Set) (outputs []string) {
			for _, set := range sets {
				outputs = append(outputs, string(checker.AppendOutput(nil, g, judge.marks, set)))
			}
			slices.Sort(outputs)
			return slices.Compact(outputs)
		}
		for state := range g.EnumerateStates() {
			probes, limit := judge.ListProbes(state)
			if actual, expected := listOutputs(probes), listOutputs(crashes[getStateKey(state)]); limit != nil || !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: state %v has the outputs %q, expected %q", seed, state, actual, expected)
			}
		}
	}
	if markCount == 0 {
		t.Fatal("no trace was small enough for the reference")
	}
}
