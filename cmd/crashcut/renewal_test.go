package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

const authorityFlag = "--authority=cluster/credentials/authority.json"

func TestAuthorityIsRotatedWithoutARestart(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.issueCredential("ada", "developer", "stale.json")
	for step := range credentials.RotationStepCount {
		w.requireText(w.runCommand(0, "cluster", "rotate", authorityFlag).stdout, fmt.Sprintf("Step %d", step+1))
		w.runCommand(0, "cluster", "renew", authorityFlag,
			"cluster/client.json", "cluster/credentials/coordinator.json", "cluster/credentials/worker.json")
		w.runCommand(0, "submit", "in/fixed.star", fmt.Sprint("--seed=", step))
		time.Sleep(2 * time.Second) // Each node reads its file again.
	}
	w.runCommand(1, "submit", "in/broken.star")
	w.requireText(w.runCommand(5, "status", "--config=stale.json").stderr, "another cluster or have expired")
	if nodes := w.runCommand(0, "nodes").stdout; strings.Contains(nodes, "LOST") {
		t.Errorf("a worker has restarted:\n%s", nodes)
	}
}

func TestWorkerExitsWhenItsCredentialIsNoLongerRenewed(t *testing.T) {
	testutil.SkipLongTest(t)
	const lifetime = 8 * time.Second
	w := newWorkspace(t)
	w.startCluster()
	w.runCommand(0, "cluster", "issue", "slurm", authorityFlag, "--role=worker", "--lifetime="+lifetime.String(), "--output=slurm.json")
	var stderr bytes.Buffer
	worker, startedAt := w.newCommand("worker", "--credentials=slurm.json", "--slots=1", "--disable-sandbox"), time.Now()
	worker.Stderr = &stderr
	w.requireSuccess(worker.Start())
	for time.Since(startedAt) < lifetime {
		time.Sleep(time.Second)
		w.runCommand(0, "cluster", "renew", authorityFlag, "slurm.json")
	}
	if err := worker.Wait(); err == nil || time.Since(startedAt) < 2*lifetime-2*time.Second {
		t.Errorf("the worker has ended with %v after %s, expected a failure after two lifetimes", err, time.Since(startedAt))
	}
	w.requireText(stderr.String(), "crashcut cluster renew")
}
