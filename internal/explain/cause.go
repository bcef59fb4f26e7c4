package explain

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/explore"
	"lakemoor.example/crashcut/internal/finding"
	"lakemoor.example/crashcut/internal/guard"
	"lakemoor.example/crashcut/internal/persistence"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// maximumOrderings limits the orderings of one finding.
const maximumOrderings = 4

// cause is a finding under construction.
type cause struct {
	failure   task.Failure
	witness   persistence.Set
	orderings []finding.Cause
	guards    []guard.Guard
	files     []string
}

func (c *cause) buildFinding(graph *persistence.Graph) *report.Finding {
	result := finding.Build(graph, c.failure, c.witness, c.orderings)
	result.Files = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.files))), func(file string) bool { return file == "" })
	return &result
}

// signature is equal for leaves that are copies of each other at other ranks, steps or sectors.
// Shrinking a witness takes time linear in the trace, so only one leaf per signature is explained.
type signature struct {
	damage          string
	isKill          bool
	inSite, outSite finding.Sites
}

type leafGroup struct {
	leaves []explore.Leaf
	// earliest is the index of the leaf whose class can occur first, at the node position.
	earliest int
	position persistence.Node
}

// explainLevel assigns to a cause each leaf that is satisfiable outside lower, and returns their union.
func (e *explainer) explainLevel(leaves []explore.Leaf, lower guard.Guard) guard.Guard {
	groups := e.groupLeaves(leaves, lower)
	var all []guard.Guard
	byDamage := map[string][]guard.Guard{}
	for _, group := range groups {
		for _, leaf := range group.leaves {
			all, byDamage[leaf.Failure.Damage] = append(all, leaf.Guard), append(byDamage[leaf.Failure.Damage], leaf.Guard)
		}
	}
	explained := guard.False
	for _, group := range groups {
		leaf := group.leaves[group.earliest]
		class := e.table.And(leaf.Guard, lower.Not())
		// Shrinking may cross into any leaf with the same damage: that is how a short file and a
		// missing one lead to the same early pointer.
		fails := e.table.And(e.selectFailure(*leaf.Failure, e.table.Or(byDamage[leaf.Failure.Damage]...)), lower.Not())
		// A witness outside the causes found so far does not shrink to one of them by coincidence.
		witness, ordering, found := e.findOrdering(e.table.And(class, explained.Not()), fails)
		if !found {
			witness, ordering, _ = e.findOrdering(class, fails)
		}
		id := finding.GetID(e.graph, *leaf.Failure, ordering)
		c := e.causes[id]
		if c == nil {
			c = &cause{failure: e.findFailure(leaves, leaf, witness), witness: witness}
			e.causes[id] = c
			// The witness must satisfy the cause's guard even if shrinking moved it into another group's leaf, or an unexplored one.
			if isWitnessed := func(l explore.Leaf) bool { return e.table.Evaluate(l.Guard, witness) }; !slices.ContainsFunc(group.leaves, isWitnessed) {
				if index := slices.IndexFunc(leaves, isWitnessed); index >= 0 {
					c.guards, c.files = append(c.guards, leaves[index].Guard), append(c.files, leaves[index].Failure.File)
				} else {
					c.guards = append(c.guards, e.table.NewSingleton(witness))
				}
			}
		}
		e.addOrdering(c, ordering)
		e.addRemainingOrderings(c, ordering, class, fails)
		first := len(c.guards)
		for _, member := range group.leaves {
			c.guards, c.files = append(c.guards, member.Guard), append(c.files, member.Failure.File)
		}
		explained = e.table.Or(explained, e.table.Or(c.guards[first:]...))
	}
	return e.table.Or(all...)
}

// groupLeaves drops the leaves that lower covers, and returns the others by signature, earliest first.
func (e *explainer) groupLeaves(leaves []explore.Leaf, lower guard.Guard) []*leafGroup {
	var groups []*leafGroup
	bySignature := map[signature]*leafGroup{}
	for _, leaf := range leaves {
		cube, isKill, answer := e.findCube(e.table.And(leaf.Guard, lower.Not()))
		if answer == guard.Unknown {
			limit := task.LimitError{Reason: undecidedReason, Source: leaf.Failure.Damage}
			e.limits[limit] = append(e.limits[limit], leaf.Guard)
		}
		if answer != guard.Satisfiable {
			continue
		}
		position := slices.Max(append(cube.In, finding.NoNode))
		outNode := finding.NoNode
		if len(cube.Out) > 0 {
			outNode = slices.Min(cube.Out)
		}
		layer := leaf.Failure.Layer
		key := signature{leaf.Failure.Damage, isKill, finding.GetSites(e.graph, layer, position), finding.GetSites(e.graph, layer, outNode)}
		group := bySignature[key]
		if group == nil {
			group = &leafGroup{position: position}
			bySignature[key], groups = group, append(groups, group)
		}
		if position < group.position {
			group.earliest, group.position = len(group.leaves), position
		}
		group.leaves = append(group.leaves, leaf)
	}
	slices.SortStableFunc(groups, func(a, b *leafGroup) int { return cmp.Compare(a.position, b.position) })
	return groups
}

// findOrdering shrinks a member of class, within fails, to a witness and its cause.
func (e *explainer) findOrdering(class, fails guard.Guard) (witness persistence.Set, ordering finding.Cause, found bool) {
	e.solver.CompareLiterals = e.compareLosses
	cube, _, answer := e.findCube(class)
	if e.solver.CompareLiterals = nil; answer == guard.Unknown {
		cube, _, answer = e.findCube(class)
	}
	if answer != guard.Satisfiable {
		return nil, ordering, false
	}
	witness, ordering = finding.Explain(e.graph, buildCrash(e.graph, cube), func(set persistence.Set) bool { return e.isFailingPair(fails, set) })
	return witness, ordering, true
}

// compareLosses makes the solver prefer to lose a sector, which takes no other operation with it.
func (e *explainer) compareLosses(a, b guard.Guard) int {
	getCost := func(f guard.Guard) int {
		node, isIn, isLiteral := e.table.GetLiteral(f)
		if isLiteral && !isIn && e.graph.IsPersist(node) && e.graph.GetEffects(node)[0].Kind == persistence.SetSector {
			return 0
		}
		return 1
	}
	return cmp.Compare(getCost(a), getCost(b))
}

// findFailure returns the failure, with the damage of leaf, that witness ends in.
func (e *explainer) findFailure(leaves []explore.Leaf, leaf explore.Leaf, witness persistence.Set) task.Failure {
	for _, other := range leaves {
		if other.Failure.Damage == leaf.Failure.Damage && e.table.Evaluate(other.Guard, witness) {
			return *other.Failure
		}
	}
	return *leaf.Failure
}

// addOrdering appends ordering to c, unless c is full or names the same lines already.
func (e *explainer) addOrdering(c *cause, ordering finding.Cause) bool {
	layer := c.failure.Layer
	isSame := func(other finding.Cause) bool {
		return other.Kind == ordering.Kind && finding.GetMissingSync(e.graph, layer, other.First) == finding.GetMissingSync(e.graph, layer, ordering.First) &&
			finding.GetSites(e.graph, layer, other.Second) == finding.GetSites(e.graph, layer, ordering.Second)
	}
	if len(c.orderings) == maximumOrderings || slices.ContainsFunc(c.orderings, isSame) {
		return false
	}
	c.orderings = append(c.orderings, ordering)
	return true
}

// addRemainingOrderings checks that the edges of ordering remove class. While a part remains, it
// adds that part's ordering to c.
func (e *explainer) addRemainingOrderings(c *cause, ordering finding.Cause, class, fails guard.Guard) {
	layer := c.failure.Layer
	// The fix of an atomicity covers everything that its two lines can lose.
	var coveredSites []finding.Sites
	for ordering.First != finding.NoNode && ordering.Second != finding.NoNode {
		before, after := ordering.First, ordering.Second
		if ordering.Kind == report.Atomicity {
			before, after = after, before
			coveredSites = append(coveredSites, finding.GetSites(e.graph, layer, before), finding.GetSites(e.graph, layer, after))
		}
		edges := e.table.And(e.buildEdges(layer, before, after, class), e.assumeSync(layer, before, class))
		class, fails = e.table.And(class, edges), e.table.And(fails, edges)
		var found bool
		if _, ordering, found = e.findOrdering(class, fails); !found {
			return
		}
		// Recovery, which is the fix of an atomicity in the file system, can remove any loss.
		isCovered := len(coveredSites) > 0 && (layer == task.Filesystem || ordering.Kind == report.Atomicity ||
			slices.Contains(coveredSites, finding.GetSites(e.graph, layer, ordering.First)))
		if isCovered || !e.addOrdering(c, ordering) {
			return
		}
	}
}

// buildEdges returns the guard of the states that the fix of an ordering leaves. A sync covers
// all that the line of before did earlier, and precedes all that the line of after did in its call.
// Only the micro-operations that class depends on are included.
func (e *explainer) buildEdges(layer task.Layer, before, after persistence.Node, class guard.Guard) guard.Guard {
	g := e.graph
	earlier, later := []guard.Guard{e.table.NewLiteral(before)}, []guard.Guard{e.table.NewLiteral(after)}
	beforeSites, afterSites, deadline := finding.GetSites(e.graph, layer, before), finding.GetSites(e.graph, layer, after), g.GetEvent(max(before, after))
	getCall := func(node persistence.Node) int32 { return g.Trace.Events[g.GetEvent(node)].Call }
	e.table.VisitLiterals(class, func(node persistence.Node, isIn bool) {
		switch {
		case !g.IsPersist(node):
		case isIn && getCall(node) != trace.None && getCall(node) == getCall(after) && finding.GetSites(e.graph, layer, node) == afterSites:
			later = append(later, e.table.NewLiteral(node))
		case !isIn && finding.GetSites(e.graph, layer, node) == beforeSites && g.Order.HappensBefore(g.GetEvent(node), deadline):
			earlier = append(earlier, e.table.NewLiteral(node))
		}
	})
	return e.table.Or(e.table.Or(later...).Not(), e.table.And(earlier...))
}
