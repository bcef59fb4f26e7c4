package script

import (
	"slices"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/sdk/trace"
)

// listReachableStatements returns the top-level definitions and assignments of name, and of all names that those use.
func (s *Script) listReachableStatements(name string) (reachable []syntax.Stmt) {
	definitions := map[string][]syntax.Stmt{}
	for _, module := range s.Modules {
		for _, statement := range module.Syntax.Stmts {
			addDefinition := func(identifier *syntax.Ident) {
				definitions[identifier.Name] = append(definitions[identifier.Name], statement)
			}
			switch statement := statement.(type) {
			case *syntax.DefStmt:
				addDefinition(statement.Name)
			case *syntax.AssignStmt:
				visitIdentifiers(statement.LHS, addDefinition)
			}
		}
	}
	for pending := []string{name}; len(pending) > 0; pending = pending[1:] {
		for _, statement := range definitions[pending[0]] {
			visitIdentifiers(statement, func(identifier *syntax.Ident) { pending = append(pending, identifier.Name) })
			reachable = append(reachable, statement)
		}
		delete(definitions, pending[0])
	}
	return reachable
}

// MayUseName reports whether the global functionName, or one that it refers to by name, has one of names as an identifier.
func (s *Script) MayUseName(functionName string, names ...string) (isUsed bool) {
	for _, statement := range s.listReachableStatements(functionName) {
		visitIdentifiers(statement, func(identifier *syntax.Ident) { isUsed = isUsed || slices.Contains(names, identifier.Name) })
	}
	return isUsed
}

// MayParseFiles reports whether the main file of source has a check that reads files, and parses or hashes what it reads.
// It runs nothing of the script.
func MayParseFiles(source trace.Workload) bool {
	tree, err := new(syntax.FileOptions).Parse(source.Main, strings.TrimPrefix(string(source.Files[source.Main]), "\uFEFF"), 0)
	parsed := &Script{Modules: []Module{{Syntax: tree}}}
	return err == nil && parsed.MayUseName(CheckName, "read_file") &&
		parsed.MayUseName(CheckName, "decode", "split", "splitlines", "sha256", "crc32c")
}

// FindWhileLoop returns the position of the innermost while statement around position, which is invalid if there is none.
func (s *Script) FindWhileLoop(position syntax.Position) (found syntax.Position) {
	for _, module := range s.Modules {
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			loop, isLoop := node.(*syntax.WhileStmt)
			if isLoop && loop.While.Line <= position.Line && position.Line <= syntax.End(loop).Line {
				found = loop.While
			}
			return module.Syntax.Path == position.Filename()
		})
	}
	return found
}
