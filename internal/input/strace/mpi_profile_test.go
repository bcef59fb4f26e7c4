package strace

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// listOrderingMechanisms returns each NAME for which the three ranks of the program at sourcePath order a/NAME and b/NAME.
func listOrderingMechanisms(t *testing.T, sourcePath string) string {
	t.Helper()
	testutil.RequirePrograms(t, "cc", "mpicc", "mpiexec")
	for _, setting := range []string{"MPICH_CC=cc", "OMPI_CC=cc", "OMPI_ALLOW_RUN_AS_ROOT=1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1", "HYDRA_IFACE=lo"} {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	programPath := filepath.Join(t.TempDir(), "ranks")
	if output, err := exec.Command("mpicc", "-w", "-o", programPath, sourcePath).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var ordered []string
	for _, pair := range listOrderedPairs(t, testutil.RequireValue(recordCommand(t, "", []string{"mpiexec", "-n", "3", programPath}))(t)) {
		if first, second, _ := strings.Cut(pair, "<"); first == second {
			ordered = append(ordered, first)
		}
	}
	return strings.Join(ordered, " ")
}

func TestMPIRanksAreOrderedOnlyByTheirWaits(t *testing.T) {
	const expected = "any-source barrier broadcast chain duplicate gather matched-request matched nonblocking partial-gather probe request synchronous unprofiled wildcard"
	if actual := listOrderingMechanisms(t, "testdata/ranks.c"); actual != expected {
		t.Errorf("the ranks are ordered by %q, expected %q", actual, expected)
	}
}

func TestCollectiveMPIOpenOrdersNothing(t *testing.T) {
	var violation error
	if actual := listOrderingMechanisms(t, "testdata/collective_open.c"); actual != "" {
		violation = fmt.Errorf("the ranks are ordered by %q, expected no order", actual)
	}
	testutil.ExpectKnownBug(t, "messages inside MPI-IO count as a wait", violation)
}
