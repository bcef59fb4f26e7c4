package script

import (
	"slices"
	"strings"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/base/numbered"
)

var (
	// observerNames are the methods of io whose results in run can depend on the schedule.
	observerNames = []string{"attempt", "exists", "size", "list_dir", "read", "read_file"}
	placeholders  = strings.NewReplacer("%d", "0", "%s", "0", "{}", "0")
)

// GetLabelFamily returns what the labels have in common that differ only in their numbers. label may be a format.
func GetLabelFamily(label string) string {
	return strings.ReplaceAll(numbered.GetShape(placeholders.Replace(label)), "-0", "0")
}

// HasStringLiteral reports whether content is a literal of the script.
func (s *Script) HasStringLiteral(content string) bool {
	return slices.ContainsFunc(s.Modules, func(module Module) bool { return slices.Contains(listStringLiterals(module.Syntax), content) })
}

func listStringLiterals(root syntax.Node) (contents []string) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if literal, isLiteral := node.(*syntax.Literal); isLiteral && literal.Token == syntax.STRING {
			contents = append(contents, literal.Value.(string))
		}
		return true
	})
	return contents
}

// MayMarkInRace reports whether run or a function that it calls spells label, and observes what other ranks do.
// Otherwise a label that one schedule does not mark is one that none marks, or that the script does not spell out.
func (s *Script) MayMarkInRace(label string) bool {
	return s.MayUseName("run", observerNames...) && slices.ContainsFunc(s.listReachableStatements("run"), func(statement syntax.Stmt) bool {
		return slices.ContainsFunc(listStringLiterals(statement), func(literal string) bool {
			return GetLabelFamily(literal) == GetLabelFamily(label) || GetLabelFamily(literal+"0") == GetLabelFamily(label)
		})
	})
}
