// Package judge covers a program in all its schedules and placements. For each class of the schedule search it
// evaluates the contract graph once, confirms the failures on real servers, and selects the executions that have them.
//
// The result is defined by one sequential loop: take the first Item of Progress.Queue, evaluate it, and add its
// Outcome. An Outcome is a function of its Item and of the known causes, so other processes may evaluate later items
// in advance. The loop repeats such an evaluation if it has used causes that have changed since. The result therefore
// does not depend on the division. See journal/confirmation.md.
package judge

import (
	"fmt"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// The work that each run of the run budget grants. By default, the search ends after about 12 seconds. If it has not
// covered one preemption by then, it continues until that or for three minutes.
const searchWorkPerRun, requiredWorkPerRun = 360_000, 6_000_000

// Item is the evaluation of one schedule, or a part of that.
type Item struct {
	Task schedule.Task
	// IsKnownClass means that the search already has the result of Task.
	IsKnownClass bool
	// IsSecondCrash selects the pairs of crashes, for Ranks or else for all ranks.
	IsSecondCrash bool
	Ranks         []int
	// Cases, unless nil, selects a part of those pairs.
	Cases *secondcrash.CaseSet
	// PassingCrashes encodes the domain of secondcrash.EvaluateContract. Each unit decodes all items, and needs few domains.
	PassingCrashes []byte
	// DefersConfirmation makes the item only name its failures, in another item. Parts of the pairs run side by side and
	// usually fail alike, so each would reproduce what the first one shows for all.
	DefersConfirmation bool
	// FailingAssertions, unless nil, are those that an earlier item has found for Ranks. This one confirms them.
	FailingAssertions []confirm.Assertion
	// ExpectedWork is 0 for an item that should cost as much as the earlier ones.
	ExpectedWork explore.Work
	// Part is that of explore.Options.
	Part *explore.Part
	// UsesGuarantees is false on the bare contract.
	UsesGuarantees bool
	// HasFirstExecution means that the class is known to include that.
	HasFirstExecution bool
	// Guarantees and BareGuarantees are nil, or those that the execution of the class keeps.
	Guarantees, BareGuarantees *trace.Guarantees
	// HasPairItems means that other items of the class already have its pairs of crashes.
	HasPairItems bool
	// Latent, unless nil, makes the item only explain the failures of that assertion.
	Latent *confirm.Assertion
	// Outcome, unless nil, was evaluated in advance, while the recording of the class was at hand.
	Outcome *Outcome
}

// Execution identifies an execution that the job retains.
type Execution struct {
	Task schedule.Task
	Plan confirm.Plan
	// HasFailingPairs means that it is retained for a second crash.
	HasFailingPairs bool
}

// ErrorFinding names the finding of the retained execution that has Cause.
type ErrorFinding struct {
	Cause confirm.Cause
	ID    string
}

// Knowledge is what the retained executions are known to show. It only grows.
type Knowledge struct {
	Causes     []confirm.Cause
	Executions []Execution
	// Findings are those of the program in any explored execution. An ID recurs with further assumptions.
	Findings []report.Finding
	// ErrorFindings has an element for each of Causes that is the error of a rank.
	ErrorFindings []ErrorFinding
	// CallSites are those of Executions that the first execution lacks.
	CallSites []confirm.CallSite
	// ExploredFirst lists the values of Item.IsSecondCrash for which Causes has those of the first execution.
	ExploredFirst []bool
	// HasUndecidedExecution is whether one of Executions is retained because it is too costly to explore in one unit.
	HasUndecidedExecution bool
}

func (k Knowledge) getVersion() int {
	return len(k.Causes) + len(k.Executions) + len(k.Findings) + len(k.ExploredFirst)
}

// lacksAssertion reports whether one of item.FailingAssertions is not yet known to fail.
func (k Knowledge) lacksAssertion(item Item) bool {
	return slices.ContainsFunc(item.FailingAssertions, func(assertion confirm.Assertion) bool {
		return !slices.Contains(k.Causes, confirm.Cause{Assertion: assertion})
	})
}

// rejectsAllRules reports whether no accepted risks can cover the findings, so that their assumptions need no completion.
func (k Knowledge) rejectsAllRules() bool {
	return slices.ContainsFunc(k.Findings, func(found report.Finding) bool { return slices.Contains(found.Assumptions, assumption.None) })
}

// Outcome is the result of an Item.
type Outcome struct {
	Class schedule.Result
	// IsUnrecorded means that the execution has exceeded a limit of the recorder. The search cannot continue without it.
	IsUnrecorded bool
	// Knowledge is nil unless the class has a failure. It then extends the knowledge whose version was BaseVersion.
	Knowledge   *Knowledge
	BaseVersion int
	report.ContractSummary
	// Items are the rest of the evaluation.
	Items []Item
	// LatentItems explain the failures on the bare contract. HasLatentLimit means that it was not fully evaluated.
	LatentItems    []Item
	HasLatentLimit bool
	// Limits describe what was not evaluated, and OpenFailures what was neither confirmed nor refuted.
	Limits, OpenFailures []string
	// LacksGraph means that some of the oracle has run only on the recorded execution of the class.
	LacksGraph                    bool
	RefutationCount               int
	RecordingWork, EvaluationWork explore.Work
}

// getWork includes that of the items which were evaluated in advance.
func (o Outcome) getWork() explore.Work {
	work := o.RecordingWork + o.EvaluationWork
	for _, item := range o.Items {
		if item.Outcome != nil {
			work += item.Outcome.getWork()
		}
	}
	return work
}

// OpenItem is an Item with Outcome.OpenFailures at a version of the knowledge.
type OpenItem struct {
	Item     Item
	Failures []string
	Version  int
}

// Progress is the state of the loop. Its encoding passes between the work units of one job.
type Progress struct {
	// BareGuarantees are those of the bare contract that the first execution keeps.
	BareGuarantees trace.Guarantees
	// FirstGuarantees is nil, or the result of Selector.getFirstGuarantees.
	FirstGuarantees *trace.Guarantees
	// FirstSites has the call sites of the first execution, and FirstHistories the hashes of its listFileHistories.
	FirstSites     map[confirm.CallSite]bool
	FirstHistories map[schedule.Hash]bool
	Search         *schedule.Search
	Queue          []Item
	Knowledge      Knowledge
	OpenItems      []OpenItem
	Limits         []string
	// LatentItems and HasLatentLimit are those of the outcomes.
	LatentItems    []Item
	HasLatentLimit bool
	// Summary has the results for the report, apart from Knowledge.Findings.
	Summary report.Summary

	// HasStorageFailure is whether the file system's layer of the first execution fails, once HasJudgedStorage.
	HasJudgedStorage, HasStorageFailure bool

	LacksGraph, IsSearchAborted                       bool
	ItemCount, TaskCount, ClassCount, RefutationCount int
	Work                                              explore.Work
}

func (p *Progress) isOutdated(outcome Outcome) bool {
	return outcome.Knowledge != nil && outcome.BaseVersion != p.Knowledge.getVersion()
}

// addOutcome removes the first item of the queue, unless outcome is outdated.
func (p *Progress) addOutcome(outcome Outcome) (isAdded bool) {
	item := p.Queue[0]
	if p.isOutdated(outcome) {
		return false
	}
	if p.Queue, p.Work = p.Queue[1:], p.Work+outcome.RecordingWork; item.Outcome == nil {
		p.ItemCount++
	}
	item.Outcome = nil
	if p.IsSearchAborted = p.IsSearchAborted || outcome.IsUnrecorded; !item.IsKnownClass && !outcome.IsUnrecorded {
		if !p.Search.AddResult(outcome.Class) {
			return true
		}
		p.ClassCount++
	}
	if outcome.Knowledge != nil {
		p.Knowledge = *outcome.Knowledge
	}
	if item.IsKnownClass, item.HasPairItems = true, true; len(outcome.OpenFailures) > 0 && outcome.Class.IsRelaxed ||
		outcome.RefutationCount > 0 && outcome.Class.HasIncompleteExchange {
		p.Search.RequireExactClasses()
		outcome.LatentItems = nil // No schedule may have their failures.
	} else if len(outcome.OpenFailures) > 0 {
		p.OpenItems = append(p.OpenItems, OpenItem{item, outcome.OpenFailures, p.Knowledge.getVersion()})
	}
	for _, added := range outcome.Items {
		// Several parts or groups of ranks can ask for one evaluation that replaces them all.
		if item.Ranks == nil && item.Part == nil && item.Cases == nil || added.Part != nil ||
			!slices.ContainsFunc(p.Queue, func(queued Item) bool { return reflect.DeepEqual(queued, added) }) {
			p.Queue = append(p.Queue, added)
		}
	}
	p.Limits = listDistinct(append(p.Limits, outcome.Limits...))
	p.LacksGraph, p.Work = p.LacksGraph || outcome.LacksGraph, p.Work+outcome.EvaluationWork
	p.Summary.Merge(report.Summary{ContractSummary: outcome.ContractSummary})
	if p.RefutationCount += outcome.RefutationCount; p.RefutationCount > 0 || p.LacksGraph {
		p.Search.RequireOneJournal()
	}
	p.addLatentItems(outcome.LatentItems)
	p.HasLatentLimit = p.HasLatentLimit || outcome.HasLatentLimit
	return true
}

func listDistinct(messages []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(messages)))
}

// refillQueue leaves the empty queue empty if the loop has ended.
func (p *Progress) refillQueue(runBudget int64, isFixTrial bool) {
	// A job that cannot pass has its verdict without one preemption. So has one whose schedules without any exceed twice
	// the budget, since those with one are far more. A job with a finding can still be accepted, or pass --fail-on new.
	bound := p.Search.GetBound()
	hasVerdict := bound.PreemptionCount >= 1 || p.HasStorageFailure ||
		isFixTrial && len(p.Knowledge.Causes) > 0 || len(p.OpenItems)+len(p.Limits) > 0 ||
		p.Search.IsDeepening && bound.PreemptionCount < 0 && p.Work/searchWorkPerRun/2 > runBudget
	remainingRuns := runBudget - p.Work/searchWorkPerRun
	// The last quarter of the budget goes to samples, unless the unbounded search may still end the job.
	p.Search.IsSampling = (hasVerdict || p.Search.IsDeepening) && remainingRuns >= 0 && remainingRuns < runBudget/4
	if p.Search.IsDeepening && remainingRuns < 0 {
		p.Search.Lead = 0 // Only one preemption is still required, so the unbounded search gets no further turn.
	}
	if p.Work/requiredWorkPerRun > runBudget {
		return
	}
	if !p.IsSearchAborted && (!hasVerdict || remainingRuns >= 0) {
		if p.Search.RoundLimit = 0; hasVerdict || p.Search.IsSampling { // A round of costly classes would exceed the budget many times.
			p.Search.RoundLimit = int(1 + remainingRuns/(1+p.Work/searchWorkPerRun/int64(1+p.TaskCount)))
		}
		for _, task := range p.Search.TakeTasks() {
			p.Queue, p.TaskCount = append(p.Queue, Item{Task: task, UsesGuarantees: p.HasLatentLimit}), p.TaskCount+1
		}
	}
	if len(p.Queue) > 0 {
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

func (p *Progress) coversOnePreemption() bool {
	bound := p.Search.GetBound()
	return bound.IsComplete || bound.PreemptionCount >= 1
}

// listErrors returns what keeps the job from passing, once the loop has ended.
func (p *Progress) listErrors() []string {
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
func (p *Progress) describeCoverage() []trace.ScheduleCoverage {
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
