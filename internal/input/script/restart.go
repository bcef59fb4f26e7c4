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
	tree, err := new(syntax.FileOptions).Parse(source.Main, strings.TrimPrefix(string(source.Files[source.Main]), "\uFEFF"), 0)
	if err != nil {
		return false, false
	}
	for _, statement := range tree.Stmts {
		if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition && definition.Name.Name == RestartName {
			return true, len(definition.Params) > 1 || len(definition.Body) <= 2 && isRangeLoop(definition.Body[len(definition.Body)-1])
		}
	}
	return false, false
}

func isRangeLoop(statement syntax.Stmt) (hasRange bool) {
	if loop, isLoop := statement.(*syntax.ForStmt); isLoop {
		visitIdentifiers(loop.X, func(identifier *syntax.Ident) { hasRange = hasRange || identifier.Name == "range" })
	}
	return hasRange
}
