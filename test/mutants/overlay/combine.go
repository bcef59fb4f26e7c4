package overlay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// selectorFormat is the value of a string variable in a combined program. Its number selects the variant.
const selectorFormat = "overlay-variant-%04d"

// Combination is one executable with several variants of a program. Writing one of them takes a copy
// instead of a compilation and a link; see journal/test-time.md.
type Combination struct {
	executable []byte
	// numbers has the variants that the executable contains, by name. 0 is the unedited program.
	numbers map[string]int
}

// declaration is the text of a top-level declaration.
type declaration struct {
	// body is empty unless it is a function, and header is all that precedes body.
	header, body string
	// results is the function's result list, and bodyOffset the position after its opening brace.
	results    string
	bodyOffset int
}

func parseDeclarations(path, source string) (declarations []declaration, err error) {
	files := token.NewFileSet()
	parsed, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	getOffset := func(position token.Pos) int { return files.Position(position).Offset }
	for _, node := range parsed.Decls {
		current := declaration{header: source[getOffset(node.Pos()):getOffset(node.End())]}
		if function, isFunction := node.(*ast.FuncDecl); isFunction && function.Body != nil {
			start := getOffset(function.Body.Pos())
			current = declaration{source[getOffset(node.Pos()):start], source[start:getOffset(node.End())], source[getOffset(function.Type.Params.End()):start], start + 1}
		}
		declarations = append(declarations, current)
	}
	return declarations, nil
}

// insertions maps the path of a file and an offset in it to the text that is inserted there.
type insertions map[string]map[int]string

// findInsertions returns the text that makes each edited function run its new body in variant number. It
// returns nil if the edits change more than function bodies and the ends of files.
func findInsertions(moduleRoot string, baseSources map[string]string, edits []Edit, number int) (insertions, error) {
	sources, err := applyEditsTo(maps.Clone(baseSources), moduleRoot, edits)
	if err != nil {
		return nil, err
	}
	found := insertions{}
	for path, source := range sources {
		original, err := readSource(baseSources, path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		before, err := parseDeclarations(path, original)
		if err != nil {
			return nil, err
		}
		after, err := parseDeclarations(path, source)
		if err != nil || len(after) < len(before) {
			return nil, err
		}
		found[path] = map[int]string{}
		for index, edited := range after {
			switch {
			case index >= len(before):
				found[path][len(original)] += "\n" + edited.header + edited.body + "\n"
			case edited.header != before[index].header:
				return nil, nil
			case edited.body != before[index].body:
				call := fmt.Sprintf("return func() %s%s()", edited.results, edited.body)
				if strings.TrimSpace(edited.results) == "" {
					call = fmt.Sprintf("func() %s(); return", edited.body)
				}
				// Only the number is compared, because every copy of the whole string is replaced.
				found[path][before[index].bodyOffset] = fmt.Sprintf("\nif variantSelector[len(variantSelector)-4:] == \"%04d\" { %s }\n", number, call)
			}
		}
	}
	return found, nil
}

// Combine builds mainPackage, as Build does, with all those variants whose edits only change function bodies
// and append declarations. The appended names must differ between variants, and have no effect by themselves.
// baseEdits, which may change anything, precede those of every variant.
func Combine(ctx context.Context, mainPackage string, variants map[string][]Edit, baseEdits ...Edit) (*Combination, error) {
	moduleRoot, err := FindModuleRoot(ctx)
	if err != nil {
		return nil, err
	}
	sources, err := ApplyEdits(moduleRoot, baseEdits)
	if err != nil {
		return nil, err
	}
	c, all := &Combination{numbers: map[string]int{}}, insertions{}
	for index, name := range slices.Sorted(maps.Keys(variants)) {
		found, err := findInsertions(moduleRoot, sources, variants[name], index+1)
		if err != nil {
			return nil, fmt.Errorf("variant %s: %w", name, err)
		}
		for path, texts := range found {
			if c.numbers[name] = index + 1; all[path] == nil {
				all[path] = map[int]string{}
			}
			for offset, text := range texts {
				all[path][offset] += text
			}
		}
	}
	for path, texts := range all {
		source, err := readSource(sources, path)
		if err != nil {
			return nil, err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), path, source, parser.PackageClauseOnly)
		if err != nil {
			return nil, err
		}
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(texts))) {
			source = source[:offset] + texts[offset] + source[offset:]
		}
		sources[path] = source
		sources[filepath.Join(filepath.Dir(path), "variant_selector.go")] = fmt.Sprintf("package %s\n\nvar variantSelector = %q\n", parsed.Name, fmt.Sprintf(selectorFormat, 0))
	}
	directory, err := os.MkdirTemp("", "crashcut-combination-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	outputPath := filepath.Join(directory, "program")
	if err := buildSources(ctx, moduleRoot, mainPackage, sources, outputPath); err != nil {
		return nil, err
	}
	c.executable, err = os.ReadFile(outputPath)
	return c, err
}

// GetExecutable returns the program of a variant, or nil if it needs a build of its own.
func (c *Combination) GetExecutable(name string) []byte {
	if c.numbers[name] == 0 {
		return nil
	}
	return bytes.ReplaceAll(c.executable, fmt.Appendf(nil, selectorFormat, 0), fmt.Appendf(nil, selectorFormat, c.numbers[name]))
}
