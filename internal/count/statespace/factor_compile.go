package statespace

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/count/diagram"
)

// multiplyFactors multiplies in a balanced tree, so that few steps traverse a large diagram. The last step may take
// 1/shareCount of the remaining budget.
func (g *factorGraph) multiplyFactors(factors []diagram.Function, shareCount int, budget *WorkBudget) (diagram.Function, bool) {
	if len(factors) == 1 {
		return factors[0], true
	}
	result := diagram.One
	for half := range slices.Chunk(factors, (len(factors)+1)/2) {
		part, isFinished := g.multiplyFactors(half, min(2*shareCount, stepShareCount), budget)
		if !isFinished || !g.runWithinBudget(budget, budget.getShare(shareCount), func() { result = g.table.MultiplyFunctions(result, part) }) {
			return result, false
		}
	}
	return result, true
}

// compileSum multiplies all factors into one diagram and sums that, or returns nil once that grows too fast. It suits a
// check that compares all ranks, whose roots each span all variables but have few distinct cofactors.
func (g *factorGraph) compileSum(budget *WorkBudget) *big.Int {
	g.sortFunctions(g.factors)
	table := g.table
	whole, isFinished := g.multiplyFactors(append(g.factors, diagram.One), 1, budget)
	if !isFinished {
		return nil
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
