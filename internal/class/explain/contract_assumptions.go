package explain

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/sdk/task"
)

// Tail describes a node of a contract graph that is a part of the change Extension, but can be lost only after Begin.
// Truncate, unless it is finding.NoNode, is a change of the call whose effect that loss shows.
type Tail struct{ Extension, Begin, Truncate persistence.Node }

// Proof is what excludes some failures, beyond the rules that were given.
type Proof struct {
	// Assumptions is assumption.None if no edges were found.
	Assumptions []string
	// Failures are those that the given rules leave, and Sources the lines of the calls in Assumptions.
	Failures []task.Failure
	Sources  []string
}

// CompleteAssumptions adds the edges of rules to the contract graph of table, and finds further ones until no crash
// outside refuted reaches leaves. Those are failures of one layer.
func CompleteAssumptions(
	table *guard.Table, tails map[persistence.Node]Tail, leaves []explore.Leaf, refuted guard.Guard, rules assumption.Rules,
) (proof Proof) {
	s := newExplainer(table, nil).newEdgeSearch(leaves[0].Failure.Layer)
	s.tails = tails
	var guards []guard.Guard
	for _, leaf := range leaves {
		guards = append(guards, leaf.Guard)
	}
	s.triggers = s.groupLiterals(table.Or(guards...), true)
	var reached []task.Failure
	for _, leaf := range leaves {
		class := table.And(leaf.Guard, refuted.Not())
		isSatisfiable := func(f guard.Guard) bool {
			return s.solver.Solve(f, max(1, s.getRemainingWork()), nil) != guard.Unsatisfiable
		}
		hasFile := func(other task.Failure) bool { return other.File == leaf.Failure.File }
		isUnnamed := len(rules.ListMissing(s.DescribeEdges(nil, []task.Failure{*leaf.Failure}))) > 0
		if isUnnamed && !slices.ContainsFunc(reached, hasFile) && isSatisfiable(class) {
			reached = append(reached, *leaf.Failure)
		}
		if violations := s.testViolation(leaf.Guard, rules); isSatisfiable(table.And(class, violations.Not())) {
			if !s.excludeClass(leaf.Guard, table.Or(refuted, violations)) {
				return Proof{Assumptions: []string{assumption.None}}
			}
			proof.Failures = append(proof.Failures, *leaf.Failure)
		}
	}
	for _, edge := range s.edges {
		proof.Sources = append(proof.Sources, edge.Required.GetSource())
	}
	proof.Assumptions = rules.ListMissing(s.DescribeEdges(s.edges, reached))
	return proof
}

// triggerKey is equal for the triggers of which only the nearest is atomic with a later call.
type triggerKey struct {
	process int32
	path    string
}

// testViolation returns the crashes that violate an edge of rules between the literals of class.
func (s *edgeSearch) testViolation(class guard.Guard, rules assumption.Rules) guard.Guard {
	absent, present := s.groupLiterals(class, false), s.groupLiterals(class, true)
	all := maps.Clone(absent)
	maps.Copy(all, present)
	cuttingTails := literalGroups{}
	for _, node := range slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(absent))...))) {
		if tail, isTail := s.tails[node]; isTail && tail.Truncate != finding.NoNode {
			cuttingTails[s.GetOperation(tail.Truncate)] = append(cuttingTails[s.GetOperation(tail.Truncate)], node)
		}
	}
	maps.Copy(all, cuttingTails)
	operations := slices.SortedFunc(maps.Keys(all), func(a, b *finding.Operation) int {
		return slices.Compare(a.Nodes, b.Nodes)
	})
	var values []assumption.Operation
	var hasEffect, violations []guard.Guard
	for _, operation := range operations {
		effects := append(s.listLiterals(present[operation]), s.testComplete(cuttingTails[operation]).Not())
		if len(operation.Nodes) == 0 {
			effects = []guard.Guard{guard.True}
		}
		values, hasEffect = append(values, operation.GetValues()), append(hasEffect, s.table.Or(effects...))
	}
	for _, selected := range rules.SelectOperations(values, false) {
		for _, requiredIndex := range selected.Required {
			required, hasTrigger, triggers := operations[requiredIndex], map[triggerKey]bool{}, []guard.Guard(nil)
			for _, index := range slices.Backward(selected.Triggers) {
				key := triggerKey{operations[index].Process, values[index].Path}
				if len(absent[required]) == 0 || hasTrigger[key] ||
					s.GetRelation(finding.Edge{Required: required, Trigger: operations[index]}) != selected.Relation {
					continue
				}
				if triggers = append(triggers, hasEffect[index]); selected.Relation == assumption.AtomicWith {
					hasTrigger[key] = true
				}
			}
			violations = append(violations, s.table.And(s.table.Or(triggers...), s.testComplete(absent[required]).Not()))
		}
	}
	return s.table.Or(violations...)
}
