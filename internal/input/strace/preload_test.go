package strace

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// compileProgram returns the path of the program that cc builds from arguments.
func compileProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	testutil.RequirePrograms(t, "cc")
	programPath := filepath.Join(t.TempDir(), "program")
	if output, err := exec.Command("cc", append(arguments, "-w", "-o", programPath)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return programPath
}

func TestSignalDoesNotInterruptSync(t *testing.T) {
	if _, err := recordCommand(t, "", []string{compileProgram(t, "-DSTEP_COUNT=300", "testdata/signals.c")}); err != nil {
		t.Error(err)
	}
}

func TestSerialProgramHasNoMPISymbols(t *testing.T) {
	programPath := compileProgram(t, "testdata/optional_mpi.c")
	requireSuccess(os.Symlink(programPath, filepath.Join(filepath.Dir(programPath), "mpiexec")))
	t.Setenv("PATH", filepath.Dir(programPath)+":"+os.Getenv("PATH"))
	if _, err := recordCommand(t, "", []string{programPath}); err != nil {
		t.Error(err)
	}
}

func TestSignalDoesNotInterruptSyncOfStaticProgram(t *testing.T) {
	if _, err := recordCommand(t, "", []string{"env", "-i", compileProgram(t, "-static", "-DSTEP_COUNT=3000", "testdata/signals.c")}); err != nil {
		t.Error(err)
	}
}

func TestSerialRankHasNoMPISymbols(t *testing.T) {
	if _, err := recordCommand(t, "ln -s /usr/bin/env mpiexec", []string{"./mpiexec", compileProgram(t, "testdata/optional_mpi.c")}); err != nil {
		t.Error(err)
	}
}

func TestSerialRankLooksUpNoMPISymbol(t *testing.T) {
	testutil.RequirePrograms(t, "cc", "python3")
	const program = "import ctypes; assert not hasattr(ctypes.CDLL(None), 'MPI_Finalize')"
	if _, err := recordCommand(t, "ln -s /usr/bin/env mpiexec", []string{"./mpiexec", "python3", "-S", "-c", program}); err != nil {
		t.Error(err)
	}
}
