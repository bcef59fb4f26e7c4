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

// ListReachableStatements returns the top-level statements that define functions which node may call without receiving them.
func (s *Script) ListReachableStatements(node syntax.Node) (reachable []syntax.Stmt) {
	// Any statement but a def may store a function under another name.
	pending, definitions := []syntax.Node{node}, map[string][]syntax.Stmt{}
	for _, module := range s.Modules {
		for _, statement := range module.Syntax.Stmts {
			if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition {
				definitions[definition.Name.Name] = append(definitions[definition.Name.Name], statement)
				continue
			}
			pending = append(pending, statement)
			if definesFunction(statement) {
				reachable = append(reachable, statement)
			}
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		visitIdentifiers(pending[0], func(identifier *syntax.Ident) {
			for _, statement := range definitions[identifier.Name] {
				pending, reachable = append(pending, statement), append(reachable, statement)
			}
			delete(definitions, identifier.Name)
		})
	}
	return reachable
}

func definesFunction(statement syntax.Stmt) (hasFunction bool) {
	syntax.Walk(statement, func(node syntax.Node) bool {
		switch node.(type) {
		case *syntax.DefStmt, *syntax.LambdaExpr:
			hasFunction = true
		}
		return true
	})
	return hasFunction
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
