package check

import (
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

var (
	// mutatingNames are the methods that change a list, a dict or a set.
	mutatingNames = []string{"add", "append", "clear", "discard", "extend", "insert", "pop", "popitem", "remove", "setdefault", "update"}
	// loopMethodNames are the methods of io that call their second argument.
	loopMethodNames = []string{"for_each", "for_each_name"}
	// constructorNames are the built-in functions whose result is new or immutable.
	constructorNames = []string{"bytes", "dict", "int", "len", "list", "reversed", "set", "sorted", "str"}
)

// mayMutateOuterValue reports whether statement, apart from the functions that it calls, may change a container that it has not created.
func mayMutateOuterValue(statement syntax.Stmt) (mayMutate bool) {
	isOwned := findBindings(statement)
	visitMutated := func(container syntax.Expr) {
		variable, isVariable := container.(*syntax.Ident)
		mayMutate = mayMutate || !isVariable || !isOwned[variable.Name]
	}
	visitTarget := func(target syntax.Node) bool {
		if element, isElement := target.(*syntax.IndexExpr); isElement {
			visitMutated(element.X)
			return false
		}
		return true
	}
	syntax.Walk(statement, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.Ident:
			mayMutate = mayMutate || node.Name == "getattr"
		case *syntax.CallExpr:
			mayMutate = mayMutate || !isDirectCall(node)
		case *syntax.DotExpr:
			if slices.Contains(mutatingNames, node.Name.Name) {
				visitMutated(node.X)
			}
		case *syntax.AssignStmt:
			_, isLiteral := node.RHS.(*syntax.Literal)
			if syntax.Walk(node.LHS, visitTarget); !isLiteral && (node.Op == syntax.PLUS_EQ || node.Op == syntax.PIPE_EQ) {
				visitMutated(node.LHS)
			}
		case *syntax.ForStmt:
			syntax.Walk(node.Vars, visitTarget)
		case *syntax.ForClause:
			syntax.Walk(node.Vars, visitTarget)
		}
		return true
	})
	return mayMutate
}

// isDirectCall reports whether call names its function, and each function that this calls back. A variable may hold a closure or a
// bound method.
func isDirectCall(call *syntax.CallExpr) bool {
	method, isMethod := call.Fn.(*syntax.DotExpr)
	isLoop := isMethod && slices.Contains(loopMethodNames, method.Name.Name)
	hasCallback := isLoop || isBuiltin(call.Fn, "sorted")
	return isNamedFunction(call.Fn) && !slices.ContainsFunc(call.Args, func(argument syntax.Expr) bool {
		if unpacked, isUnary := argument.(*syntax.UnaryExpr); isUnary {
			return unpacked.Op == syntax.STARSTAR || unpacked.Op == syntax.STAR && hasCallback
		}
		keyword, isBinary := argument.(*syntax.BinaryExpr)
		if isBinary && keyword.Op == syntax.EQ {
			name := keyword.X.(*syntax.Ident).Name
			return (name == "key" || isLoop && name == "function") && !isNamedFunction(keyword.Y)
		}
		return hasCallback && argument != call.Args[0] && !isNamedFunction(argument)
	})
}

func isNamedFunction(expression syntax.Expr) bool {
	switch expression := expression.(type) {
	case *syntax.DotExpr, *syntax.LambdaExpr:
		return true
	case *syntax.Ident:
		scope := expression.Binding.(*resolve.Binding).Scope
		return scope == resolve.Global || scope == resolve.Predeclared || scope == resolve.Universal
	}
	return false
}

func isBuiltin(expression syntax.Expr, names ...string) bool {
	name, isName := expression.(*syntax.Ident)
	return isName && name.Binding.(*resolve.Binding).Scope >= resolve.Predeclared && slices.Contains(names, name.Name)
}

// renamesBuiltin reports whether a global of module is a built-in function, which the analysis would not recognize.
func renamesBuiltin(module script.Module) bool {
	for _, value := range module.Globals {
		if _, isBuiltin := value.(*starlark.Builtin); isBuiltin {
			return true
		}
	}
	return false
}

// findBindings returns the names that statement assigns or has as parameters. The value is true if it assigns only new values.
func findBindings(statement syntax.Stmt) map[string]bool {
	isOwned := map[string]bool{}
	bindTarget := func(target syntax.Expr, isNew bool) {
		syntax.Walk(target, func(node syntax.Node) bool {
			if variable, isVariable := node.(*syntax.Ident); isVariable {
				wasOwned, isKnown := isOwned[variable.Name]
				isOwned[variable.Name] = isNew && node == target && (wasOwned || !isKnown)
			}
			_, isElement := node.(*syntax.IndexExpr)
			return !isElement
		})
	}
	syntax.Walk(statement, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.AssignStmt:
			// An augmented assignment keeps the value, or makes a new one. Before any other, it changes an outer variable.
			variable, isVariable := node.LHS.(*syntax.Ident)
			isKept := node.Op != syntax.EQ && isVariable && isOwned[variable.Name]
			bindTarget(node.LHS, isKept || node.Op == syntax.EQ && isNewValue(node.RHS))
		case *syntax.ForStmt:
			bindTarget(node.Vars, false)
		case *syntax.ForClause:
			bindTarget(node.Vars, false)
		case *syntax.DefStmt:
			bindTarget(&syntax.TupleExpr{List: node.Params}, false)
		case *syntax.LambdaExpr:
			bindTarget(&syntax.TupleExpr{List: node.Params}, false)
		}
		return true
	})
	return isOwned
}

// isNewValue reports whether the result of expression is immutable, or a container that nothing else refers to.
func isNewValue(expression syntax.Expr) bool {
	switch expression := expression.(type) {
	case *syntax.Literal, *syntax.ListExpr, *syntax.DictExpr, *syntax.Comprehension, *syntax.UnaryExpr, *syntax.SliceExpr:
		return true
	case *syntax.BinaryExpr:
		return expression.Op != syntax.AND && expression.Op != syntax.OR
	case *syntax.CallExpr:
		return isBuiltin(expression.Fn, constructorNames...)
	}
	return false
}
