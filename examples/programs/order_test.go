package programs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestOrderOfTracedProgramsOnStripefs(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	testutil.RequirePrograms(t, "python3", "tee")
	programPath, err := filepath.Abs("testdata/order.py")
	if err != nil {
		t.Fatal(err)
	}
	// The interpreter's own path avoids tracing a version manager's wrapper.
	interpreterPath := strings.TrimSpace(string(runCommand(t, 0, "python3", "-c", "import sys; print(sys.executable)")))
	const (
		manifestCheck  = `if io.exists("/disk/manifest"): io.expect("/disk/part", 0, "x")`
		stepCheck      = `if io.exists("/disk/step"): io.expect("/disk/step/part", 0, "x")`
		completeCheck  = `if io.reached("complete"): io.expect("/disk/part", 0, "x")`
		overwriteCheck = `if io.reached("overwritten"): io.expect("/disk/source", 0, "N")`
	)
	for _, test := range []struct {
		arguments, check string
		expectedStatus   int
	}{
		{"names sleep", manifestCheck, 1},
		{"directory_rename sleep", stepCheck, 1},
		{"directory_rename wait", stepCheck, 0},
		{"middle_rank sleep", manifestCheck, 1},
		{"middle_rank wait", manifestCheck, 0},
		{"shared_log sleep", manifestCheck, 1},
		{"lines sleep", manifestCheck, 1},
		{"forwarded_lines sleep | tee", completeCheck, 1},
		{"forwarded_lines wait | tee", completeCheck, 0},
		{"numbered_line", `if io.reached("saved#2"): io.expect("/disk/part", 0, "x")`, 0},
		{"numbered_line", `if io.reached("saved#1"): io.expect("/disk/part", 0, "x")`, 1},
		{"print early | tee", completeCheck, 1},
		{"print early | (sleep 1; cat)", completeCheck, 1},
		{"terminal early", completeCheck, 1},
		{"slow_terminal early", completeCheck, 1},
		{"terminal late", completeCheck, 0},
		{"synchronous_write server", overwriteCheck, 1},
		{"synchronous_write stripe", overwriteCheck, 1},
		{"synchronous_write page", overwriteCheck, 0},
		{"synchronous_write fsync", overwriteCheck, 0},
	} {
		t.Run(test.arguments, func(t *testing.T) {
			t.Parallel()
			script := fmt.Sprintf("PMI_RANK=0 PYTHONUNBUFFERED= %q %q %s", interpreterPath, programPath, test.arguments)
			tracePath := traceScript(t, "--stripefs", "check.star", "def check(io):\n    "+test.check+"\n", script)
			runCommand(t, test.expectedStatus, "crashcut", "check", tracePath)
		})
	}
}

func TestMissingBarrierShowsWithAnOpenMPIFileBehindAWrapper(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "mpiexec", "cc")
	launcherPath, _ := exec.LookPath("mpiexec")
	prefix, programPath := filepath.Dir(filepath.Dir(launcherPath)), filepath.Join(t.TempDir(), "barrier")
	if _, err := os.Stat(prefix + "/include/mpi.h"); err != nil {
		t.Skipf("the test needs the header of MPI: %v", err)
	}
	runCommand(t, 0, "cc", "-w", "-o", programPath, "testdata/barrier.c", "-I"+prefix+"/include", "-L"+prefix+"/lib",
		"-Wl,-rpath,"+prefix+"/lib", "-lmpi")
	const (
		check       = "def check(io):\n    if io.reached('complete'): io.expect('/disk/source', 0, 'N')\n"
		environment = "OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 PRTE_MCA_hwloc_default_binding_policy=none"
	)
	for mode, expectedStatus := range map[string]int{"barrier": 0, "sleep": 1} {
		script := fmt.Sprintf("%s %q -n 2 %q %s", environment, launcherPath, programPath, mode)
		runCommand(t, expectedStatus, "crashcut", "check", traceScript(t, "--stripefs", "check.star", check, script))
	}
}
