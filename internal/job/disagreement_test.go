package job_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/test/testutil"
)

// listMessages returns the joined string literals of each call of New, Errorf or Sprintf in the Go file at path.
func listMessages(t *testing.T, path string) (messages []string) {
	isConstructor := map[string]bool{"New": true, "Errorf": true, "Sprintf": true}
	for node := range ast.Preorder(testutil.RequireValue(parser.ParseFile(token.NewFileSet(), path, nil, 0))(t)) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		if selector, isSelector := call.Fun.(*ast.SelectorExpr); !isSelector || !isConstructor[selector.Sel.Name] {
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

// The text of these errors is part of the target protocol. One that is not recognized would be retried into a pass.
func TestEachMessageOfADisagreementIsRecognized(t *testing.T) {
	const minimumMessageCount = 8
	topic, messageCount := regexp.MustCompile(`(?i)determinis|audit.*fail`), 0
	for _, directory := range []string{
		"checker", "checker/*", "class/*", "contract/*", "count/*", "explicit", "job/*", "recorder", "result/report",
	} {
		for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join("..", directory, "*.go")))(t) {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			for _, message := range listMessages(t, path) {
				if job.IsDisagreement(message) {
					messageCount++
				} else if topic.MatchString(message) {
					t.Errorf("%s: IsDisagreement(%q) is false", path, message)
				}
			}
		}
	}
	if messageCount < minimumMessageCount {
		t.Errorf("%d messages are recognized, expected at least %d", messageCount, minimumMessageCount)
	}
}
