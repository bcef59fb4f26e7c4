// Package science tests the examples that need HDF5, netCDF, Zarr and MPICH, on a cluster.
package science

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func startCluster(t *testing.T) (configPath string) {
	directory := t.TempDir()
	cluster := exec.Command("crashcut", "cluster", "up", "--coordinators", "1", "--workers", "2", "--data-directory", directory)
	if err := cluster.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cluster.Process.Signal(syscall.SIGTERM)
		_ = cluster.Wait()
	})
	configPath = filepath.Join(directory, "client.json")
	testutil.WaitUntil(t, "the cluster is ready", func() bool {
		_, err := os.Stat(configPath)
		return err == nil
	})
	return configPath
}

func TestExamples(t *testing.T) {
	if exec.Command("sh", "-c", "mpichversion && python3 -c 'import h5py, mpi4py, netCDF4, zarr'").Run() != nil || testing.Short() {
		t.Skip("the test needs MPICH and the Python packages h5py, mpi4py, netCDF4 and zarr")
	}
	programDirectory := testutil.BuildPrograms("../../cmd/...")
	t.Cleanup(func() { os.RemoveAll(programDirectory) })
	t.Setenv("PATH", programDirectory+":"+os.Getenv("PATH"))
	t.Setenv("MPIEXEC", "mpiexec -launcher fork -hosts 127.0.0.1 -iface lo")
	t.Setenv("UCX_NET_DEVICES", "lo") // The untraced setup initializes MPI too.
	configPath := startCluster(t)
	// expected is a part of the fix of some finding, or empty if all states pass.
	for _, test := range []struct{ program, variant, environment, expected string }{
		{"hdf5", "rename-200", "", "the HDF5 symbol table node (328 bytes at offset"},
		{"mpi", "hdf5-synced-20000", "RANKS=2", ""},
		{"mpi", "posix-nobarrier-100", "RANKS=2", "barrier"},
		{"netcdf", "classic-flush-1mb", "CHECKER=check.star", "call nc_sync"},
		{"netcdf", "classic-fsync-1mb", "CHECKER=check.star DISKS=--server", ""},
		{"zarr", "unsynced-3", "CHECKER=check.star DISKS=--server", "commit marker"},
		{"zarr", "synced-3", "CHECKER=check.star", ""},
	} {
		t.Run(test.program+"-"+test.variant, func(t *testing.T) {
			tracePath := filepath.Join(t.TempDir(), "example.trace")
			record := exec.CommandContext(t.Context(), "./record.sh", test.program, test.variant, tracePath)
			record.Env = append(os.Environ(), strings.Fields(test.environment)...)
			if output, err := record.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, output)
			}
			output, _ := exec.CommandContext(t.Context(), "crashcut", "submit", "--config", configPath, "--json", tracePath).Output()
			var result report.Report
			if err := json.Unmarshal(output, &result); err != nil || result.Status != "complete" || result.States.Unexplorable.String() != "0" {
				t.Fatalf("the job is not fully judged (%v): %s", err, output)
			}
			var fixes string
			for _, finding := range result.Findings {
				fixes += finding.Fix
			}
			if !strings.Contains(fixes, test.expected) || test.expected == "" && fixes != "" {
				t.Errorf("fixes %q, expected %q", fixes, test.expected)
			}
		})
	}
}
