package script

import (
	"slices"
	"sync"

	"go.starlark.net/syntax"
)

// changeMethods are the methods of io that change or sync files, and return nothing.
var changeMethods = []string{"close", "fsync", "fsync_dir", "mkdir", "rename", "rmdir", "truncate", "unlink", "write"}

// OmitFileChanges returns s without the statements that do nothing but change or sync files. What remains has each
// read, each call of fail and their conditions.
func (s *Script) OmitFileChanges() *Script {
	result := &Script{main: s.main, files: map[string]*file{}}
	result.indexWriters = sync.OnceValue(result.findWriters)
	for name, f := range s.files {
		result.files[name] = &file{name, &syntax.File{Stmts: s.filterBlock(f, f.tree.Stmts)}, f.lines}
	}
	return result
}

// filterBlock returns a copy of block without its file changes. A final pass statement preserves its span.
func (s *Script) filterBlock(f *file, block []syntax.Stmt) (filtered []syntax.Stmt) {
	if len(block) == 0 {
		return nil
	}
	for _, statement := range block {
		if s.isFileChange(f, statement) {
			continue
		}
		switch original := statement.(type) {
		case *syntax.DefStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(f, original.Body), &copied
		case *syntax.ForStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(f, original.Body), &copied
		case *syntax.WhileStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(f, original.Body), &copied
		case *syntax.IfStmt:
			copied := *original
			copied.True, copied.False, statement = s.filterBlock(f, original.True), s.filterBlock(f, original.False), &copied
		}
		filtered = append(filtered, statement)
	}
	return append(filtered, &syntax.BranchStmt{Token: syntax.PASS, TokenPos: syntax.End(block[len(block)-1])})
}

// listMethodOperands returns the receiver and the arguments of expression if it calls one of methodNames, or nil.
func listMethodOperands(expression syntax.Expr, methodNames ...string) []syntax.Expr {
	if call, isCall := expression.(*syntax.CallExpr); isCall {
		if method, isMethod := call.Fn.(*syntax.DotExpr); isMethod && slices.Contains(methodNames, method.Name.Name) {
			return append([]syntax.Expr{method.X}, call.Args...)
		}
	}
	return nil
}

// isFileChange reports whether statement is a call of one of changeMethods, or a branch or loop with only such calls,
// and has no other side effect.
func (s *Script) isFileChange(f *file, statement syntax.Stmt) bool {
	var operands []syntax.Expr
	switch statement := statement.(type) {
	case *syntax.ExprStmt:
		operands = listMethodOperands(statement.X, changeMethods...)
		// A tested fix may open the file that it syncs.
		if len(listMethodOperands(statement.X, "fsync")) == 2 && listMethodOperands(operands[1], "open") != nil {
			operands = append(operands[:1], listMethodOperands(operands[1], "open")...)
		}
	case *syntax.IfStmt:
		operands = []syntax.Expr{statement.Cond}
	case *syntax.ForStmt:
		operands = []syntax.Expr{statement.X}
	}
	isImpure := func(operand syntax.Expr) bool {
		return !s.isPure(f, &syntax.DefStmt{Def: syntax.Start(statement)}, operand, nil)
	}
	hasOtherEffect := func(inner syntax.Stmt) bool { return !s.isFileChange(f, inner) }
	return len(operands) > 0 && !slices.ContainsFunc(operands, isImpure) && !slices.ContainsFunc(slices.Concat(listBlocks(statement)...), hasOtherEffect)
}
