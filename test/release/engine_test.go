package release

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/test/testutil"
)

var updatesEngineFile = flag.Bool("update", false, "write the description of the engine, unless its version is released")

// TestEngineMatchesItsVersion keeps builds that differ in their units or suites from having one version.Engine,
// which would let them work on one job.
func TestEngineMatchesItsVersion(t *testing.T) {
	testutil.SkipLongTest(t)
	actual := slices.Concat(describeEncodedTypes(t), describeSuites(t))
	path := filepath.Join("testdata", "engine-"+version.Engine+".txt")
	remedy := "run go test ./test/release -update"
	if version.CompareEngines(version.Engine, LatestEngine) <= 0 {
		if remedy = "raise version.Engine, and then " + remedy; *updatesEngineFile {
			t.Fatalf("engine version %s is released; %s", version.Engine, remedy)
		}
	} else if *updatesEngineFile {
		if err := os.WriteFile(path, []byte(strings.Join(actual, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatalf("%v; %s", err, remedy)
	}
	expected := strings.Split(strings.TrimSpace(string(content)), "\n")
	if !slices.Equal(actual, expected) {
		t.Errorf("the engine differs from %s; %s.\nAdded:\n%s\nRemoved:\n%s", path, remedy, subtractLines(actual, expected), subtractLines(expected, actual))
	}
}

func subtractLines(minuend, subtrahend []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(minuend), func(line string) bool { return slices.Contains(subtrahend, line) }), "\n")
}

// describeSuites returns one line per family, with the hash of evenly spaced workloads.
func describeSuites(t *testing.T) []string {
	const sampleCount = 64
	lines := map[string]bool{fmt.Sprintf("suite version %d", suite.Version): true}
	for _, name := range []string{suite.Quick, suite.Full} {
		for _, families := range []suite.Suite{testutil.RequireValue(suite.GetSuite(name))(t), suite.GetFaultSuite(name)} {
			for _, family := range families {
				var workloads []byte
				for offset := 0; offset < family.Count; offset += max(1, family.Count/sampleCount) {
					workload := families.GetWorkload(family.Start + offset)
					workloads = fmt.Appendln(workloads, workload.Name, workload.Script, workload.FaultSampleSize)
				}
				lines[fmt.Sprintf("suite %s: %s, %d from %d in ranges of %d, %.16s",
					name, family.Name, family.Count, family.Start, family.RangeLength, digest.HashBytes(workloads))] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(lines))
}
