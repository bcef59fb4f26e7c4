package explain

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// mergeCauses joins the causes that finding.GroupCandidates assigns to one finding.
func (e *explainer) mergeCauses() {
	var candidates []finding.Candidate
	for _, id := range slices.Sorted(maps.Keys(e.causes)) {
		c := e.causes[id]
		candidates = append(candidates, finding.Candidate{ID: id, Layer: c.examples[0].failure.Layer, Cause: c.examples[0].Cause})
	}
	findingIDs := finding.GroupCandidates(e.graph, candidates)
	for _, candidate := range candidates {
		c, primary := e.causes[candidate.ID], e.causes[findingIDs[candidate.ID]]
		if primary == c {
			continue
		}
		primary.guards, primary.failures = append(primary.guards, c.guards...), append(primary.failures, c.failures...)
		for _, added := range c.examples {
			e.addExample(primary, added)
		}
		delete(e.causes, candidate.ID)
	}
}

// assumeSync returns the guard of the crashes that remain if every rank and step syncs what the line of lost did. Only
// the micro-operations whose loss class depends on are included.
func (e *explainer) assumeSync(layer task.Layer, lost persistence.Node, class guard.Guard) guard.Guard {
	sync, sites := finding.GetMissingSync(e.graph, layer, lost), finding.GetSites(e.graph, layer, lost)
	// forced maps the event that the sync would precede to the micro-operations that it forces.
	forced := map[int32][]guard.Guard{}
	e.table.VisitLiterals(class, func(node persistence.Node, isIn bool) {
		if isIn || !e.graph.IsPersist(node) || finding.GetSites(e.graph, layer, node) != sites {
			return
		}
		deadline := e.graph.GetEvent(node)
		if call := finding.GetCall(e.graph, layer, node); call != nil && call.End != trace.None {
			deadline = call.End
		}
		if forced[deadline] != nil || finding.GetMissingSync(e.graph, layer, node) == sync {
			forced[deadline] = append(forced[deadline], e.table.NewLiteral(node))
		}
	})
	var implications []guard.Guard
	for _, deadline := range slices.Sorted(maps.Keys(forced)) {
		hasPassed := e.table.NewLiteral(e.graph.GetEventNode(deadline))
		implications = append(implications, e.table.Or(hasPassed.Not(), e.table.And(forced[deadline]...)))
	}
	return e.table.And(implications...)
}
