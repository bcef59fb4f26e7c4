package explain

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// maximumOrderings limits the orderings of one finding.
const maximumOrderings = 4

// example is a failing crash with its cause.
type example struct {
	finding.Example
	failure task.Failure
}

// cause is a finding under construction.
type cause struct {
	// first gives the IDs.
	first example
	// examples[0] is the witness. No two examples name the same lines.
	examples []example
	guards   []guard.Guard
	failures []task.Failure
	// lower is the union of the failures of lower levels, which other causes explain.
	lower guard.Guard
}

func (e *explainer) buildFinding(c *cause) *report.Finding {
	var examples []finding.Example
	fails := e.table.Or(c.guards...)
	for _, x := range c.examples {
		if x.failure.Layer == task.Application {
			original := x.Cause
			x.Cause = finding.RefineCause(e.graph, x.failure, x.Example)
			if original.First == x.Cause.First && original.Second != x.Cause.Second { // The finding covers both overlapping updates.
				x.Missing = append(x.Missing, original.Second)
			}
		}
		examples = append(examples, x.Example)
	}
	result := finding.BuildFromExamples(e.graph, c.examples[0].failure, examples)
	finding.AssignIDs(e.graph, c.first.failure, c.first.Cause, &result)
	var dependencies []persistence.Node
	if c.first.failure.Layer == task.Application {
		e.table.VisitLiterals(fails, func(node persistence.Node, _ bool) { dependencies = append(dependencies, node) })
	}
	result.Files = finding.SelectFiles(e.graph, examples, c.failures, dependencies)
	if result.Comparison != nil {
		result.Comparison.ReadFiles = finding.ListReadFiles(c.examples[0].failure, c.failures)
	}
	if result.Fault == "" {
		result.Assumptions = e.listAssumptions(c)
	}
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
	// member is in the class of that leaf. A repeated search for one could exceed the budget.
	member member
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
		explainWithin := func(related guard.Guard) (x finding.Example, fails guard.Guard) {
			fails = e.table.And(e.selectFailure(*leaf.Failure, related), lower.Not())
			// A witness outside the causes found so far does not shrink to one of them by coincidence.
			for _, part := range []guard.Guard{e.table.And(class, explained.Not()), class} {
				var isFound bool
				if x.Witness, x.Cause, isFound = e.findOrdering(part, fails, solverStepBudget); isFound {
					return x, fails
				}
			}
			x.Witness, x.Cause = e.shrinkMember(group.member, fails)
			return x, fails
		}
		related := e.table.Or(byDamage[leaf.Failure.Damage]...)
		found, fails := explainWithin(related)
		discarded := e.findDiscardedWrite(leaves, found)
		if own, isIndependent := e.findIndependentLeaves(leaves, leaf, found.Witness, explained, discarded != finding.NoNode); isIndependent {
			other, otherFails := explainWithin(own)
			faulty := []persistence.Node{found.Cause.First, found.Cause.Second}
			if discarded != finding.NoNode {
				faulty = []persistence.Node{discarded}
			}
			if e.sharesFile(faulty, other.Cause.First) {
				e.selectFailure(*leaf.Failure, related)
			} else {
				found, fails = other, otherFails
			}
		}
		c := e.addWitness(leaves, group.leaves, found)
		// The states of the leaf that have other causes are counted under those.
		others := e.explainRemainder(c, leaves, leaf, found.Cause, class, fails)
		var members []guard.Guard
		for index, member := range group.leaves {
			members = append(members, member.Guard)
			if index == group.earliest && !e.table.Evaluate(others, c.examples[0].Witness) {
				member.Guard = e.table.And(member.Guard, others.Not())
			}
			c.guards, c.failures = append(c.guards, member.Guard), append(c.failures, *member.Failure)
		}
		explained = e.table.Or(explained, e.table.Or(members...))
	}
	return e.table.Or(all...)
}

// findDiscardedWrite returns the write whose discard by recovery makes x fail, or NoNode.
func (e *explainer) findDiscardedWrite(leaves []explore.Leaf, x finding.Example) persistence.Node {
	if index := slices.IndexFunc(leaves, func(leaf explore.Leaf) bool { return e.table.Evaluate(leaf.Guard, x.Witness) }); index >= 0 {
		if found, isFound := finding.FindDiscardedWrite(e.graph, *leaves[index].Failure, x); isFound {
			return found.First
		}
	}
	return finding.NoNode
}

// findIndependentLeaves returns the union of the leaves with the file and the damage of leaf, and whether witness has
// left them for an independent assertion. Only the leaves of independent assertions overlap, and shrinking from one into
// the other would report only the earlier of two mistakes. If isDiscarded, witness fails without any loss, so every leaf can shrink to it.
func (e *explainer) findIndependentLeaves(
	leaves []explore.Leaf, leaf explore.Leaf, witness persistence.Set, explained guard.Guard, isDiscarded bool,
) (own guard.Guard, isIndependent bool) {
	var guards []guard.Guard
	for _, other := range leaves {
		if other.Failure.Damage == leaf.Failure.Damage && other.Failure.File == leaf.Failure.File {
			guards = append(guards, other.Guard)
		}
	}
	own = e.table.Or(guards...)
	return own, leaf.Failure.Layer == task.Application && !e.table.Evaluate(own, witness) &&
		(isDiscarded || e.solver.Solve(e.table.And(leaf.Guard, explained), e.limitStepBudget(solverStepBudget), nil) == guard.Satisfiable)
}

// groupLeaves drops the leaves that lower covers, and returns the others by signature, earliest first.
func (e *explainer) groupLeaves(leaves []explore.Leaf, lower guard.Guard) []*leafGroup {
	var groups []*leafGroup
	bySignature := map[signature]*leafGroup{}
	for _, leaf := range leaves {
		e.table.ForgetClauses()
		found, answer := e.findMember(e.table.And(leaf.Guard, lower.Not()), solverStepBudget)
		if answer == guard.Unknown {
			limit := task.LimitError{Reason: undecidedReason, Source: leaf.Failure.Damage}
			e.limits[limit] = append(e.limits[limit], leaf.Guard)
		}
		if answer != guard.Satisfiable {
			continue
		}
		position, outNode := e.findBounds(found)
		layer := leaf.Failure.Layer
		key := signature{leaf.Failure.Damage, found.isKill, finding.GetSites(e.graph, layer, position), finding.GetSites(e.graph, layer, outNode)}
		group := bySignature[key]
		if group == nil {
			group = &leafGroup{position: position, member: found}
			bySignature[key], groups = group, append(groups, group)
		}
		if position < group.position {
			group.earliest, group.position, group.member = len(group.leaves), position, found
		}
		group.leaves = append(group.leaves, leaf)
	}
	slices.SortStableFunc(groups, func(a, b *leafGroup) int { return cmp.Compare(a.position, b.position) })
	return groups
}

// findOrdering shrinks a member of class, within fails, to a witness and its cause.
func (e *explainer) findOrdering(class, fails guard.Guard, stepBudget int) (witness persistence.Set, ordering finding.Cause, found bool) {
	m, answer := e.findMember(class, stepBudget)
	if answer != guard.Satisfiable {
		return nil, ordering, false
	}
	witness, ordering = e.shrinkMember(m, fails)
	return witness, ordering, true
}

// shrinkMember shrinks the least crash in the class of m.
func (e *explainer) shrinkMember(m member, fails guard.Guard) (persistence.Set, finding.Cause) {
	return finding.Explain(e.graph, e.findLeastCrash(m), func(set persistence.Set) bool { return e.isFailingPair(fails, set) })
}

// addWitness adds found to the cause with its ID, which it creates if necessary, and returns that cause.
// The caller adds the guards of members, which are some of leaves and have one damage.
func (e *explainer) addWitness(leaves, members []explore.Leaf, found finding.Example) *cause {
	added := example{found, *members[0].Failure}
	isWitnessed := func(leaf explore.Leaf) bool {
		return leaf.Failure.Damage == added.failure.Damage && e.table.Evaluate(leaf.Guard, found.Witness)
	}
	index := slices.IndexFunc(leaves, isWitnessed)
	if index >= 0 {
		added.failure = *leaves[index].Failure
	}
	added.Cause.Second = e.findOwnRepair(added, e.table.Or(e.images.knownClass, e.images.unexplored), leaves)
	id := finding.GetID(e.graph, added.failure, found.Cause)
	if e.causes[id] == nil {
		e.causes[id] = &cause{first: example{found, added.failure}, lower: e.lower}
	}
	c := e.causes[id]
	e.addExample(c, added)
	// The witness must satisfy the cause's guard even if shrinking moved it into another group's leaf, or an unexplored one.
	if slices.Equal(c.examples[0].Witness, found.Witness) && !slices.ContainsFunc(members, isWitnessed) {
		if index >= 0 {
			c.guards, c.failures = append(c.guards, leaves[index].Guard), append(c.failures, added.failure)
		} else {
			c.guards = append(c.guards, e.table.NewSingleton(found.Witness))
		}
	}
	return c
}

// addExample appends added to c, unless c is full or names the same lines already, and reports whether it did.
// A process kill replaces a witness that needs a power loss.
func (e *explainer) addExample(c *cause, added example) bool {
	g, layer := e.graph, added.failure.Layer
	isSame := func(other example) bool {
		a, b := other.Cause, added.Cause
		return a.Kind == b.Kind && finding.GetMissingSync(g, layer, a.First) == finding.GetMissingSync(g, layer, b.First) &&
			finding.GetSites(g, layer, a.Second) == finding.GetSites(g, layer, b.Second)
	}
	isNew := len(c.examples) < maximumOrderings && !slices.ContainsFunc(c.examples, isSame)
	if len(c.examples) > 0 && finding.IsProcessKill(g, added.Witness) && !finding.IsProcessKill(g, c.examples[0].Witness) {
		c.examples = append([]example{added}, slices.DeleteFunc(c.examples, isSame)...)
		c.examples = c.examples[:min(len(c.examples), maximumOrderings)]
	} else if isNew {
		c.examples = append(c.examples, added)
	}
	return isNew
}
