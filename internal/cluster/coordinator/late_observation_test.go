package coordinator_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

func TestObservationAfterAnotherElectionStopsAClusterThatWasCopiedBack(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 1, nil)
	credential := c.issueCredential(credentials.Worker, "worker")
	c.submitTrace("kept")
	c.copyDirectories(c.nodes, "", ".copy")
	c.submitTrace("lost")
	observation := testutil.RequireValue(c.newClient(credential).CompareLedger(c.ctx, api.LedgerObservation{}))(t)

	c.copyDirectories(c.nodes, ".copy", "")
	for index := range 10 { // The new history passes the observed revision.
		c.submitTrace(fmt.Sprint("new ", index))
	}
	c.copyDirectories(c.nodes, "", ".unused")
	httpClient := api.NewHTTPClient(credential.NewClientTLS(credentials.Coordinator))
	defer httpClient.CloseIdleConnections()
	c.waitUntil("the leader compares the observation", func() bool {
		_, err := api.CompareLedger.Call(c.ctx, httpClient, c.nodes[0].config.Address, observation)
		if err == nil {
			t.Fatal("the leader accepts the observation of a lost history, expected a refusal")
		}
		return strings.Contains(err.Error(), rollbackMessage)
	})
}

func TestProofOfOneFollowerStopsAllCoordinators(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 3, nil)
	formerLeader := c.waitForLeader()
	formerLeader.stop()
	c.submitTrace("accepted by the next leader")
	requireNoError(t, backup.WriteRollback(formerLeader.config.DataDirectory, rollbackMessage))
	c.startNode(formerLeader)
	for _, node := range c.nodes {
		c.waitUntil("each coordinator has saved the proof", func() bool {
			return strings.Contains(testutil.RequireValue(backup.ReadRollback(node.config.DataDirectory))(t), rollbackMessage)
		})
	}
}

func TestBackupAndRestoreReportAProvedRollback(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 1, nil)
	c.submitTrace("kept")
	earlierBackup, _ := c.saveBackup()
	c.nodes[0].stop()
	dataDirectory := c.nodes[0].config.DataDirectory
	requireNoError(t, backup.WriteRollback(dataDirectory, rollbackMessage))
	c.startNode(c.nodes[0])
	laterBackup, summary := c.saveBackup()
	if !strings.Contains(summary.Rollback, rollbackMessage) || summary.JobCount != 1 {
		t.Errorf("the summary of the backup is %+v, expected one job and the rollback", summary)
	}
	c.nodes[0].stop()
	for name, test := range map[string]struct {
		directories  []string
		ledgerSource string
		hasRollback  bool
	}{
		"earlier backup":            {[]string{earlierBackup}, "", false},
		"later backup":              {[]string{laterBackup}, "", true},
		"directory":                 {[]string{dataDirectory}, "", true},
		"one source with the proof": {[]string{earlierBackup, dataDirectory}, "", true},
		"ledger with the proof":     {[]string{earlierBackup}, dataDirectory, true},
		"ledger without the proof":  {[]string{dataDirectory}, earlierBackup, false},
	} {
		restored := testutil.RequireValue(backup.Restore(c.ctx, backup.RestoreConfig{
			SourceDirectories: test.directories, LedgerSource: test.ledgerSource, Authority: c.authority,
			OutputDirectory: filepath.Join(t.TempDir(), "restored"),
		}))(t)
		if strings.Contains(restored.Rollback, rollbackMessage) != test.hasRollback {
			t.Errorf("%s: Rollback is %q, expected the proof: %t", name, restored.Rollback, test.hasRollback)
		}
	}
}

func TestRestoreComparesTheObservationOfAnAbsentStorageNode(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 1, nil)
	c.submitTrace("kept")
	c.copyDirectories(c.nodes, "", ".copy")
	c.submitTrace("lost")
	storeDirectory, clusterID := t.TempDir(), c.authority.GetClusterID()
	testutil.RequireValue(blobstore.NewArchive(c.ctx, storeDirectory, nil))(t)
	stopMonitor := c.startMonitor(storeDirectory, clusterID)
	c.waitUntil("the observation is stored", func() bool { return client.ReadObservation(storeDirectory, clusterID).Revision > 0 })
	stopMonitor()
	c.copyDirectories(c.nodes, "", ".latest")
	c.copyDirectories(c.nodes, ".copy", "")
	for index := range 10 { // The new history passes the observed revision.
		c.submitTrace(fmt.Sprint("new ", index))
	}
	c.nodes[0].stop()
	for suffix, expected := range map[string]string{"": storeDirectory, ".latest": ""} {
		restored := testutil.RequireValue(backup.Restore(c.ctx, backup.RestoreConfig{
			SourceDirectories: []string{c.nodes[0].config.DataDirectory + suffix, storeDirectory}, Authority: c.authority,
			OutputDirectory: filepath.Join(t.TempDir(), "restored"),
		}))(t)
		if restored.LaterStore != expected {
			t.Errorf("LaterStore is %q with the suffix %q, expected %q", restored.LaterStore, suffix, expected)
		}
	}
}
