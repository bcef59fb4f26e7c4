package finding

import (
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// RefineCause returns the cause by which a report describes x. The IDs derive from x.Cause.
func RefineCause(g *persistence.Graph, failure task.Failure, x Example) Cause {
	cause := attributeToDiscardedWrite(g, failure, x)
	first, second := GetCall(g, failure.Layer, cause.First), GetCall(g, failure.Layer, cause.Second)
	if failure.Layer != task.Application || cause.Kind != report.Atomicity ||
		first == nil || second == nil || first.FileID == second.FileID || !isTruncation(first) {
		return cause
	}
	// If the file of second is truncated after the witness, its rewrite fails by itself, and only overlaps with that of first.
	ownWrite, isOverlap := NoNode, false
	for node := cause.First; node < cause.Second; node++ {
		switch call := GetCall(g, failure.Layer, node); {
		case call == nil || !g.IsPersist(node) || x.Witness.Contains(node):
		case call.FileID == first.FileID && call.Name == "write":
			ownWrite = node
		case call.FileID == second.FileID && isTruncation(call):
			isOverlap = true
		}
	}
	if isOverlap && ownWrite != NoNode {
		cause.Second = ownWrite
	}
	return cause
}
