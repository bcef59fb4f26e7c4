package sourcetext

import (
	"fmt"
	"slices"

	"go.starlark.net/syntax"
)

// listAmbiguousBindings returns a sorted line for each name that the reachable statements bind, with its file and its definition
// or the global that it loads. It returns none if each name has one origin, because the statements then determine the bindings.
func (s *Script) listAmbiguousBindings(isReachable map[syntax.Stmt]bool, omitsDocumentation bool) (lines []string) {
	origins, isAmbiguous := map[string]global{}, false
	for bound, statements := range s.indexWriters() {
		for _, statement := range statements {
			if _, isExpression := statement.(*syntax.ExprStmt); isExpression || !isReachable[statement] {
				continue
			}
			origin, definition := bound, ""
			if _, isLoad := statement.(*syntax.LoadStmt); isLoad {
				origin = listDependencies(bound, statement)[0]
				definition = fmt.Sprint(origin)
			} else {
				definition = formatSyntaxTree(statement, omitsDocumentation, false)
			}
			if known, isKnown := origins[bound.name]; isKnown && known != origin {
				isAmbiguous = true
			}
			origins[bound.name] = origin
			fileName := bound.fileName
			if fileName == s.main {
				fileName = "" // An unchanged script may have a new name.
			}
			lines = append(lines, fmt.Sprintf("%q %s = %s", fileName, bound.name, definition))
		}
	}
	if !isAmbiguous {
		return nil
	}
	slices.Sort(lines)
	return lines
}
