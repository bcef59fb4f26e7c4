package statespace

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/diagram"
)

// maxStepRatio is how many times its even share of the remaining budget a multiplication may take.
const maxStepRatio = 4

// compileSum multiplies all factors into one diagram and sums that, or returns nil once that grows too fast. It suits a
// check that compares all ranks, whose roots each span all variables but have few distinct cofactors.
func (g *factorGraph) compileSum(budget *WorkBudget) *big.Int {
	table, whole := g.table, diagram.One
	g.sortFunctions(g.factors)
	for index, f := range g.factors {
		if !g.runWithin(budget, budget.getShare((len(g.factors)-index)/maxStepRatio), func() { whole = table.MultiplyFunctions(whole, f) }) {
			return nil
		}
	}
	sums := map[diagram.Node]*big.Int{diagram.Terminal: one}
	// sumFrom returns the sum of weight times node over the variables from first on.
	sumFrom := func(first diagram.Variable, weight diagram.Weight, node diagram.Node) *big.Int {
		sum := table.GetInteger(new(big.Int), weight)
		for variable := int(first); weight != 0 && variable < min(len(g.variables), int(table.GetVariable(node))); variable++ {
			prefixSums := g.variables[variable].prefixSums
			sum.Mul(sum, prefixSums[len(prefixSums)-1])
			budget.addWork(skipVariableCost, 1, len(sum.Bits()))
		}
		budget.addWork(sumEdgeCost, 1, len(sums[node].Bits()))
		return sum.Mul(sum, sums[node])
	}
	for _, node := range table.AppendNodes(nil, whole.Node) {
		variable, sum := table.GetVariable(node), new(big.Int)
		prefixSums := g.variables[variable].prefixSums
		end := prefixSums[len(prefixSums)-1]
		for _, edge := range slices.Backward(table.GetEdges(node)) {
			part := sumFrom(variable+1, edge.Weight, edge.Node)
			sum.Add(sum, part.Mul(part, new(big.Int).Sub(end, prefixSums[edge.Start])))
			end = prefixSums[edge.Start]
		}
		if sums[node] = sum; budget.isExhausted() {
			return nil
		}
	}
	return sumFrom(0, whole.Weight, whole.Node)
}
