package scale

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

const solverStepBudget = 100_000

// formulaGenerator draws formulas with a given value on pair. A false conjunction has exactly one false operand, so that the
// value changes if a procedure drops that one, however many others there are.
type formulaGenerator struct {
	*rand.Rand
	table *guard.Table
	pair  persistence.Set
	// nodes are those of the literals.
	nodes []persistence.Node
}

func (g *formulaGenerator) drawFormulas(count, literalCount int, value bool) (formulas []guard.Guard) {
	for range count {
		formulas = append(formulas, g.drawFormula(literalCount/count, value))
	}
	return formulas
}

func (g *formulaGenerator) drawFormula(literalCount int, value bool) guard.Guard {
	if literalCount < 2 {
		node := g.nodes[g.IntN(len(g.nodes))]
		return negateIf(g.table.NewLiteral(node), g.pair.Contains(node) != value)
	}
	operands := g.drawFormulas(min(literalCount, []int{2, 2, 3, 6, 20, 40, 80}[g.IntN(7)]), literalCount, true)
	isTrue := g.IntN(2) == 0
	if !isTrue {
		operands[g.IntN(len(operands))] = g.drawFormula(literalCount/len(operands), false)
	}
	if g.IntN(2) == 0 {
		return negateIf(g.table.And(operands...), isTrue != value)
	}
	for index, operand := range operands {
		operands[index] = operand.Not()
	}
	return negateIf(g.table.Or(operands...), isTrue == value)
}

func negateIf(f guard.Guard, isNegated bool) guard.Guard {
	if isNegated {
		return f.Not()
	}
	return f
}

// forEachGenerator calls test with the generators of random pairs of large graphs, and a number of literals.
func forEachGenerator(t *testing.T, test func(g *formulaGenerator, literalCount int)) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		servers := tracetest.DrawServers(random, []int{1, 3, 40}[seed%3], []string{"ext4-ordered", "unordered"})
		recorded := tracetest.Generate(random, tracetest.Options{Servers: servers, ClientCount: 1, EventCount: 300})
		graph := testutil.RequireValue(persistence.Build(recorded))(t)
		table, allNodes := guard.NewTable(graph), slices.Collect(audit.NewSelector(graph).BuildLatestPair().GetNodes())
		for pair := range audit.NewSelector(graph).SelectPairs(60, audit.Prediction{}) {
			first := random.IntN(len(allNodes) - 40)
			nodes := [][]persistence.Node{allNodes, allNodes[first : first+40]}[random.IntN(2)]
			test(&formulaGenerator{random, table, pair, nodes}, []int{12, 40, 80, 200, 700}[random.IntN(5)])
		}
	}
}

func TestWideFormulasKeepTheirValue(t *testing.T) {
	t.Parallel()
	forEachGenerator(t, func(g *formulaGenerator, literalCount int) {
		table, solver, value := g.table, g.table.NewSolver(), g.IntN(3) > 0
		f, context := g.drawFormula(literalCount, value), table.And(g.drawFormulas(6, 6, true)...)
		parts := g.drawFormulas(2+g.IntN(20), literalCount, false)
		parts[g.IntN(len(parts))] = f
		results := map[string]guard.Guard{
			"And and Or": f, "Simplify": table.Simplify(f), "Minimize": table.Minimize(f), "NewAtom": table.NewAtom(f),
			"Intersect": table.Intersect(f, context), "Union": table.Union(table.And(f, context), g.drawFormula(8, false)),
			"UnionAll": table.UnionAll(parts), "UniteSeparated": table.UniteSeparated(parts), "ReduceUnion": solver.ReduceUnion(parts),
			"Import": testutil.RequireValue(table.Import(table.Export([]guard.Guard{f})))(t)[0],
		}
		if !solver.Assume(context) {
			t.Fatal("Assume refutes literals that a pair satisfies")
		}
		results["Restrict"], results["Reduce"] = solver.Restrict(f), solver.Reduce(f)
		for name, result := range results {
			if table.Evaluate(result, g.pair) != value {
				t.Fatalf("%s changes the value of a formula of %d literals", name, literalCount)
			}
		}
	})
}

func TestSolversKeepWideFormulasThatAPairSatisfies(t *testing.T) {
	t.Parallel()
	forEachGenerator(t, func(g *formulaGenerator, literalCount int) {
		table, solver, f := g.table, g.table.NewSolver(), g.drawFormula(literalCount, true)
		var cube guard.Cube
		switch solver.Solve(f, solverStepBudget, &cube) {
		case guard.Unsatisfiable:
			t.Fatalf("Solve refutes a formula of %d literals that a pair satisfies", literalCount)
		case guard.Satisfiable:
			if !table.Evaluate(f, audit.NewSelector(table.GetGraph()).BuildLatestPair(cube.Out...)) {
				t.Fatalf("the model of a formula of %d literals does not satisfy it", literalCount)
			}
		default:
		}
		conditions := g.drawFormulas(2+g.IntN(24), literalCount, false)
		expected := g.IntN(len(conditions))
		conditions[expected] = f
		var partition []guard.Guard
		for index, condition := range append(conditions, guard.True) {
			partition = append(partition, table.And(condition, table.Or(conditions[:index]...).Not()))
		}
		assumed, pathSolver := g.drawFormula(literalCount/4, true), table.NewPathSolver()
		solver.Assume(assumed)
		pathSolver.AssumePath([]guard.Guard{assumed})
		onShortPath := pathSolver.ListPossible(partition, guard.NoSite, 20)
		// The repetitions make the older disjunctions large enough for a local search.
		pathSolver.AssumePath(append(slices.Repeat([]guard.Guard{assumed}, 600), guard.True, guard.True))
		for name, indexes := range map[string][]int32{
			"AppendPossible": solver.AppendPossible(nil, partition, 20), "ListPossible": onShortPath,
			"ListPossible on a long path": pathSolver.ListPossible(partition, 1, 20),
		} {
			if !slices.Contains(indexes, int32(expected)) {
				t.Fatalf("%s returns %v, without the index %d that a pair satisfies", name, indexes, expected)
			}
		}
	})
}

func TestProjectionOfWideFormulasQuantifiesOverCuts(t *testing.T) {
	t.Parallel()
	forEachGenerator(t, func(g *formulaGenerator, literalCount int) {
		table, graph := g.table, g.table.GetGraph()
		selector, f := audit.NewSelector(graph), g.drawFormula(min(literalCount, 40), g.IntN(3) == 0)
		cuts := []guard.Guard{f}
		for node := range graph.NewPersistSet().GetNodes() {
			cuts = append(cuts, negateIf(table.NewLiteral(node), !g.pair.Contains(node)))
		}
		expected := table.NewSolver().Solve(table.And(cuts...), solverStepBudget, nil) == guard.Satisfiable
		roots := []guard.Guard{table.ProjectOntoStates(f)}
		space := statespace.NewSpace(graph, table, roots)
		isInSpace := testutil.RequireValue(space.FindTerm(g.pair))(t) < space.GetTermCount(1)
		if isInAudit := selector.FindCategory(table.Export(roots), g.pair) == 0; isInAudit != expected || isInSpace != expected {
			t.Fatalf("the state is in the projection: %v for the audit and %v for the tally, expected %v", isInAudit, isInSpace, expected)
		}
	})
}
