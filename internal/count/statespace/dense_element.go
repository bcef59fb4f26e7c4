package statespace

import "math/big"

// element is a vertex of a poset: a set of persist nodes that relates to all other nodes as one. It is
// empty, partial or full, and each weight is the number of states that the value stands for. A binary
// element has no partial value.
type element struct {
	empty, partial, full, total weight
	// key identifies the nodes and the restrictions on them; fullKey and emptyKey identify the literals.
	key, fullKey, emptyKey hashKey
	server                 int32
	nonempty, notFull      *element // Computed on first use.
}

func newElement(empty, partial, full *big.Int, server int32) *element {
	total := new(big.Int).Add(empty, partial)
	total.Add(total, full)
	return &element{
		empty: newWeight(empty), partial: newWeight(partial), full: newWeight(full), total: newWeight(total), server: server,
	}
}

func (e *element) isBinary() bool { return e.partial.value.Sign() == 0 }

func (e *element) getNonemptyKey() hashKey { return e.key.addKey(e.emptyKey.deriveKey(0)) }
func (e *element) getNotFullKey() hashKey  { return e.key.addKey(e.fullKey.deriveKey(0)) }

// getNonempty returns the binary element that remains if e is not empty.
func (e *element) getNonempty() *element {
	if e.nonempty == nil {
		e.nonempty = newElement(e.partial.value, zero, e.full.value, e.server)
		e.nonempty.key, e.nonempty.fullKey, e.nonempty.emptyKey = e.getNonemptyKey(), e.fullKey, e.fullKey.deriveKey(1)
	}
	return e.nonempty
}

// getNotFull returns the binary element that remains if e is not full.
func (e *element) getNotFull() *element {
	if e.notFull == nil {
		e.notFull = newElement(e.empty.value, zero, e.partial.value, e.server)
		e.notFull.key, e.notFull.fullKey, e.notFull.emptyKey = e.getNotFullKey(), e.emptyKey.deriveKey(1), e.emptyKey
	}
	return e.notFull
}

// Constants. They are never modified.
var zero, one, two = big.NewInt(0), big.NewInt(1), big.NewInt(2)

func multiplyValues(a, b *big.Int) *big.Int {
	switch {
	case a.Cmp(one) == 0:
		return b
	case b.Cmp(one) == 0:
		return a
	}
	return new(big.Int).Mul(a, b)
}

// newMergedElement returns an element for the nodes of a and b. Its literal keys are those of a.
func newMergedElement(a, b *element, empty, full, total *big.Int) *element {
	partial := new(big.Int).Sub(total, empty)
	partial.Sub(partial, full)
	return &element{
		empty: newWeight(empty), partial: newWeight(partial), full: newWeight(full), total: newWeight(total),
		key: a.key.addKey(b.key), fullKey: a.fullKey, emptyKey: a.emptyKey, server: a.server,
	}
}

// mergeParallel merges two incomparable elements.
func mergeParallel(a, b *element) *element {
	merged := newMergedElement(a, b, multiplyValues(a.empty.value, b.empty.value),
		multiplyValues(a.full.value, b.full.value), multiplyValues(a.total.value, b.total.value))
	merged.fullKey, merged.emptyKey = a.fullKey.addKey(b.fullKey), a.emptyKey.addKey(b.emptyKey)
	return merged
}

// mergeSeries merges two elements of which lower directly precedes upper.
func mergeSeries(lower, upper *element) *element {
	total := new(big.Int).Sub(lower.total.value, lower.full.value)
	total.Mul(total, upper.empty.value).Add(total, multiplyValues(lower.full.value, upper.total.value))
	merged := newMergedElement(lower, upper, multiplyValues(lower.empty.value, upper.empty.value),
		multiplyValues(lower.full.value, upper.full.value), total)
	merged.fullKey = upper.fullKey
	return merged
}

// mergeLeaf merges a leaf into its only neighbor, which is directly below it if isAbove is set, and
// otherwise directly above it. The result keeps the literals of the neighbor.
func mergeLeaf(neighbor, leaf *element, isAbove bool) *element {
	emptyFactor, partialFactor, fullFactor := leaf.total.value, leaf.full.value, leaf.full.value
	if isAbove {
		emptyFactor, partialFactor, fullFactor = leaf.empty.value, leaf.empty.value, leaf.total.value
	}
	merged := newElement(multiplyValues(neighbor.empty.value, emptyFactor), multiplyValues(neighbor.partial.value, partialFactor),
		multiplyValues(neighbor.full.value, fullFactor), neighbor.server)
	merged.key, merged.fullKey, merged.emptyKey = neighbor.key.addKey(leaf.key), neighbor.fullKey, neighbor.emptyKey
	return merged
}
