package branch

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// partition is a list of guards of which every (cut, state) pair satisfies exactly one.
type partition struct {
	guards   []guard.Guard
	id       int32 // Assigned at the first read; 0 before.
	isOpaque bool
	// isImplication marks the guards of an Implication, which are no partition.
	isImplication bool
	// hasPruningResult means that Engine.pruningResults may have a key with id.
	hasPruningResult bool
}

// Variable is an immutable value that depends on the (cut, state) pair.
type Variable[T comparable] struct {
	partition
	values []T
}

// NewConstant returns a variable with one value.
func NewConstant[T comparable](value T) *Variable[T] {
	return &Variable[T]{partition{guards: alwaysTrue}, []T{value}}
}

// NewVariable returns the variable that has values[i] where guards[i] holds. The guards must partition all pairs.
func NewVariable[T comparable](values []T, guards []guard.Guard) *Variable[T] {
	return &Variable[T]{partition{guards: guards}, values}
}

// FindValue returns the index of value in the order of VisitCases, or -1.
func (v *Variable[T]) FindValue(value T) int { return slices.Index(v.values, value) }

var (
	alwaysTrue = []guard.Guard{guard.True}
	booleans   = []bool{true, false}
)

// newBoolean returns a variable that is true where condition holds.
func newBoolean(condition guard.Guard) *Variable[bool] {
	return &Variable[bool]{partition{guards: []guard.Guard{condition, condition.Not()}}, booleans}
}

// MakeOpaque makes paths name the guards of v as they are, instead of simplifying them by earlier
// decisions. Equal subtrees of a task then have equal guards. It returns v.
func (v *Variable[T]) MakeOpaque() *Variable[T] {
	v.isOpaque = true
	return v
}

// Read returns the value on the engine's current path, and branches if the path permits several.
func (v *Variable[T]) Read(engine *Engine) T {
	if len(v.values) == 1 {
		return v.values[0]
	}
	return v.values[engine.chooseAlternative(&v.partition)]
}

// VisitCases yields each value with its guard.
func (v *Variable[T]) VisitCases(yield func(T, guard.Guard) bool) {
	for index, value := range v.values {
		if !yield(value, v.guards[index]) {
			return
		}
	}
}

// Cases collects guarded values and merges the guards of equal ones. Its zero value is empty.
type Cases[T comparable] struct {
	Interner[T]
	parts []part
	// AreSeparated means that the guards of one value are not neighbors, such as the intervals between two writes of
	// other values. A large union of them then has no smaller form.
	AreSeparated bool
}

type part struct {
	valueIndex int32
	sequence   int32
	guard      guard.Guard
}

// Add records that the value is value where condition holds.
func (c *Cases[T]) Add(value T, condition guard.Guard) { c.AddAt(len(c.parts), value, condition) }

// AddAt is Add with the nondecreasing index that guard.Accumulator merges by.
func (c *Cases[T]) AddAt(sequence int, value T, condition guard.Guard) {
	if condition != guard.False {
		c.parts = append(c.parts, part{c.InternValue(value), int32(sequence), condition})
	}
}

// Clear empties c and keeps its storage.
func (c *Cases[T]) Clear() {
	c.Interner.Clear()
	c.parts = c.parts[:0]
}

// Merge returns the distinct values in order of first appearance, with the union of each one's guards.
func (c *Cases[T]) Merge(table *guard.Table) ([]T, []guard.Guard) {
	return c.values, c.appendUnions(table, make([]guard.Guard, 0, len(c.values)))
}

func (c *Cases[T]) appendUnions(table *guard.Table, guards []guard.Guard) []guard.Guard {
	if len(c.parts) == len(c.values) {
		for _, p := range c.parts {
			guards = append(guards, p.guard)
		}
		return guards
	}
	if c.AreSeparated {
		lists := make([][]guard.Guard, len(c.values))
		for _, p := range c.parts {
			lists[p.valueIndex] = append(lists[p.valueIndex], p.guard)
		}
		for _, list := range lists {
			guards = append(guards, table.UniteSeparated(list))
		}
		return guards
	}
	unions := make([]guard.Accumulator, len(c.values))
	for _, p := range c.parts {
		unions[p.valueIndex].Add(table, int(p.sequence), p.guard)
	}
	for index := range unions {
		guards = append(guards, unions[index].GetUnion(table))
	}
	return guards
}

// Build returns the variable, which shares no storage with c. The guards that were added must partition all pairs.
func (c *Cases[T]) Build(table *guard.Table) *Variable[T] {
	if len(c.values) > 2 {
		return c.BuildInto(table, new(Variable[T]))
	}
	storage := new(struct {
		Variable[T]
		guardArray [2]guard.Guard
		valueArray [2]T
	})
	storage.guards, storage.values = storage.guardArray[:0], storage.valueArray[:0]
	return c.BuildInto(table, &storage.Variable)
}

// BuildInto is like Build, but overwrites and returns v, which no engine may have read.
func (c *Cases[T]) BuildInto(table *guard.Table, v *Variable[T]) *Variable[T] {
	v.values = append(v.values[:0], c.values...)
	switch len(c.values) {
	case 1:
		v.guards = append(v.guards[:0], guard.True)
	case 2:
		// One guard is the complement of the other, so the side with a single part saves the union.
		var counts [2]int
		var guards [2]guard.Guard
		for _, p := range c.parts {
			counts[p.valueIndex]++
			guards[p.valueIndex] = p.guard
		}
		if counts[0] > 1 && counts[1] == 1 {
			guards[0] = guards[1].Not()
		} else if counts[0] > 1 {
			c.appendUnions(table, guards[:0])
		}
		v.guards = append(v.guards[:0], guards[0], guards[0].Not())
	default:
		v.guards = c.appendUnions(table, v.guards[:0])
	}
	return v
}
