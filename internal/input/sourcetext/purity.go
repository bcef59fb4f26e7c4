package sourcetext

import (
	"path"
	"slices"

	"go.starlark.net/syntax"
)

// pureFunctions and pureMethods neither modify nor call their receiver or arguments.
var (
	pureFunctions = []string{"abs", "bool", "bytes", "chr", "enumerate", "hash", "int", "len", "list", "ord", "range", "repr", "str", "tuple"}
	pureMethods   = []string{
		"endswith", "find", "format", "get", "index", "items", "join", "keys", "lower", "lstrip", "partition", "removeprefix",
		"removesuffix", "replace", "rfind", "rpartition", "rsplit", "rstrip", "split", "startswith", "strip", "upper", "values",
	}
)

// isPure reports whether evaluating root, a node of definition in f, provably has no side effect.
// callers are the definitions whose analysis is in progress.
func (s *Script) isPure(f *file, definition *syntax.DefStmt, root syntax.Node, callers []*syntax.DefStmt) bool {
	isPure := true
	syntax.Walk(root, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.AssignStmt:
			_, isVariable := node.LHS.(*syntax.Ident)
			isPure = isPure && isVariable && node.Op == syntax.EQ // += modifies a list in place.
		case *syntax.ForStmt:
			_, isElement := node.Vars.(*syntax.IndexExpr)
			isPure = isPure && !isElement
		case *syntax.CallExpr:
			isPure = isPure && s.isPureCallee(f, definition, node.Fn, callers)
		}
		return isPure
	})
	return isPure
}

func (s *Script) isPureCallee(f *file, definition *syntax.DefStmt, callee syntax.Expr, callers []*syntax.DefStmt) bool {
	switch callee := callee.(type) {
	case *syntax.DotExpr:
		return slices.Contains(pureMethods, callee.Name.Name)
	case *syntax.Ident:
		if bindsLocally(f, definition, callee.Name) {
			return false
		}
		owner, function := s.findGlobalFunction(f, callee.Name)
		if function == nil {
			return slices.Contains(pureFunctions, callee.Name) && len(s.indexWriters()[global{f.name, callee.Name}]) == 0
		}
		return !slices.Contains(callers, function) && s.isPure(owner, function, function, append(callers, function))
	}
	return false
}

// bindsLocally reports whether definition, or a function of f that encloses it, has a variable called name.
func bindsLocally(f *file, definition *syntax.DefStmt, name string) (isBound bool) {
	outermost := listEnclosingStatements(f.tree.Stmts, int(definition.Def.Line))[0]
	syntax.Walk(outermost, func(node syntax.Node) bool {
		var targets []syntax.Expr
		switch node := node.(type) {
		case *syntax.DefStmt:
			targets, isBound = node.Params, isBound || node != outermost && node.Name.Name == name
		case *syntax.AssignStmt:
			targets = []syntax.Expr{node.LHS}
		case *syntax.ForStmt:
			targets = []syntax.Expr{node.Vars}
		}
		for _, target := range targets {
			isBound = isBound || slices.Contains(listVariables(target), name)
		}
		return !isBound
	})
	return isBound
}

// findGlobalFunction returns the definition that name refers to at the top level of f, with its file, or nil.
func (s *Script) findGlobalFunction(f *file, name string) (*file, *syntax.DefStmt) {
	for range len(s.files) {
		writers := s.indexWriters()[global{f.name, name}]
		if len(writers) != 1 {
			break
		}
		load, isLoad := writers[0].(*syntax.LoadStmt)
		if !isLoad {
			definition, _ := writers[0].(*syntax.DefStmt)
			return f, definition
		}
		name = listDependencies(global{f.name, name}, load)[0].name
		f = s.files[path.Join(path.Dir(f.name), load.ModuleName())]
		if f == nil {
			break
		}
	}
	return nil, nil
}
