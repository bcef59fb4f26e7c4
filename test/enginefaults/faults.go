// Package enginefaults describes faults that are seeded into the class engine, to test its tests and the audit. Like a mutant,
// a fault is an edited build. Most show only past a threshold in size, because such faults survive tests on small inputs.
package enginefaults

import "lakemoor.example/crashcut/test/mutants/overlay"

// Fault is one wrong statement of the engine. Some test of test/scale must fail with it.
type Fault struct {
	Name string
	// Edit may change only the body of a function, so that one build holds all faults.
	Edit overlay.Edit
	// Test is the -run pattern of the tests that detect the fault. Empty selects all, which takes longer.
	Test string
	// AuditedWorkload, unless empty, is a script in testdata whose job must end with a failed audit.
	AuditedWorkload string
}

const (
	explorePackage, guardPackage, diskPackage = "internal/class/explore/", "internal/class/guard/", "internal/class/lazydisk/"
	lazyPackage, countPackage                 = "internal/class/lazy/", "internal/count/statespace/"
)

func replaceText(file, function, old, replacement string) overlay.Edit {
	return overlay.Edit{File: file, Function: function, Old: old, New: replacement}
}

// insertBefore returns the edit that adds statement before the text anchor.
func insertBefore(file, function, anchor, statement string) overlay.Edit {
	return replaceText(file, function, anchor, statement+"\n"+anchor)
}

// Faults lists all faults. Their labels are model-labelled.
var Faults = []Fault{
	{"disk-eighth-sector", insertBefore(diskPackage+"content.go", "findWrites", "end := first",
		"if offset == 7*c.sectorSize { return nil }"), "WideQueries", "overwrite"},
	{"disk-middle-assignment", insertBefore(diskPackage+"inode.go", "addAssignments", "noneLater :=",
		"if len(assignments) > 2 { assignments = slices.Delete(slices.Clone(assignments), 1, 2) }"), "WideQueries", ""},
	{"disk-truncate-to-zero", insertBefore(diskPackage+"content.go", "addEffect", "switch",
		"if effect.Kind == persistence.SetSize && effect.Offset == 0 { return }"), "Scripts/long_history/ordered", ""},
	{"disk-zeroing", replaceText(diskPackage+"content.go", "resolveStoredBytes", ":= c.zeroings", ":= c.zeroings[:0]"),
		"Scripts/long_history/ordered", ""},
	{"disk-long-read-ignores-zeroings", replaceText(diskPackage+"long_read.go", "resolveVersion", ".value <= offset", ".value < 0"),
		"LongReads", ""},

	{"explore-last-element", insertBefore(explorePackage+"element.go", "compareElements", "var failures",
		"if count > 4 { count-- }"), "WideQueries", "overwrite"},
	{"explore-64th-index", insertBefore(explorePackage+"query.go", "explorePredicate", "if canFail {",
		"if index == 64 { continue }"), "WideQueries", ""},
	{"explore-last-leaf", insertBefore(explorePackage+"leaves.go", "takeLeaves", "return leaves",
		"if len(leaves) > 4 { leaves = leaves[:len(leaves)-1] }"), "WideQueries", ""},
	{"explore-later-paths", insertBefore(explorePackage+"symbolic.go", "ReturnError", "complete :=",
		"if r.pathCount > 2 { return }"), "Scripts/many_names", ""},
	{"explore-last-block", insertBefore(explorePackage+"for_each.go", "exploreIndexes", "progress :=",
		"end = min(end, 256)"), "WideQueries", ""},

	{"template-ignores-fixed-nodes", replaceText("internal/model/persistence/symmetry.go", "IsOrderIsomorphism",
		"range fixed", "range fixed[:0]"), "Templates", ""},
	{"template-ignores-other-processes", replaceText("internal/model/persistence/symmetry.go", "IsOrderIsomorphism",
		"&g.nodes[renamed[index]]", "&g.nodes[node]"), "Templates", ""},
	{"template-ignores-trims", replaceText(diskPackage+"sector.go", "DescribeSector", "history.shape, first)", "history.shape, 0)"),
		"Templates", ""},
	{"template-ignores-equal-values", replaceText(diskPackage+"sector.go", "addValue", "h.shape, index)", "h.shape, 0)"), "Templates", ""},
	{"template-ignores-condition", replaceText(explorePackage+"index_template.go", "findTemplate",
		"range l.conditionNodes", "range l.conditionNodes[:0]"), "Templates", ""},
	{"template-ignores-events", replaceText(explorePackage+"index_template.go", "findTemplate",
		"range decision.events", "range decision.events[:0]"), "Templates", ""},

	{"guard-wide-conjunction", insertBefore(guardPackage+"guard.go", "conjoinOperands", "slices.Sort(list)",
		"if sign == True && len(list) > 32 { list = list[1:] }"), "KeepTheirValue", ""},
	{"guard-wide-disjunction", insertBefore(guardPackage+"guard.go", "conjoinOperands", "slices.Sort(list)",
		"if sign == False && len(list) > 16 { list = list[1:] }"), "KeepTheirValue", ""},
	{"guard-weakest-literal", replaceText(guardPackage+"guard.go", "markChainImplications", "== operand.isNegated()", ""),
		"KeepTheirValue", ""},
	{"guard-union-conjunct", insertBefore(guardPackage+"simplify.go", "Union", "result = t.And(",
		"if len(onlyF) > 4 { common = append(common, onlyF[len(onlyF)-1]) }"), "KeepTheirValue", ""},
	{"guard-reduce-union", insertBefore(guardPackage+"reduce.go", "ReduceUnion", "union :=",
		"if len(guards) > 8 { guards = guards[1:] }"), "KeepTheirValue", ""},
	{"guard-unknown-pruned", replaceText(guardPackage+"path_solver.go", "ListPossible",
		"p.solveGuard(f, site, stepBudget) == Unsatisfiable", "p.solver.searchFormula(f, 20, nil) != Satisfiable"),
		"Solvers", ""},
	{"guard-projection-keeps-conflicts", replaceText(guardPackage+"project.go", "projectFormula",
		"if !isDisjunction {", "if !isDisjunction && len(operands) < 3 {"), "Projection", ""},
	{"guard-projection-drops-events", insertBefore(guardPackage+"project.go", "projectFormula", "if entry :=",
		"if t.terms[f>>1].node != noNode && t.terms[f>>1].hasEvents { return True }"), "Projection", "early_mark"},

	{"lazy-counter-off-by-one", insertBefore(lazyPackage+"number.go", "testAtLeast", "if index == 0 ||",
		"if len(o.values) > 64 { index = max(0, index-1) }"), "Scripts/long_file", ""},
	{"lazy-last-entry", insertBefore(lazyPackage+"equal.go", "testEqualEntries", "arePresent :=",
		"if column == len(second)-1 && column >= 8 { addMatch(next, column+1, isMatch); continue }"), "Scripts/many_names", ""},
	{"lazy-last-name", insertBefore(lazyPackage+"io.go", "listStoredNames", "for _, name := range names",
		"if len(names) > 16 { names = names[:len(names)-1] }"), "Scripts/many_names", ""},
	{"lazy-third-variant", insertBefore(lazyPackage+"io.go", "loadCell", "return loaded",
		"if len(loaded.variants) > 2 { loaded.variants[2] = loaded.variants[0] }"), "Scripts/long_history/ordered", "log_beside_bulk_data"},
	{"lazy-range-16th-piece", insertBefore(lazyPackage+"equal_range.go", "testEqualCells", "isEqual := never",
		"if done == 16*4096 && done < length { continue }"), "Scripts/long_file", ""},
	{"lazy-range-last-piece", insertBefore(lazyPackage+"equal_range.go", "testEqualCells", "isEqual := never",
		"if done == length && len(conjuncts) >= 8 { break }"), "Scripts/long_file", ""},

	{"count-last-term", insertBefore(countPackage+"space.go", "NewSpaceWithin", "space.guardEnds =",
		"if len(terms) > 0 && space.nodeCount > 16 { terms = terms[:len(terms)-1] }"), "Scripts/shared_file/btrfs", "overwrite"},
}
