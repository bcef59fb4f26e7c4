package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/confirm"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/schedule"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/trace"
)

// A class is first evaluated on the bare contract, and with all guarantees only if it does not pass there. A failure of
// the bare contract that real servers lack is a latent finding.
// See journal/latent-findings.md.

// bareBudgetDivisor reduces the run budget of the first crashes on the bare contract, on which no verdict depends.
// Each remaining run grants bareWorkPerRun, by default about 8 seconds in all.
const bareBudgetDivisor, bareWorkPerRun = 8, 2_000_000

// selectBareGuarantees returns those of the bare contract. It keeps the ones that bound the contents of a file, without
// which a shared file takes ten times as long.
func selectBareGuarantees(declared trace.Guarantees) trace.Guarantees {
	declared.OrdersDirectory, declared.SyncsVisibleCalls, declared.SyncedRenames = false, false, trace.NoRenames
	return declared
}

// verifyBareGuarantees sets baseline.BareGuarantees and baseline.Histories. If no oracle reads the contract graph of first, that
// needs no test. A class whose graph is read then has other calls, and tests them on its own execution.
func (v *Evaluator) verifyBareGuarantees(first *trace.Trace, baseline *Baseline) {
	baseline.BareGuarantees = selectBareGuarantees(first.System.Guarantees)
	bare := *first
	bare.System.Guarantees = baseline.BareGuarantees
	if g, err := graph.Build(&bare, nil); err == nil {
		if phases, _ := v.oracle.BuildClientPhases(trace.Indexed{Trace: g.Trace, Order: g.Order}, g.OpenFileSystem()); len(phases) == 0 {
			return
		}
	}
	baseline.BareGuarantees, _ = v.oracle.VerifyGuarantees(first, baseline.BareGuarantees)
	histories, _ := listFileHistories(first)
	for _, history := range histories {
		baseline.Histories[schedule.HashBytes(history)] = true
	}
}

// getFirstGuarantees returns the declared ones that the first execution keeps.
func (e *evaluation) getFirstGuarantees() trace.Guarantees {
	if known := cmp.Or(e.facts.FirstGuarantees, e.FirstGuarantees); known != nil {
		return *known
	}
	baseline := e.facts.Baseline
	declared := baseline.System.Guarantees
	if !baseline.BareGuarantees.OrdersSector { // A second test would end alike, possibly at its budget.
		declared.OrdersSector, declared.OrdersTruncate = false, false
		declared.OrderedRewriteLimit = baseline.BareGuarantees.OrderedRewriteLimit
	}
	kept, _ := e.evaluator.oracle.VerifyGuarantees(e.getFirst(), declared)
	e.FirstGuarantees = &kept
	return kept
}

// verifyGuarantees returns those of kept that the execution of the class keeps too.
func (e *evaluation) verifyGuarantees(kept trace.Guarantees) *trace.Guarantees {
	// If no calls conflict, the only class has the first execution too, which is verified.
	if e.hasSeveralRanks() && !e.item.HasFirstExecution {
		var work explore.Work
		kept, work = e.evaluator.oracle.VerifyGuarantees(e.class.Trace, kept)
		e.EvaluationWork += max(0, work-confirmationFactor*e.RecordingWork) // The budgets of the search allow for a usual test.
	}
	return &kept
}

// listFileHistories returns the calls that change or sync each file of t, and whether two ranks do so to one file after the setup.
func listFileHistories(t *trace.Trace) (histories map[uint64][]byte, hasSharedFile bool) {
	histories = map[uint64][]byte{}
	writers := map[uint64]int32{}
	for index := range t.Calls {
		call := &t.Calls[index]
		if !slices.Contains([]string{"create", "write", "truncate", "fsync"}, call.Name) {
			continue
		}
		histories[call.FileID] = fmt.Appendln(histories[call.FileID], call.Name, call.Path, call.Offset, len(call.Data), call.StripeSize)
		if writer, isKnown := writers[call.FileID]; isKnown && writer != call.Rank {
			hasSharedFile = true
		} else if call.Begin != trace.None {
			writers[call.FileID] = call.Rank
		}
	}
	return histories, hasSharedFile
}

// repeatsFileHistories reports whether each file of recorded has one writer, and the same calls as a file of the first
// execution. The guarantees of the bare contract concern one file each, so that has then tested them.
func (b Baseline) repeatsFileHistories(recorded *trace.Trace) bool {
	histories, hasSharedFile := listFileHistories(recorded)
	maps.DeleteFunc(histories, func(_ uint64, history []byte) bool { return b.Histories[schedule.HashBytes(history)] })
	return !hasSharedFile && len(histories) == 0
}

// getGuarantees returns those of the item's contract graph if it usesGuarantees, or else of its bare one. Each set is
// verified at its first use, and further items inherit it.
func (e *evaluation) getGuarantees(usesGuarantees bool) trace.Guarantees {
	switch {
	case usesGuarantees && e.item.Guarantees == nil:
		e.item.Guarantees = e.verifyGuarantees(e.getFirstGuarantees())
	case !usesGuarantees && e.item.BareGuarantees == nil && e.facts.Baseline.repeatsFileHistories(e.class.Trace):
		e.item.BareGuarantees = new(e.facts.Baseline.BareGuarantees)
	case !usesGuarantees && e.item.BareGuarantees == nil:
		e.item.BareGuarantees = e.verifyGuarantees(e.facts.Baseline.BareGuarantees)
	}
	if usesGuarantees {
		return *e.item.Guarantees
	}
	return *e.item.BareGuarantees
}

// needsGuarantees reports whether the item is on the bare contract, and does not pass there with leaves. It then adds
// an item that can explain each failure.
func (e *evaluation) needsGuarantees(table *guard.Table, leaves []explore.Leaf) bool {
	if e.item.UsesGuarantees {
		return false
	}
	suspects, limits := e.groupLeaves(table, leaves)
	for _, suspect := range suspects {
		added := e.item
		added.IsKnownClass, added.Latent = true, new(added.qualifyAssertion(suspect.Assertion))
		e.LatentItems = append(e.LatentItems, added)
	}
	e.HasLatentLimit = len(limits) > 0
	return len(suspects)+len(limits) > 0
}

// evaluateWithGuarantees repeats the item. A part belongs to one graph, so it leaves that to an item for the whole.
func (e *evaluation) evaluateWithGuarantees() error {
	if e.item.UsesGuarantees = true; e.item.Part == nil && e.item.Cases == nil {
		return e.evaluateClass()
	}
	e.item.Part, e.item.Cases, e.item.HasPairItems = nil, nil, true
	e.Items = append(e.Items, e.item)
	return nil
}

// explainLatentPairs is explainLatentFailure for a second crash.
func (e *evaluation) explainLatentPairs(pairs *secondcrash.Evaluation) {
	candidates, _ := pairs.ListCandidates()
	for _, candidate := range candidates {
		failure := candidate.Failure
		if e.item.qualifyAssertion(confirm.GetAssertion(failure)) != *e.item.Latent {
			continue
		}
		found := report.LatentFinding{
			Layer: string(failure.Layer), Title: "second crash after a restart: " + failure.Damage, Message: failure.Message,
			Fix: "Call fsync_dir in run after each change to a name that restart relies on.",
		}
		if e.item.IsJobKill {
			found.Title = finding.JobKillTitlePrefix + failure.Damage
			found.Fix = finding.JobKillFix
		} else if lost, last := pairs.FindOrdering(candidate); lost != nil {
			first, second := secondcrash.DescribeCall(lost), secondcrash.DescribeCall(last)
			found.Title += " if " + first.Call + " is lost (" + first.Path + ")"
			found.Orderings = []report.Ordering{{Kind: report.Order, First: first, Second: second}}
			found.Fix = finding.FormatRestartFix(first, second, lost.Call.OldPath)
		}
		e.LatentFindings = append(e.LatentFindings, found)
	}
}

// explainLatentFailure adds the findings of Item.Latent among leaves.
func (e *evaluation) explainLatentFailure(table *guard.Table, leaves []explore.Leaf) {
	leaves = slices.DeleteFunc(leaves, func(leaf explore.Leaf) bool {
		return leaf.Failure == nil || confirm.GetAssertion(*leaf.Failure) != *e.item.Latent
	})
	for _, found := range explain.FindCauses(table, explore.Result{Leaves: leaves}) {
		e.LatentFindings = append(e.LatentFindings, report.NewLatentFinding(found))
	}
}

// addLatentItems keeps the first item of each assertion.
func (p *SchedulePlan) addLatentItems(items []Item) {
	for _, item := range items {
		if !slices.ContainsFunc(p.LatentItems, func(other Item) bool { return *other.Latent == *item.Latent }) {
			p.LatentItems = append(p.LatentItems, item)
		}
	}
}

// queueLatentItems follows the last other item. It queues those whose assertion is shown to hold on real servers.
func (p *SchedulePlan) queueLatentItems() {
	for _, item := range p.LatentItems {
		breaksAssertion := func(cause confirm.Cause) bool { return cause.Assertion == *item.Latent }
		if len(p.listErrors()) == 0 && !slices.ContainsFunc(p.Knowledge.Causes, breaksAssertion) {
			p.Queue = append(p.Queue, item)
		}
	}
	p.LatentItems = nil
}
