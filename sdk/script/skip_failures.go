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

// SkipFailures returns a script with the same line numbers, in which the calls of fail at sources return None.
// Each source is a result of GetErrorSource.
func (s *Script) SkipFailures(ctx context.Context, sources []string) (*Script, error) {
	if len(sources) == 0 {
		return s, nil
	}
	changed := s.Source
	changed.Files = maps.Clone(changed.Files)
	for _, module := range s.Modules {
		var positions []syntax.Position
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			if call, isCall := node.(*syntax.CallExpr); isCall && slices.Contains(sources, FormatSource(call.Lparen)) {
				name, isName := call.Fn.(*syntax.Ident)
				if isName && name.Name == failName && name.Binding.(*resolve.Binding).Scope == resolve.Universal {
					positions = append(positions, name.NamePos)
				}
			}
			return true
		})
		slices.SortFunc(positions, func(a, b syntax.Position) int { return int(b.Col - a.Col) })
		content := bytes.TrimPrefix(changed.Files[module.Syntax.Path], []byte("\uFEFF"))
		content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
		lines := bytes.SplitAfter(content, []byte("\n"))
		for _, position := range positions {
			line, column := bytes.Runes(lines[position.Line-1]), int(position.Col-1)
			lines[position.Line-1] = []byte(string(line[:column]) + "(lambda *a, **k: None)" + string(line[column+len(failName):]))
		}
		changed.Files[module.Syntax.Path] = bytes.Join(lines, nil)
	}
	return Load(ctx, changed)
}
