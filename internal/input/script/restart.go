package script

import (
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

// RestartName is the name of the function that runs after recovery and before check, and may write.
const RestartName = "restart"

// DescribeRestart reports whether the main file of source defines a restart, and whether that takes the rank or ends
// with a loop over a range. It runs nothing of the script.
func DescribeRestart(source trace.Workload) (isDefined, mayRunByRank bool) {
	definition := ParseRestart(source)
	if definition == nil {
		return false, false
	}
	return true, len(definition.Params) > 1 || len(definition.Body) <= 2 && isRangeLoop(definition.Body[len(definition.Body)-1])
}

// ParseRestart returns the unresolved definition of restart in the main file of source, or nil.
func ParseRestart(source trace.Workload) *syntax.DefStmt {
	tree, err := new(syntax.FileOptions).Parse(source.Main, strings.TrimPrefix(string(source.Files[source.Main]), "\uFEFF"), 0)
	if err != nil {
		return nil
	}
	for _, statement := range tree.Stmts {
		if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition && definition.Name.Name == RestartName {
			return definition
		}
	}
	return nil
}

// FindListingLoop returns the last statement of definition, which may be nil, if that is "for name in io.list_dir(constant)".
// Only a docstring or one other statement may precede it.
func FindListingLoop(definition *syntax.DefStmt) *syntax.ForStmt {
	if definition == nil || len(definition.Params) != 1 || len(definition.Body) > 2 {
		return nil
	}
	loop, isLoop := definition.Body[len(definition.Body)-1].(*syntax.ForStmt)
	if !isLoop {
		return nil
	}
	call, isCall := loop.X.(*syntax.CallExpr)
	if !isCall || len(call.Args) != 1 {
		return nil
	}
	method, isMethod := call.Fn.(*syntax.DotExpr)
	if !isMethod || method.Name.Name != "list_dir" {
		return nil
	}
	module, isVariable := method.X.(*syntax.Ident)
	parameter, isPlain := definition.Params[0].(*syntax.Ident)
	_, isName := call.Args[0].(*syntax.Ident)
	if _, isLiteral := call.Args[0].(*syntax.Literal); !isVariable || !isPlain || module.Name != parameter.Name || !isName && !isLiteral {
		return nil
	}
	return loop
}

func isRangeLoop(statement syntax.Stmt) (hasRange bool) {
	if loop, isLoop := statement.(*syntax.ForStmt); isLoop {
		visitIdentifiers(loop.X, func(identifier *syntax.Ident) { hasRange = hasRange || identifier.Name == "range" })
	}
	return hasRange
}
