package graphtest

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

// FiveNodeNames names the nodes of BuildFiveNodeGraph, in order.
var FiveNodeNames = []string{"write", "sector0", "sector1", "fsync", "mark"}

// BuildOverwriteGraph returns the graph of one write of "n" over sectorCount durable sectors of "o" in /f, and then laterEvents.
func BuildOverwriteGraph(t *testing.T, sectorCount int, laterEvents ...trace.Event) *persistence.Graph {
	newWrite := func(letter string) trace.Event {
		return trace.Event{Op: trace.Write, Path: "/f", Data: []byte(strings.Repeat(letter, sectorCount*trace.PageSize))}
	}
	setup, events := []trace.Event{{Op: trace.Create, Path: "/f"}, newWrite("o")}, append([]trace.Event{newWrite("n")}, laterEvents...)
	return testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, events)))(t)
}

// BuildFiveNodeGraph returns the example of the package documentation of guard and explore.
func BuildFiveNodeGraph(t *testing.T) *persistence.Graph {
	return BuildOverwriteGraph(t, 2, trace.Event{Op: trace.Fsync, Path: "/f"}, trace.Event{Op: trace.Mark, Name: "saved"})
}

// ParseGuard returns the formula that text states with FiveNodeNames, parentheses and the operators !, & and |.
func ParseGuard(t *testing.T, table *guard.Table, text string) guard.Guard {
	var convertExpression func(ast.Expr) guard.Guard
	convertExpression = func(expression ast.Expr) guard.Guard {
		switch e := ast.Unparen(expression).(type) {
		case *ast.UnaryExpr:
			return convertExpression(e.X).Not()
		case *ast.BinaryExpr:
			if e.Op == token.AND {
				return table.And(convertExpression(e.X), convertExpression(e.Y))
			}
			return table.Or(convertExpression(e.X), convertExpression(e.Y))
		default:
			return table.NewLiteral(persistence.Node(slices.Index(FiveNodeNames, e.(*ast.Ident).Name)))
		}
	}
	return convertExpression(testutil.RequireValue(parser.ParseExpr(text))(t))
}

// FormatGuard returns f in the syntax of ParseGuard, with sorted operands.
func FormatGuard(table *guard.Table, f guard.Guard) string {
	if node, isIn, isLiteral := table.GetLiteral(f); isLiteral && isIn {
		return FiveNodeNames[node]
	} else if isLiteral {
		return "!" + FiveNodeNames[node]
	}
	operands, isDisjunction := table.GetOperands(f)
	if len(operands) == 0 {
		return strconv.FormatBool(f == guard.True)
	}
	var texts []string
	separator := " & "
	for _, operand := range operands {
		if isDisjunction {
			operand, separator = operand.Not(), " | "
		}
		text := FormatGuard(table, operand)
		if strings.Contains(text, " ") {
			text = "(" + text + ")"
		}
		texts = append(texts, text)
	}
	slices.SortFunc(texts, func(a, b string) int {
		return cmp.Or(cmp.Compare(strings.TrimLeft(a, "(!"), strings.TrimLeft(b, "(!")), cmp.Compare(a, b))
	})
	return strings.Join(texts, separator)
}
