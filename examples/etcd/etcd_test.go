// Package etcd tests the example of a three-member etcd.
package etcd

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestAcknowledgedKeyIsLostOnlyWithoutSyncs(t *testing.T) {
	if _, err := exec.LookPath("etcd"); err != nil || testing.Short() {
		t.Skip("the test needs etcd")
	}
	programDirectory := testutil.BuildPrograms("../../cmd/crashcut")
	t.Cleanup(func() { os.RemoveAll(programDirectory) })
	t.Setenv("PATH", programDirectory+":"+os.Getenv("PATH"))
	for flag, expected := range map[string]string{
		"--unsafe-no-fsync=false": "BOUNDED etcd: all ", "--unsafe-no-fsync": "an acknowledged key is lost",
	} {
		// The recordings use the same ports, so only the checks run in parallel.
		tracePath := filepath.Join(t.TempDir(), "etcd.trace")
		if output, err := exec.CommandContext(t.Context(), "./record.sh", tracePath, flag).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "crashcut", "check", "--quiet", "--fail-fast", tracePath).CombinedOutput()
			if t.Logf("%s", output); !strings.Contains(string(output), expected) {
				t.Errorf("the report lacks %q", expected)
			}
		})
	}
}
