package statespace

import (
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// module is a persist node, or a series or parallel composition of modules that nothing outside it
// tells apart. Its states are numbered so that the first is empty and the last is full.
type module struct {
	parts    []*module // In ascending order if isSeries. A single node has none.
	count    *big.Int  // The number of states. That of a single node is the constant two itself.
	node     persistence.Node
	server   int32
	isSeries bool
}

func (m *module) isBinary() bool { return m.count == two }

func newComposition(parts []*module, isSeries bool) *module {
	m := &module{parts: parts, node: parts[0].node, server: parts[0].server, isSeries: isSeries}
	if isSeries {
		m.count = big.NewInt(1 - int64(len(parts)))
		for _, part := range parts {
			m.count.Add(m.count, part.count)
		}
		return m
	}
	var count product
	count.clearFactors()
	for _, part := range parts {
		count.multiplyBy(part.count)
	}
	m.count = count.getValue()
	return m
}

// moduleValue is what is known of the state of a module.
type moduleValue uint8

const (
	undecided moduleValue = iota
	empty
	partial
	full
)

// getValues returns the values that m can take, fullest first.
func (m *module) getValues() []moduleValue {
	if m.isBinary() {
		return []moduleValue{full, empty}
	}
	return []moduleValue{full, partial, empty}
}

// getRange returns the index of the first state with the value, and the number of such states.
func (m *module) getRange(value moduleValue) (first, count *big.Int) {
	switch value {
	case empty:
		return zero, one
	case partial:
		return one, new(big.Int).Sub(m.count, two)
	case full:
		return new(big.Int).Sub(m.count, one), one
	default:
		return zero, m.count
	}
}

// getValue returns the value of m in a state.
func (m *module) getValue(state persistence.Set) moduleValue {
	if m.isBinary() {
		if state.Contains(m.node) {
			return full
		}
		return empty
	}
	value := m.parts[0].getValue(state)
	if slices.ContainsFunc(m.parts[1:], func(part *module) bool { return part.getValue(state) != value }) {
		return partial
	}
	return value
}

// addState adds the nodes of the state of m with the index to state.
func (m *module) addState(state persistence.Set, index *big.Int) {
	if m.isBinary() && index.Sign() != 0 {
		state.Add(m.node)
	}
	rest, digit := new(big.Int).Set(index), new(big.Int)
	for _, part := range m.parts {
		if rest.Sign() == 0 {
			return
		}
		if !m.isSeries {
			rest.QuoRem(rest, part.count, digit)
		} else {
			if digit.Sub(part.count, one); digit.Cmp(rest) > 0 {
				digit.Set(rest)
			}
			rest.Sub(rest, digit)
		}
		part.addState(state, digit)
	}
}
