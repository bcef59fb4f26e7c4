package finding

import (
	"fmt"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// findWrongChange returns the last change of the file that failure names, if x loses nothing and interrupts no update:
// the failure then lasts to the end of the trace, or until the next step publishes another version. Otherwise it returns NoNode.
func findWrongChange(g *persistence.Graph, failure task.Failure, x Example) persistence.Node {
	exposing, next := GetCall(g, failure.Layer, x.Cause.First), GetCall(g, failure.Layer, x.Cause.Second)
	if failure.Layer != task.Application || x.Cause.Kind != report.Atomicity || exposing == nil ||
		failure.File == "" || !IsFileCertain(failure) || runsRestart(g.Trace, failure.Layer) {
		return NoNode
	}
	isNextStep := next != nil && next != exposing && next.Name == "rename" && isSameSite(next, exposing) &&
		next.NewPath == exposing.NewPath && next.Rank == exposing.Rank
	if x.Cause.Second != NoNode && !isNextStep || !IsProcessKill(g, x.Witness) {
		return NoNode
	}
	last, lastWrites := NoNode, map[uint64]persistence.Node{}
	for node := range x.Witness.GetNodes() {
		call := GetCall(g, failure.Layer, node)
		if call == nil || !g.IsPersist(node) {
			continue
		}
		if call.Name != "rename" {
			lastWrites[call.FileID] = node
		}
		if written, isWritten := lastWrites[call.FileID]; isWritten && call.NewPath == failure.File {
			last = written
		} else if changesPath(call, failure.File) {
			last = node
		}
	}
	if GetCall(g, failure.Layer, last) == exposing {
		return NoNode
	}
	return last
}

// changesPath reports whether call changes filePath, or the name of one of its directories.
func changesPath(call *trace.Call, filePath string) bool {
	return strings.HasPrefix(filePath+"/", call.Path+"/") || call.NewPath != "" && strings.HasPrefix(filePath+"/", call.NewPath+"/")
}

// attributeToWrongChange replaces the first ordering of found, which is that of x, if findWrongChange finds a node.
func attributeToWrongChange(g *persistence.Graph, failure task.Failure, x Example, found *report.Finding) {
	node := findWrongChange(g, failure, x)
	if node == NoNode {
		return
	}
	change, exposing := resolveSide(g, failure.Layer, node, ""), resolveSide(g, failure.Layer, x.Cause.First, "")
	found.Title = fmt.Sprintf("%s after %s and %s, although nothing is lost (%s)",
		failure.Damage, change.Call, exposing.Call, findConstantNames(g.Trace).getPattern(failure.File))
	found.Orderings[0] = report.Ordering{Kind: report.Atomicity, First: change.Operation, Second: exposing.Operation, IsContentWrong: true}
	found.Fix = fmt.Sprintf("The check rejects %s as %s has left it, from %s on. Nothing is lost, so correct these calls or the check.",
		failure.File, change.describeSide(failure.Layer), exposing.describeSide(failure.Layer))
	if change.call.Rank != exposing.call.Rank {
		found.Fix += fmt.Sprintf(" Rank %d makes the first, and rank %d the second.", change.call.Rank, exposing.call.Rank)
	}
}
