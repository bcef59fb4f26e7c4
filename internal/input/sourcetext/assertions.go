package sourcetext

import (
	"fmt"
	"maps"
	"slices"

	"go.starlark.net/syntax"
)

// ListAssertionSources returns the FILE:LINE of each call of fail or expect that the global name depends on. Two scripts
// with the same FormatReachableCode have corresponding calls at equal indexes.
func (s *Script) ListAssertionSources(name string) (sources []string) {
	isReachable, sourcesByCode := s.findReachableStatements([]string{name}), map[string][]string{}
	for _, fileName := range slices.Sorted(maps.Keys(s.files)) {
		for _, statement := range s.files[fileName].tree.Stmts {
			if !isReachable[statement] {
				continue
			}
			code := formatSyntaxTree(statement, true, false)
			syntax.Walk(statement, func(node syntax.Node) bool {
				if call, isCall := node.(*syntax.CallExpr); isCall {
					if function, isName := call.Fn.(*syntax.Ident); isName && function.Name == "fail" || listMethodOperands(call, "expect") != nil {
						sourcesByCode[code] = append(sourcesByCode[code], fmt.Sprintf("%s:%d", fileName, call.Lparen.Line))
					}
				}
				return true
			})
		}
	}
	for _, code := range slices.Sorted(maps.Keys(sourcesByCode)) {
		sources = append(sources, sourcesByCode[code]...)
	}
	return sources
}
