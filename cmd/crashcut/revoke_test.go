package main

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestRevocationsOutlastARestore(t *testing.T) {
	w := newWorkspace(t)
	runWithCluster := func(name string, test func(*workspace)) {
		t.Run(name, func(t *testing.T) {
			running := &workspace{T: t, directory: w.directory}
			running.startCluster()
			test(running)
		})
	}
	runWithCluster("revocation", func(w *workspace) {
		for name, role := range map[string]string{"ada": "developer", "node-7": "coordinator", "olga": "operator"} {
			w.runCommand(0, "cluster", "issue", name, "--role", role, "--authority", "cluster/credentials/authority.json", "--output", name+".json")
		}
		w.runCommand(0, "cluster", "revoke", "ada", "node-7")
		w.runCommand(0, "nodes", "wait")
		w.requireText(w.runCommand(5, "nodes", "--config", "node-7.json").stderr, "revoked")
	})
	for index := range 3 {
		w.requireSuccess(os.RemoveAll(w.getPath(fmt.Sprint("cluster/coordinator-", index+1)))) // The oldest backup is empty.
	}
	runWithCluster("restore", func(w *workspace) {
		w.Run("before nodes wait", func(t *testing.T) {
			var violation error
			if w.newCommand("status", "--config", "ada.json").Run() == nil {
				violation = errors.New("status exited with 0 for a revoked developer")
			}
			testutil.ExpectKnownBug(t, "a restore undoes later revocations until their operator runs `nodes wait`", violation)
		})
		w.runCommand(0, "nodes", "wait")
		w.requireText(w.runCommand(5, "status", "--config", "ada.json").stderr, "revoked")
		w.runCommand(0, "cluster", "revoke", "operator", "--config", "olga.json")
	})
	runWithCluster("start with a revoked operator", func(w *workspace) {
		w.requireText(w.runCommand(5, "nodes").stderr, "revoked")
		w.runCommand(0, "nodes", "--config", "olga.json")
	})
}
