package lifecycle

import (
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// classSolverBudget limits the search for any member of a class, and pointSolverBudget that for one at a given cut.
	classSolverBudget, pointSolverBudget = 20_000_000, 20_000
	// completeMarkCount is the size up to which each mark of a family gives required representatives.
	completeMarkCount = 6
	// scannedEndCount is the number of calls at each end of a family at which the solver seeks a member that cutFilter leaves open.
	scannedEndCount = 4
)

// memberSolverBudget limits the search for a member at a given cut. It is a variable so that a test can lower it.
var memberSolverBudget = pointSolverBudget

// changeClass is the first crashes after which a scenario makes one kind of change.
type changeClass struct {
	guard guard.Guard
	// guard is the union of alternatives, and example implies it.
	alternatives []guard.Guard
	example      guard.Cube
}

// classMember is a crash in a class.
type classMember struct {
	crash persistence.Set
	// A part has only classIndex, because a formula may take longer to import than its members to search.
	class      guard.Guard
	classIndex int
	// ranks, unless nil, are the only ones that restart.
	ranks []int
}

// memberSelector chooses the members of classes. Whether a second crash fails depends on what a change overwrites, and on
// the marks that the first crash follows. Both differ within a class, so it gets members at many cuts, with each lossMode.
type memberSelector struct {
	graph     *persistence.Graph
	table     *guard.Table
	solver    *guard.Solver
	evaluator *guard.Evaluator
	classes   []changeClass
	families  []*callFamily
	filter    *cutFilter
	cuts      map[crashPoint]*cutMembers
	// undecidedClasses has each class that may have a member at a cut where the solver exceeded its budget.
	undecidedClasses []guard.Guard
}

// newMemberSelector finds the examples of classes, and omits those that have none.
func newMemberSelector(table *guard.Table, classes []changeClass) *memberSelector {
	m := &memberSelector{
		graph: table.GetGraph(), table: table, solver: table.NewSolver(), evaluator: table.NewEvaluator(),
		families: listCallFamilies(table.GetGraph()), cuts: map[crashPoint]*cutMembers{},
	}
	var guards []guard.Guard
	var ends []persistence.Node
	for _, class := range classes {
		guards = append(guards, class.guard)
	}
	for _, family := range m.families {
		ends = append(ends, family.ends...)
	}
	m.filter = newCutFilter(table, guards, ends)
	slices.Sort(ends)
	for _, class := range classes {
		switch m.findExample(&class, ends) {
		case guard.Satisfiable:
			m.classes = append(m.classes, class)
		case guard.Unknown:
			m.undecidedClasses = append(m.undecidedClasses, class.guard)
		case guard.Unsatisfiable:
		}
	}
	return m
}

// findExample sets class.example. Before a long search it tries the kill and the power loss after each of ends.
func (m *memberSelector) findExample(class *changeClass, ends []persistence.Node) guard.Answer {
	if m.solver.Solve(class.alternatives[0], pointSolverBudget, &class.example) == guard.Satisfiable {
		return guard.Satisfiable
	}
	for _, end := range ends {
		if m.filter.testCut(class.guard, end) != guard.Satisfiable {
			continue
		}
		states := newCutStates(m.graph, []persistence.Node{end})
		for _, mode := range []lossMode{loseAll, loseNone} {
			if m.evaluator.SetPair(states.completeCube(guard.Cube{}, mode).Contains); !m.evaluator.EvaluateFormula(class.guard) {
				continue
			}
			class.example = guard.Cube{In: []persistence.Node{end}}
			m.evaluator.VisitImplicant(class.guard, func(node persistence.Node, isIn bool) {
				if isIn {
					class.example.In = append(class.example.In, node)
				} else {
					class.example.Out = append(class.example.Out, node)
				}
			})
			return guard.Satisfiable
		}
	}
	result := guard.Unsatisfiable
	for _, alternative := range class.alternatives {
		if answer := m.solver.Solve(alternative, classSolverBudget, &class.example); answer == guard.Satisfiable {
			return answer
		} else if answer == guard.Unknown {
			result = answer
		}
	}
	return result
}

// cutMembers holds the members that have one cut.
type cutMembers struct {
	*cutStates
	cube guard.Cube
	// byMode starts with the crash that no class constrains, and byClass caches findMembers.
	byMode  [lossModeCount][]persistence.Set
	byClass map[guard.Guard][]classMember
}

// findMembers returns one member of class per lossMode with the cut of point, or none. Classes share members where they can.
func (m *memberSelector) findMembers(class guard.Guard, point crashPoint) []classMember {
	if !point.isPrefix && m.filter.testCut(class, point.end-1) == guard.Unsatisfiable {
		return nil
	}
	cut := m.cuts[point]
	if cut == nil {
		cut = &cutMembers{cube: point.buildCube(m.graph), byClass: map[guard.Guard][]classMember{}}
		cut.cutStates, m.cuts[point] = newCutStates(m.graph, cut.cube.In), cut
		for mode := range lossModeCount {
			cut.byMode[mode] = []persistence.Set{cut.completeCube(guard.Cube{}, mode)}
		}
	}
	if _, isKnown := cut.byClass[class]; !isKnown {
		cut.byClass[class] = m.solveMembers(class, cut)
	}
	return slices.Clone(cut.byClass[class])
}

func (m *memberSelector) solveMembers(class guard.Guard, cut *cutMembers) (members []classMember) {
	defer m.solver.Undo(m.solver.GetMark())
	for _, node := range cut.cube.In {
		m.solver.Assume(m.table.NewLiteral(node))
	}
	for _, node := range cut.cube.Out {
		m.solver.Assume(m.table.NewLiteral(node).Not())
	}
	residual := m.solver.ComputeResidual(class)
	var anyCube *guard.Cube
	for mode := range lossModeCount {
		known := &cut.byMode[mode]
		index := slices.IndexFunc(*known, func(crash persistence.Set) bool { return m.table.Evaluate(residual, crash) })
		if index < 0 {
			cube, answer := m.findCube(residual, (*known)[0])
			if answer == guard.Unknown && anyCube != nil {
				cube, answer = *anyCube, guard.Satisfiable
			} else if answer == guard.Unknown {
				answer = m.solver.Solve(residual, memberSolverBudget, &cube)
			}
			if answer == guard.Unknown {
				m.undecidedClasses = append(m.undecidedClasses, class)
			}
			if answer != guard.Satisfiable {
				return nil
			}
			index, *known, anyCube = len(*known), append(*known, cut.completeCube(cube, mode)), &cube
		}
		members = append(members, classMember{crash: (*known)[index], class: class})
	}
	return members
}

// findCube returns a cube that implies class and the assumptions of m.solver.
// The cube agrees with preferred where the solver has a choice.
func (m *memberSelector) findCube(class guard.Guard, preferred persistence.Set) (cube guard.Cube, answer guard.Answer) {
	m.evaluator.SetPair(preferred.Contains)
	m.solver.IsPreferred = m.evaluator.EvaluateFormula
	answer = m.solver.Solve(class, memberSolverBudget, &cube)
	m.solver.IsPreferred = nil
	return cube, answer
}

// findFirstMembers returns the members of class after the first of ends that has any, with their cut.
func (m *memberSelector) findFirstMembers(class guard.Guard, ends []persistence.Node) ([]classMember, crashPoint) {
	for _, end := range ends {
		if members := m.findMembers(class, crashPoint{end: end + 1}); members != nil {
			return members, crashPoint{end: end + 1}
		}
	}
	return nil, crashPoint{}
}

// listExamples returns one member of each class per lossMode.
func (m *memberSelector) listExamples() (members []classMember) {
	for mode := range lossModeCount {
		first := len(members)
		for _, class := range m.classes {
			if !slices.ContainsFunc(members[first:], func(other classMember) bool { return m.table.Evaluate(class.guard, other.crash) }) {
				crash := newCutStates(m.graph, class.example.In).completeCube(class.example, mode)
				members = append(members, classMember{crash: crash, class: class.guard})
			}
		}
	}
	return members
}

// listBoundaryMembers returns members of each class after the first and the last call of each family at which it can occur.
// In those, the other ranks have done as little as possible. Each class also gets one cut in which all ranks have kept pace.
func (m *memberSelector) listBoundaryMembers() (members []classMember) {
	for _, class := range m.classes {
		var lastEnds []persistence.Node
		for _, family := range m.families {
			if family.isMark && len(family.ends) <= completeMarkCount {
				for _, end := range family.ends {
					members = append(members, m.findMembers(class.guard, crashPoint{end: end + 1})...)
				}
			}
			ends := m.listScannedEnds(class, family)
			first, _ := m.findFirstMembers(class.guard, ends)
			if first == nil {
				continue
			}
			slices.Reverse(ends)
			if last, point := m.findFirstMembers(class.guard, ends); last != nil {
				members, lastEnds = append(append(members, first...), last...), append(lastEnds, point.end)
			}
		}
		if slices.Sort(lastEnds); len(lastEnds) > 0 {
			members = append(members, m.findMembers(class.guard, crashPoint{lastEnds[len(lastEnds)/2], true})...)
		}
	}
	return members
}

// listScannedEnds returns the ends of family at which class certainly has a member. Of those at which it may have one, it adds
// the first, the last, and the two that are nearest to its example.
func (m *memberSelector) listScannedEnds(class changeClass, family *callFamily) (ends []persistence.Node) {
	isExcluded := func(end persistence.Node) bool { return m.filter.testCut(class.guard, end) == guard.Unsatisfiable }
	possible := slices.DeleteFunc(slices.Clone(family.ends), isExcluded)
	sorted := slices.Sorted(slices.Values(possible))
	next, _ := slices.BinarySearch(sorted, slices.Max(append(slices.Clip(class.example.In), 0)))
	nearest := sorted[max(0, next-1):min(len(sorted), next+1)]
	for index, end := range possible {
		if index < scannedEndCount || index >= len(possible)-scannedEndCount || slices.Contains(nearest, end) ||
			m.filter.testCut(class.guard, end) == guard.Satisfiable {
			ends = append(ends, end)
		}
	}
	return ends
}

// iterateCutMembers yields the members of each class at the cuts after all calls.
func (m *memberSelector) iterateCutMembers() iter.Seq[[]classMember] {
	return func(yield func([]classMember) bool) {
		for _, family := range m.families {
			for _, end := range family.ends {
				var members []classMember
				for _, point := range []crashPoint{{end + 1, false}, {end + 1, true}} {
					for _, class := range m.classes {
						members = append(members, m.findMembers(class.guard, point)...)
					}
					delete(m.cuts, point)
				}
				if !yield(members) {
					return
				}
			}
		}
	}
}
