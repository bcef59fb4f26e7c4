package sourcetext

import (
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/model/trace"
)

// defaultReceiver is the conventional name of the parameter that has the I/O methods.
const defaultReceiver = "io"

// Frame is one level of the call stack of an I/O call, with the expressions that have the call's operands in its scope.
type Frame struct {
	trace.Site
	// Statements contain the call that the frame makes, outermost first. There are none if that call was not found.
	Statements []Statement

	file *file
	// isPure reports whether an expression of the frame's function has no side effect.
	isPure   func(syntax.Expr) bool
	receiver syntax.Expr
	// arguments are the first two of the I/O call, and result is the variable that receives its result. Each may be nil.
	arguments [2]syntax.Expr
	result    syntax.Expr
}

// ResolveStack returns the frames of a call of the I/O method name at site, innermost first.
func (s *Script) ResolveStack(site trace.Site, name string) (frames []Frame) {
	var callee *syntax.DefStmt
	isResultReturned := true
	for depth, position := range site.ListFrames() {
		frame := Frame{Site: position, file: s.files[position.File]}
		definition := s.findFunction(position)
		frame.isPure = func(expression syntax.Expr) bool { return s.isPure(frame.file, definition, expression, nil) }
		call, enclosing := findCall(definition, position.Line, name)
		if call != nil {
			frame.setStatements(enclosing)
			if depth > 0 {
				inner := frames[depth-1]
				frame.receiver = findArgument(call, callee, inner.receiver)
				frame.arguments = [2]syntax.Expr{findArgument(call, callee, inner.arguments[0]), findArgument(call, callee, inner.arguments[1])}
			} else if method, isMethod := call.Fn.(*syntax.DotExpr); isMethod {
				frame.receiver = method.X
				frame.arguments = [2]syntax.Expr{getArgument(call, 0, "handle", "path", "old"), getArgument(call, 1, "new")}
			}
		}
		isResultReturned = isResultReturned && call != nil && frame.bindResult(definition, call)
		frames, callee, name = append(frames, frame), definition, position.Function
	}
	return frames
}

func (f *Frame) setStatements(enclosing []syntax.Stmt) {
	for index, node := range enclosing {
		if index == 0 || !isElif(enclosing[index-1], node) {
			f.Statements = append(f.Statements, Statement{f.file, node})
		}
	}
}

// bindResult sets f.result if the value of call is assigned, and reports whether definition returns that value.
func (f *Frame) bindResult(definition *syntax.DefStmt, call *syntax.CallExpr) bool {
	switch statement := f.Statements[len(f.Statements)-1].node.(type) {
	case *syntax.ReturnStmt:
		return statement.Result == call
	case *syntax.AssignStmt:
		if statement.RHS == call {
			f.result = statement.LHS
			last, isReturn := definition.Body[len(definition.Body)-1].(*syntax.ReturnStmt)
			return isReturn && f.formatExpression(last.Result) == f.formatExpression(f.result)
		}
	}
	return false
}

// findCall returns the first call of a function or method name at line, and the statements of definition that contain it.
func findCall(definition *syntax.DefStmt, line int, name string) (found *syntax.CallExpr, enclosing []syntax.Stmt) {
	if definition == nil {
		return nil, nil
	}
	var ancestors []syntax.Node
	syntax.Walk(definition, func(node syntax.Node) bool {
		if node == nil {
			ancestors = ancestors[:len(ancestors)-1]
			return true
		}
		if call, isCall := node.(*syntax.CallExpr); isCall && found == nil && int(call.Lparen.Line) == line && getCalleeName(call) == name {
			found = call
			for _, ancestor := range ancestors[1:] {
				if statement, isStatement := ancestor.(syntax.Stmt); isStatement {
					enclosing = append(enclosing, statement)
				}
			}
		}
		ancestors = append(ancestors, node)
		return true
	})
	return found, enclosing
}

func getCalleeName(call *syntax.CallExpr) string {
	switch callee := call.Fn.(type) {
	case *syntax.Ident:
		return callee.Name
	case *syntax.DotExpr:
		return callee.Name.Name
	}
	return ""
}

// FormatConstantOffset returns the offset argument of the write at site if it is a literal, or else "".
func (s *Script) FormatConstantOffset(site trace.Site) string {
	if call, _ := findCall(s.findFunction(site), site.Line, "write"); call != nil {
		if literal, isLiteral := getArgument(call, 1, "offset").(*syntax.Literal); isLiteral {
			return fmt.Sprint(literal.Value)
		}
	}
	return ""
}

// getArgument returns the argument of call at index or with one of keywords, or nil.
func getArgument(call *syntax.CallExpr, index int, keywords ...string) syntax.Expr {
	for position, argument := range call.Args {
		if keyword, isBinary := argument.(*syntax.BinaryExpr); isBinary && keyword.Op == syntax.EQ {
			if slices.Contains(keywords, keyword.X.(*syntax.Ident).Name) {
				return keyword.Y
			}
		} else if _, isUnpacked := argument.(*syntax.UnaryExpr); isUnpacked {
			return nil
		} else if position == index {
			return argument
		}
	}
	return nil
}

// findArgument returns what call passes for expression if that is a parameter of callee, or else nil.
func findArgument(call *syntax.CallExpr, callee *syntax.DefStmt, expression syntax.Expr) syntax.Expr {
	if variable, isVariable := expression.(*syntax.Ident); isVariable {
		for index, parameter := range callee.Params {
			if names := listVariables(parameter); len(names) > 0 && names[0] == variable.Name {
				return getArgument(call, index, variable.Name)
			}
		}
	}
	return nil
}

// GetReceiver returns the name of the value that has the I/O methods.
func (f Frame) GetReceiver() string {
	if variable, isVariable := f.receiver.(*syntax.Ident); isVariable {
		return variable.Name
	}
	return defaultReceiver
}

// FormatArgument returns the source of an expression for argument 0 or 1 of the I/O call, or "".
func (f Frame) FormatArgument(index int) string { return f.formatExpression(f.arguments[index]) }

// FormatResult returns the source of an expression that has the result of the I/O call after the frame's statement, or "".
func (f Frame) FormatResult() string { return f.formatExpression(f.result) }

// FormatParent returns the source of an expression for the directory of the path in an argument, or "". It may not be the root.
func (f Frame) FormatParent(index int) string {
	switch path := f.arguments[index].(type) {
	case *syntax.BinaryExpr:
		name, _ := path.Y.(*syntax.Literal)
		if formatted, isBinary := path.Y.(*syntax.BinaryExpr); isBinary && formatted.Op == syntax.PERCENT {
			name, _ = formatted.X.(*syntax.Literal)
		}
		if path.Op == syntax.PLUS && name != nil && name.Token == syntax.STRING && strings.LastIndex(name.Value.(string), "/") == 0 {
			return f.formatExpression(path.X)
		}
	case *syntax.Ident, *syntax.CallExpr, *syntax.IndexExpr:
		if text := f.formatExpression(path); text != "" {
			return text + `.rpartition("/")[0]`
		}
	}
	if text := f.FormatArgument(index); text != "" {
		return "(" + text + `).rpartition("/")[0]`
	}
	return ""
}

// formatExpression returns "" for nil, for an expression on several lines, and for one that may have a side effect.
func (f Frame) formatExpression(expression syntax.Expr) string {
	if expression == nil || slices.Contains(listVariables(expression), f.GetReceiver()) || !f.isPure(expression) {
		return ""
	}
	start, end := syntax.Start(expression), getEnd(expression)
	if start.Line != end.Line {
		return ""
	}
	return string([]rune(f.file.lines[start.Line-1])[start.Col-1 : end.Col-1])
}

// getEnd returns the position after node. syntax.End stops before the bracket of a final index or slice expression.
func getEnd(node syntax.Node) syntax.Position {
	end := syntax.End(node)
	result := end
	syntax.Walk(node, func(inner syntax.Node) bool {
		switch inner.(type) {
		case *syntax.IndexExpr, *syntax.SliceExpr:
			if syntax.End(inner) == end {
				result.Col = end.Col + 1
			}
		}
		return true
	})
	return result
}
