// Package overlay builds a program from edited sources with `go build -overlay`, without changing
// the working tree.
package overlay

import (
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Edit replaces one piece of a Go source file.
type Edit struct {
	// File is relative to the root of the module.
	File string
	// Function, unless empty, restricts the search for Old to the functions and methods of that name.
	Function string
	// Old must occur exactly once. A run of white space in it matches any other. If Old is empty,
	// New is appended to the file.
	Old, New string
	// IsNewFile makes New the whole content of a file that does not exist.
	IsNewFile bool
}

// Apply returns source with the edit made, or an error if Old does not occur exactly once.
func (e Edit) Apply(source string) (string, error) {
	if e.Old == "" {
		return source + "\n" + e.New + "\n", nil
	}
	spans, err := e.findSpans(source)
	if err != nil {
		return "", err
	}
	pattern := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(e.Old)), `\s+`))
	var matches [][2]int
	for _, span := range spans {
		for _, match := range pattern.FindAllStringIndex(source[span[0]:span[1]], -1) {
			matches = append(matches, [2]int{span[0] + match[0], span[0] + match[1]})
		}
	}
	if len(matches) != 1 {
		return "", fmt.Errorf("%s: %q occurs %d times, expected once", strings.TrimSpace(e.File+" "+e.Function), e.Old, len(matches))
	}
	return source[:matches[0][0]] + e.New + source[matches[0][1]:], nil
}

// findSpans returns the byte ranges of source in which Old is searched.
func (e Edit) findSpans(source string) ([][2]int, error) {
	if e.Function == "" {
		return [][2]int{{0, len(source)}}, nil
	}
	files := token.NewFileSet()
	parsed, err := parser.ParseFile(files, e.File, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	var spans [][2]int
	for _, declaration := range parsed.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == e.Function {
			spans = append(spans, [2]int{files.Position(function.Pos()).Offset, files.Position(function.End()).Offset})
		}
	}
	if len(spans) == 0 {
		return nil, fmt.Errorf("%s has no function %s", e.File, e.Function)
	}
	return spans, nil
}

// FindModuleRoot returns the root of the module that contains the working directory.
func FindModuleRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	modulePath := strings.TrimSpace(string(output))
	if filepath.Base(modulePath) != "go.mod" {
		return "", fmt.Errorf("the working directory is outside a Go module: GOMOD is %q", modulePath)
	}
	return filepath.Dir(modulePath), nil
}

// ApplyEdits makes the edits in order, and returns the new content of each file by absolute path.
func ApplyEdits(moduleRoot string, edits []Edit) (map[string]string, error) {
	return applyEditsTo(map[string]string{}, moduleRoot, edits)
}

// applyEditsTo changes and returns sources, which has the results of earlier edits.
func applyEditsTo(sources map[string]string, moduleRoot string, edits []Edit) (_ map[string]string, err error) {
	for _, edit := range edits {
		path := filepath.Join(moduleRoot, edit.File)
		source := sources[path]
		if !edit.IsNewFile {
			if source, err = readSource(sources, path); err != nil {
				return nil, err
			}
		}
		if sources[path], err = edit.Apply(source); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// readSource returns the content of path in sources, or else on disk.
func readSource(sources map[string]string, path string) (string, error) {
	if source, isEdited := sources[path]; isEdited {
		return source, nil
	}
	content, err := os.ReadFile(path)
	return string(content), err
}

// WriteFile writes the edited sources to directory, and returns the path of the file that the
// -overlay flag of `go build` and `go test` takes.
func WriteFile(moduleRoot string, edits []Edit, directory string) (string, error) {
	sources, err := ApplyEdits(moduleRoot, edits)
	if err != nil {
		return "", err
	}
	return writeSources(sources, directory)
}

func writeSources(sources map[string]string, directory string) (string, error) {
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+"-"+filepath.Base(path))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	content, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, content, 0o600)
}

// Build compiles mainPackage, such as "./cmd/stripefs", of the module that contains the working
// directory to outputPath, with the edits applied. "PACKAGE.test" names the test program of a package.
func Build(ctx context.Context, mainPackage string, edits []Edit, outputPath string) error {
	moduleRoot, err := FindModuleRoot(ctx)
	if err != nil {
		return err
	}
	sources, err := ApplyEdits(moduleRoot, edits)
	if err != nil {
		return err
	}
	return buildSources(ctx, moduleRoot, mainPackage, sources, outputPath)
}

// quickBuildFlags halve the time of a build; see journal/ci-time.md. Call sites need no debug information. Every edit
// of stripefs recompiles its importers, which take most of that time if calls are inlined.
var quickBuildFlags = []string{
	"-ldflags=-s -w", "-toolexec=env GOGC=off GOMEMLIMIT=1GiB",
	"-gcflags=./stripefs/oracle=-dwarf=false -l", "-gcflags=./stripefs/workload=-dwarf=false -l",
}

// buildSources replaces or adds the files in sources, whose keys are absolute paths.
func buildSources(ctx context.Context, moduleRoot, mainPackage string, sources map[string]string, outputPath string) error {
	outputPath, err := filepath.Abs(outputPath)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "crashcut-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeSources(sources, directory)
	if err != nil {
		return err
	}
	flags := slices.Concat(quickBuildFlags, []string{"-overlay", overlayPath, "-buildvcs=false", "-o", outputPath})
	subcommand := []string{"build"}
	mainPackage, isTest := strings.CutSuffix(mainPackage, ".test")
	if isTest {
		subcommand = []string{"test", "-c", "-vet=off"}
	}
	command := exec.CommandContext(ctx, "go", slices.Concat(subcommand, flags, []string{mainPackage})...)
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build %s: %w\n%s", mainPackage, err, output)
	}
	return nil
}
