package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

// restoreCluster renames the directory of the stopped cluster to "abandoned", and restores sources at its addresses.
func (w *workspace) restoreCluster(sources ...string) {
	w.requireSuccess(os.Rename(w.getPath("cluster"), w.getPath("abandoned")))
	credential, err := credentials.ReadFile(w.getPath("abandoned/credentials/client.json"))
	w.requireSuccess(err)
	w.runCommand(0, append([]string{
		"cluster", "restore", "--coordinators", strings.Join(credential.Coordinators, ","), "--output-directory", "cluster",
	}, sources...)...)
}

func (w *workspace) issueCredential(name, role, path string) {
	w.runCommand(0, "cluster", "issue", name, "--role", role, "--authority", "cluster/credentials/authority.json",
		"--output", path)
}

func TestRevocationsOutlastARestore(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	runWithCluster := func(name string, test func(*workspace)) {
		t.Run(name, func(t *testing.T) {
			running := &workspace{T: t, directory: w.directory}
			running.startCluster()
			test(running)
		})
	}
	runWithCluster("revocation", func(w *workspace) {
		w.issueCredential("ada", "developer", "ada.json")
		w.issueCredential("node-7", "coordinator", "node-7.json")
		w.runCommand(0, "cluster", "revoke", "node-7")
		w.runCommand(0, "cluster", "backup", "--output-directory", "backup")
		w.requireText(w.runCommand(2, "cluster", "backup", "--output-directory", "backup").stderr, "already exists")
		w.runCommand(0, "cluster", "revoke", "ada")
		w.runCommand(0, "nodes", "wait")
		w.requireText(w.runCommand(5, "nodes", "--config", "node-7.json").stderr, "revoked")
	})
	for index := range 3 {
		w.requireSuccess(os.RemoveAll(w.getPath(fmt.Sprint("cluster/coordinator-", index+1))))
	}
	w.requireText(w.runCommand(5, "cluster", "up", "--data-directory", "cluster").stderr, "cluster restore")
	w.restoreCluster("backup")
	runWithCluster("restore", func(w *workspace) {
		w.requireText(w.runCommand(5, "status", "--config", "ada.json").stderr, "another cluster")
		w.issueCredential("node-7", "coordinator", "new-node-7.json")
		w.requireText(w.runCommand(5, "nodes", "--config", "new-node-7.json").stderr, "revoked")
		w.issueCredential("olga", "operator", "olga.json")
		w.runCommand(0, "cluster", "revoke", "operator", "--config", "olga.json")
	})
	runWithCluster("start with a revoked operator", func(w *workspace) {
		w.requireText(w.runCommand(5, "nodes").stderr, "revoked")
		w.runCommand(0, "nodes", "--config", "olga.json")
	})
}
