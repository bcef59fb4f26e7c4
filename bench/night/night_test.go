package night

import (
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func generateNight(t *testing.T, options Options) []Workload {
	t.Helper()
	workloads, err := Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	return workloads
}

func TestNightHasTheLabsShape(t *testing.T) {
	testutil.SkipLongTest(t)
	workloads := generateNight(t, Options{Seed: 1, Count: 300, Scale: 1, WithoutRestarts: true})
	var calls, bytes, ranks []int
	var totalBytes, brokenCount, resubmissionCount int
	forms := map[string]bool{}
	for _, workload := range workloads {
		calls, bytes, ranks = append(calls, workload.CallCount), append(bytes, workload.ByteCount), append(ranks, workload.Parameters.Ranks)
		totalBytes += workload.ByteCount
		forms[workload.Pattern+"/"+workload.Parameters.Bug] = true
		if workload.Expected == Broken {
			brokenCount++
		}
		if workload.IsResubmission {
			resubmissionCount++
		}
	}
	slices.Sort(calls)
	slices.Sort(bytes)
	requireRange := func(name string, value, minimum, maximum int) {
		if value < minimum || value > maximum {
			t.Errorf("%s = %d, expected %d to %d", name, value, minimum, maximum)
		}
	}
	requireRange("fewest calls", calls[0], 20, 25)
	requireRange("median calls", calls[150], 125, 175)
	requireRange("most calls", calls[299], 1700, 2000)
	requireRange("median MiB", bytes[150]>>20, 3, 6)
	requireRange("most MiB", bytes[299]>>20, 200, 256)
	requireRange("total MiB", totalBytes>>20, 3000, 5500)
	requireRange("fewest ranks", slices.Min(ranks), 1, 1)
	requireRange("most ranks", slices.Max(ranks), 64, 64)
	requireRange("broken workloads", brokenCount, 60, 60)
	requireRange("resubmissions", resubmissionCount, 60, 120)

	allForms, err := GenerateForms(Parameters{Ranks: 2, Steps: 2, Writes: 1, TransferSize: 1})
	if err != nil {
		t.Fatal(err)
	}
	allForms = slices.DeleteFunc(allForms, hasRestart)
	requireRange("forms", len(forms), len(allForms), len(allForms))
}

func hasRestart(workload Workload) bool { return strings.Contains(workload.Script, "def restart(") }

func coordinatesRanks(workload Workload) bool {
	_, err := patternFiles.ReadFile("coordination_patterns/" + workload.Pattern + ".star")
	return err == nil
}

func TestCoordinatedNightHasItsShares(t *testing.T) {
	restartCount, coordinationCount := 0, 0
	for _, workload := range generateNight(t, Options{Seed: 1, Count: 100, Scale: 1, Coordinated: true}) {
		if hasRestart(workload) {
			restartCount++
		}
		if coordinatesRanks(workload) && workload.Parameters.Ranks > 1 {
			coordinationCount++
		}
	}
	if restartCount < 48 || restartCount > 53 || coordinationCount < 19 || coordinationCount > 22 {
		t.Errorf("%d workloads have a restart and %d coordinate, expected about 50 and 20", restartCount, coordinationCount)
	}
}

func TestAFifthOfANightHasARestart(t *testing.T) {
	workloads := generateNight(t, Options{Seed: 1, Count: 100, Scale: 1})
	if count := len(workloads) - len(slices.DeleteFunc(workloads, hasRestart)); count < 19 || count > 22 {
		t.Errorf("%d of 100 workloads have a restart, expected about 20", count)
	}
}

func TestNightsOfEarlierReleasesAreReproducible(t *testing.T) {
	for withoutRestarts, expected := range map[bool]string{
		true:  "aa702a899d2e369c0c80b133d8000ba0e4fe5a235c465e7c6b5deb571cf7ce36", // 36b1068
		false: "dcdd8e7782c26a46b424b7b1e8796d487b8db27522bb89917b32da7acfdc8abb", // 71c2008, with the syncs for a kill of the job alone
	} {
		hash := sha256.New()
		for _, workload := range generateNight(t, Options{Seed: 7, Count: 20, Scale: 1, WithoutRestarts: withoutRestarts}) {
			hash.Write([]byte(workload.Script))
		}
		if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
			t.Errorf("with WithoutRestarts %v, the scripts have the hash %s, expected %s", withoutRestarts, actual, expected)
		}
	}
}

func TestNightIsAFunctionOfItsOptions(t *testing.T) {
	options := Options{Seed: 7, Count: 8, Scale: 1}
	first := generateNight(t, options)
	if !reflect.DeepEqual(first, generateNight(t, options)) {
		t.Error("the same seed gave another night")
	}
	options.Seed++
	if first[0].Script == generateNight(t, options)[0].Script {
		t.Error("another seed gave the same script")
	}
}

func TestScaleReachesTenTimesTheSize(t *testing.T) {
	largest := generateNight(t, Options{Seed: 1, Count: 1, Scale: 10})[0]
	if largest.Parameters.Ranks != 256 || largest.CallCount < 17000 || largest.CallCount > 20000 || largest.ByteCount>>20 < 900 || largest.ByteCount > 1<<30 {
		t.Errorf("ranks = %d, size = %+v", largest.Parameters.Ranks, largest.Size)
	}
}

func TestManifestRoundTrip(t *testing.T) {
	directory, workload := t.TempDir(), Workload{Name: "a", Expected: Broken, Size: Size{CallCount: 20}}
	if err := WriteDirectory(directory, []Workload{workload}); err != nil {
		t.Fatal(err)
	}
	if manifest, err := ReadManifest(filepath.Join(directory, ManifestName)); err != nil || !slices.Equal(manifest.Workloads, []Workload{workload}) {
		t.Errorf("ReadManifest = %+v, %v", manifest, err)
	}
}

func TestVerifyDetectsEachViolation(t *testing.T) {
	one, two := report.NewCount(big.NewInt(1)), report.NewCount(big.NewInt(2))
	manifest := Manifest{Workloads: []Workload{{Name: "good", Expected: Correct}, {Name: "bad", Expected: Broken}}}
	for expected, corrupt := range map[string]func(correctReport, brokenReport *report.Report){
		"":                        func(_, _ *report.Report) {},
		"0 reports":               func(correctReport, _ *report.Report) { correctReport.Name = "other" },
		"status is incomplete":    func(correctReport, _ *report.Report) { correctReport.Status = report.Incomplete },
		"positive total":          func(correctReport, _ *report.Report) { correctReport.States.Passed = one },
		"do not add up to failed": func(_, brokenReport *report.Report) { brokenReport.Findings[0].FailedStates = two },
		"is correct, but":         func(correctReport, brokenReport *report.Report) { correctReport.Summary = brokenReport.Summary },
		"is broken, but":          func(correctReport, brokenReport *report.Report) { brokenReport.Summary = correctReport.Summary },
		"in the layer filesystem": func(_, brokenReport *report.Report) { brokenReport.Findings[0].Layer = "filesystem" },
		"have no reason": func(correctReport, _ *report.Report) {
			correctReport.States.Passed, correctReport.States.Unexplorable = one, one
		},
		"1 of 2 jobs have unexplo": func(correctReport, _ *report.Report) {
			correctReport.States.Passed, correctReport.States.Unexplorable = one, one
		},
	} {
		correctReport := report.Report{Name: "good", Status: report.Complete, Summary: report.Summary{States: report.States{Total: two, Passed: two}}}
		brokenReport := report.Report{Name: "bad", Status: report.Complete, Summary: report.Summary{
			States: report.States{Total: two, Passed: one, Failed: one}, Findings: report.Findings{{Layer: "application", FailedStates: one}},
		}}
		corrupt(&correctReport, &brokenReport)
		violations := strings.Join(Verify(manifest, []report.Report{correctReport, brokenReport}).Violations, "\n")
		if !strings.Contains(violations, expected) || (expected == "") != (violations == "") {
			t.Errorf("violations = %q, expected %q", violations, expected)
		}
	}
}
