package job_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// listMessages returns the joined string literals of each call of one of constructors in the Go file at path.
func listMessages(t *testing.T, path string, constructors ...string) (messages []string) {
	for node := range ast.Preorder(testutil.RequireValue(parser.ParseFile(token.NewFileSet(), path, nil, 0))(t)) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		if selector, isSelector := call.Fun.(*ast.SelectorExpr); !isSelector || !slices.Contains(constructors, selector.Sel.Name) {
			continue
		}
		var message strings.Builder
		for part := range ast.Preorder(call) {
			if literal, isLiteral := part.(*ast.BasicLit); isLiteral && literal.Kind == token.STRING {
				message.WriteString(testutil.RequireValue(strconv.Unquote(literal.Value))(t))
			}
		}
		messages = append(messages, message.String())
	}
	return messages
}

// A disagreement without its code would be retried into a pass.
func TestEachMessageOfADisagreementHasItsCode(t *testing.T) {
	const minimumMessageCount = 8
	topic, messageCount := regexp.MustCompile(`(?i)determinis|audit.*fail`), 0
	for _, directory := range []string{
		"checker", "checker/*", "class/*", "contract/*", "count/*", "explicit", "job/*", "recorder", "result/report",
	} {
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join("..", directory, "*.go")))(t) {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			messageCount += len(listMessages(t, path, "NewDisagreement"))
			for _, message := range listMessages(t, path, "New", "Errorf", "Sprintf") {
				if topic.MatchString(message) {
					t.Errorf("%s: the error %q does not come from step.NewDisagreement", path, message)
				}
			}
		}
	}
	if messageCount < minimumMessageCount {
		t.Errorf("%d messages have the code, expected at least %d", messageCount, minimumMessageCount)
	}
}
