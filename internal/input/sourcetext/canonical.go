package sourcetext

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// global is a top-level name of one file.
type global struct{ fileName, name string }

// FormatReachableCode returns the canonical form of the top-level statements that the given globals of
// the main file depend on, or "" if the script binds none of them. Comments, layout, file names and the
// order of function definitions do not change the result, except that file names do if two files give one name different meanings.
func (s *Script) FormatReachableCode(names ...string) string { return s.formatCode(names, false) }

// FormatUndocumentedCode is FormatReachableCode without docstrings, and without print statements that cannot fail.
func (s *Script) FormatUndocumentedCode(names ...string) string { return s.formatCode(names, true) }

func (s *Script) formatCode(names []string, omitsDocumentation bool) string {
	isReachable := s.findReachableStatements(names)
	var definitions, others []string
	for _, name := range slices.Sorted(maps.Keys(s.files)) {
		for _, statement := range s.files[name].tree.Stmts {
			if !isReachable[statement] {
				continue
			}
			switch statement := statement.(type) {
			case *syntax.LoadStmt:
				for index, local := range statement.To {
					if loaded := statement.From[index]; loaded.Name != local.Name {
						definitions = append(definitions, "load "+local.Name+" = "+loaded.Name)
					}
				}
			case *syntax.DefStmt:
				definitions = append(definitions, formatSyntaxTree(statement, omitsDocumentation, false))
			default:
				others = append(others, formatSyntaxTree(statement, omitsDocumentation, false))
			}
		}
	}
	slices.Sort(definitions)
	return strings.Join(slices.Concat(definitions, others, s.listAmbiguousBindings(isReachable, omitsDocumentation)), "\n")
}

// ListReachableStrings returns the string literals of the statements that FormatReachableCode covers, in no particular order.
// It omits docstrings and messages.
func (s *Script) ListReachableStrings(names ...string) []string {
	return s.listReachableLiterals(syntax.STRING, names)
}

// ListReachableBytes is ListReachableStrings for the literals of the type bytes.
func (s *Script) ListReachableBytes(names ...string) []string {
	return s.listReachableLiterals(syntax.BYTES, names)
}

func (s *Script) listReachableLiterals(token syntax.Token, names []string) (literals []string) {
	for statement := range s.findReachableStatements(names) {
		syntax.Walk(statement, func(node syntax.Node) bool {
			if literal, isLiteral := node.(*syntax.Literal); isLiteral && literal.Token == token {
				literals = append(literals, literal.Value.(string))
			}
			return !isDocumentation(node) && !isCallOf(node, "fail")
		})
	}
	return literals
}

// ListReachableLogic returns the result of ListReachableStrings, and the canonical form of each of those statements without its
// docstrings and messages. Any constant can select other behavior, so it omits only the number of ranks.
func (s *Script) ListReachableLogic(names ...string) []string {
	parts := s.ListReachableStrings(names...)
	for statement := range s.IncludeIndirectWrites().findReachableStatements(names) {
		if _, isLoad := statement.(*syntax.LoadStmt); !isLoad && !slices.Equal(listWrittenNames(statement), []string{"ranks"}) {
			parts = append(parts, formatSyntaxTree(statement, true, true))
		}
	}
	return parts
}

// isDocumentation reports whether node is a docstring or a print statement.
func isDocumentation(node syntax.Node) bool {
	statement, isExpression := node.(*syntax.ExprStmt)
	if !isExpression {
		return false
	}
	_, isLiteral := statement.X.(*syntax.Literal)
	return isLiteral || isCallOf(statement.X, "print")
}

// hasComputedArgument reports whether expression is a call with an argument other than a literal. Its evaluation can fail a check.
func hasComputedArgument(expression syntax.Expr) bool {
	call, isCall := expression.(*syntax.CallExpr)
	return isCall && slices.ContainsFunc(call.Args, func(argument syntax.Expr) bool {
		_, isLiteral := argument.(*syntax.Literal)
		return !isLiteral
	})
}

func isCallOf(node syntax.Node, functionName string) bool {
	call, isCall := node.(*syntax.CallExpr)
	if !isCall {
		return false
	}
	function, isName := call.Fn.(*syntax.Ident)
	return isName && function.Name == functionName
}

// ListReachableIdentifiers returns the sorted, distinct identifiers of the statements that FormatReachableCode covers.
func (s *Script) ListReachableIdentifiers(names ...string) (identifiers []string) {
	for statement := range s.findReachableStatements(names) {
		if _, isLoad := statement.(*syntax.LoadStmt); !isLoad {
			identifiers = append(identifiers, listVariables(statement)...)
		}
	}
	slices.Sort(identifiers)
	return slices.Compact(identifiers)
}

func (s *Script) findReachableStatements(names []string) map[syntax.Stmt]bool {
	var pending []global
	for _, name := range names {
		pending = append(pending, global{s.main, name})
	}
	isVisited, isReachable := map[global]bool{}, map[syntax.Stmt]bool{}
	writers := s.indexWriters()
	for ; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		if isVisited[current] {
			continue
		}
		isVisited[current] = true
		for _, statement := range writers[current] {
			isReachable[statement] = true
			pending = append(pending, listDependencies(current, statement)...)
		}
	}
	return isReachable
}

// findWriters maps each global to the top-level statements that bind it or may modify its value.
func (s *Script) findWriters() map[global][]syntax.Stmt {
	writers := map[global][]syntax.Stmt{}
	for _, f := range s.files {
		for _, statement := range f.tree.Stmts {
			for _, name := range listWrittenNames(statement) {
				key := global{f.name, name}
				writers[key] = append(writers[key], statement)
			}
		}
	}
	return writers
}

func listWrittenNames(statement syntax.Stmt) (names []string) {
	switch statement := statement.(type) {
	case *syntax.DefStmt:
		return []string{statement.Name.Name}
	case *syntax.AssignStmt:
		return listVariables(statement.LHS)
	case *syntax.ExprStmt:
		return listVariables(statement) // A call can modify its receiver and its arguments.
	case *syntax.ForStmt:
		names = listVariables(statement.Vars)
	case *syntax.LoadStmt:
		for _, local := range statement.To {
			names = append(names, local.Name)
		}
	}
	for _, inner := range slices.Concat(listBlocks(statement)...) {
		names = append(names, listWrittenNames(inner)...)
	}
	return names
}

// listDependencies returns the globals that statement reads in order to write current.
func listDependencies(current global, statement syntax.Stmt) (dependencies []global) {
	if load, isLoad := statement.(*syntax.LoadStmt); isLoad {
		index := slices.IndexFunc(load.To, func(local *syntax.Ident) bool { return local.Name == current.name })
		return []global{{path.Join(path.Dir(current.fileName), load.ModuleName()), load.From[index].Name}}
	}
	locals := listLocalNames(statement)
	for _, name := range listVariables(statement) {
		if !slices.Contains(locals, name) {
			dependencies = append(dependencies, global{current.fileName, name})
		}
	}
	return dependencies
}

// listLocalNames returns the required parameters of a function definition, which hide globals.
func listLocalNames(statement syntax.Stmt) (names []string) {
	if definition, isDefinition := statement.(*syntax.DefStmt); isDefinition {
		for _, parameter := range definition.Params {
			if identifier, isRequired := parameter.(*syntax.Ident); isRequired {
				names = append(names, identifier.Name)
			}
		}
	}
	return names
}

// listVariables returns the identifiers below root that are not attribute names.
func listVariables(root syntax.Node) (names []string) {
	syntax.Walk(root, func(node syntax.Node) bool {
		switch node := node.(type) {
		case *syntax.DotExpr:
			names = append(names, listVariables(node.X)...)
			return false
		case *syntax.Ident:
			names = append(names, node.Name)
		}
		return true
	})
	return names
}

// formatSyntaxTree returns the syntax tree of statement as an S-expression.
func formatSyntaxTree(statement syntax.Stmt, omitsDocumentation, omitsMessages bool) string {
	var text strings.Builder
	isOmitted := func(node syntax.Node) bool {
		return omitsDocumentation && isDocumentation(node) && (omitsMessages || !hasComputedArgument(node.(*syntax.ExprStmt).X))
	}
	syntax.Walk(statement, func(node syntax.Node) bool {
		if isOmitted(node) {
			return false
		}
		if omitsMessages && isCallOf(node, "fail") {
			text.WriteString("(fail)")
			return false
		}
		var attribute any
		switch node := node.(type) {
		case nil:
			text.WriteByte(')')
			return true
		case *syntax.Ident:
			attribute = node.Name
		case *syntax.Literal:
			attribute = fmt.Sprintf("%s %q", node.Token, fmt.Sprint(node.Value))
		case *syntax.BinaryExpr:
			attribute = node.Op
		case *syntax.UnaryExpr:
			attribute = node.Op
		case *syntax.AssignStmt:
			attribute = node.Op
		case *syntax.BranchStmt:
			attribute = node.Token
		case *syntax.IfStmt:
			attribute = len(slices.DeleteFunc(slices.Clone(node.True), func(inner syntax.Stmt) bool { return isOmitted(inner) }))
		case *syntax.SliceExpr:
			attribute = [...]bool{node.Lo != nil, node.Hi != nil}
		}
		fmt.Fprintf(&text, "(%T %v", node, attribute)
		return true
	})
	return text.String()
}
