package script

import (
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// composedTextLimit is the number of texts of one expression beyond which the rest is omitted.
const composedTextLimit = 1024

var placeholderPattern = regexp.MustCompile(`%[ds]|\{\}`)

// textComposer lists the texts that expressions compose from string literals. Any other operand counts as the number 0.
type textComposer struct {
	// origins holds the expressions that each variable receives, or whose elements it receives. texts memoizes their texts.
	origins map[*syntax.Ident][]syntax.Expr
	texts   map[*syntax.Ident][]string
}

// listComposedLabels returns the texts of the arguments of mark in statements.
func listComposedLabels(statements []syntax.Stmt) (labels []string) {
	c := textComposer{map[*syntax.Ident][]syntax.Expr{}, map[*syntax.Ident][]string{}}
	addOrigin := func(target, origin syntax.Expr) {
		if binding := getBinding(target); binding != nil {
			c.origins[binding.First] = append(c.origins[binding.First], origin)
		}
	}
	var arguments []syntax.Expr
	for _, statement := range statements {
		syntax.Walk(statement, func(node syntax.Node) bool {
			switch node := node.(type) {
			case *syntax.AssignStmt:
				if node.Op == syntax.EQ {
					addOrigin(node.LHS, node.RHS)
				}
			case *syntax.ForStmt:
				addOrigin(node.Vars, node.X)
			case *syntax.CallExpr:
				if getCalleeName(node) == "mark" {
					arguments = append(arguments, node.Args...)
				}
			}
			return true
		})
	}
	return c.listAlternatives(arguments...)
}

func (c textComposer) listAlternatives(expressions ...syntax.Expr) (texts []string) {
	for _, expression := range expressions {
		texts = append(texts, c.listTexts(expression)...)
	}
	return texts
}

// listTexts returns those of the elements for a list.
func (c textComposer) listTexts(expression syntax.Expr) []string {
	switch expression := expression.(type) {
	case *syntax.Literal:
		if expression.Token == syntax.STRING {
			return []string{expression.Value.(string)}
		}
	case *syntax.Ident:
		if binding := getBinding(expression); binding != nil && c.origins[binding.First] != nil {
			return c.listVariableTexts(binding.First)
		}
	case *syntax.ParenExpr:
		return c.listTexts(expression.X)
	case *syntax.CondExpr:
		return c.listAlternatives(expression.True, expression.False)
	case *syntax.ListExpr:
		return c.listAlternatives(expression.List...)
	case *syntax.TupleExpr:
		return c.listAlternatives(expression.List...)
	case *syntax.IndexExpr:
		if _, isLiteral := expression.X.(*syntax.Literal); isLiteral {
			return strings.Split(c.listTexts(expression.X)[0], "")
		}
		return c.listTexts(expression.X)
	case *syntax.BinaryExpr:
		if expression.Op == syntax.PLUS {
			return c.fillFormats([]string{"%s%s"}, expression.X, expression.Y)
		} else if expression.Op == syntax.PERCENT {
			return c.fillFormats(c.listTexts(expression.X), listFormatOperands(expression.Y)...)
		}
	case *syntax.CallExpr:
		if getCalleeName(expression) == "format" {
			return c.fillFormats(c.listTexts(expression.Fn.(*syntax.DotExpr).X), expression.Args...)
		}
	}
	return []string{"0"}
}

func (c textComposer) listVariableTexts(variable *syntax.Ident) []string {
	if _, isKnown := c.texts[variable]; !isKnown {
		c.texts[variable] = []string{"0"} // A cycle counts as a number.
		c.texts[variable] = slices.Compact(slices.Sorted(slices.Values(c.listAlternatives(c.origins[variable]...))))
	}
	return c.texts[variable]
}

func listFormatOperands(operand syntax.Expr) []syntax.Expr {
	if enclosed, isEnclosed := operand.(*syntax.ParenExpr); isEnclosed {
		if tuple, isTuple := enclosed.X.(*syntax.TupleExpr); isTuple {
			return tuple.List
		}
	}
	return []syntax.Expr{operand}
}

// fillFormats replaces the first placeholders of formats by each combination of the texts of operands.
func (c textComposer) fillFormats(formats []string, operands ...syntax.Expr) (texts []string) {
	if len(operands) == 0 {
		return formats
	}
	operandTexts := c.listTexts(operands[0])
	for _, format := range formats {
		bounds := placeholderPattern.FindStringIndex(format)
		for index := 0; bounds != nil && index < len(operandTexts) && len(texts) < composedTextLimit; index++ {
			texts = append(texts, format[:bounds[0]]+operandTexts[index]+format[bounds[1]:])
		}
	}
	if texts == nil { // The operator % has computed a remainder.
		return []string{"0"}
	}
	return c.fillFormats(texts, operands[1:]...)
}
