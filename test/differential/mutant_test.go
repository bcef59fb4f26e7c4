package differential

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

var (
	mutantPattern = flag.String("mutants", "^(chunks-deleted-at-unlink|manifest-not-synced)$", "regular expression that selects the mutants")
	linkedMutant  = flag.String("linked-mutant", "", "name of the mutant that this test binary was built with")
)

// TestMutantsMatchReference builds this package once per mutant, and runs TestLinkedMutant in it.
func TestMutantsMatchReference(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles a test binary per mutant")
	}
	root, err := overlay.FindModuleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	pattern, err := regexp.Compile(*mutantPattern)
	if err != nil {
		t.Fatal(err)
	}
	for _, mutant := range mutants.ListMutants() {
		// The other mutants do not terminate or are not deterministic, so they have no reference verdict.
		hasVerdicts := mutant.Expected == mutants.FilesystemFinding || mutant.Expected == mutants.CheckpointFinding || mutant.Expected == mutants.Passed
		if !hasVerdicts || !pattern.MatchString(mutant.Name) {
			continue
		}
		t.Run(mutant.Name, func(t *testing.T) {
			t.Parallel()
			overlayPath, err := overlay.WriteFile(root, mutant.Edits, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-count=1", "-timeout=0", "-v", "-run=^TestLinkedMutant$", ".",
				"-linked-mutant", mutant.Name, fmt.Sprint("-workloads=", *workloadCount/5), fmt.Sprint("-first-seed=", *firstSeed), fmt.Sprint("-state-limit=", *stateLimit)).CombinedOutput()
			if t.Logf("%s", output); err != nil || !strings.Contains(string(output), "--- PASS: TestLinkedMutant") {
				t.Errorf("the test of the mutant did not pass: %v", err)
			}
		})
	}
}

func TestLinkedMutant(t *testing.T) {
	if *linkedMutant == "" {
		t.Skip("TestMutantsMatchReference runs it")
	}
	mutant, err := mutants.FindMutant(*linkedMutant)
	if err != nil {
		t.Fatal(err)
	}
	runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawCase(random, []string{cmp.Or(mutant.Model, "ext4-ordered")}, shortCallCount)
		if mutant.Expected == mutants.CheckpointFinding && !strings.Contains(c.script, "io.checkpoint") {
			return c, errUnusable
		}
		if mutant.Expected != mutants.Passed {
			c.fault.name = mutant.Name
		}
		if mutant.Expected == mutants.CheckpointFinding && mutant.Model != "" {
			// On a weaker model, one checkpoint that omits a sync has too many states for the reference.
			return c, c.compareOnSamples(t.Context(), random, covered)
		}
		return c, c.compareWithReference(t.Context(), random, covered)
	})
}
