package workload

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A cyclic message is a print with `DIVIDEND % DIVISOR` in a loop, such as that of a spinner, whose DIVIDEND depends only on the
// counter. That is no use of the counter, unless the message raises an error for some remainder.

// dividendName replaces the dividend in a cyclic message. No script can use that name.
const dividendName = "<dividend>"

// maximumDivisor limits the evaluations of a cyclic message in each iteration.
const maximumDivisor = 256

type cyclicMessage struct {
	// loop has the counter. dividends are the original left operands of remainders, and have equal text.
	loop       syntax.Stmt
	remainders []*syntax.BinaryExpr
	dividends  []syntax.Expr
	// divisor is a copy, which does not depend on the counter.
	divisor syntax.Expr
}

// isCounterArithmetic reports whether expression depends on counter alone, and has one type and no error for all numbers of one type.
func isCounterArithmetic(expression syntax.Expr, counter string) bool {
	return countMentions(expression, counter) > 0 && isArithmetic(expression) && !containsNode(expression, func(node syntax.Node) bool {
		variable, isName := node.(*syntax.Ident)
		binary, isBinary := node.(*syntax.BinaryExpr)
		return isName && variable.Name != counter || !isFormatting(node) && (!isBinary || binary.Op != syntax.PERCENT)
	})
}

// visitMessages calls visit for each print in a loop with a counter that only formats its arguments. The prints of inner loops come last.
func visitMessages(file *syntax.File, visit func(message *syntax.ExprStmt, loop syntax.Stmt, counter string)) {
	for _, list := range []func([]syntax.Stmt) []syntax.Stmt{listStatements, listNestedStatements} {
		visitCountedLoops(file, func(loop syntax.Stmt, body []syntax.Stmt, counter string) {
			for _, statement := range list(body) {
				if message, isExpression := statement.(*syntax.ExprStmt); isExpression && getCalleeName(message.X) == "print" &&
					!hasOtherCall(message.X) && !containsNode(message, bindsVariable) {
					visit(message, loop, counter)
				}
			}
		})
	}
}

// listNestedStatements is listStatements with the statements of inner loops.
func listNestedStatements(block []syntax.Stmt) (statements []syntax.Stmt) {
	for _, statement := range block {
		statements = append(statements, statement)
		_, blocks := listBlocks(statement)
		for _, inner := range blocks {
			statements = append(statements, listNestedStatements(*inner)...)
		}
	}
	return statements
}

// replaceFormattedRemainders turns `DIVIDEND % LITERAL` into `(DIVIDEND - LITERAL) * 0` in each print that only types can make fail
// otherwise. Both have the same type, and the search prints nothing.
func replaceFormattedRemainders(file *syntax.File) {
	visitMessages(file, func(message *syntax.ExprStmt, _ syntax.Stmt, counter string) {
		var remainders []*syntax.BinaryExpr
		if containsNode(message.X, func(node syntax.Node) bool {
			remainder, isBinary := node.(*syntax.BinaryExpr)
			if isBinary && remainder.Op == syntax.PERCENT && isCounterArithmetic(remainder, counter) {
				remainders = append(remainders, remainder)
				return false
			}
			return !isFormatting(node)
		}) {
			return
		}
		for _, remainder := range remainders {
			divisor := remainder.Y.(*syntax.Literal)
			remainder.X = &syntax.BinaryExpr{X: remainder.X, OpPos: remainder.OpPos, Op: syntax.MINUS, Y: divisor}
			remainder.Op, remainder.Y = syntax.STAR, &syntax.Literal{Token: syntax.INT, TokenPos: divisor.TokenPos, Raw: divisor.Raw, Value: int64(0)}
		}
	})
}

// hideRemainders replaces the dividend by dividendName in the remainders of each cyclic message that are equal to its first.
func (s sourceText) hideRemainders(file *syntax.File) map[*syntax.ExprStmt]cyclicMessage {
	messages := map[*syntax.ExprStmt]cyclicMessage{}
	visitMessages(file, func(message *syntax.ExprStmt, loop syntax.Stmt, counter string) {
		if _, isKnown := messages[message]; isKnown || findUses(message)[counter] == noUse {
			return
		}
		var remainders []*syntax.BinaryExpr
		syntax.Walk(message, func(node syntax.Node) bool {
			remainder, isBinary := node.(*syntax.BinaryExpr)
			if !isBinary || remainder.Op != syntax.PERCENT || !isCounterArithmetic(remainder.X, counter) || findUses(remainder.Y)[counter] != noUse {
				return true
			}
			if len(remainders) == 0 || s.getText(remainder) == s.getText(remainders[0]) {
				remainders = append(remainders, remainder)
			}
			return false
		})
		if len(remainders) == 0 {
			return
		}
		if divisor, err := s.copyExpression(remainders[0].Y); err == nil {
			added := cyclicMessage{loop: loop, remainders: remainders, divisor: divisor}
			for _, remainder := range remainders {
				added.dividends = append(added.dividends, remainder.X)
				remainder.X = &syntax.Ident{NamePos: syntax.Start(remainder.X), Name: dividendName}
			}
			messages[message] = added
		}
	})
	return messages
}

func bindsVariable(node syntax.Node) bool {
	switch node.(type) {
	case *syntax.Comprehension, *syntax.LambdaExpr:
		return true
	}
	return false
}

// addCyclicMessageHooks turns each cyclic message of loop into `<cyclic message>(DIVIDEND, lambda: DIVISOR, lambda <dividend>: PRINT)`.
func (l *loopSite) addCyclicMessageHooks(loop syntax.Stmt, messages map[*syntax.ExprStmt]cyclicMessage) {
	for call, message := range messages {
		if message.loop == loop && !l.mayCallIO { // The search skips no iteration of this loop, so one evaluation suffices.
			for index, remainder := range message.remainders {
				remainder.X = message.dividends[index]
			}
		} else if message.loop == loop {
			position := syntax.Start(call)
			call.X = l.newHookCall(cyclicMessageHook, position, message.dividends[0],
				&syntax.LambdaExpr{Lambda: position, Body: message.divisor},
				&syntax.LambdaExpr{Lambda: position, Params: []syntax.Expr{&syntax.Ident{NamePos: position, Name: dividendName}}, Body: call.X})
		}
	}
}

// cyclicMessageHook evaluates the message for each remainder, which prints nothing under the search. If one raises an error, the
// number of the iteration decides whether the script does.
var cyclicMessageHook = starlark.NewBuiltin("<cyclic message>", func(
	thread *starlark.Thread, _ *starlark.Builtin, arguments starlark.Tuple, _ []starlark.Tuple,
) (starlark.Value, error) {
	var divisor int
	value, err := starlark.Call(thread, arguments[2], nil, nil)
	_, isInteger := arguments[1].(starlark.Int)
	isTotal := isInteger && err == nil && starlark.AsInt(value, &divisor) == nil && divisor > 0 && divisor <= maximumDivisor
	for remainder := 0; isTotal && remainder < divisor; remainder++ {
		_, err = starlark.Call(thread, arguments[3], starlark.Tuple{starlark.MakeInt(remainder)}, nil)
		isTotal = err == nil
	}
	if isTotal {
		return starlark.None, nil
	}
	if _, err := useHook.CallInternal(thread, arguments[:1], nil); err != nil {
		return nil, err
	}
	return starlark.Call(thread, arguments[3], arguments[1:2], nil)
})
