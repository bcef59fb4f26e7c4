package worker

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

func TestSandboxesOfKilledExecutorsAreReaped(t *testing.T) {
	const variable = "CRASHCUT_TEST_REAPER"
	if os.Getenv(variable) == "" { // A reaper would take the children of the other tests.
		t.Parallel()
		command := exec.CommandContext(t.Context(), sandbox.OwnProgramPath, "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), variable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil { // Like process 1, it adopts orphans in any case.
		t.Fatal(err)
	}
	f := startFixture(t, Config{ReapsOrphans: true, Sandbox: &sandbox.Limits{MemoryBytes: 32 << 20, ScratchBytes: 1 << 30}})
	for _, name := range []string{"first", "second"} {
		f.requireFailure(f.grantUnit(name, "allocate"), "memory limit of 32 MiB", false)
	}
	f.requireCompletion(f.grantUnit("next", "true"))
	f.waitUntil("the only child is the idle executor", func() bool { return len(listChildProcesses()) == 1 })
}
