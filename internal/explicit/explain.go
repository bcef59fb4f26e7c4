package explicit

import (
	"context"
	"slices"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/task"
)

// explanation attributes failed states to a finding without shrinking each of them. It covers the
// states that fail with its layer and damage, can have executed Trigger, and lack a node of Window.
type explanation struct {
	FindingID string        `json:"finding"`
	Layer     task.Layer    `json:"layer"`
	Damage    string        `json:"damage"`
	Cause     finding.Cause `json:"cause"`
	// Trigger may be finding.NoNode, which all states have executed.
	Trigger persistence.Node `json:"trigger"`
	// Window is a half-open range of nodes. If it is empty, it restricts nothing.
	Window [2]persistence.Node `json:"window"`
	// IsOneCall restricts Window to the micro-operations that one source line made for the client
	// call of its first node.
	IsOneCall bool `json:"one_call,omitempty"`

	// windowSet holds the micro-operations of Window, once coversState has computed it.
	windowSet persistence.Set
}

func (x *explanation) coversState(c *closures, state persistence.Set, failure *task.Failure) bool {
	if failure.Layer != x.Layer || failure.Damage != x.Damage {
		return false
	}
	if x.Trigger != finding.NoNode && !c.getBelow(x.Trigger).IsSubsetOf(state) {
		return false
	}
	if x.Window[0] == x.Window[1] {
		return true
	}
	if x.windowSet == nil {
		x.windowSet = c.graph.NewSet()
		for node := x.Window[0]; node < x.Window[1]; node++ {
			if c.graph.IsPersist(node) && (!x.IsOneCall || isSameCall(c.graph, x.Window[0], node)) {
				x.windowSet.Add(node)
			}
		}
	}
	return !x.windowSet.IsSubsetOf(state)
}

// isSameCall reports whether two nodes come from one event, or from one source line and client call.
func isSameCall(g *persistence.Graph, a, b persistence.Node) bool {
	first, second := &g.Trace.Events[g.GetEvent(a)], &g.Trace.Events[g.GetEvent(b)]
	return first == second || first.Call != trace.None && first.Call == second.Call && first.Site == second.Site
}

// generalizeCause returns an explanation that covers state, whose failure was shrunk to witness and cause.
func (e *Evaluator) generalizeCause(state persistence.Set, failure *task.Failure, witness persistence.Set, cause finding.Cause) *explanation {
	x := &explanation{FindingID: finding.GetID(e.graph, *failure, cause), Layer: failure.Layer, Damage: failure.Damage, Cause: cause}
	switch {
	case cause.Kind != report.Atomicity:
		x.Trigger, x.IsOneCall, x.Window = cause.Second, true, [2]persistence.Node{cause.First, cause.First + 1}
		for _, node := range e.persistNodes {
			if isSameCall(e.graph, cause.First, node) {
				x.Window = [2]persistence.Node{min(x.Window[0], node), max(x.Window[1], node+1)}
			}
		}
	case cause.Second == finding.NoNode:
		x.Trigger = cause.First
	default:
		x.Trigger, x.Window = cause.First, [2]persistence.Node{e.findFirstAbsentNode(witness), cause.Second + 1}
	}
	if x.coversState(e.closures, state, failure) {
		return x
	}
	// The shrinker left the interval in which state fails. Cover only the states that resemble it.
	x = &explanation{FindingID: x.FindingID, Layer: x.Layer, Damage: x.Damage, Cause: x.Cause, Trigger: finding.NoNode}
	for node := range state.GetNodes() {
		x.Trigger = node
	}
	if absent := e.findFirstAbsentNode(state); int(absent) < e.graph.GetNodeCount() {
		x.Window = [2]persistence.Node{absent, absent + 1}
	}
	return x
}

// findFirstAbsentNode returns the first micro-operation that set lacks, or the node count.
func (c *closures) findFirstAbsentNode(set persistence.Set) persistence.Node {
	for _, node := range c.persistNodes {
		if !set.Contains(node) {
			return node
		}
	}
	return persistence.Node(c.graph.GetNodeCount())
}

// shrinkFailure returns a small witness and the cause of the failure of verdict.
func (e *Evaluator) shrinkFailure(ctx context.Context, verdict StateResult) (witness persistence.Set, cause finding.Cause, err error) {
	witness, cause = finding.Explain(e.graph, e.getFailingCrash(verdict), func(crash persistence.Set) bool {
		if err != nil {
			return false
		}
		var failures []task.Failure
		failures, err = e.listFailures(ctx, crash)
		return findMatchingFailure(failures, verdict.Failure) != nil
	})
	return witness, cause, err
}

// findMatchingFailure returns the first of failures with the layer, damage and file of expected.
// It returns nil if there is none, or if a lower layer fails too.
func findMatchingFailure(failures []task.Failure, expected *task.Failure) *task.Failure {
	slices.SortFunc(failures, finding.CompareFailures)
	for index, failure := range failures {
		if failure.Layer != expected.Layer {
			break
		}
		if failure.Damage == expected.Damage && failure.File == expected.File {
			return &failures[index]
		}
	}
	return nil
}

// confirmFinding replays witness in real directories, and returns its finding if it fails again.
func (e *Evaluator) confirmFinding(ctx context.Context, expected *task.Failure, witness persistence.Set, cause finding.Cause, scratchDirectory string) (report.Finding, error) {
	verdict, err := protocol.ReplayInScratch(scratchDirectory, func(directory string) (protocol.ReplayResult, error) {
		return e.judge.Replay(ctx, witness, directory)
	})
	if err != nil {
		return report.Finding{}, err
	}
	failure := findMatchingFailure(verdict.Failures, expected)
	if failure == nil {
		return report.Finding{}, step.NewDisagreement(
			"recovery or its check is not deterministic: a crash failed with %q on the file %q, and its replay in real directories gave the failures %v",
			expected.Damage, expected.File, verdict.Failures)
	}
	found := finding.Build(e.graph, *failure, witness, []finding.Cause{cause})
	finding.ApplyReplayedFailure(&found, *failure)
	if target, isTarget := e.judge.(*targetJudge); isTarget && found.Comparison != nil {
		verdict, err = target.sendReplay(ctx, protocol.ReplayRequest{Set: witness, References: found.Comparison.References})
	}
	found.Files, found.Comparison = finding.AddDamagedFiles(e.graph.Trace, found, verdict.DamagedFiles), nil
	return found, err
}
