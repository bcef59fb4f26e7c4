package sourcetext

import (
	"slices"
	"sync"

	"go.starlark.net/syntax"
)

// changeMethods are the methods of io that change or sync files, and return nothing.
var changeMethods = []string{"close", "fsync", "fsync_dir", "mkdir", "rename", "rmdir", "syncfs", "truncate", "unlink", "write"}

// OmitFileChanges returns s without the statements that do nothing but change or sync files. What remains has each
// read, each call of fail and their conditions.
func (s *Script) OmitFileChanges() *Script { return s.omitCalls(changeMethods) }

// OmitSynchronization returns s without the statements that do nothing but sync or wait at a barrier.
func (s *Script) OmitSynchronization() *Script {
	return s.omitCalls([]string{"barrier", "close", "fsync", "fsync_dir", "syncfs"})
}

func (s *Script) omitCalls(methods []string) *Script {
	result := &Script{main: s.main, files: map[string]*file{}}
	result.indexWriters = sync.OnceValue(result.findWriters)
	for name, f := range s.files {
		result.files[name] = &file{name, &syntax.File{Stmts: s.filterBlock(methods, f, f.tree.Stmts)}, f.lines}
	}
	return result
}

// filterBlock returns a copy of block without its calls of methods. A final pass statement preserves its span.
func (s *Script) filterBlock(methods []string, f *file, block []syntax.Stmt) (filtered []syntax.Stmt) {
	if len(block) == 0 {
		return nil
	}
	for _, statement := range block {
		if s.hasOnlyCalls(methods, f, statement) || isPass(statement) && slices.Contains(methods, "barrier") {
			continue
		}
		switch original := statement.(type) {
		case *syntax.DefStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(methods, f, original.Body), &copied
			if slices.Contains(methods, "barrier") {
				discardUnusedHandles(&copied, copied.Body)
				copied.Body = s.filterBlock(append(slices.Clip(methods), "open"), f, copied.Body)
			}
		case *syntax.ForStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(methods, f, original.Body), &copied
		case *syntax.WhileStmt:
			copied := *original
			copied.Body, statement = s.filterBlock(methods, f, original.Body), &copied
		case *syntax.IfStmt:
			copied := *original
			copied.True, copied.False, statement = s.filterBlock(methods, f, original.True), s.filterBlock(methods, f, original.False), &copied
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

// hasOnlyCalls reports whether statement is a call of one of methods, or a branch or loop with only such calls,
// and has no other side effect.
func (s *Script) hasOnlyCalls(methods []string, f *file, statement syntax.Stmt) bool {
	var operands []syntax.Expr
	switch statement := statement.(type) {
	case *syntax.ExprStmt:
		operands = listMethodOperands(statement.X, methods...)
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
	hasOtherEffect := func(inner syntax.Stmt) bool { return !isPass(inner) && !s.hasOnlyCalls(methods, f, inner) }
	return len(operands) > 0 && !slices.ContainsFunc(operands, isImpure) && !slices.ContainsFunc(slices.Concat(listBlocks(statement)...), hasOtherEffect)
}

func isPass(statement syntax.Stmt) bool {
	branch, isBranch := statement.(*syntax.BranchStmt)
	return isBranch && branch.Token == syntax.PASS
}

// discardUnusedHandles replaces each "NAME = io.open(...)" in block by the call, if function has no other use of NAME.
func discardUnusedHandles(function *syntax.DefStmt, block []syntax.Stmt) {
	for index, statement := range block {
		for _, inner := range listBlocks(statement) {
			discardUnusedHandles(function, inner)
		}
		assignment, isAssignment := statement.(*syntax.AssignStmt)
		if !isAssignment || listMethodOperands(assignment.RHS, "open") == nil {
			continue
		}
		handle, occurrenceCount := assignment.LHS, 0
		syntax.Walk(function, func(node syntax.Node) bool {
			name, isName := node.(*syntax.Ident)
			if own, isVariable := handle.(*syntax.Ident); isName && isVariable && name.Name == own.Name {
				occurrenceCount++
			}
			return true
		})
		if occurrenceCount == 1 {
			block[index] = &syntax.ExprStmt{X: assignment.RHS}
		}
	}
}
