package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRestoreReadsStorageNodesAndDamagedCoordinators(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.submitTrace("first")
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{api.GetNodeNameKey("worker"), api.GetNodeNameKey("worker-2")}}))
	testutil.RequireValue(c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {}))(t)
	var directories []string
	for _, node := range c.nodes {
		node.stop()
		directories = append(directories, node.config.DataDirectory)
	}
	storageDirectory := filepath.Join(t.TempDir(), "storage")
	requireNoError(t, os.Rename(filepath.Join(directories[0], "blobs"), storageDirectory))
	for _, directory := range directories[1:] {
		requireNoError(t, os.RemoveAll(filepath.Join(directory, "blobs")))
	}
	restore := func(sources ...string) (backup.RestoreSummary, string, error) {
		output := filepath.Join(t.TempDir(), "restored")
		summary, err := backup.Restore(c.ctx, backup.RestoreConfig{SourceDirectories: sources, Authority: c.authority, OutputDirectory: output})
		return summary, output, err
	}
	for index, directory := range directories[:2] {
		requireNoError(t, os.Truncate(filepath.Join(directory, "ledger", "log.db"), 100))
		summary, output, err := restore(append(directories, storageDirectory)...)
		requireNoError(t, err)
		if summary.JobCount != 1 || summary.LostBlobCount != 0 || len(summary.UnreadableLedgers) != index+1 || summary.MayLackJobs != (index == 1) {
			t.Errorf("with %d damaged ledgers, the summary is %+v", index+1, summary)
		}
		worker := testutil.RequireValue(credentials.ReadFile(filepath.Join(output, credentials.DirectoryName, credentials.WorkerFileName)))(t)
		if name := worker.GetIdentity().Name; index == 0 && name != "worker-3" {
			t.Errorf("the worker's credential is named %q, expected the first name that is not revoked", name)
		}
	}
	_, _, err := restore(storageDirectory)
	requireErrorText(t, err, "no intact ledger")
	_, _, err = restore(directories[2], t.TempDir())
	requireErrorText(t, err, "is no intact backup")
}
