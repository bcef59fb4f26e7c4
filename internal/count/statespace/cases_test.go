package statespace

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/testutil"
)

var update = flag.Bool("update", false, "rewrite the expected output of the cases in testdata")

// workedCase is the input of a file in testdata. Each line is a comment, "persist NAME PREDECESSOR...",
// "event NAME PREDECESSOR..." or "guard EXPRESSION", in Go's syntax. The expected output follows a line of dashes.
type workedCase struct {
	graph  *testGraph
	names  []string
	guards []guard.Guard
}

func parseCase(t *testing.T, input string) *workedCase {
	c := &workedCase{graph: newTestGraph()}
	for line := range strings.Lines(input) {
		switch keyword, rest, _ := strings.Cut(line, " "); keyword {
		case "guard":
			c.guards = append(c.guards, c.convertExpression(testutil.RequireValue(parser.ParseExpr(rest))(t)))
		case "persist", "event":
			names := strings.Fields(rest)
			var predecessors []persistence.Node
			for _, name := range names[1:] {
				predecessors = append(predecessors, c.findNode(name))
			}
			c.graph.addNode(map[string]int32{"persist": 0, "event": -1}[keyword], predecessors...)
			c.names = append(c.names, names[0])
		}
	}
	return c
}

func (c *workedCase) findNode(name string) persistence.Node {
	return persistence.Node(slices.Index(c.names, name))
}

func (c *workedCase) convertExpression(expression ast.Expr) guard.Guard {
	switch e := ast.Unparen(expression).(type) {
	case *ast.UnaryExpr:
		return c.convertExpression(e.X).Not()
	case *ast.BinaryExpr:
		if e.Op == token.LOR {
			return c.graph.newOr(c.convertExpression(e.X), c.convertExpression(e.Y))
		}
		return c.graph.newAnd(c.convertExpression(e.X), c.convertExpression(e.Y))
	default:
		return c.graph.newLiteral(c.findNode(e.(*ast.Ident).Name))
	}
}

// formatModule separates the parts of a series composition by "<", and those of a parallel one by "|".
func (c *workedCase) formatModule(m *module) string {
	if len(m.parts) == 0 {
		return c.names[m.node]
	}
	var parts []string
	for _, part := range m.parts {
		parts = append(parts, c.formatModule(part))
	}
	return "(" + strings.Join(parts, map[bool]string{true: " < ", false: " | "}[m.isSeries]) + ")"
}

func (c *workedCase) formatOutput() string {
	const maxListedCount = 8
	var output strings.Builder
	space := NewSpace(c.graph, c.graph, c.guards)
	for _, m := range space.base.modules {
		if m != nil {
			fmt.Fprintf(&output, "module %s: %v states\n", c.formatModule(m), m.count)
		}
	}
	fmt.Fprintf(&output, "total: %v\n", space.Count(Selection{}, new(WorkBudget)))
	termCount := space.GetTermCount(len(c.guards))
	for term := range termCount + 1 {
		index := space.NewIndex(Selection{TermCount: term, SatisfiesNextTerm: term < termCount})
		if term < termCount {
			fmt.Fprintf(&output, "term %d: %v\n", term, index.GetCount())
		} else {
			fmt.Fprintf(&output, "no term: %v\n", index.GetCount())
		}
		for position := int64(0); position < index.GetCount().Int64() && index.GetCount().Int64() <= maxListedCount; position++ {
			var names []string
			for node := range index.GetState(big.NewInt(position)).GetNodes() {
				names = append(names, c.names[node])
			}
			fmt.Fprintf(&output, "  {%s}\n", strings.Join(names, " "))
		}
	}
	return output.String()
}

func TestWorkedCases(t *testing.T) {
	const separator = "----\n"
	for _, entry := range testutil.RequireValue(os.ReadDir("testdata"))(t) {
		path := filepath.Join("testdata", entry.Name())
		input, expected, _ := strings.Cut(string(testutil.RequireValue(os.ReadFile(path))(t)), separator)
		actual := parseCase(t, input).formatOutput()
		if *update {
			if err := os.WriteFile(path, []byte(input+separator+actual), 0o644); err != nil {
				t.Fatal(err)
			}
		} else if actual != expected {
			t.Errorf("%s: the output is\n%s\nexpected\n%s", path, actual, expected)
		}
	}
}
