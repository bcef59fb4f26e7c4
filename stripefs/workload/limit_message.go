package workload

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The search omits a timeout that only calls fail. That is right only if the arguments of that call, and of each print
// before it, raise no other error. So each retry evaluates them.

// copyExpression parses the source of expression again, since the resolver cannot bind one node in two scopes.
func (s sourceText) copyExpression(expression syntax.Expr) (syntax.Expr, error) {
	start := syntax.Start(expression)
	portion := syntax.FilePortion{Content: []byte("(" + s.getText(expression) + ")"), FirstLine: start.Line, FirstCol: start.Col}
	return (&syntax.FileOptions{}).ParseExpr(start.Filename(), portion, 0)
}

// listLimitMessages returns copies of the arguments of the messages at the limits of a loop with body, which rest follows.
func (s sourceText) listLimitMessages(body, rest []syntax.Stmt) (arguments []syntax.Expr) {
	blocks := [][]syntax.Stmt{rest}
	for _, statement := range append(listStatements(body), rest[:min(1, len(rest))]...) {
		if branch, isBranch := statement.(*syntax.IfStmt); isBranch && isArithmetic(branch.Cond) {
			blocks = append(blocks, branch.True)
		}
	}
	for _, block := range blocks {
		for ; onlyFails(block); block = block[1:] {
			for _, argument := range block[0].(*syntax.ExprStmt).X.(*syntax.CallExpr).Args {
				if keyword, isBinary := argument.(*syntax.BinaryExpr); isBinary && keyword.Op == syntax.EQ {
					argument = keyword.Y
				}
				if copied, err := s.copyExpression(argument); err == nil && !isConstant(argument) {
					arguments = append(arguments, copied)
				}
			}
		}
	}
	return arguments
}

// addLimitMessageHook returns body after `<limit message>(lambda: [ARGUMENT, …])`, if the search can omit the loop's timeout.
func (l *loopSite) addLimitMessageHook(body []syntax.Stmt, arguments []syntax.Expr) []syntax.Stmt {
	if len(arguments) == 0 || !l.mayCallIO || !l.isPoll || !l.failsAtLimit && len(l.timers) == 0 {
		return body
	}
	position := syntax.Start(body[0])
	messages := &syntax.LambdaExpr{Lambda: position, Body: &syntax.ListExpr{Lbrack: position, List: arguments, Rbrack: position}}
	return append([]syntax.Stmt{&syntax.ExprStmt{X: l.newHookCall(limitMessageHook, position, messages)}}, body...)
}

// limitMessageHook makes the search run every iteration if the messages raise an error. Their variables may be unassigned
// before the end of the first.
var limitMessageHook = newHook("<limit message>", func(iterator *loopIterator, arguments starlark.Tuple) starlark.Value {
	if iterator.limitMessages = arguments[0]; iterator.iterationCount > 1 {
		iterator.evaluateLimitMessages()
	}
	return nil
})

func (l *loopIterator) evaluateLimitMessages() {
	if _, err := starlark.Call(l.tracker.thread, l.limitMessages, nil, nil); err != nil {
		l.noteCounterUse()
	}
}
