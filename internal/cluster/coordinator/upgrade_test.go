package coordinator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/coordinator"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/test/testutil"
)

// removeClusterID gives a ledger the header of an earlier release. Package main tests the directories of real ones.
func (c *testCluster) removeClusterID(dataDirectory string) {
	directory := filepath.Join(dataDirectory, "ledger")
	state, err := replication.ReadDisk(directory)
	requireNoError(c.t, errors.Join(err, os.RemoveAll(directory)))
	disk, _, err := replication.OpenDisk(directory, "")
	requireNoError(c.t, err)
	requireNoError(c.t, errors.Join(disk.WriteSnapshot(state.Snapshot), disk.Save(replication.Update{
		Slot: state.Slot, Members: state.Members, HardState: state.HardState,
		Snapshot: state.Snapshot.Position, Entries: state.Entries,
	}), disk.Close()))
}

// startUpgrade restarts nodes with the directories that have suffixes, as those of an earlier release.
func (c *testCluster) startUpgrade(nodes []*testNode, suffixes ...string) {
	for _, node := range nodes {
		node.stop()
	}
	for index, node := range nodes {
		node.config.DataDirectory += suffixes[index]
		c.removeClusterID(node.config.DataDirectory)
		c.startNode(node)
	}
}

func (c *testCluster) waitForObstacle(node *testNode, expected string) {
	httpClient := c.issueCredential(credentials.Operator, "operator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	c.waitUntil("the coordinator reports "+expected, func() bool {
		_, err := api.ListBatches.Call(c.ctx, httpClient, node.config.Address, api.Empty{})
		requireCode(c.t.(*testing.T), err, api.Unavailable)
		return strings.Contains(err.Error(), expected)
	})
}

// The abandoned history has either the later or the earlier term, and each log ends at its snapshot.
func TestUpgradeRefusesDirectoriesOfTwoHistories(t *testing.T) {
	t.Parallel()
	for _, restartCounts := range [][2]int{{3, 1}, {1, 3}} {
		t.Run(fmt.Sprint(restartCounts), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3, func(config *coordinator.Config) { config.SnapshotThreshold = 1 })
			jobIDs := []string{c.submitTrace("first"), ""}
			c.copyDirectories(c.nodes, "", ".backup")
			for index, suffix := range []string{".abandoned", ".current"} {
				c.copyDirectories(c.nodes, ".backup", "")
				jobIDs[1] = c.submitTrace(suffix)
				for range restartCounts[index] {
					c.waitForLeader()
					c.copyDirectories(c.nodes, "", suffix)
				}
			}
			c.startUpgrade(c.nodes, ".abandoned", ".current", ".current")
			config := backup.RestoreConfig{Authority: c.authority, OutputDirectory: filepath.Join(t.TempDir(), "restored")}
			for _, node := range c.nodes {
				c.waitForObstacle(node, "lacks 1 of the jobs")
				config.SourceDirectories = append(config.SourceDirectories, node.config.DataDirectory)
			}
			for _, node := range c.nodes {
				node.stop()
			}
			_, err := backup.Restore(c.ctx, config)
			requireErrorText(t, err, "--ledger-from")
			config.LedgerSource = config.SourceDirectories[1]
			testutil.RequireValue(backup.Restore(c.ctx, config))(t)

			requireNoError(t, os.RemoveAll(filepath.Join(c.nodes[0].config.DataDirectory, "ledger")))
			for _, node := range c.nodes {
				c.startNode(node)
			}
			c.waitForLeader()
			c.requireJobs(jobIDs)
		})
	}
}

func TestUpgradeCatchesUpADiskThatLacksAReplacement(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	jobIDs := []string{c.submitTrace("first")}
	c.copyDirectories(c.nodes[:1], "", ".old")
	c.copyDirectories(c.nodes[:1], "", ".old.older")
	c.waitForLeader()
	c.nodes[2].stop()
	replacement := c.addNode()
	replacement.config.ReplacedAddress = c.nodes[2].config.Address
	c.startNode(replacement)
	jobIDs = append(jobIDs, c.submitTrace("second"))
	c.waitForLeader()

	c.startUpgrade(c.nodes, ".old", "", "", "")
	if err := <-c.nodes[2].result; !errors.Is(err, replication.ErrReplaced) {
		t.Fatalf("the replaced coordinator ended with %v, expected ErrReplaced", err)
	}
	jobIDs = append(jobIDs, c.submitTrace("third"))
	c.waitForLeader()
	c.startUpgrade(c.nodes[:1], ".older") // It meets a cluster that has been upgraded.
	c.waitForLeader()
	c.requireJobs(jobIDs)
}

func TestPeerOfAnotherVersionIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.waitForLeader()
	httpClient := c.issueCredential(credentials.Coordinator, "coordinator").NewHTTPClient(credentials.Coordinator)
	defer httpClient.CloseIdleConnections()
	// A coordinator that accepts these envelopes stops with ErrReplaced.
	members := []replication.Member{{Generation: 9}, {Generation: 9}, {Generation: 9}}
	var envelopes []replication.Envelope
	for slot := range members {
		envelopes = append(envelopes, replication.Envelope{From: (slot + 1) % 3, To: slot, Members: members})
	}
	deliverEnvelopes := api.Method[map[string]any, any]{Name: "deliver-envelopes"}
	for _, versions := range [][2]int{{2, ledger.LatestRelease.Version}, {1, ledger.LatestRelease.Version + 1}} {
		request := map[string]any{"body": envelopes, "header": map[string]any{
			"protocol_version": versions[0], "ledger_version": versions[1], "cluster_id": c.authority.GetClusterID(),
		}}
		_, err := deliverEnvelopes.Call(c.ctx, httpClient, c.nodes[0].config.Address, request)
		requireErrorText(t, err, "start them with one release")
	}
	c.waitForLeader()
}
