package coordinator_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

const rollbackMessage = "the ledger has lost acknowledged changes"

// startMonitor runs the part of a worker that observes the ledger.
func (c *testCluster) startMonitor(directory, clusterID string) (stopMonitor func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	worker := c.newClient(c.issueCredential(credentials.Worker, "worker"))
	var monitor sync.WaitGroup
	monitor.Go(func() { worker.MonitorLedger(ctx, directory, clusterID, slog.New(slog.DiscardHandler)) })
	stopMonitor = func() { cancel(); monitor.Wait() }
	c.t.Cleanup(stopMonitor)
	return stopMonitor
}

func TestStoredObservationStopsAClusterThatWasCopiedBack(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, coordinatorCount := range []int{1, 3} {
		t.Run(fmt.Sprint(coordinatorCount), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, coordinatorCount, nil)
			c.submitTrace("kept")
			c.copyDirectories(c.nodes, "", ".copy")
			c.submitTrace("lost")
			directory := t.TempDir()
			stopMonitor := c.startMonitor(directory, c.authority.GetClusterID())
			c.waitUntil("the observation is stored", func() bool {
				_, err := os.Stat(filepath.Join(directory, "ledger-observation.json"))
				return err == nil
			})
			stopMonitor()

			c.copyDirectories(c.nodes, ".copy", "")
			for index := range 10 { // The new history passes the observed revision.
				c.submitTrace(fmt.Sprint("new ", index))
			}
			stopMonitor = c.startMonitor(directory, c.authority.GetClusterID())
			httpClient := api.NewHTTPClient(c.issueCredential(credentials.Developer, "ada").NewClientTLS(credentials.Coordinator))
			defer httpClient.CloseIdleConnections()
			for _, node := range c.nodes {
				c.waitUntil("each coordinator refuses to list the jobs", func() bool {
					_, err := api.GetJobs.Call(c.ctx, httpClient, node.config.Address, api.JobQuery{})
					return err != nil && strings.Contains(err.Error(), rollbackMessage)
				})
			}
			c.saveBackup() // The jobs of the new history can be kept.

			stopMonitor()
			for _, node := range c.nodes {
				c.waitUntil("each coordinator has saved the proof", func() bool {
					_, err := os.Stat(filepath.Join(node.config.DataDirectory, "ledger-rollback.txt"))
					return err == nil
				})
			}
			c.copyDirectories(c.nodes, "", ".unused")
			for _, node := range c.nodes {
				c.waitUntil("each coordinator refuses after a restart", func() bool {
					_, err := api.GetJobs.Call(c.ctx, httpClient, node.config.Address, api.JobQuery{})
					return err != nil && strings.Contains(err.Error(), rollbackMessage)
				})
			}

			for _, node := range c.nodes {
				node.stop()
				requireNoError(t, os.Remove(filepath.Join(node.config.DataDirectory, "ledger-rollback.txt")))
			}
			for _, node := range c.nodes {
				c.startNode(node)
			}
			c.submitTrace("after the loss is accepted")
		})
	}
}

func TestObservationsOfOneHistoryAreNoRollback(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 3, nil)
	worker := c.newClient(c.issueCredential(credentials.Worker, "worker"))
	observations, jobIDs := []api.LedgerObservation{{}}, []string{}
	c.copyDirectories(c.nodes[:1], "", ".copy")
	for index, injectFault := range []func(){
		func() {},
		func() { c.copyDirectories([]*testNode{c.waitForLeader()}, "", ".unused") },
		func() { c.copyDirectories(c.nodes, "", ".unused") },
		func() { c.copyDirectories(c.nodes[:1], ".copy", "") },
	} {
		injectFault()
		jobIDs = append(jobIDs, c.submitTrace(fmt.Sprint(index)))
		var current api.LedgerObservation
		for _, earlier := range observations {
			current = testutil.RequireValue(worker.CompareLedger(c.ctx, earlier))(t)
		}
		observations = append(observations, current)
	}
	if _, err := c.operator.CompareLedger(c.ctx, api.LedgerObservation{Revision: 1 << 40}); !api.HasCode(err, api.Forbidden) {
		t.Errorf("the error for an observation of a client is %v, expected the code %s", err, api.Forbidden)
	}
	c.requireJobs(jobIDs)
}
