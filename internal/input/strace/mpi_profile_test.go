package strace

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestMPIRanksAreOrderedOnlyByTheirWaits(t *testing.T) {
	testutil.RequirePrograms(t, "cc", "mpicc", "mpiexec")
	for _, setting := range []string{"MPICH_CC=cc", "OMPI_CC=cc", "OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", "HYDRA_IFACE=lo"} {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	programPath := filepath.Join(t.TempDir(), "ranks")
	if output, err := exec.Command("mpicc", "-w", "-o", programPath, "testdata/ranks.c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var ordered []string
	for _, pair := range listOrderedPairs(t, testutil.RequireValue(recordCommand(t, "", []string{"mpiexec", "-n", "3", programPath}))(t)) {
		if first, second, _ := strings.Cut(pair, "<"); first == second {
			ordered = append(ordered, first)
		}
	}
	const expected = "any-source barrier broadcast chain duplicate gather nonblocking partial-gather probe request synchronous unprofiled wildcard"
	if actual := strings.Join(ordered, " "); actual != expected {
		t.Errorf("the ranks are ordered by %q, expected %q", actual, expected)
	}
}
