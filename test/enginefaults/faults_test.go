package enginefaults

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

func listAllFaults() []Fault {
	faults := slices.Clone(Faults)
	for _, fault := range restartFaults {
		faults = append(faults, Fault{Name: fault.name, Edit: fault.edit})
	}
	return faults
}

func TestEditsApply(t *testing.T) {
	for _, fault := range listAllFaults() {
		if _, err := overlay.ApplyEdits("../..", []overlay.Edit{fault.Edit}); err != nil {
			t.Errorf("fault %s: %v", fault.Name, err)
		}
	}
}

// combineFaults builds mainPackage once, and returns a function that writes its executable with one fault.
func combineFaults(t *testing.T, mainPackage string) func(*testing.T, Fault) (path string) {
	if testing.Short() {
		t.Skip("it compiles the engine again")
	}
	variants := map[string][]overlay.Edit{}
	for _, fault := range listAllFaults() {
		variants[fault.Name] = []overlay.Edit{fault.Edit}
	}
	combination := testutil.RequireValue(overlay.Combine(t.Context(), mainPackage, variants))(t)
	return func(t *testing.T, fault Fault) string {
		path, executable := filepath.Join(t.TempDir(), filepath.Base(mainPackage)), combination.GetExecutable(fault.Name)
		if executable == nil {
			t.Fatal("the edit changes more than the body of a function")
		}
		if err := durable.WriteExecutable(path, func(file *os.File) error { _, err := file.Write(executable); return err }); err != nil {
			t.Fatal(err)
		}
		return path
	}
}

func TestScaleTestsDetectEachFault(t *testing.T) {
	writeTests := combineFaults(t, "./test/scale.test")
	for _, fault := range Faults {
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), writeTests(t, fault), "-test.failfast", "-test.run", fault.Test)
			command.Dir = "../scale"
			output, err := command.CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL") || strings.Contains(string(output), "panic") {
				t.Errorf("expected a failed comparison, got %v:\n%s", err, output)
			}
		})
	}
}

func TestAuditEndsAJobWithAFault(t *testing.T) {
	writeService, writeTarget := combineFaults(t, "./cmd/crashcut"), combineFaults(t, "./cmd/stripefs")
	for _, fault := range Faults {
		if fault.AuditedWorkload == "" {
			continue
		}
		t.Run(fault.Name, func(t *testing.T) {
			t.Parallel()
			output, err := exec.CommandContext(t.Context(), writeService(t, fault), "check", "testdata/"+fault.AuditedWorkload+".star",
				"--target", writeTarget(t, fault), "--executions", "1", "--skip-fix-tests", "--quiet", "-j", "1").CombinedOutput()
			if err == nil || !strings.Contains(string(output), "audit failed") {
				t.Errorf("expected a failed audit, got %v:\n%s", err, output)
			}
		})
	}
}
