package judge

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// ItemKind says what an Item evaluates.
type ItemKind uint8

const (
	// ClassItem evaluates one schedule, or a part of that. The other kinds use no other field of Item.
	ClassItem ItemKind = iota
	// BaselineItem gives Outcome.Baseline. It precedes all others.
	BaselineItem
	// FirstStorageItem gives Outcome.HasStorageFailure.
	FirstStorageItem
)

// Item is the input of a step of a SchedulePlan.
type Item struct {
	Kind ItemKind
	Task schedule.Task
	// IsKnownClass means that the search already has the result of Task.
	IsKnownClass bool
	// IsSecondCrash selects the pairs of crashes, for Ranks or else for all ranks.
	IsSecondCrash bool
	Ranks         []int
	// IsJobKill selects the pairs that begin with a kill of the job alone, in place of the others.
	IsJobKill bool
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
	// IsFirstTask marks the first task of the search.
	IsFirstTask bool
	// HasFirstExecution means that the class is known to include that.
	HasFirstExecution bool
	// Guarantees and BareGuarantees are nil, or those that the execution of the class keeps.
	Guarantees, BareGuarantees *trace.Guarantees
	// HasPairItems means that other items of the class already have its pairs of crashes.
	HasPairItems bool
	// Latent, unless nil, makes the item only explain the failures of that assertion.
	Latent *confirm.Assertion
	// Outcome, unless nil, was evaluated in advance.
	Outcome *Outcome
}

// Execution identifies an execution that the job retains.
type Execution struct {
	Task schedule.Task
	Plan confirm.Plan
	// IsFirst selects a repetition of the first execution in place of Task and Plan.
	IsFirst bool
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
	// HasExploredFirst is whether Causes has those of the first crashes of the first execution.
	HasExploredFirst bool
	// HasExploredFirstPairs is the same for its pairs of crashes, of one group of ranks.
	HasExploredFirstPairs bool
	// HasUndecidedExecution is whether one of Executions is retained because it is too costly to explore in one unit.
	HasUndecidedExecution bool
}

func (k Knowledge) getVersion() int {
	version := len(k.Causes) + len(k.Executions) + len(k.Findings)
	for _, isExplored := range []bool{k.HasExploredFirst, k.HasExploredFirstPairs} {
		if isExplored {
			version++
		}
	}
	return version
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

	// Baseline is set for a BaselineItem, and HasStorageFailure says whether the file system's layer of the first execution fails.
	Baseline          *Baseline
	HasStorageFailure bool
	// FirstGuarantees is not nil if the item has had to compute Facts.FirstGuarantees.
	FirstGuarantees *trace.Guarantees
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

// Baseline is what the classes of a job need to know of its first execution.
type Baseline struct {
	System trace.System
	// Conflicts are those that the build's footprints omit.
	Conflicts []recorder.MissingConflict
	// BareGuarantees are those of the bare contract that the execution keeps.
	BareGuarantees trace.Guarantees
	// Sites has its call sites, and Histories the hashes of its listFileHistories.
	Sites     map[confirm.CallSite]bool
	Histories map[schedule.Hash]bool
	// RecordingWork is its MeasureRecording.
	RecordingWork explore.Work
}

// Facts is the input that all items share.
type Facts struct {
	Baseline Baseline
	// FirstGuarantees is nil, or the declared guarantees that the first execution keeps.
	FirstGuarantees *trace.Guarantees
	Knowledge       Knowledge
	// Classes need no evaluation.
	Classes schedule.ClassSet
}

// isSettled reports whether item would only confirm known failures, whose assumptions need no completion. It then stays true.
func (k Knowledge) isSettled(item Item, isFixTrial bool) bool {
	if item.IsJobKill && k.needsNoJobKills(isFixTrial) {
		return true
	}
	return item.FailingAssertions != nil && !k.lacksAssertion(item) && (isFixTrial || k.rejectsAllRules())
}
