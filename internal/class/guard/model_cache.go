package guard

import (
	"math/bits"

	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// modelLimit is the number of bits in a modelValues.
	modelLimit = 64
	// visitsPerStep is the number of operands or nodes that a modelCache visits in the time of one step of a search.
	visitsPerStep = 4
)

// modelCache holds the pairs that earlier searches have found, and evaluates a formula on all of them at once. A program asks
// similar questions many times, and a search that ends with a model visits every sector that the formula has.
type modelCache struct {
	table *Table
	// excludedSets has the complement of each pair.
	excludedSets []persistence.Set
	values       pagedArray[modelValues]
	// credit is the steps of the searches that have found a model, less those of the cache. A model is added only while that is positive.
	credit int
}

// modelValues has one bit per pair in each field. A bit of holds is 0 unless that of isKnown is 1.
type modelValues struct{ isKnown, holds uint64 }

// hasModel reports whether one of the pairs satisfies f and all of path.
func (c *modelCache) hasModel(path []Guard, f Guard) bool {
	mask, visitCount := uint64(1)<<len(c.excludedSets)-1, 0
	for index := 0; index < len(path) && mask != 0; index++ {
		mask = c.selectModels(path[index], mask, &visitCount)
	}
	mask = c.selectModels(f, mask, &visitCount)
	c.chargeVisits(visitCount)
	return mask != 0
}

func (c *modelCache) chargeVisits(count int) {
	c.credit, c.table.values.stepCount = c.credit-count/visitsPerStep, c.table.values.stepCount+count/visitsPerStep
}

// selectModels returns the bits of mask whose pairs satisfy f.
func (c *modelCache) selectModels(f Guard, mask uint64, visitCount *int) uint64 {
	values := c.values.getElement(f)
	if missing := mask &^ values.isKnown; missing != 0 {
		values.isKnown |= missing
		if node := c.table.terms[f>>1].node; node == noNode {
			operands := c.table.getTermOperands(int32(f >> 1))
			for index := 0; index < len(operands) && missing != 0; index++ {
				*visitCount++
				missing = c.selectModels(operands[index], missing, visitCount)
			}
		} else {
			for rest := missing; rest != 0; rest &= rest - 1 {
				if c.excludedSets[bits.TrailingZeros64(rest)].Contains(node) {
					missing &^= rest & -rest
				}
			}
		}
		values.holds |= missing
	}
	if f.isNegated() {
		return mask &^ values.holds
	}
	return mask & values.holds
}

// addModel follows a search of stepCount steps in which solver has found a model. It adds the largest pair of that.
func (c *modelCache) addModel(solver *cdclSolver, stepCount int) {
	if c.credit += stepCount; c.credit <= 0 {
		return
	}
	if len(c.excludedSets) == modelLimit {
		c.excludedSets, c.values = nil, pagedArray[modelValues]{}
	}
	excluded := c.table.graph.NewSet()
	for _, literal := range solver.trail {
		if node, isIn, isLiteral := c.table.GetLiteral(literal); isLiteral && !isIn {
			excluded.Add(node)
		}
	}
	c.table.graph.CloseUpward(excluded)
	c.excludedSets = append(c.excludedSets, excluded)
	c.chargeVisits(len(solver.trail) + c.table.graph.GetNodeCount())
}
