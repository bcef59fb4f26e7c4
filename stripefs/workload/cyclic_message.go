package workload

import (
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// A cyclic message is a print with `COUNTER % DIVISOR` in a loop, such as that of a spinner. That is no use of COUNTER, unless the
// message raises an error for some remainder.

// dividendName replaces the counter in a cyclic message. No script can use that name.
const dividendName = "<dividend>"

// maximumDivisor limits the evaluations of a cyclic message in each iteration.
const maximumDivisor = 256

type cyclicMessage struct {
	counter string
	// divisor is a copy, which does not depend on counter.
	divisor syntax.Expr
}

// hideRemainders replaces the counter by dividendName in the remainders of each cyclic message that have its first divisor.
func (s sourceText) hideRemainders(file *syntax.File) map[*syntax.ExprStmt]cyclicMessage {
	messages := map[*syntax.ExprStmt]cyclicMessage{}
	visitCountedStatements(file, func(statement syntax.Stmt, counter string) {
		message, isExpression := statement.(*syntax.ExprStmt)
		if !isExpression || getCalleeName(message.X) != "print" || hasOtherCall(message.X) || findUses(message)[counter] == noUse ||
			containsNode(message, bindsVariable) {
			return
		}
		var divisorText string
		syntax.Walk(message, func(node syntax.Node) bool {
			remainder, isBinary := node.(*syntax.BinaryExpr)
			if !isBinary || remainder.Op != syntax.PERCENT || !isVariable(remainder.X, counter) || findUses(remainder.Y)[counter] != noUse {
				return true
			}
			if divisor, err := s.copyExpression(remainder.Y); err == nil && (divisorText == "" || divisorText == s.getText(remainder.Y)) {
				messages[message], divisorText = cyclicMessage{counter, divisor}, s.getText(remainder.Y)
				remainder.X = &syntax.Ident{NamePos: syntax.Start(remainder.X), Name: dividendName}
			}
			return false
		})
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

// addCyclicMessageHooks turns each cyclic message in body into `<cyclic message>(COUNTER, lambda: DIVISOR, lambda <dividend>: PRINT)`.
func (l *loopSite) addCyclicMessageHooks(body []syntax.Stmt, messages map[*syntax.ExprStmt]cyclicMessage) {
	for _, statement := range listStatements(body) {
		call, _ := statement.(*syntax.ExprStmt)
		message, isCyclic := messages[call]
		if isCyclic && !l.mayCallIO { // The search skips no iteration of this loop, so one evaluation suffices.
			syntax.Walk(call, func(node syntax.Node) bool {
				if variable, isName := node.(*syntax.Ident); isName && variable.Name == dividendName {
					variable.Name = message.counter
				}
				return true
			})
		} else if isCyclic {
			position := syntax.Start(call)
			call.X = l.newHookCall(cyclicMessageHook, position, &syntax.Ident{NamePos: position, Name: message.counter},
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
