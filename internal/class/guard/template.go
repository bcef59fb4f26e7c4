package guard

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// Template is a formula with parameters in place of some nodes.
type Template struct {
	// constant is the formula if it has no parameter, and otherwise only its sign.
	constant Guard
	// parameter is the index of the node of a literal, or -1.
	parameter int
	operands  []*Template
}

// maximumTemplateSize bounds the work of one call of Instantiate.
const maximumTemplateSize = 256

// NewTemplate returns f with parameters in place of nodes, or nil if the part of f that depends on them is large.
func (t *Table) NewTemplate(f Guard, nodes []persistence.Node) *Template {
	// A term is younger than its operands.
	firstLiteral, remainingSize := Guard(2*len(t.terms)), maximumTemplateSize
	for _, node := range nodes {
		if literal := t.literals[node]; literal != True {
			firstLiteral = min(firstLiteral, literal)
		}
	}
	var convertTerm func(f Guard) *Template
	convertTerm = func(f Guard) *Template {
		template := &Template{constant: f, parameter: -1}
		if remainingSize--; f < firstLiteral || remainingSize < 0 {
			return template
		}
		if node := t.terms[f>>1].node; node != noNode {
			template.parameter = slices.Index(nodes, node)
			return template
		}
		for _, operand := range t.getTermOperands(int32(f >> 1)) {
			template.operands = append(template.operands, convertTerm(operand))
		}
		hasParameter := func(operand *Template) bool { return operand.parameter >= 0 || operand.operands != nil }
		if !slices.ContainsFunc(template.operands, hasParameter) {
			template.operands = nil
		}
		return template
	}
	if template := convertTerm(f); remainingSize >= 0 {
		return template
	}
	return nil
}

// Instantiate returns the formula of template with nodes as its parameters.
func (t *Table) Instantiate(template *Template, nodes []persistence.Node) Guard {
	if template.parameter >= 0 {
		return t.NewLiteral(nodes[template.parameter]).copySign(template.constant)
	}
	if template.operands == nil {
		return template.constant
	}
	var buffer [flattenLimit]Guard
	operands := buffer[:0]
	for _, operand := range template.operands {
		operands = append(operands, t.Instantiate(operand, nodes))
	}
	return t.And(operands...).copySign(template.constant)
}
