package sourcetext

import (
	"fmt"
	"slices"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/input/script"
)

// ListTimeoutSources returns the sorted FILE:LINE of each use of raise_timeout.
func (s *Script) ListTimeoutSources() (sources []string) {
	for name, parsed := range s.files {
		syntax.Walk(parsed.tree, func(node syntax.Node) bool {
			if identifier, isIdentifier := node.(*syntax.Ident); isIdentifier && identifier.Name == script.TimeoutName {
				sources = append(sources, fmt.Sprintf("%s:%d", name, identifier.NamePos.Line))
			}
			return true
		})
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}
