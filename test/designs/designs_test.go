package designs

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/testutil"
)

const workloadDirectory = "testdata/workloads"

// binaryDirectory holds crashcut.
var binaryDirectory string

func TestMain(m *testing.M) {
	binaryDirectory = testutil.BuildPrograms("../../cmd/crashcut")
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// checkBuild returns the complete reports of the workload of build, or of all workloads if it names none.
func checkBuild(t *testing.T, build mutants.Mutant) []report.Report {
	if !filepath.IsAbs(build.Workload) {
		build.Workload = filepath.Join(workloadDirectory, build.Workload)
	}
	reports := runCheck(t, build, "-j", "2", "--model", cmp.Or(build.Model, stripefs.DefaultModel), build.Workload)
	for _, result := range reports {
		if result.Status != report.Complete {
			t.Fatalf("the report is %+v, expected a complete job", result)
		}
	}
	return reports
}

// runCheck compiles build, and returns the reports of `crashcut check` with its flags and arguments.
func runCheck(t *testing.T, build mutants.Mutant, arguments ...string) (reports []report.Report) {
	targetPath := buildTarget(t, build)
	arguments = slices.Concat([]string{"check", "--json", "--quiet", "--target", targetPath}, arguments, build.Flags)
	var stderr strings.Builder
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	const exitBadInput = 2
	if command.ProcessState.ExitCode() == exitBadInput || len(output) == 0 {
		t.Fatalf("crashcut %q: %v\n%s", arguments, err, &stderr)
	}
	for line := range bytes.Lines(output) {
		var parsed report.Report
		if err := json.Unmarshal(line, &parsed); err != nil {
			t.Fatalf("decode the report %s: %v", line, err)
		}
		reports = append(reports, parsed)
	}
	return reports
}

// formatOrdering returns the text that mutants.Mutant.Ordering matches.
func formatOrdering(ordering report.Ordering) string {
	formatSide := func(side report.Operation) string { return strings.TrimSuffix(side.Call+"/"+side.DiskCall, "/") }
	return fmt.Sprint(ordering.Kind, " ", formatSide(ordering.First), " ", formatSide(ordering.Second))
}

// A correct form is fully evaluated and passes. A bug has the expected cause, on one server.
func TestDesigns(t *testing.T) {
	t.Parallel()
	for _, design := range ListDesigns() {
		for _, build := range design.ListBuilds() {
			if testing.Short() && build.Name != storageLog.Name {
				continue
			}
			t.Run(build.Name, func(t *testing.T) {
				t.Parallel()
				for _, result := range checkBuild(t, build) {
					if build.Expected != mutants.Passed {
						checkFindings(t, build, result.Findings)
					} else if len(result.Findings)+len(result.Unexplorable) > 0 {
						t.Errorf("%s has the findings %+v and the unexplorable states %+v", result.Name, result.Findings, result.Unexplorable)
					}
				}
			})
		}
	}
}

func checkFindings(t *testing.T, bug mutants.Mutant, findings []report.Finding) {
	if len(findings) == 0 || len(findings) > 1+bug.ExtraFindingCount {
		t.Errorf("%d findings, expected 1 to %d", len(findings), 1+bug.ExtraFindingCount)
	}
	for _, finding := range findings {
		ordering := formatOrdering(finding.Orderings[0])
		if finding.Layer != string(bug.Expected) || !bug.HasExpectedCause(finding.Title, ordering) || len(finding.CrashedServers) > 1 {
			t.Errorf("%q has the layer %s and the ordering %q on %q, expected %s and %q on one server",
				finding.Title, finding.Layer, ordering, finding.CrashedServers, bug.Expected, cmp.Or(bug.Title, bug.Ordering))
		}
	}
}

func TestOwnChecksumCodeIsToldTheLineAndTheCallToUse(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles a target")
	}
	build := mutants.Mutant{Edits: slices.Concat(storageLog.Edits, ownRecordFormat), Workload: "truncate.star", Flags: smallBudgetFlags}
	result := checkBuild(t, build)[0]
	hasAdvice := false
	for _, entry := range result.Unexplorable {
		hasAdvice = hasAdvice || strings.HasPrefix(entry.Source, "stripefs/log_crc32.go:") && strings.Contains(entry.Reason, "verified.ReadRange")
	}
	if len(result.Findings) > 0 || !hasAdvice {
		t.Errorf("the findings are %+v and the unexplorable states %+v, expected only advice", result.Findings, result.Unexplorable)
	}
}

// The file is longer than the range that the workload overwrites, so that range has neither a stripe boundary nor the file's end.
func TestMirrorBugsAreFoundInLongerFiles(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles targets")
	}
	replacer := strings.NewReplacer("stripe_size = 4096", "stripe_size = 16384", `"old", `, `"old", 60000 + `)
	for _, build := range mirroring.ListBuilds() {
		if build.Name != "mirror.no-lock" && build.Name != "mirror.write-before-copy" {
			continue
		}
		t.Run(build.Name, func(t *testing.T) {
			t.Parallel()
			source := testutil.RequireValue(os.ReadFile(filepath.Join(workloadDirectory, build.Workload)))(t)
			build.Workload = filepath.Join(t.TempDir(), build.Workload)
			if err := os.WriteFile(build.Workload, []byte(replacer.Replace(string(source))), 0o600); err != nil {
				t.Fatal(err)
			}
			checkFindings(t, build, checkBuild(t, build)[0].Findings)
		})
	}
}

// On posix, a server syncs the whole chunk for a range, which the design must not do under the lock of that chunk.
func TestMirrorSyncsARangeWithoutADeadlock(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	designs := ListDesigns()
	mirror := designs[slices.IndexFunc(designs, func(design Design) bool { return design.Name == "mirror" })]
	const scriptPath = "../../internal/input/suite/killed_ranks/hole-after-a-write.star"
	if result := runCheck(t, mutants.Mutant{Edits: mirror.Edits}, "--model", "posix", scriptPath)[0]; len(result.Findings) > 0 || !result.IsFullyEvaluated() {
		t.Errorf("the design is %s with the findings %+v, expected a pass", result.GetVerdict(), result.Findings)
	}
}
