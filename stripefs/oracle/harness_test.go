package oracle_test

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
)

// scenario is a script with the results that its crash states must have.
type scenario struct {
	name, script, contract, model string
	// changeTrace and skippedPhase make stripefs behave as if it had a bug.
	changeTrace  func(*trace.Trace)
	skippedPhase string
	runBudget    int64
	// expected lists, sorted, the distinct damages and the sources of the distinct limits.
	expected []string
	// message is part of the message of some failure.
	message string
}

func recordScript(t *testing.T, source, model string) *trace.Trace {
	t.Helper()
	script, err := workload.LoadScript(t.Context(), trace.Workload{Main: "test.star", Files: map[string][]byte{"test.star": []byte(source)}})
	if err != nil {
		t.Fatal(err)
	}
	recorded, err := workload.Record(t.Context(), script, workload.Options{MetadataModel: model, StorageModel: model})
	if err != nil {
		t.Fatal(err)
	}
	return recorded
}

// exploreScenario returns the leaves that some crash reaches, and the number of runs.
func exploreScenario(t *testing.T, s scenario) ([]explore.Leaf, int64) {
	t.Helper()
	recorded := recordScript(t, s.script, s.model)
	if s.changeTrace != nil {
		s.changeTrace(recorded)
	}
	graph, err := persistence.Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	program, err := oracle.BuildProgram(recorded, s.contract)
	if err != nil {
		t.Fatal(err)
	}
	if s.skippedPhase != "" {
		index := slices.IndexFunc(program.Recovery, func(phase task.Phase) bool { return phase.Name == s.skippedPhase })
		program.Recovery[index].Run = func(task.Context, string) error { return nil }
	}
	table := guard.NewTable(graph)
	result, err := explore.FindClasses(table, program, explore.Options{RunBudget: s.runBudget})
	if err != nil {
		t.Fatal(err)
	}
	solver := table.NewSolver()
	return slices.DeleteFunc(result.Leaves, func(leaf explore.Leaf) bool {
		return solver.Solve(leaf.Guard, 10_000_000, nil) == guard.Unsatisfiable
	}), result.RunCount
}

func runScenarios(t *testing.T, scenarios []scenario) {
	t.Helper()
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			leaves, _ := exploreScenario(t, s)
			var results, messages []string
			for _, leaf := range leaves {
				if leaf.Failure != nil {
					results, messages = append(results, leaf.Failure.Damage), append(messages, leaf.Failure.Message)
				} else {
					results, messages = append(results, leaf.Limit.Source), append(messages, leaf.Limit.Reason)
				}
			}
			slices.Sort(results)
			if results = slices.Compact(results); !slices.Equal(results, s.expected) {
				t.Errorf("results are %q, expected %q; messages: %q", results, s.expected, messages)
			}
			if !strings.Contains(strings.Join(messages, "\n"), s.message) {
				t.Errorf("messages are %q, expected one with %q", messages, s.message)
			}
		})
	}
}

// skipEvents turns the selected events into marks.
func skipEvents(isSelected func(*trace.Trace, *trace.Event) bool) func(*trace.Trace) {
	return func(recorded *trace.Trace) {
		for index := range recorded.Events {
			if event := &recorded.Events[index]; isSelected(recorded, event) {
				*event = trace.Event{Op: trace.Mark, Name: "skipped", Process: event.Process, Call: event.Call, Site: event.Site}
			}
		}
	}
}

// skipSyncs skips the sync calls of the servers whose names start with prefix.
func skipSyncs(prefix string) func(*trace.Trace) {
	return skipEvents(func(recorded *trace.Trace, event *trace.Event) bool {
		return event.Op.IsSync() && strings.HasPrefix(recorded.Processes[event.Process], prefix)
	})
}
