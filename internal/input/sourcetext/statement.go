package sourcetext

import (
	"slices"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/model/trace"
)

// Statement is one statement in the body of a function. It is comparable.
type Statement struct {
	file *file
	node syntax.Stmt
}

// findFunction returns the definition of the frame's function, or nil for a lambda.
func (s *Script) findFunction(frame trace.Site) *syntax.DefStmt {
	if f := s.files[frame.File]; f != nil {
		for _, node := range slices.Backward(listEnclosingStatements(f.tree.Stmts, frame.Line)) {
			if definition, isDefinition := node.(*syntax.DefStmt); isDefinition && definition.Name.Name == frame.Function {
				return definition
			}
		}
	}
	return nil
}

// FindFirstStatement returns the first statement after the docstring of a function of the main file, and the name of its first parameter.
func (s *Script) FindFirstStatement(function string) (first Statement, parameter string, isFound bool) {
	main := s.files[s.main]
	for index := 0; main != nil && index < len(main.tree.Stmts); index++ {
		definition, isDefinition := main.tree.Stmts[index].(*syntax.DefStmt)
		if !isDefinition || definition.Name.Name != function || len(definition.Params) == 0 {
			continue
		}
		name, isName := definition.Params[0].(*syntax.Ident)
		position := slices.IndexFunc(definition.Body, func(statement syntax.Stmt) bool { return !isDocumentation(statement) })
		if isName && position >= 0 {
			return Statement{main, definition.Body[position]}, name.Name, true
		}
	}
	return Statement{}, "", false
}

func isElif(parent, child syntax.Stmt) bool {
	outer, isOuterIf := parent.(*syntax.IfStmt)
	inner, isInnerIf := child.(*syntax.IfStmt)
	return isOuterIf && isInnerIf && outer.ElsePos == inner.If
}

// ContainsLine reports whether the statement spans line.
func (s Statement) ContainsLine(line int) bool {
	start, end := s.node.Span()
	return int(start.Line) <= line && line <= int(end.Line)
}

// IsLoop reports whether the statement is a for or a while statement.
func (s Statement) IsLoop() bool {
	switch s.node.(type) {
	case *syntax.ForStmt, *syntax.WhileStmt:
		return true
	}
	return false
}

// ListBranches returns the blocks of an if statement, with those of its elif and else clauses, or nil for another statement.
func (s Statement) ListBranches() (branches [][]Statement) {
	conditional, isConditional := s.node.(*syntax.IfStmt)
	if !isConditional {
		return nil
	}
	for _, block := range listBlocks(conditional) {
		if len(block) == 1 && isElif(conditional, block[0]) {
			return append(branches, Statement{s.file, block[0]}.ListBranches()...)
		}
		var branch []Statement
		for _, node := range block {
			branch = append(branch, Statement{s.file, node})
		}
		if len(branch) > 0 {
			branches = append(branches, branch)
		}
	}
	return branches
}

// FindConditionSource returns the assignment directly before an if statement if the condition uses its variable, and otherwise s.
func (s Statement) FindConditionSource() Statement {
	conditional, isConditional := s.node.(*syntax.IfStmt)
	if !isConditional {
		return s
	}
	isUsed := func(name string) bool { return slices.Contains(listVariables(conditional.Cond), name) }
	for _, parent := range listEnclosingStatements(s.file.tree.Stmts, int(conditional.If.Line)) {
		for _, block := range listBlocks(parent) {
			if index := slices.Index(block, s.node); index > 0 {
				if previous, isAssignment := block[index-1].(*syntax.AssignStmt); isAssignment && slices.ContainsFunc(listVariables(previous.LHS), isUsed) {
					return Statement{s.file, previous}
				}
			}
		}
	}
	return s
}
