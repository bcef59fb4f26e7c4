package script

import (
	"fmt"
	"regexp"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
)

// CheckName is the name of the function that evaluates a recovered file system.
const CheckName = "check"

var (
	// entryPointNames are the functions that run without a call in the script.
	entryPointNames = []string{"setup", "run", "restart", CheckName}
	// assertionNames are the identifiers that a function uses to evaluate a crash state.
	assertionNames   = []string{"fail", "expect", "holds", "reached", "for_each", "for_each_name"}
	checkNamePattern = regexp.MustCompile(`(?i)check|verify|validate|invariant|oracle`)
)

// rejectMisnamedCheck returns an error if the main file has no check, but a function that resembles
// one and that nothing refers to.
func (s *Script) rejectMisnamedCheck() error {
	if s.Globals.Has(CheckName) {
		return nil
	}
	main := s.Modules[len(s.Modules)-1].Syntax
	occurrenceCounts := map[string]int{}
	visitIdentifiers(main, func(identifier *syntax.Ident) {
		if binding, isResolved := identifier.Binding.(*resolve.Binding); isResolved && binding.Scope == resolve.Global {
			occurrenceCounts[identifier.Name]++
		}
	})
	for _, statement := range main.Stmts {
		definition, isDefinition := statement.(*syntax.DefStmt)
		if isDefinition && occurrenceCounts[definition.Name.Name] == 1 && isSimilarToCheck(definition) {
			return fmt.Errorf("%s: %s is never called, and the script has no check; rename it to def check(io), or remove it",
				FormatSource(definition.Def), definition.Name.Name)
		}
	}
	return nil
}

func isSimilarToCheck(definition *syntax.DefStmt) bool {
	name := definition.Name.Name
	if len(definition.Params) != 1 || slices.Contains(entryPointNames, name) {
		return checkNamePattern.FindString(name) == name
	}
	hasAssertion := checkNamePattern.MatchString(name)
	if parameter, isPlain := definition.Params[0].(*syntax.Ident); isPlain && parameter.Name == "io" {
		visitIdentifiers(definition, func(identifier *syntax.Ident) {
			hasAssertion = hasAssertion || slices.Contains(assertionNames, identifier.Name)
		})
		return hasAssertion
	}
	return checkNamePattern.FindString(name) == name
}

func visitIdentifiers(root syntax.Node, visit func(*syntax.Ident)) {
	syntax.Walk(root, func(node syntax.Node) bool {
		if identifier, isIdentifier := node.(*syntax.Ident); isIdentifier {
			visit(identifier)
		}
		return true
	})
}
