package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

// copyDirectories stops nodes, copies the data directory with sourceSuffix over the one with targetSuffix, and starts them.
func (c *testCluster) copyDirectories(nodes []*testNode, sourceSuffix, targetSuffix string) {
	for _, node := range nodes {
		node.stop()
	}
	for _, node := range nodes {
		requireNoError(c.t, os.RemoveAll(node.config.DataDirectory+targetSuffix))
		requireNoError(c.t, os.CopyFS(node.config.DataDirectory+targetSuffix, os.DirFS(node.config.DataDirectory+sourceSuffix)))
		c.startNode(node)
	}
}

func (c *testCluster) saveBackup() (directory string, summary backup.Summary) {
	directory = filepath.Join(c.t.TempDir(), "backup")
	summary, err := backup.Save(c.ctx, c.operator, c.issueCredential(credentials.Operator, "operator"), directory)
	requireNoError(c.t, err)
	return directory, summary
}

// restoreCluster starts nodes as the cluster of c.authority, with the content of sourceDirectories.
func (c *testCluster) restoreCluster(nodes []*testNode, sourceDirectories ...string) backup.Summary {
	directory := filepath.Join(c.t.TempDir(), "restored")
	summary, err := backup.Restore(c.ctx,
		backup.RestoreConfig{SourceDirectories: sourceDirectories, Authority: c.authority, OutputDirectory: directory})
	requireNoError(c.t, err)
	for index, node := range nodes {
		node.config.DataDirectory = filepath.Join(directory, fmt.Sprint("coordinator-", index+1))
		c.startNode(node)
	}
	return summary.Summary
}

// requireJobs requires exactly the jobs with expectedIDs, and their traces.
func (c *testCluster) requireJobs(expectedIDs []string) {
	c.t.Helper()
	if actualIDs := c.listIntactJobs(); !slices.Equal(actualIDs, slices.Sorted(slices.Values(expectedIDs))) {
		c.t.Fatalf("the jobs are %v, expected %v", actualIDs, expectedIDs)
	}
}

func (c *testCluster) listIntactJobs() (ids []string) {
	list, err := c.operator.GetJobs(c.ctx, api.JobQuery{})
	requireNoError(c.t, err)
	blobs := blobstore.NewClient(c.issueCredential(credentials.Operator, "operator"))
	defer blobs.Close()
	for _, current := range list.Jobs {
		_, err := blobs.DownloadBytes(c.ctx, current.Spec.Trace)
		requireNoError(c.t, err)
		ids = append(ids, current.Report.JobID)
	}
	return slices.Sorted(slices.Values(ids))
}

func (c *testCluster) submitTrace(content string) string {
	submissions := c.newSubmissions(1, 1)
	submissions[0].Spec.Trace = c.uploadBlob(content)
	return c.submitJobs(c.operator, content, submissions)[0]
}

func requireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func TestBackupStartsAtANewAddress(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	c := newTestCluster(t, 3, useSmallSnapshots)
	jobIDs := append(c.submitJobs(c.operator, "night", c.newSubmissions(8, 30)), c.submitTrace("first"))
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: []string{api.GetNameKey("ada")}}))
	c.startWorkers(2, nil)
	directory, _ := c.saveBackup()
	c.requireCompletion(jobIDs)

	for _, coordinatorCount := range []int{1, 5} {
		restored := newStoppedCluster(t, coordinatorCount)
		restored.restoreCluster(restored.nodes, directory)
		restored.requireJobs(jobIDs)
		_, err := restored.newClient(restored.issueCredential(credentials.Developer, "ada")).ListBatches(c.ctx)
		requireCode(t, err, api.Forbidden)
		restored.startWorkers(2, nil)
		restored.requireCompletion(jobIDs)
		if coordinatorCount > 1 {
			testutil.RequireValue(restored.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {}))(t)
			restored.wipeNode(restored.nodes[0])
			restored.startNode(restored.nodes[0])
			restored.requireJobs(jobIDs)
		}
	}
	c.nodes[0].stop()
	c.nodes[0].config.DataDirectory = directory
	c.startNode(c.nodes[0])
	requireErrorText(t, <-c.nodes[0].result, "is a backup")
}

func TestDeveloperGetsNoSnapshot(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	_, err := c.newClient(c.issueCredential(credentials.Developer, "ada")).GetSnapshot(c.ctx)
	requireCode(t, err, api.Forbidden)
}

// Two replacements that followed the backup keep running as a majority, and all credentials list them.
func TestNothingOfAnAbandonedHistoryJoins(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	jobIDs, originals := []string{c.submitTrace("first")}, c.nodes[:3]
	directory, _ := c.saveBackup()
	for _, original := range originals[1:] {
		original.stop()
		replacement := c.addNode()
		replacement.config.ReplacedAddress = original.config.Address
		c.startNode(replacement)
		c.submitTrace("abandoned " + original.config.Address)
		c.waitForLeader()
	}
	originals[0].stop()
	abandonedDirectory, abandonedAddresses := originals[0].config.DataDirectory, c.operator.GetCoordinators()
	abandonedCredential := c.issueCredential(credentials.Worker, "worker")

	c.authority = testutil.RequireValue(credentials.NewAuthority(c.authority.Coordinators))(t)
	operator := c.issueCredential(credentials.Operator, "operator")
	operator.Coordinators = abandonedAddresses
	c.operator = c.newClient(operator)
	c.restoreCluster(originals, directory)
	jobIDs = append(jobIDs, c.submitTrace("acknowledged"))
	c.waitForLeader()
	_, err := c.newClient(abandonedCredential).ListPeers(c.ctx)
	requireCode(t, err, api.Forbidden)

	for _, removedPath := range []string{"ledger", "."} {
		originals[0].stop()
		originals[0].config.DataDirectory, originals[0].config.Peers = abandonedDirectory, abandonedAddresses
		c.startNode(originals[0])
		requireErrorText(t, <-originals[0].result, "belongs to the cluster "+abandonedCredential.GetClusterID())
		requireNoError(t, os.RemoveAll(filepath.Join(abandonedDirectory, removedPath)))
	}
	c.startNode(originals[0])
	c.waitForLeader()
	c.requireJobs(jobIDs)
}

func TestRestoreFromDirectoriesTakesTheLatestLedgerAndAnyIntactBlob(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	jobIDs := []string{c.submitTrace("first")}
	testutil.RequireValue(c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {}))(t)
	c.nodes[0].stop()
	jobIDs = append(jobIDs, c.submitTrace("second"))
	var directories []string
	for index, node := range c.nodes {
		node.stop()
		blobDirectory := filepath.Join(node.config.DataDirectory, "blobs")
		if directories = append(directories, node.config.DataDirectory); index != 1 {
			path := filepath.Join(blobDirectory, "v1", digest.HashBytes([]byte("first")).String())
			requireNoError(t, errors.Join(os.Truncate(path, 9), os.RemoveAll(filepath.Join(blobDirectory, "journal"))))
		}
	}
	restored := newStoppedCluster(t, 3)
	restored.restoreCluster(restored.nodes, directories...)
	restored.requireJobs(jobIDs)

	damaged := newStoppedCluster(t, 1)
	restoreSummary := damaged.restoreCluster(damaged.nodes, directories[2])
	_, summary := damaged.saveBackup()
	if summary != restoreSummary || summary.LostBlobCount != 1 || summary.JobCount != 2 {
		t.Errorf("the summaries are %+v and %+v, expected 2 jobs and 1 lost blob", restoreSummary, summary)
	}
}

func TestWaitThatSpansARestoreEnds(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	selection := api.JobSelection{JobIDs: c.submitJobs(c.operator, "night", c.newSubmissions(1, 1))}
	c.copyDirectories(c.nodes, "", ".backup")
	for leafCount := range 8 {
		c.submitJobs(c.operator, "abandoned", c.newSubmissions(1, 1+leafCount))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 45*time.Second)
	defer cancel()
	requireNoError(t, c.operator.WaitForJobs(ctx, selection.JobIDs, func(current api.Job) {
		if !current.IsFinal() {
			c.copyDirectories(c.nodes, ".backup", "")
			_, err := c.operator.Cancel(ctx, selection)
			requireNoError(t, err)
		}
	}))
}

func TestFullFollowerRedirectsAResumption(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	follower := c.nodes[0]
	if c.waitForLeader() == follower {
		follower = c.nodes[1]
	}
	follower.stop()
	follower.config.MinimumFreeBytes = 1 << 60
	c.startNode(follower)
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	_, err := api.Resume.Call(c.ctx, httpClient, follower.config.Address, api.ControlRequest{})
	requireCode(t, err, api.NotLeader)
}

func TestReplacementKeepsTheBlobsOfTheReplacedDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	hash := c.uploadBlob("a blob that no repair copies, because no job names it")
	hasCopy := func(node *testNode) bool {
		_, err := os.Stat(filepath.Join(node.config.DataDirectory, "blobs", "v1", hash.String()))
		return err == nil
	}
	original := c.nodes[slices.IndexFunc(c.nodes, hasCopy)]
	original.stop()
	replacement := c.addNode()
	replacement.config.DataDirectory, replacement.config.ReplacedAddress = original.config.DataDirectory, original.config.Address
	c.startNode(replacement)
	c.waitUntil("the replacement is a member", func() bool {
		if len(replacement.result) > 0 {
			t.Fatal(<-replacement.result)
		}
		peers, _ := c.operator.ListPeers(c.ctx)
		return slices.Contains(peers.Coordinators, replacement.config.Address)
	})
	if !hasCopy(replacement) {
		t.Error("the replacement has lost the blob")
	}
}
