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

// The layers. A package of internal/ may import only those that come before it in this order.
var (
	shared      = listInternal("version bitset codec heap durable report job")
	model       = listInternal("taskrules namerules pattern trace causality persistence image")
	exploration = listInternal("guard statespace branch lazydisk explore protocol finding explain checker explicit tally")
	cluster     = listInternal("coalesce credentials api client node rendezvous blobstore sharedtable ledger scheduler replication " +
		"sandbox execution coordinator worker storage supervisor cluster/submit")
	commands = listInternal("analysis listing strace input local witness triage render web cli")

	testSupport = listInternal("testutil graphtest reference differential trace/tracetest persistence/conformance")
	lab         = []string{"stripefs", "checkpoint", "workload", "oracle", "cmd/stripefs"}
)

func listInternal(names string) (paths []string) {
	for name := range strings.FieldsSeq(names) {
		paths = append(paths, "internal/"+name)
	}
	return paths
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
	graph, order := readImportGraph(t), slices.Concat(shared, model, exploration, cluster, commands)
	for _, path := range slices.Sorted(maps.Keys(graph)) {
		if strings.HasPrefix(path, "internal/") && !slices.Contains(order, path) && !slices.Contains(testSupport, path) {
			t.Errorf("%s is in no layer", path)
		}
	}
	for index, path := range order {
		for _, imported := range graph[path] {
			if strings.HasPrefix(imported, "internal/") && !slices.Contains(order[:index], imported) {
				t.Errorf("%s imports %s, which does not come before it", path, imported)
			}
		}
	}
}

func TestForbiddenPackagesAreNotReached(t *testing.T) {
	graph := readImportGraph(t)
	sdk := []string{"sdk/disk", "sdk/task", "sdk/wire", "sdk/record", "sdk/target"}
	for _, rule := range []struct {
		description         string
		packages, forbidden []string
	}{
		{"the service links no target", []string{"cmd/crashcut"}, slices.Concat(lab, testSupport)},
		{"a target links no service", slices.Concat(lab, sdk), slices.Concat(cluster, commands, testSupport)},
		{"the SDK knows no particular target", sdk, lab},
		{"exploration knows no network", slices.Concat(shared, model, exploration), slices.Concat(cluster, []string{"sdk/wire", "net", "net/http", "crypto/tls"})},
		{"the cluster knows no file system", cluster, slices.Concat(model, exploration, sdk)},
	} {
		for _, path := range rule.packages {
			if _, exists := graph[path]; !exists {
				t.Errorf("%s: %s does not exist", rule.description, path)
			}
			importers := map[string]string{}
			graph.addDependencies(path, importers)
			for _, forbidden := range rule.forbidden {
				if importer := importers[forbidden]; importer != "" {
					t.Errorf("%s, but %s reaches %s through %s", rule.description, path, forbidden, importer)
				}
			}
		}
	}
}

func TestLabImportsOnlyTheSDKAndTheTraceFormat(t *testing.T) {
	graph, permitted := readImportGraph(t), listInternal("taskrules namerules pattern trace causality version")
	for _, path := range lab {
		for _, imported := range graph[path] {
			if strings.HasPrefix(imported, "internal/") && !slices.Contains(permitted, imported) {
				t.Errorf("%s imports %s, expected only %v of internal/", path, imported, permitted)
			}
		}
	}
}
