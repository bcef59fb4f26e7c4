package script

import (
	"slices"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

// MayRestartByRank reports whether the main file of source defines a restart that takes the rank. It runs nothing of the script.
func MayRestartByRank(source trace.Workload) bool {
	tree, err := new(syntax.FileOptions).Parse(source.Main, strings.TrimPrefix(string(source.Files[source.Main]), "\uFEFF"), 0)
	return err == nil && slices.ContainsFunc(tree.Stmts, func(statement syntax.Stmt) bool {
		definition, isDefinition := statement.(*syntax.DefStmt)
		return isDefinition && definition.Name.Name == "restart" && len(definition.Params) > 1
	})
}
