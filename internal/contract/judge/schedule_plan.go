package judge

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// The work that each run of the run budget grants. By default, the search ends after about 12 seconds. If it has not
// covered one preemption by then, it continues until that or for three minutes.
const searchWorkPerRun, requiredWorkPerRun = 360_000, 6_000_000

// maximumRoundSize bounds the encoded tasks and outcomes that one unit handles.
const maximumRoundSize = 512

// OpenItem is an Item with Outcome.OpenFailures at a version of the knowledge.
type OpenItem struct {
	Item     Item
	Failures []string
	Version  int
}

// SchedulePlan is the step.Plan of the search of schedules. Its fields are exported for serialization only.
type SchedulePlan struct {
	// RunBudget is the result of getRunBudget, and IsFixTrial that of isFixTrial.
	RunBudget  int64
	IsFixTrial bool

	Baseline        Baseline
	FirstGuarantees *trace.Guarantees
	Search          *schedule.Search
	// Queue is empty only if the plan has ended. Between two calls, its first item needs an evaluation.
	Queue     []Item
	Knowledge Knowledge
	OpenItems []OpenItem
	Limits    []string
	// LatentItems and HasLatentLimit are those of the outcomes.
	LatentItems    []Item
	HasLatentLimit bool
	// Summary has the results for the report, apart from Knowledge.Findings.
	Summary report.Summary

	// HasStorageFailure is whether the file system's layer of the first execution fails, once HasJudgedStorage.
	HasJudgedStorage, HasStorageFailure bool

	// HasApproximateClass means that a class stands for others, so that its failures can restart the search.
	HasApproximateClass bool

	LacksGraph, IsSearchAborted            bool
	TaskCount, ClassCount, RefutationCount int
	Work                                   explore.Work
	// TaskWork and PairWork predict that of the items of new tasks, and of those with pairs of crashes. They only group steps.
	TaskWork, PairWork workMean
}

// getRunBudget returns that of the job. A lower one than the default would make a trace depend on the job that records it.
func getRunBudget(workload trace.Workload) int64 {
	return max(workload.RunBudget, explore.DefaultRunBudget)
}

// isFixTrial reports whether only the findings of the job matter, and neither their assumptions nor latent ones.
func isFixTrial(workload trace.Workload) bool { return workload.TestsOnlyApplication }

// NewSchedulePlan returns the plan of a search that has not begun.
func NewSchedulePlan(workload trace.Workload) *SchedulePlan {
	search := schedule.NewSearch(workload.Seed)
	search.HasOneJournal = workload.RetainsAllExecutions
	return &SchedulePlan{
		RunBudget: getRunBudget(workload), IsFixTrial: isFixTrial(workload), Search: search, Queue: []Item{{Kind: BaselineItem}},
	}
}

// ListSteps implements step.Plan.
func (p *SchedulePlan) ListSteps() (Facts, []step.Step[Item]) {
	var steps []step.Step[Item]
	for _, index := range p.listPendingItems() {
		item := p.Queue[index]
		item.Outcome = nil
		steps = append(steps, step.Step[Item]{Input: item, PredictedWork: p.predictWork(item)})
	}
	return Facts{Baseline: p.Baseline, FirstGuarantees: p.FirstGuarantees, Knowledge: p.Knowledge, Classes: p.Search.Classes}, steps
}

// listPendingItems returns the indexes in p.Queue of the items that are worth an evaluation now. They end with the first one that
// is expected to outdate the later outcomes.
func (p *SchedulePlan) listPendingItems() (indexes []int) {
	remainingPairCount := p.limitPairRound()
	for index, item := range p.Queue {
		if p.hasValidOutcome(item) || p.Knowledge.isSettled(item, p.IsFixTrial) || p.isPastPairBudget(item) {
			continue
		}
		indexes = append(indexes, index)
		if item.IsSecondCrash {
			remainingPairCount--
		}
		if remainingPairCount == 0 || p.Knowledge.lacksAssertion(item) {
			break
		}
	}
	return indexes
}

func (p *SchedulePlan) hasValidOutcome(item Item) bool {
	return item.Outcome != nil && (item.Outcome.Knowledge == nil || item.Outcome.BaseVersion == p.Knowledge.getVersion())
}

// ApplyOutputs implements step.Plan. It runs the sequential loop as far as the outcomes reach.
func (p *SchedulePlan) ApplyOutputs(outcomes []Outcome) {
	for position, index := range p.listPendingItems()[:len(outcomes)] {
		p.Queue[index].Outcome = &outcomes[position]
		p.FirstGuarantees = cmp.Or(p.FirstGuarantees, outcomes[position].FirstGuarantees)
	}
	for len(p.Queue) > 0 {
		switch item := p.Queue[0]; {
		case p.Knowledge.isSettled(item, p.IsFixTrial):
			p.Queue = p.Queue[1:]
		case p.isPastPairBudget(item):
			p.Queue = p.Queue[1:]
			p.Limits = listDistinct(append(p.Limits, omittedPairsReason))
		case p.hasValidOutcome(item):
			p.Queue = p.Queue[1:]
			p.addOutcome(item)
		default:
			return
		}
		if len(p.Queue) == 0 {
			p.refillQueue()
		}
	}
}

// addOutcome adds item.Outcome.
func (p *SchedulePlan) addOutcome(item Item) {
	outcome := *item.Outcome
	item.Outcome = nil
	switch item.Kind {
	case BaselineItem:
		p.Baseline = *outcome.Baseline
	case FirstStorageItem:
		p.HasJudgedStorage = true
		p.HasStorageFailure = outcome.HasStorageFailure
	case ClassItem:
		p.Work += outcome.RecordingWork
		p.addMeasurement(item, outcome)
		p.IsSearchAborted = p.IsSearchAborted || outcome.IsUnrecorded
		if !item.IsKnownClass && !outcome.IsUnrecorded {
			if !p.Search.AddResult(outcome.Class) {
				return
			}
			p.ClassCount++
			p.HasApproximateClass = p.HasApproximateClass || outcome.Class.IsRelaxed || outcome.Class.HasIncompleteExchange
		}
		p.addEvaluation(item, outcome)
	}
}

// addEvaluation adds the outcome of a new class, or of a part of a known one.
func (p *SchedulePlan) addEvaluation(item Item, outcome Outcome) {
	if outcome.Knowledge != nil {
		p.Knowledge = *outcome.Knowledge
	}
	switch hasOpenFailure := len(outcome.OpenFailures) > 0; {
	case hasOpenFailure && outcome.Class.IsRelaxed, outcome.RefutationCount > 0 && outcome.Class.HasIncompleteExchange:
		p.Search.RequireExactClasses()
		outcome.LatentItems = nil // No schedule may have their failures.
	case hasOpenFailure:
		item.IsKnownClass, item.HasPairItems = true, true
		p.OpenItems = append(p.OpenItems, OpenItem{item, outcome.OpenFailures, p.Knowledge.getVersion()})
	}
	isWhole := item.Ranks == nil && item.Part == nil && item.Cases == nil
	for _, added := range outcome.Items {
		// Several parts or groups of ranks can ask for one evaluation that replaces them all.
		if isWhole || added.Part != nil || !p.isQueued(added) {
			p.Queue = append(p.Queue, added)
		}
	}
	p.Limits = listDistinct(append(p.Limits, outcome.Limits...))
	p.LacksGraph = p.LacksGraph || outcome.LacksGraph
	p.Work += outcome.EvaluationWork
	p.Summary.Merge(report.Summary{ContractSummary: outcome.ContractSummary})
	p.RefutationCount += outcome.RefutationCount
	if p.RefutationCount > 0 || p.LacksGraph {
		p.Search.RequireOneJournal()
	}
	p.addLatentItems(outcome.LatentItems)
	p.HasLatentLimit = p.HasLatentLimit || outcome.HasLatentLimit
}

func (p *SchedulePlan) isQueued(item Item) bool {
	return slices.ContainsFunc(p.Queue, func(queued Item) bool {
		queued.Outcome = item.Outcome
		return reflect.DeepEqual(queued, item)
	})
}

func listDistinct(messages []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(messages)))
}

// refillQueue leaves the empty queue empty if the loop has ended.
func (p *SchedulePlan) refillQueue() {
	// Once the search exceeds its budget, it matters whether the job already has a finding of its own.
	if !p.HasJudgedStorage && !p.coversOnePreemption() && len(p.Knowledge.Causes) == 0 && p.Work/searchWorkPerRun > p.RunBudget {
		p.Queue = []Item{{Kind: FirstStorageItem}}
		return
	}
	p.queueTasks()
	if len(p.Queue) == 0 {
		p.queueOpenItems()
	}
	if len(p.Queue) == 0 && !p.IsFixTrial {
		p.queueLatentItems()
	}
}

// queueTasks adds the next round of the search, unless that has ended or exceeds its budget.
func (p *SchedulePlan) queueTasks() {
	// A job that cannot pass has its verdict without one preemption. So has one whose schedules without any exceed twice
	// the budget, since those with one are far more. A job with a finding can still be accepted, or pass --fail-on new.
	bound := p.Search.GetBound()
	hasVerdict := bound.PreemptionCount >= 1 || p.HasStorageFailure ||
		p.IsFixTrial && len(p.Knowledge.Causes) > 0 || len(p.OpenItems)+len(p.Limits) > 0 ||
		p.Search.IsDeepening && bound.PreemptionCount < 0 && p.Work/searchWorkPerRun/2 > p.RunBudget
	remainingRuns := p.RunBudget - p.Work/searchWorkPerRun
	// The last quarter of the budget goes to samples, unless the unbounded search may still end the job.
	p.Search.IsSampling = (hasVerdict || p.Search.IsDeepening) && remainingRuns >= 0 && remainingRuns < p.RunBudget/4
	if p.Search.IsDeepening && remainingRuns < 0 {
		p.Search.Lead = 0 // Only one preemption is still required, so the unbounded search gets no further turn.
	}
	if p.Work/requiredWorkPerRun > p.RunBudget {
		return
	}
	if !p.IsSearchAborted && (!hasVerdict || remainingRuns >= 0) {
		p.Search.RoundLimit = p.limitSearchRound(hasVerdict, remainingRuns)
		for _, task := range p.Search.TakeTasks() {
			p.Queue = append(p.Queue, Item{Task: task, UsesGuarantees: p.HasLatentLimit, IsFirstTask: p.TaskCount == 0})
			p.TaskCount++
		}
	}
}

// limitSearchRound returns the number of tasks in the next round. Each round waits for its slowest unit, so their size grows with
// the search, but only as far as the mean work of a task fits before the next decision of queueTasks.
func (p *SchedulePlan) limitSearchRound(hasVerdict bool, remainingRuns int64) int {
	countTasks := func(runCount int64) int64 { return 1 + runCount/(1+p.Work/searchWorkPerRun/int64(1+p.TaskCount)) }
	runsToDecision := remainingRuns
	if remainingRuns < 0 {
		runsToDecision += min(p.RunBudget, 1<<40) * (requiredWorkPerRun/searchWorkPerRun - 1)
	} else if !p.Search.IsSampling {
		runsToDecision -= p.RunBudget / 4
	}
	limit := max(schedule.DefaultRoundSize, min(int64(p.TaskCount/2), countTasks(runsToDecision), maximumRoundSize))
	if hasVerdict || p.Search.IsSampling { // A round of costly classes would exceed the budget many times.
		limit = min(limit, countTasks(remainingRuns))
	}
	return int(limit)
}

// queueOpenItems repeats the items whose open failures a later cause may cover.
func (p *SchedulePlan) queueOpenItems() {
	if p.Work/requiredWorkPerRun > p.RunBudget {
		return
	}
	p.OpenItems = slices.DeleteFunc(p.OpenItems, func(open OpenItem) bool {
		mayBeCovered := open.Version != p.Knowledge.getVersion()
		if mayBeCovered {
			p.Queue = append(p.Queue, open.Item)
		}
		return mayBeCovered
	})
}

func (p *SchedulePlan) coversOnePreemption() bool {
	bound := p.Search.GetBound()
	return bound.IsComplete || bound.PreemptionCount >= 1
}

// listErrors returns what keeps the job from passing, once the loop has ended.
func (p *SchedulePlan) listErrors() []string {
	messages := slices.Clone(p.Limits)
	for _, open := range p.OpenItems {
		messages = append(messages, open.Failures...)
	}
	if !p.coversOnePreemption() && len(p.Knowledge.Causes) == 0 {
		messages = append(messages, "the schedules with one preemption exceeded the run budget")
	}
	return listDistinct(messages)
}

// describeCoverage returns what the loop has covered, once it has ended.
func (p *SchedulePlan) describeCoverage() []trace.ScheduleCoverage {
	entries := []trace.ScheduleCoverage{
		{Kind: trace.ScheduleClasses, Text: "classes of schedules that were evaluated", Count: p.ClassCount},
	}
	entries = append(entries, p.encodeSummary()...)
	if p.HasLatentLimit && len(p.Limits) == 0 {
		const text = "the search for latent findings exceeded the run budget"
		entries = append(entries, trace.ScheduleCoverage{Kind: string(report.LatentLimit), Text: text})
	}
	if p.RefutationCount > 0 {
		const text = "failing conditions that the contract permits, and that a declared guarantee excludes"
		entries = append(entries, trace.ScheduleCoverage{Kind: "refuted_failures", Text: text, Count: p.RefutationCount})
	}
	if !p.coversOnePreemption() && len(p.Knowledge.Causes) > 0 {
		const text = "the search for further causes ended at the run budget, before it covered one preemption"
		entries = append(entries, trace.ScheduleCoverage{Kind: trace.UnsearchedSchedules, Text: text})
	}
	bound := p.Search.GetBound()
	switch {
	case p.LacksGraph:
		entries = append(entries, trace.ScheduleCoverage{Kind: trace.ScheduleBound, Text: trace.TestedSchedules})
	case !bound.IsComplete && bound.PreemptionCount == 1:
		entries = append(entries, trace.ScheduleCoverage{Kind: trace.ScheduleBound, Text: "up to 1 preemption"})
	case !bound.IsComplete && bound.PreemptionCount > 1:
		text := fmt.Sprintf("up to %d preemptions", bound.PreemptionCount)
		entries = append(entries, trace.ScheduleCoverage{Kind: trace.ScheduleBound, Text: text})
	}
	if !bound.IsComplete || len(p.listErrors()) > 0 {
		entries = append(
			entries,
			trace.ScheduleCoverage{Kind: trace.SelectionLimit, Text: "a higher --run-budget searches more schedules"},
		)
	}
	return entries
}
