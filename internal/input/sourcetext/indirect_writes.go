package sourcetext

import (
	"maps"
	"slices"
	"sync"

	"go.starlark.net/syntax"
)

// IncludeIndirectWrites returns a script in which a global also depends on each top-level statement that may modify it
// through a function, an alias or an argument. The site prefixes of finding IDs derive from the narrower analysis of s.
func (s *Script) IncludeIndirectWrites() *Script {
	return &Script{main: s.main, files: s.files, indexWriters: sync.OnceValue(func() map[global][]syntax.Stmt {
		writers := s.findWriters()
		for _, f := range s.files {
			s.addIndirectWriters(f, writers)
		}
		return writers
	})}
}

// addIndirectWriters covers only the globals of f, because those of a loaded file are frozen.
func (s *Script) addIndirectWriters(f *file, writers map[global][]syntax.Stmt) {
	mutableNames := map[string][]string{}
	for _, statement := range f.tree.Stmts {
		if !s.hasTopLevelEffect(f, statement) {
			continue
		}
		for _, variable := range listVariables(statement) {
			if _, isKnown := mutableNames[variable]; !isKnown {
				mutableNames[variable] = s.listReachableMutableNames(f, variable)
			}
			for _, name := range mutableNames[variable] {
				key := global{f.name, name}
				writers[key] = append(writers[key], statement)
			}
		}
	}
}

// hasTopLevelEffect reports whether executing statement, at the top level of f, may modify an existing value.
func (s *Script) hasTopLevelEffect(f *file, statement syntax.Stmt) bool {
	if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition {
		return slices.ContainsFunc(definition.Params, func(parameter syntax.Expr) bool { return !s.isPure(f, definition, parameter, nil) })
	}
	return !s.isPure(f, &syntax.DefStmt{Def: syntax.Start(statement)}, statement, nil)
}

// listReachableMutableNames returns the globals of f that variable depends on, and whose values may be mutable.
func (s *Script) listReachableMutableNames(f *file, variable string) []string {
	isReachable := (&Script{main: f.name, files: s.files, indexWriters: s.indexWriters}).findReachableStatements([]string{variable})
	isMutable := map[string]bool{}
	for _, statement := range f.tree.Stmts {
		if isReachable[statement] && mayCreateMutableValue(statement) {
			for _, name := range listWrittenNames(statement) {
				isMutable[name] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isMutable))
}

// mayCreateMutableValue does not look into the body of a function, which runs only in a call.
func mayCreateMutableValue(root syntax.Node) (mayCreate bool) {
	syntax.Walk(root, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.DefStmt:
			mayCreate = mayCreate || slices.ContainsFunc(node.Params, func(parameter syntax.Expr) bool { return mayCreateMutableValue(parameter) })
			return false
		case *syntax.CallExpr, *syntax.ListExpr, *syntax.DictExpr, *syntax.Comprehension:
			mayCreate = true
		}
		return !mayCreate
	})
	return mayCreate
}
