package lazy

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// The results of restart, check and the callbacks of check are ignored. One that may be meant to fail a state is a verdict, and an error
// of the script.

// resultDepthLimit is the nesting from which a list or tuple in a result is a verdict, whatever its elements.
const resultDepthLimit = 4

// verdictDescriptions has the types whose values can be verdicts.
var verdictDescriptions = map[string]string{
	"bool": "False", "string": "a string", "int": "an integer other than 0", "list": "a list that is not empty",
	"tuple": "a tuple that is not empty", "dict": "a dict that is not empty", "set": "a set that is not empty",
}

// describeVerdictValue returns "" if result, which has the type typeName, is no verdict of definition in any state. A restart may return
// the state that it has recovered, which check can then use. A lambda cannot discard the data that it has read.
func describeVerdictValue(definition *resolve.Function, result value, typeName string, isRestart bool) string {
	switch {
	case typeName == "bool":
	case typeName == "string":
		if isRestart && !mayReturnMessage(definition, result) {
			return ""
		}
	case isRestart || definition != nil && definition.Name == "lambda":
		return ""
	}
	return verdictDescriptions[typeName]
}

// mayReturnMessage reports whether a return statement of definition has result as a literal, or formats a literal.
func mayReturnMessage(definition *resolve.Function, result value) (isFound bool) {
	if definition == nil {
		return false
	}
	for _, statement := range definition.Body {
		syntax.Walk(statement, func(node syntax.Node) bool {
			if returned, isReturn := node.(*syntax.ReturnStmt); isReturn {
				isFound = isFound || isMessage(returned.Result, result)
			}
			_, isNested := node.(*syntax.DefStmt)
			return !isNested
		})
	}
	return isFound
}

// isMessage is mayReturnMessage for the expression of one statement, which may be nil.
func isMessage(expression syntax.Expr, result value) bool {
	switch expression := expression.(type) {
	case *syntax.Literal:
		text, isString := result.(starlark.String)
		return isString && expression.Value == string(text)
	case *syntax.ParenExpr:
		return isMessage(expression.X, result)
	case *syntax.CondExpr:
		return isMessage(expression.True, result) || isMessage(expression.False, result)
	case *syntax.CallExpr:
		method, isMethod := expression.Fn.(*syntax.DotExpr)
		return isMethod && method.Name.Name == "format" && beginsWithLiteral(method.X)
	case *syntax.BinaryExpr:
		if expression.Op == syntax.AND || expression.Op == syntax.OR {
			return isMessage(expression.X, result) || isMessage(expression.Y, result)
		}
		return beginsWithLiteral(expression)
	}
	return false
}

// beginsWithLiteral reports whether expression is a string literal, or the leftmost operand of its operators + and % is one.
func beginsWithLiteral(expression syntax.Expr) bool {
	if binary, isBinary := expression.(*syntax.BinaryExpr); isBinary {
		return (binary.Op == syntax.PLUS || binary.Op == syntax.PERCENT) && beginsWithLiteral(binary.X)
	}
	literal, isLiteral := expression.(*syntax.Literal)
	return isLiteral && literal.Token == syntax.STRING
}

// FormatVerdict returns the message for a result of the function name that Program.DescribeVerdict has given description.
func FormatVerdict(name, description string) string {
	return name + " returned " + description + ", but results are ignored; call fail(message) to fail a state"
}

// DescribeVerdict returns "" unless result, which function has returned in the stock interpreter, is a verdict.
func (p *Program) DescribeVerdict(function *starlark.Function, result starlark.Value, isRestart bool) string {
	var isVerdict bool
	switch result.(type) {
	case starlark.Bool:
		isVerdict = result == starlark.False
	case *starlark.List, starlark.Tuple:
		isVerdict = hasInformativeElement(result, 0)
	default:
		isVerdict = bool(result.Truth())
	}
	if !isVerdict {
		return ""
	}
	return describeVerdictValue(p.definitions[function.Position().String()], result, result.Type(), isRestart)
}

// hasInformativeElement reports whether v is, or holds in lists and tuples, a value other than None and True. A comprehension over
// calls of io.expect has none.
func hasInformativeElement(v starlark.Value, depth int) bool {
	switch v.(type) {
	case *starlark.List, starlark.Tuple:
		return depth == resultDepthLimit || slices.ContainsFunc(slices.Collect(starlark.Elements(v.(starlark.Iterable))),
			func(element starlark.Value) bool { return hasInformativeElement(element, depth+1) })
	}
	return v != starlark.None && v != starlark.True
}

// testInformativeElement is hasInformativeElement for a lazy value.
func (e *evaluator) testInformativeElement(v value, depth int) condition {
	var witnesses []condition
	for _, current := range listCases(v) {
		witnesses = append(witnesses, e.testWhere(current.condition, func() condition {
			if isListThunk(current.value) {
				return e.testInformativeElement(current.value.(*thunk).compute(), depth)
			}
			sequence := asSequence(current.value)
			if sequence == nil || depth == resultDepthLimit {
				return newCondition(current.value != starlark.None && current.value != starlark.True)
			}
			var isInformative []condition
			for _, entry := range sequence.entries {
				isInformative = append(isInformative,
					e.testWhere(entry.condition, func() condition { return e.testInformativeElement(entry.value, depth+1) }))
			}
			return e.Or(isInformative...)
		}))
	}
	return e.Or(witnesses...)
}

// recordVerdict adds to Result.IgnoredVerdicts the result of function, which is restart, check or a callback, and returns that result.
func (e *evaluator) recordVerdict(function, result value) value {
	if result == starlark.None {
		return result
	}
	return e.forkOnValue(function, func(function value) value {
		var definition *resolve.Function
		switch function := function.(type) {
		case *starlark.Function:
			definition = e.importFunction(function).definition
		case *closure:
			definition = function.definition
		}
		if definition == nil {
			return result
		}
		for _, current := range listCases(result) {
			typeName := e.getSample(current.value).Type()
			description := describeVerdictValue(definition, current.value, typeName, e.restart != nil)
			if description == "" || current.value == starlark.True {
				continue
			}
			isVerdict := e.testWhere(current.condition, func() condition { return e.testVerdict(current.value, typeName) })
			if e.FailsOnVerdict && (e.restart != nil || e.call.IsSequential) {
				e.position = definition.Pos
				e.failWhere(isVerdict, FormatVerdict(definition.Name, description))
			} else if e.simplifyCondition(isVerdict) != never {
				e.result.IgnoredVerdicts = append(e.result.IgnoredVerdicts, IgnoredVerdict{
					Path: append(slices.Clone(e.path.conditions), isVerdict), Name: definition.Name, Position: definition.Pos,
					Description: description,
				})
			}
		}
		return result
	})
}

// testVerdict returns the condition that result, which is no choice and has a type in verdictDescriptions, is a verdict.
func (e *evaluator) testVerdict(result value, typeName string) condition {
	switch delayed, isThunk := result.(*thunk); {
	case typeName == "bool":
		return e.getTruth(result).Not()
	case typeName == "list" || typeName == "tuple":
		return e.testInformativeElement(result, 0)
	case typeName == "string" && isThunk && delayed.testTruth == nil: // Computing a formatted message may enumerate its operands.
		return always
	}
	return e.getTruth(result)
}
