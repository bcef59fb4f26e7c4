package schedules

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var styledScriptCount = flag.Uint64("styled-scripts", 60, "number of random scripts to compare with all interleavings")

// A script beyond one of these limits is compared only up to the bound that the search has reached, or not at all.
const referenceStateLimit, styledExecutionLimit, comparedPreemptionCount = 60_000, 400, 2

// styledSearch holds what the classes of a search have shown so far.
type styledSearch struct {
	t               *testing.T
	generated       styledScript
	recorder        *recorder.ClassRecorder
	servers         []trace.Server
	isEvaluated     map[schedule.Hash]bool
	crashes, errors map[string]bool
}

func listRankErrors(recorded *trace.Trace) (messages []string) {
	for _, event := range recorded.Events {
		if event.IsRankError() {
			messages = append(messages, string(event.Data))
		}
	}
	return slices.Sorted(slices.Values(messages))
}

// addClass also requires that the last linearization of class has its errors.
func (s *styledSearch) addClass(class *recorder.Class) {
	if s.isEvaluated[class.Result.Signature] {
		return
	}
	s.isEvaluated[class.Result.Signature] = true
	expected := listRankErrors(class.Trace)
	repeated, err := s.recorder.RecordLinearization(s.t.Context(), class, slices.Max, nil)
	if err != nil && !class.Result.IsRelaxed || err == nil && !slices.Equal(listRankErrors(repeated), expected) {
		s.t.Fatalf("a linearization ends with %v or lacks the errors %q of\n%s", err, expected, s.generated.source)
	}
	for _, message := range expected {
		s.errors[message] = true
	}
	class.Trace.System.Guarantees = trace.Guarantees{SyncsVisibleCalls: stripefs.DeclareGuarantees(s.servers).SyncsVisibleCalls}
	g := testutil.RequireValue(graph.Build(class.Trace, class.Edges))(s.t)
	describeState := func(context task.Context, _ string) error {
		view := fsview.View{Context: context, FileSystem: g.OpenFileSystem()}
		names, _ := view.ListDirectory(s.generated.directory)
		var labels []string
		var data strings.Builder
		for index, event := range g.Trace.Events {
			if event.Op == trace.Mark && !event.IsRankError() && context.HasExecutedAny(int32(index)) {
				labels = append(labels, event.Name)
			}
		}
		for stripe := range int64(stripeCount) {
			text, _ := view.ReadFile("/file", stripe*stripeSize, 1)
			data.WriteString(text)
		}
		names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == "file" })
		return &task.Failure{Damage: "outcome", File: formatCrash(labels, names, data.String())}
	}
	maps.Copy(s.crashes, listFailures(s.t, g.Table, task.Program{Oracle: []task.Phase{{Name: "outcome", Keys: []string{""}, Run: describeState}}}))
}

func (s *styledSearch) hasError(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.errors)), func(message string) bool { return strings.Contains(message, text) })
}

// requireOutcomes requires those of expected with up to bound preemptions.
func (s *styledSearch) requireOutcomes(expected *interleavingReference, bound int) {
	for _, crash := range listKeysWithinBound(expected.crashes, bound) {
		if !s.crashes[crash] {
			s.t.Fatalf("the bound %d lacks the crash %s with %d preemptions of\n%s", bound, crash, expected.crashes[crash], s.generated.source)
		}
	}
	for _, message := range listKeysWithinBound(expected.errors, bound) {
		// The error of one rank can be the cause of another's timeout, and is then reported alone.
		if !s.hasError(message) && (bits.OnesCount(expected.failingRanks) == 1 || len(s.errors) == 0) {
			s.t.Fatalf("the bound %d lacks the error %q with %d preemptions of\n%s", bound, message, expected.errors[message], s.generated.source)
		}
	}
	if expected.hasStuckWait && bound == math.MaxInt && len(s.errors) == 0 {
		s.t.Fatalf("the search has no error for the stuck wait of\n%s", s.generated.source)
	}
	if len(s.errors) > 0 && len(expected.errors) == 0 && !expected.hasStuckWait {
		s.t.Fatalf("the search has the errors %v, expected none of\n%s", s.errors, s.generated.source)
	}
}

// compareSearch runs the bounded search alone if isBounded, and otherwise the unbounded one.
func (s *styledSearch) compareSearch(expected *interleavingReference, isBounded bool) {
	s.isEvaluated, s.crashes, s.errors = map[schedule.Hash]bool{}, map[string]bool{}, map[string]bool{}
	search := schedule.NewSearch(0)
	for count, generation := 0, 0; count < styledExecutionLimit; {
		// The first task of the unbounded search selects the reductions of both.
		if search.Lead = -1; isBounded && generation == search.Generation {
			search.Lead = 0
		}
		generation = search.Generation
		for _, next := range search.TakeTasks() {
			class := testutil.RequireValue(s.recorder.RecordClass(s.t.Context(), next))(s.t)
			if count++; search.AddResult(class.Result) {
				s.addClass(class)
			}
		}
		bound := search.GetBound()
		if bound.IsComplete {
			s.requireOutcomes(expected, math.MaxInt)
			return
		}
		if s.requireOutcomes(expected, bound.PreemptionCount); bound.PreemptionCount >= comparedPreemptionCount {
			return
		}
	}
	s.t.Log("the search has reached the limit of executions")
}

func TestSearchHasTheCrashesAndErrorsOfAllInterleavings(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*styledScriptCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			generated := generateStyledScript(seed)
			expected, err := enumerateInterleavings(generated, referenceStateLimit)
			if err != nil {
				t.Fatalf("%v\n%s", err, generated.source)
			} else if expected == nil {
				t.Skip("the script has too many states")
			}
			source := trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(generated.source)}}
			s := styledSearch{t: t, generated: generated, servers: testutil.RequireValue(workload.Options{}.GetServers())(t)}
			job := testutil.RequireValue(workload.LoadScript(t.Context(), source))(t).NewJob(t.Context())
			s.recorder = job.NewClassRecorder(func() ([]recorder.Endpoint, error) { return workload.StartServers(s.servers) })
			s.compareSearch(expected, false)
			s.compareSearch(expected, true)
			if !strings.Contains(generated.source, `("timeout")`) || len(expected.errors) > 0 || expected.hasStuckWait {
				return
			}
			// The executions outside the search must leave the timeouts to it.
			for _, recorded := range recordScript(t, generated.source, workload.Options{NewSelector: newSelector, Seed: seed}) {
				if messages := listRankErrors(recorded); messages != nil {
					t.Fatalf("execution %d has the errors %q, expected none of\n%s", recorded.Execution.Index, messages, generated.source)
				}
			}
		})
	}
}
