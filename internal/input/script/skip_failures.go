package script

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

const failName = "fail"

// GetErrorSource returns the innermost script line of an error of the interpreter as FILE:LINE, and "" for other errors.
func GetErrorSource(err error) string {
	evalError, isEvalError := errors.AsType[*starlark.EvalError](err)
	if !isEvalError {
		return ""
	}
	site := getErrorSite(evalError)
	return site.File + ":" + strconv.Itoa(site.Line)
}

// replacements has the functions that SkipFailures substitutes for built-in ones. A loop over a count that the check has
// rejected would run up to the limit on steps, whereas a call with * refuses a long range at once.
var replacements = map[string]string{
	failName: "(lambda *a, **k: None)",
	"range":  "(lambda *a: (lambda *b: b)(*range(*a)) if a[:2][-1] > " + strconv.Itoa(rangeLengthLimit) + " else range(*a))",
}

// findUnboundedRange returns the name range if node is a loop without break and return over a range that depends on a local variable.
func findUnboundedRange(node syntax.Node) *syntax.Ident {
	var iterable syntax.Expr
	switch loop := node.(type) {
	case *syntax.ForStmt:
		iterable = loop.X
	case *syntax.ForClause:
		iterable = loop.X
	}
	call, isCall := iterable.(*syntax.CallExpr)
	if !isCall || getCalleeName(call) != "range" {
		return nil
	}
	usesVariable, hasExit := false, false
	syntax.Walk(call, func(node syntax.Node) bool {
		if name, isName := node.(*syntax.Ident); isName && getBinding(name) != nil {
			usesVariable = usesVariable || getBinding(name).Scope < resolve.Global
		}
		return true
	})
	syntax.Walk(node, func(node syntax.Node) bool {
		_, isReturn := node.(*syntax.ReturnStmt)
		branch, isBranch := node.(*syntax.BranchStmt)
		hasExit = hasExit || isReturn || isBranch && branch.Token == syntax.BREAK
		return true
	})
	if name, isName := call.Fn.(*syntax.Ident); isName && usesVariable && !hasExit {
		return name
	}
	return nil
}

// SkipFailures returns a script with the same line numbers, in which the calls of fail at sources return None.
// Each source is a result of GetErrorSource.
func (s *Script) SkipFailures(ctx context.Context, sources []string) (*Script, error) {
	if len(sources) == 0 {
		return s, nil
	}
	changed := s.Source
	changed.Files = maps.Clone(changed.Files)
	for _, module := range s.Modules {
		var names []*syntax.Ident
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			if call, isCall := node.(*syntax.CallExpr); isCall && slices.Contains(sources, FormatSource(call.Lparen)) {
				name, isName := call.Fn.(*syntax.Ident)
				if isName && name.Name == failName && name.Binding.(*resolve.Binding).Scope == resolve.Universal {
					names = append(names, name)
				}
			}
			if name := findUnboundedRange(node); name != nil {
				names = append(names, name)
			}
			return true
		})
		slices.SortFunc(names, func(a, b *syntax.Ident) int { return int(b.NamePos.Col - a.NamePos.Col) })
		content := bytes.TrimPrefix(changed.Files[module.Syntax.Path], []byte("\uFEFF"))
		content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
		lines := bytes.SplitAfter(content, []byte("\n"))
		for _, name := range names {
			position := name.NamePos
			line, column := bytes.Runes(lines[position.Line-1]), int(position.Col-1)
			lines[position.Line-1] = []byte(string(line[:column]) + replacements[name.Name] + string(line[column+len(name.Name):]))
		}
		changed.Files[module.Syntax.Path] = bytes.Join(lines, nil)
	}
	return Load(ctx, changed)
}

func getCalleeName(call *syntax.CallExpr) string {
	if method, isMethod := call.Fn.(*syntax.DotExpr); isMethod {
		return method.Name.Name
	}
	if binding := getBinding(call.Fn); binding != nil && binding.Scope == resolve.Universal {
		return call.Fn.(*syntax.Ident).Name
	}
	return ""
}

func getBinding(expression syntax.Expr) (binding *resolve.Binding) {
	if name, isName := expression.(*syntax.Ident); isName {
		binding, _ = name.Binding.(*resolve.Binding)
	}
	return binding
}
