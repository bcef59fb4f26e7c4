package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/trace"
)

// The files in testdata script a Plan. Each command prints the pending steps, or else the result.
//
//	start [fix-trial] [only-races] [races=N]   begins a plan with N races, one per step
//	apply                                      passes each line of the input as the output of one pending step
//
// A line has the word "ok" or some of these, with an integer N or a name X:
//
//	class=X       the execution is in class X          branch=N    rank N could have run first
//	cause=X       the step retains an execution for X  uses-causes it has read the known causes
//	groups=N      N groups of ranks have pairs         fails=X     the pairs fail the assertion X, unconfirmed
//	open=X        X is neither confirmed nor refuted   limit=X     the evaluation has ended at X
//	work=N        it has taken N seconds               relaxed     the class omits conflicts
//	race=X        the race has the signature X         pause=N     it can be preempted at request N
//	storage=X     its file system fails with X         program     its program fails, unlike that of the first execution
//	unexplorable  no budget decides it
func TestScriptedPlans(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var plan *Plan
		var workload trace.Workload
		datadriven.RunTest(t, path, func(t *testing.T, command *datadriven.TestData) string {
			switch command.Cmd {
			case "start":
				workload = trace.Workload{TestsOnlyApplication: command.HasArg("fix-trial")}
				plan = startScriptedPlan(t, command)
			case "apply":
				plan.ApplyOutputs(parseOutputs(t, plan, strings.Split(command.Input, "\n")))
			default:
				t.Fatalf("unknown command %q", command.Cmd)
			}
			plan.RequireSearch(workload)
			encoded := codec.MustMarshal(plan)
			plan = &Plan{}
			if err := codec.Unmarshal(encoded, plan); err != nil {
				t.Fatal(err)
			}
			return describePlan(plan)
		})
	})
}

func startScriptedPlan(t *testing.T, command *datadriven.TestData) *Plan {
	t.Helper()
	plan, raceCount := &Plan{IsScheduleReported: command.HasArg("only-races")}, 0
	if command.HasArg("races") {
		command.ScanArgs(t, "races", &raceCount)
		queue := recorder.RaceQueue{ExecutionSize: raceSizeLimit, Signatures: []recorder.Signature{newSignature("first")}}
		for index := range raceCount {
			queue.Races = append(queue.Races, recorder.Race{RankOrder: index + 1})
		}
		plan.Races = NewRacePlan(queue, nil)
	}
	return plan
}

func newSignature(name string) recorder.Signature {
	hash := schedule.HashBytes([]byte(name))
	return recorder.Signature{Lo: uint64(hash[0])<<8 | uint64(hash[1])}
}

func parseOutputs(t *testing.T, plan *Plan, lines []string) (outputs []PlanOutput) {
	t.Helper()
	facts, steps := plan.ListSteps()
	for index, line := range lines {
		input := steps[index].Input
		outcome, race := newScriptedOutcome(input.Item), RaceOutcome{IsRecorded: true}
		for word := range strings.FieldsSeq(line) {
			name, value, _ := strings.Cut(word, "=")
			if input.Races == nil && !addItemWord(&outcome, facts.Schedules, input.Item, name, value) ||
				input.Races != nil && !addRaceWord(&race, input.Races[0], name, value) {
				t.Fatalf("the output %q does not fit the step %q", word, describeInput(input))
			}
		}
		if input.Races == nil {
			outputs = append(outputs, PlanOutput{Outcome: &outcome})
		} else {
			outputs = append(outputs, PlanOutput{Races: []RaceOutcome{race}})
		}
	}
	return outputs
}

func newScriptedOutcome(item Item) Outcome {
	outcome := Outcome{Baseline: &Baseline{}, Class: schedule.Result{Task: item.Task, Phases: []schedule.PhaseResult{{}}}}
	if branches := item.Task.Branches; len(branches) > 0 {
		outcome.Class.Explored = []schedule.ExploredBranch{{Node: item.Task.Node, Block: schedule.Block{Rank: branches[len(branches)-1].Rank}}}
	}
	return outcome
}

func addItemWord(outcome *Outcome, facts Facts, item Item, name, value string) (isValid bool) {
	number, _ := strconv.Atoi(value)
	assertion, known := confirm.Assertion{Damage: value}, facts.Knowledge
	item.IsKnownClass = true
	switch name {
	case "ok":
	case "class":
		outcome.Class.Signature = schedule.HashBytes([]byte(value))
	case "relaxed":
		outcome.Class.IsRelaxed = true
	case "branch":
		phase := &outcome.Class.Phases[0]
		phase.Reversals = append(phase.Reversals, schedule.Reversal{Depth: len(item.Task.Branches) + len(phase.Reversals), Initials: []int{number}})
	case "cause":
		known.Causes = append(slices.Clip(known.Causes), confirm.Cause{Assertion: assertion})
		known.Executions = append(slices.Clip(known.Executions), Execution{Task: item.Task})
		fallthrough
	case "uses-causes":
		outcome.Knowledge = &known
		outcome.BaseVersion = facts.Knowledge.getVersion()
	case "groups":
		item.IsSecondCrash = true
		for rank := range number {
			item.Ranks = []int{rank}
			outcome.Items = append(outcome.Items, item)
		}
	case "fails":
		item.FailingAssertions = []confirm.Assertion{assertion}
		outcome.Items = append(outcome.Items, item)
	case "open":
		outcome.OpenFailures = []string{value}
	case "limit":
		outcome.Limits = []string{value}
	case "work":
		outcome.EvaluationWork = int64(number) * 1_000_000_000
	default:
		return false
	}
	return true
}

func addRaceWord(outcome *RaceOutcome, race recorder.Race, name, value string) (isValid bool) {
	switch name {
	case "race":
		outcome.Signature = newSignature(value)
	case "pause":
		race.Preemption, _ = strconv.Atoi(value)
		outcome.Successors = append(outcome.Successors, race)
	case "storage":
		outcome.Storage.Failures = []string{value}
	case "program":
		outcome.HasProgramFailure, outcome.IsFirstPassing = true, true
	case "unexplorable":
		outcome.Storage = StorageVerdict{IsUndecided: true, HasLimit: true}
	default:
		return false
	}
	return true
}

func describeRace(race recorder.Race) string {
	return strings.TrimSuffix(fmt.Sprintf("race %d paused at %d", race.RankOrder, race.Preemption), " paused at 0")
}

func describeTask(task schedule.Task) string {
	ranks := []int{}
	for _, branch := range task.Branches {
		ranks = append(ranks, branch.Rank)
	}
	text := fmt.Sprint("schedule ", ranks)
	if task.IsExact {
		text = "exact " + text
	}
	if task.IsBounded {
		text = "bounded " + text
	}
	return text
}

func describeInput(input PlanInput) string {
	switch item := input.Item; {
	case input.Races != nil:
		return describeRace(input.Races[0])
	case item.Kind == BaselineItem:
		return "baseline"
	case item.Kind == FirstStorageItem:
		return "file system of the first execution"
	case item.Task.Sample != nil:
		return "sample"
	case item.FailingAssertions != nil:
		return fmt.Sprintf("confirm %s for ranks %v", item.FailingAssertions[0].Damage, item.Ranks)
	case item.IsSecondCrash:
		return fmt.Sprintf("pairs of ranks %v in %s", item.Ranks, describeTask(item.Task))
	case item.IsKnownClass:
		return "repeat " + describeTask(item.Task)
	default:
		return describeTask(item.Task)
	}
}

func describePlan(plan *Plan) string {
	var lines []string
	_, steps := plan.ListSteps()
	for _, current := range steps {
		lines = append(lines, describeInput(current.Input))
	}
	if len(lines) > 0 {
		return strings.Join(lines, "\n")
	}
	lines = []string{"end"}
	if p := plan.Schedules; p != nil && !plan.IsScheduleReported {
		lines = append(lines, fmt.Sprintf("%d classes; covers the program: %t", p.ClassCount, p.coversProgram()))
		for _, retained := range p.Knowledge.Executions {
			lines = append(lines, "retains "+describeTask(retained.Task))
		}
		for _, message := range p.listErrors() {
			lines = append(lines, "error: "+message)
		}
	}
	for _, entry := range plan.describePassedRaces() {
		lines = append(lines, fmt.Sprint(entry.Count, " races pass"))
	}
	for _, retained := range plan.listRetainedRaces() {
		lines = append(lines, "retains "+describeRace(retained.Race))
	}
	if plan.Races != nil {
		for _, message := range plan.Races.Errors {
			lines = append(lines, "error: "+message)
		}
	}
	return strings.Join(lines, "\n")
}
