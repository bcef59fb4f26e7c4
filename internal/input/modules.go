package input

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"go.starlark.net/resolve"
	"go.starlark.net/syntax"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// loadPattern matches the start of each load statement. A search for it takes a small part of the time of a parse.
var loadPattern = regexp.MustCompile(`load[\s\\]*\(`)

// findModules returns the set of modules: the valid scripts that define no run, and that one of paths loads, directly
// or through other scripts.
func findModules(paths []string) map[string]bool {
	isModule := map[string]bool{}
	var visitLoads func(path string, file *syntax.File)
	visitLoads = func(path string, file *syntax.File) {
		for _, statement := range file.Stmts {
			load, isLoad := statement.(*syntax.LoadStmt)
			if !isLoad {
				continue
			}
			loadedPath := filepath.Join(filepath.Dir(path), load.ModuleName())
			if _, isVisited := isModule[loadedPath]; isVisited {
				continue
			}
			if loaded := parseScript(loadedPath, nil); loaded != nil {
				isModule[loadedPath] = !definesRun(loaded)
				visitLoads(loadedPath, loaded)
			}
		}
	}
	for _, path := range paths {
		if getExtension(path) != WorkloadExtension {
			continue
		}
		if file := parseScript(path, loadPattern); file != nil {
			visitLoads(path, file)
		}
	}
	return isModule
}

// definesRun reports whether file binds the name run at its top level.
func definesRun(file *syntax.File) bool {
	isPredeclared := func(string) bool { return true }
	_ = resolve.File(file, isPredeclared, isPredeclared) // It sets file.Module despite errors, which the recording reports.
	return slices.ContainsFunc(file.Module.(*resolve.Module).Globals, func(b *resolve.Binding) bool { return b.First.Name == "run" })
}

// parseScript returns nil unless path is a regular file with a valid script, which contains pattern unless that is nil.
func parseScript(path string, pattern *regexp.Regexp) *syntax.File {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	if err != nil || pattern != nil && !pattern.Match(data) {
		return nil
	}
	file, _ := (&syntax.FileOptions{LoadBindsGlobally: true}).Parse(path, data, 0)
	return file
}
