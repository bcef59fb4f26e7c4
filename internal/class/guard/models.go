package guard

import "lakemoor.example/crashcut/internal/model/persistence"

// modelLimit is the number of bits of modelSet.
const modelLimit = 32

// modelSet has one bit for each slot of a modelCache.
type modelSet uint32

// modelCache holds the pairs that the latest searches have found, and the values of terms on them. A term is evaluated once
// per pair, so a formula that extends an earlier one is tested against all pairs in the time that its new terms take.
type modelCache struct {
	table *Table
	// classes[slot] stands for its largest pair. The model with ordinal n is in slot n%modelLimit.
	classes []*persistence.Class
	// The models from firstOrdinal to modelCount are valid, and occupied has their slots.
	firstOrdinal, modelCount uint32
	occupied                 modelSet
	values                   []termValues
}

// termValues is the models that satisfy a term, among those with an ordinal below modelCount.
type termValues struct {
	models     modelSet
	modelCount uint32
}

// addModel replaces the oldest model by a pair of cube. The cube implies each of implied, on which the others have been evaluated.
func (c *modelCache) addModel(cube Cube, implied []Guard) {
	slot := c.modelCount % modelLimit
	if int(slot) == len(c.classes) {
		c.classes = append(c.classes, c.table.graph.NewClass())
	}
	c.classes[slot].Undo(0)
	for _, node := range cube.Out {
		c.classes[slot].Exclude(node)
	}
	for _, f := range implied {
		if known := &c.values[f>>1]; known.modelCount == c.modelCount || c.occupied == 0 {
			known.models, known.modelCount = known.models&^(1<<slot)|modelSet(f&1^1)<<slot, c.modelCount+1
		}
	}
	c.modelCount, c.occupied = c.modelCount+1, c.occupied|1<<slot
	c.firstOrdinal = max(c.firstOrdinal+modelLimit, c.modelCount) - modelLimit
}

func (c *modelCache) clearModels() { c.firstOrdinal, c.occupied = c.modelCount, 0 }

// selectModels returns the models among candidates that satisfy all of guards.
func (c *modelCache) selectModels(candidates modelSet, guards ...Guard) modelSet {
	if missing := len(c.table.terms) - len(c.values); missing > 0 {
		c.values = reserveCapacity(c.values, missing)[:len(c.table.terms)]
	}
	if c.occupied == 0 {
		return 0
	}
	for _, f := range guards {
		candidates &= c.evaluateTerm(f)
	}
	return candidates & c.occupied
}

func (c *modelCache) evaluateTerm(f Guard) modelSet {
	known := &c.values[f>>1]
	if known.modelCount != c.modelCount {
		entry := &c.table.terms[f>>1]
		if entry.node == noNode {
			known.models = ^modelSet(0)
			c.table.values.stepCount += int(entry.count) / 2
			for _, operand := range c.table.operands[entry.start : entry.start+entry.count] {
				known.models &= c.evaluateTerm(operand)
			}
		}
		for ordinal := max(known.modelCount, c.firstOrdinal); entry.node != noNode && ordinal < c.modelCount; ordinal++ {
			slot := ordinal % modelLimit
			known.models &^= 1 << slot
			if c.classes[slot].GetValue(entry.node) != persistence.Out {
				known.models |= 1 << slot
			}
		}
		known.modelCount = c.modelCount
	}
	return known.models ^ -modelSet(f&1)
}
