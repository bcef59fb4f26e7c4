package fileview

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// termValue is the value of a term in the current pair.
type termValue struct {
	isKnown, isTrue bool
	// isImplied is whether the implicant decides the term.
	isImplied bool
	// reason is the operand that makes a false conjunction false.
	reason guard.Guard
	// latestNode is one more than the latest node that must be in for the value, or 0 if none must.
	latestNode persistence.Node
}

// implicants evaluates formulas in one pair, and collects literals of that pair that imply their values.
type implicants struct {
	table *guard.Table
	pair  persistence.Set
	// values is indexed by term.
	values       []termValue
	dependencies image.Dependencies
}

func (i *implicants) selectPair(pair persistence.Set) {
	i.pair = slices.Clone(pair)
	clear(i.values)
}

func (i *implicants) clearImplicant() {
	i.dependencies = image.Dependencies{}
	for index := range i.values {
		i.values[index].isImplied = false
	}
}

func (i *implicants) isTrue(f guard.Guard) bool { return i.evaluateTerm(f).isTrue == (f&1 == 0) }

// evaluateTerm returns the value of f without its sign. Of the false operands of a conjunction it chooses the
// one that needs the earliest nodes, which leaves the largest class.
func (i *implicants) evaluateTerm(f guard.Guard) termValue {
	index := int(f >> 1)
	if index >= len(i.values) {
		i.values = append(i.values, make([]termValue, index+1-len(i.values))...)
	}
	if i.values[index].isKnown {
		return i.values[index]
	}
	value := termValue{isKnown: true, isTrue: true}
	if node, _, isLiteral := i.table.GetLiteral(f); !isLiteral {
		operands, _ := i.table.GetOperands(f)
		for _, operand := range operands {
			if latestNode := i.evaluateTerm(operand).latestNode; !i.isTrue(operand) && (value.isTrue || latestNode < value.latestNode) {
				value.isTrue, value.reason, value.latestNode = false, operand, latestNode
			} else if value.isTrue {
				value.latestNode = max(value.latestNode, latestNode)
			}
		}
	} else if value.isTrue = i.pair.Contains(node); value.isTrue {
		value.latestNode = node + 1
	}
	i.values[index] = value
	return value
}

// addImplicant adds literals under which f keeps its current value.
func (i *implicants) addImplicant(f guard.Guard) {
	start := len(i.dependencies.In)
	i.addLiterals(f)
	// The latest node comes first, because it implies most of the others.
	slices.Sort(i.dependencies.In[start:])
	slices.Reverse(i.dependencies.In[start:])
}

func (i *implicants) addLiterals(f guard.Guard) {
	value := i.evaluateTerm(f)
	if value.isImplied {
		return
	}
	i.values[f>>1].isImplied = true
	switch node, _, isLiteral := i.table.GetLiteral(f); {
	case isLiteral && value.isTrue:
		i.dependencies.In = append(i.dependencies.In, node)
	case isLiteral:
		i.dependencies.Out = append(i.dependencies.Out, node)
	case !value.isTrue:
		i.addLiterals(value.reason)
	default:
		operands, _ := i.table.GetOperands(f)
		for _, operand := range operands {
			i.addLiterals(operand)
		}
	}
}
