// Package imports tests the rules in docs/architecture.md for which package may import which.
package imports

import (
	"errors"
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	modulePrefix = "lakemoor.example/crashcut/"
	moduleRoot   = "../.."
)

// layers holds prefixes of paths below internal/. A package is in the layer of its longest prefix, and imports
// only that layer and earlier ones. The prefixes without a slash are the packages in which two stages meet.
var layers = []string{
	"base/", "step", "result/report", "result/assumption", "job/sandbox", "job/process", "job", "model/",
	"input/script", "input/sourcetext", "input/suite", "result/finding",
	"recorder/faults", "class/", "contract/change", "contract/schedule", "contract/graph", "recorder", "contract/",
	"job/protocol", "contract/lifecycle", "count/", "checker", "explicit", "count/listing", "job/", "input", "cluster/", "job/local", "result/", "cli",
}

var (
	systemUnderTest = []string{"stripefs", "checkpoint", "cmd/stripefs"}
	exploration     = []string{
		"internal/model/", "internal/class/", "internal/contract/graph", "internal/count/statespace", "internal/count/tally",
	}
)

// getLayer returns the index in layers of a package, or -1.
func getLayer(path string) int {
	layer := -1
	for index, prefix := range layers {
		if strings.HasPrefix(path, "internal/"+prefix) && (layer < 0 || len(prefix) > len(layers[layer])) {
			layer = index
		}
	}
	return layer
}

// hasAnyPrefix takes a final $ in a prefix as the end of path.
func hasAnyPrefix(path string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path+"$", prefix) })
}

// importGraph maps each package of the module to what it imports outside its tests. The paths of the
// module's packages are relative to its root.
type importGraph map[string][]string

func readImportGraph(t *testing.T) importGraph {
	graph := importGraph{}
	err := fs.WalkDir(os.DirFS(moduleRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if entry.Name() == "testdata" || strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		description, err := build.ImportDir(filepath.Join(moduleRoot, path), 0)
		if _, hasNoSource := errors.AsType[*build.NoGoError](err); hasNoSource {
			return nil
		}
		graph[path] = nil
		for _, imported := range description.Imports {
			graph[path] = append(graph[path], strings.TrimPrefix(imported, modulePrefix))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return graph
}

// addDependencies adds the imports of path, and of the module's packages that it reaches, with an importer of each.
func (g importGraph) addDependencies(path string, importers map[string]string) {
	for _, imported := range g[path] {
		if importers[imported] == "" {
			importers[imported] = path
			g.addDependencies(imported, importers)
		}
	}
}

func TestInternalImportsPointOneWay(t *testing.T) {
	for path, imports := range readImportGraph(t) {
		if !strings.HasPrefix(path, "internal/") {
			continue
		}
		if getLayer(path) < 0 {
			t.Errorf("%s is in no layer", path)
		}
		for _, imported := range imports {
			if getLayer(imported) > getLayer(path) {
				t.Errorf("%s imports %s, which is in a later layer", path, imported)
			}
		}
	}
}

func TestForbiddenPackagesAreNotReached(t *testing.T) {
	graph := readImportGraph(t)
	for _, rule := range []struct {
		description         string
		prefixes, forbidden []string
	}{
		{"the service links no target", []string{"cmd/crashcut"}, append([]string{"test/"}, systemUnderTest...)},
		{"a target links no service", append([]string{"sdk/"}, systemUnderTest...), []string{"internal/cluster/", "internal/cli", "test/"}},
		{"the file system links no sandbox, reports or exploration", []string{"stripefs$", "checkpoint$"}, []string{
			"internal/job", "internal/result/", "internal/class/", "internal/contract/", "internal/count/", "internal/model/", "internal/input",
		}},
		{"the SDK knows no particular target", []string{"sdk/"}, systemUnderTest},
		{"exploration knows no network", exploration, []string{"net", "crypto/tls"}},
		{"the cluster knows no file system", []string{"internal/cluster/"}, append([]string{"sdk/disk"}, exploration...)},
	} {
		importers := map[string]string{}
		for path := range graph {
			if hasAnyPrefix(path, rule.prefixes) {
				graph.addDependencies(path, importers)
			}
		}
		if len(importers) == 0 {
			t.Errorf("%s: no package matches %v", rule.description, rule.prefixes)
		}
		for _, imported := range slices.Sorted(maps.Keys(importers)) {
			if hasAnyPrefix(imported, rule.forbidden) && !hasAnyPrefix(importers[imported], rule.forbidden) {
				t.Errorf("%s, but %s imports %s", rule.description, importers[imported], imported)
			}
		}
	}
}

func TestSystemUnderTestImportsNothingInternal(t *testing.T) {
	for path, imports := range readImportGraph(t) {
		for _, imported := range imports {
			if hasAnyPrefix(path, systemUnderTest) && strings.HasPrefix(imported, "internal/") {
				t.Errorf("%s imports %s, expected only sdk/", path, imported)
			}
		}
	}
}
