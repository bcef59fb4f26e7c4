package check

import (
	"context"
	"maps"
	"slices"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// A check that is one loop over ranks, without a variable that one iteration passes to the next, equals a call of io.for_each.
// It runs as one, so that its iterations spread over workers and do not burden each other's conditions.
// A check that is one call of io.for_each is divided too, because keys spread more evenly than spawned tasks.

const (
	// loopTaskLimit bounds the tasks into which a loop is divided.
	loopTaskLimit = 256
	// These names are not identifiers, and so hide nothing of the script.
	loopFunctionName, loopItemsName = "loop of check", "items of the loop"
)

// loopTasks is a check that has been divided.
type loopTasks struct {
	// module defines function, which takes io and some items, and runs the loop on those.
	module    script.Module
	function  *starlark.Function
	items     []starlark.Tuple
	isForEach bool
}

// divideLoop returns nil unless the check of loaded is a loop with independent iterations over constant, immutable items.
func divideLoop(loaded *script.Script) *loopTasks {
	tree, definition := copyCheck(loaded, isIndependentLoop)
	return divideCopy(loaded, tree, definition)
}

// divideCopy is divideLoop for a result of copyFunction.
func divideCopy(loaded *script.Script, tree *syntax.File, definition *syntax.DefStmt) *loopTasks {
	if tree == nil {
		return nil
	}
	iterable, loop := findIterable(definition)
	position := syntax.Start(*iterable)
	newItems := func() *syntax.Ident { return &syntax.Ident{NamePos: position, Name: loopItemsName} }
	tree.Stmts = []syntax.Stmt{&syntax.AssignStmt{OpPos: position, Op: syntax.EQ, LHS: newItems(), RHS: *iterable}, definition}
	definition.Params, *iterable = append(definition.Params, newItems()), newItems()
	globals := runCopy(loaded, tree)
	sequence, isSequence := globals[loopItemsName].(starlark.Sequence)
	if !isSequence || sequence.Len() < 2 || sequence.Len() > stepLimit/loopTaskLimit {
		return nil
	}
	items := starlark.Tuple(slices.Collect(starlark.Elements(sequence)))
	if _, err := items.Hash(); err != nil || validatePlainData(items, nestingLimit) != nil {
		return nil
	}
	return &loopTasks{
		script.Module{Syntax: tree, Globals: globals}, globals[definition.Name.Name].(*starlark.Function),
		slices.Collect(slices.Chunk(items, (len(items)-1)/loopTaskLimit+1)), loop == nil,
	}
}

// copyCheck returns an unresolved copy of the main file of loaded, in which check is named loopFunctionName. It returns nil unless
// isEligible accepts the resolved original of check.
func copyCheck(loaded *script.Script, isEligible func(*syntax.DefStmt) bool) (tree *syntax.File, check *syntax.DefStmt) {
	if tree, check = copyFunction(loaded, script.CheckName, isEligible); tree != nil {
		check.Name.Name = loopFunctionName
	}
	return tree, check
}

// findDefinition returns the resolved statement that defines the function name, and its index in the main file of loaded, or nil.
func findDefinition(loaded *script.Script, name string) (int, *syntax.DefStmt) {
	function := loaded.GetFunction(name)
	for index, statement := range loaded.Modules[len(loaded.Modules)-1].Syntax.Stmts {
		definition, isDefinition := statement.(*syntax.DefStmt)
		if function != nil && isDefinition && definition.Def.String() == function.Position().String() {
			return index, definition
		}
	}
	return 0, nil
}

// copyFunction is copyCheck for any function, which keeps its name.
func copyFunction(loaded *script.Script, name string, isEligible func(*syntax.DefStmt) bool) (*syntax.File, *syntax.DefStmt) {
	index, original := findDefinition(loaded, name)
	if original == nil || !isEligible(original) {
		return nil, nil
	}
	main := loaded.Modules[len(loaded.Modules)-1]
	// A syntax tree can be resolved only once.
	tree, err := main.Syntax.Options.Parse(main.Syntax.Path, strings.TrimPrefix(string(loaded.Source.Files[main.Syntax.Path]), "\uFEFF"), 0)
	if err != nil {
		return nil, nil
	}
	definition := tree.Stmts[index].(*syntax.DefStmt)
	definition.Def.Col++ // The position identifies a function.
	return tree, definition
}

// runCopy runs the top level of a result of copyCheck, and returns its frozen globals, or nil after an error.
func runCopy(loaded *script.Script, tree *syntax.File) starlark.StringDict {
	predeclared := maps.Clone(loaded.GetFunction(script.CheckName).Module().Predeclared())
	maps.Copy(predeclared, loaded.Modules[len(loaded.Modules)-1].Globals)
	predeclared[listFunctionName] = starlark.Universe["list"]
	program, err := script.CompileFile(tree, predeclared)
	if err != nil {
		return nil
	}
	thread, release := script.NewThread(context.Background(), loopFunctionName)
	defer release()
	thread.Print = func(*starlark.Thread, string) {}
	thread.SetMaxExecutionSteps(stepLimit / loopTaskLimit)
	globals, err := program.Init(thread, predeclared)
	if err != nil {
		return nil
	}
	globals.Freeze()
	return globals
}

// findIterable returns the items of the last statement of definition, if that is loop or a call of for_each with a named function.
func findIterable(definition *syntax.DefStmt) (iterable *syntax.Expr, loop *syntax.ForStmt) {
	switch last := definition.Body[len(definition.Body)-1].(type) {
	case *syntax.ForStmt:
		return &last.X, last
	case *syntax.ExprStmt:
		call, isCall := last.X.(*syntax.CallExpr)
		if !isCall || len(call.Args) != 2 {
			return nil, nil
		}
		method, isMethod := call.Fn.(*syntax.DotExpr)
		if _, isNamed := call.Args[1].(*syntax.Ident); isNamed && isMethod && method.Name.Name == "for_each" {
			if _, isVariable := method.X.(*syntax.Ident); isVariable {
				return &call.Args[0], nil
			}
		}
	}
	return nil, nil
}

// isIndependentLoop reports whether definition, which is resolved, has one parameter, and a body of one loop that runs to its
// end and in which each iteration reads only the local variables that it has assigned itself.
func isIndependentLoop(definition *syntax.DefStmt) bool {
	return isIndependentLoopOver(definition, false)
}

// isIndependentLoopOver is isIndependentLoop. With mayReadItems, the items may depend on the parameter.
func isIndependentLoopOver(definition *syntax.DefStmt, mayReadItems bool) bool {
	statementCount := len(definition.Body)
	if comment, isExpression := definition.Body[0].(*syntax.ExprStmt); isExpression {
		if _, isLiteral := comment.X.(*syntax.Literal); isLiteral {
			statementCount--
		}
	}
	iterable, loop := findIterable(definition)
	if iterable == nil || statementCount != 1 || len(definition.Params) != 1 {
		return false
	}
	parameter, isPlain := definition.Params[0].(*syntax.Ident)
	if !isPlain {
		return false
	}
	a := &assignmentAnalysis{parameter: parameter.Name, isIndependent: true}
	a.visitExpression(*iterable, map[string]bool{parameter.Name: mayReadItems})
	if assigned := (map[string]bool{parameter.Name: true}); loop != nil {
		a.visitTarget(loop.Vars, assigned)
		a.visitBlock(loop.Body, assigned, false)
	}
	return a.isIndependent
}

// assignmentAnalysis clears isIndependent unless each local variable is assigned on every path to a read of it.
type assignmentAnalysis struct {
	parameter     string
	isIndependent bool
}

func (a *assignmentAnalysis) visitExpression(expression syntax.Expr, assigned map[string]bool) {
	isInner := map[*syntax.Ident]bool{}
	var reads []*resolve.Binding
	syntax.Walk(expression, func(node syntax.Node) bool {
		if identifier, isIdentifier := node.(*syntax.Ident); isIdentifier {
			binding, _ := identifier.Binding.(*resolve.Binding)
			isInner[identifier], reads = true, append(reads, binding)
		}
		return true
	})
	for _, binding := range reads {
		isLocal := binding != nil && (binding.Scope == resolve.Local || binding.Scope == resolve.Cell || binding.Scope == resolve.Free)
		// A variable that is first bound inside an expression belongs to a comprehension or a lambda.
		a.isIndependent = a.isIndependent && (!isLocal || isInner[binding.First] || assigned[binding.First.Name])
	}
}

func (a *assignmentAnalysis) visitTarget(target syntax.Expr, assigned map[string]bool) {
	var elements []syntax.Expr
	switch target := target.(type) {
	case *syntax.Ident:
		a.isIndependent, assigned[target.Name] = a.isIndependent && target.Name != a.parameter, true
	case *syntax.ParenExpr:
		elements = []syntax.Expr{target.X}
	case *syntax.TupleExpr:
		elements = target.List
	case *syntax.ListExpr:
		elements = target.List
	default:
		a.visitExpression(target, assigned)
	}
	for _, element := range elements {
		a.visitTarget(element, assigned)
	}
}

// visitBlock adds to assigned the variables that statements assign on every path. isNested means that break ends an inner loop.
func (a *assignmentAnalysis) visitBlock(statements []syntax.Stmt, assigned map[string]bool, isNested bool) {
	for _, statement := range statements {
		switch statement := statement.(type) {
		case *syntax.ExprStmt:
			a.visitExpression(statement.X, assigned)
		case *syntax.AssignStmt:
			a.visitExpression(statement.RHS, assigned)
			assignedCount := len(assigned)
			a.visitTarget(statement.LHS, assigned)
			a.isIndependent = a.isIndependent && (statement.Op == syntax.EQ || len(assigned) == assignedCount)
		case *syntax.IfStmt:
			a.visitExpression(statement.Cond, assigned)
			ifTrue, ifFalse := maps.Clone(assigned), maps.Clone(assigned)
			a.visitBlock(statement.True, ifTrue, isNested)
			a.visitBlock(statement.False, ifFalse, isNested)
			maps.DeleteFunc(ifTrue, func(name string, _ bool) bool { return !ifFalse[name] })
			maps.Copy(assigned, ifTrue)
		case *syntax.ForStmt:
			a.visitExpression(statement.X, assigned)
			inner := maps.Clone(assigned)
			a.visitTarget(statement.Vars, inner)
			a.visitBlock(statement.Body, inner, true)
		case *syntax.WhileStmt:
			a.visitExpression(statement.Cond, assigned)
			a.visitBlock(statement.Body, maps.Clone(assigned), true)
		case *syntax.BranchStmt:
			a.isIndependent = a.isIndependent && (isNested || statement.Token != syntax.BREAK)
		default:
			a.isIndependent = false
		}
	}
}
