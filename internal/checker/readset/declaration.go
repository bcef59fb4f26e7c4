package readset

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// DeclarationKind is what the user states about the checker's treatment of a file.
type DeclarationKind uint8

// The declaration kinds.
const (
	// Checksummed states that all contents of the file, other than its versions, give the same verdict.
	Checksummed DeclarationKind = iota
	// AppendOnly states that the verdict does not depend on the size and the bytes that follow the last complete append.
	AppendOnly
)

// String returns the name of the flag.
func (k DeclarationKind) String() string { return [...]string{"checksummed", "append-only"}[k] }

// Declaration applies Kind to the files whose name, or whose path from their traced directory, matches Pattern.
type Declaration struct {
	Kind    DeclarationKind
	Pattern string
}

// String returns the flag that makes d.
func (d Declaration) String() string { return fmt.Sprintf("--%v '%s'", d.Kind, d.Pattern) }

// matchesPath requires an image.Access.Path.
func (d Declaration) matchesPath(imagePath string) bool {
	_, relativePath, _ := strings.Cut(imagePath[1:], "/")
	matchesName, _ := path.Match(d.Pattern, path.Base(imagePath)) // AddDeclaration has validated the pattern.
	matchesPath, _ := path.Match(d.Pattern, relativePath)
	return matchesName || matchesPath
}

// DeclarationsFile is the key in trace.Workload.Files of a result of AddDeclaration.
const DeclarationsFile = ".crashcut-declarations"

// AddDeclaration returns the encoding of d and of the declarations in encoded, which does not depend on their order.
func AddDeclaration(encoded string, d Declaration) (string, error) {
	if _, err := path.Match(d.Pattern, ""); err != nil || d.Pattern == "" || path.IsAbs(d.Pattern) || strings.Contains(d.Pattern, "\n") {
		return "", errors.New("expected a shell pattern for a file name, or for a path relative to a traced directory")
	}
	lines := append(slices.Collect(strings.Lines(encoded)), fmt.Sprintf("%v %s\n", d.Kind, path.Clean(d.Pattern)))
	slices.Sort(lines)
	return strings.Join(slices.Compact(lines), ""), nil
}

func decodeDeclarations(encoded string) (declarations []Declaration) {
	for line := range strings.Lines(encoded) {
		name, pattern, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		for _, kind := range []DeclarationKind{Checksummed, AppendOnly} {
			if name == kind.String() {
				declarations = append(declarations, Declaration{kind, pattern})
			}
		}
	}
	return declarations
}
