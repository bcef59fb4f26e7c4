package workload

import (
	"cmp"
	"slices"

	"go.starlark.net/syntax"
)

// An observer is an expression without side effects through which a script uses all that it uses of a result. This file
// rewrites `OBSERVER[OPERAND]` as `<observe>(OPERAND, lambda <result>: OBSERVER[<result>])`, so that observeHook can
// evaluate it on other results too. OPERAND is an observable call, or a variable that only holds the result of one.

// findObservableCall returns the call of io in a listing, which may be filtered, its length or an attempted mkdir.
// Otherwise it returns nil.
func findObservableCall(expression syntax.Expr) *syntax.CallExpr {
	call, _ := expression.(*syntax.CallExpr)
	switch name := getCalleeName(expression); {
	case name == ".attempt" && len(call.Args) > 0 && getMethodName(call.Args[0]) == "mkdir":
		return call
	case name == "len" && len(call.Args) == 1:
		expression = call.Args[0]
	}
	if listing := cmp.Or(getFilteredListing(expression), expression); getCalleeName(listing) == ".list_dir" {
		return listing.(*syntax.CallExpr)
	}
	return nil
}

func getMethodName(expression syntax.Expr) string {
	if method, isMethod := expression.(*syntax.DotExpr); isMethod {
		return method.Name.Name
	}
	return ""
}

var pureCallees = []string{
	"all", "any", "int", "len", "max", "min", "range", "str",
	".endswith", ".format", ".isdigit", ".partition", ".removeprefix", ".removesuffix", ".split", ".startswith",
}

// isPure reports whether root calls only pureCallees and otherCallees.
func isPure(root syntax.Node, otherCallees ...string) bool {
	return !containsNode(root, func(node syntax.Node) bool {
		if keyword, isBinary := node.(*syntax.BinaryExpr); isBinary && keyword.Op == syntax.EQ {
			return isVariable(keyword.X, "key") // max and min call that argument.
		}
		name := getCalleeName(node)
		return name != "" && !slices.Contains(pureCallees, name) && !slices.Contains(otherCallees, name)
	})
}

func newCall(position syntax.Position, function syntax.Expr, arguments ...syntax.Expr) syntax.Expr {
	return &syntax.CallExpr{Fn: function, Lparen: position, Args: arguments, Rparen: position}
}

func newNegation(operand syntax.Expr) syntax.Expr {
	return &syntax.UnaryExpr{OpPos: syntax.Start(operand), Op: syntax.NOT, X: operand}
}

// findOperand returns the observable call that root always evaluates, if the rest of root is pure, and otherwise nil.
func findOperand(root *syntax.Expr) *syntax.Expr {
	if findObservableCall(*root) != nil {
		return root
	}
	switch node := (*root).(type) {
	case *syntax.ParenExpr:
		return findOperand(&node.X)
	case *syntax.UnaryExpr:
		return findOperand(&node.X)
	case *syntax.BinaryExpr:
		if isPure(node.Y) {
			return findOperand(&node.X)
		}
		// The rewrite evaluates the operand before node.X, so its arguments must change nothing, and a mkdir must follow no error.
		if operand := findOperand(&node.Y); operand != nil && node.Op != syntax.AND && node.Op != syntax.OR && isPure(node.X) &&
			isPure(*operand, ".list_dir", ".attempt", filterHook.Name()) && (getCalleeName(*operand) != ".attempt" || isConstant(node.X)) {
			return operand
		}
	}
	return nil
}

func isConstant(expression syntax.Expr) bool {
	_, isLiteral := expression.(*syntax.Literal)
	return isLiteral || isVariable(expression, "None")
}

// newObserverCall returns a call of observeHook, which has the position of call.
func newObserverCall(call *syntax.CallExpr, operand syntax.Expr, parameter string, body syntax.Expr) syntax.Expr {
	position := call.Lparen
	observer := &syntax.LambdaExpr{
		Lambda: position, Params: []syntax.Expr{&syntax.Ident{NamePos: position, Name: parameter}}, Body: body,
	}
	return newCall(position, &syntax.Ident{NamePos: position, Name: observeHook.Name()}, operand, observer)
}

func wrapObserver(root *syntax.Expr) {
	if slot := findOperand(root); slot != nil && slot != root {
		const parameter = "<result>"
		operand := *slot
		*slot = &syntax.Ident{NamePos: syntax.Start(operand), Name: parameter}
		*root = newObserverCall(findObservableCall(operand), operand, parameter, *root)
	}
}

func convertToBool(condition syntax.Expr) syntax.Expr { return newNegation(newNegation(condition)) }

func wrapCondition(condition *syntax.Expr) {
	if findOperand(condition) != nil {
		*condition = convertToBool(*condition)
		wrapObserver(condition)
	}
}

// countMentions ignores the arguments of messages.
func countMentions(root syntax.Node, name string) (count int) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if variable, isName := node.(*syntax.Ident); isName && variable.Name == name {
			count++
		}
		return !isMessage(node)
	})
	return count
}

// wrapVariableObservers rewrites the condition of each `NAME = CALL; if CONDITION` in block, if function has no other
// use of NAME.
func wrapVariableObservers(function *syntax.DefStmt, block []syntax.Stmt) {
	for index, statement := range block {
		_, blocks := listBlocks(statement)
		for _, inner := range blocks {
			wrapVariableObservers(function, *inner)
		}
		assignment, isAssignment := block[max(0, index-1)].(*syntax.AssignStmt)
		branch, isBranch := statement.(*syntax.IfStmt)
		if !isAssignment || !isBranch || assignment.Op != syntax.EQ || !isPure(branch.Cond) {
			continue
		}
		target, isName := assignment.LHS.(*syntax.Ident)
		if call := findObservableCall(assignment.RHS); isName && call != nil &&
			(getCalleeName(call) != ".attempt" || findUses(function)[typePrefix+target.Name] == noUse) && // It is None or a string.
			countMentions(function, target.Name) == 1+countMentions(branch.Cond, target.Name) {
			branch.Cond = newObserverCall(call, new(*target), target.Name, convertToBool(branch.Cond))
		}
	}
}

// wrapObservers rewrites all observers of file.
func wrapObservers(file *syntax.File) {
	syntax.Walk(file, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.DefStmt:
			wrapVariableObservers(node, node.Body)
		case *syntax.ExprStmt:
			if call := findObservableCall(node.X); call != nil {
				node.X = newObserverCall(call, node.X, "_", newIntegerLiteral(call.Lparen, 0))
			}
		case *syntax.AssignStmt:
			wrapObserver(&node.RHS)
		case *syntax.ReturnStmt:
			wrapObserver(&node.Result)
		case *syntax.IfStmt:
			wrapCondition(&node.Cond)
		case *syntax.CondExpr:
			wrapObserver(&node.Cond)
		case *syntax.IfClause:
			wrapObserver(&node.Cond)
		case *syntax.Comprehension:
			wrapObserver(&node.Body)
		case *syntax.BinaryExpr:
			wrapObserver(&node.X)
			wrapObserver(&node.Y)
		}
		return true
	})
}
