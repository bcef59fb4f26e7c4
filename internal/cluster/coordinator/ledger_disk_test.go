package coordinator_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
)

func TestWaitNamesAnUnwritableLedgerDirectory(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.submitTrace("first")
	// A directory with the probe's name makes the write fail for root too.
	requireNoError(t, os.MkdirAll(filepath.Join(c.nodes[2].config.DataDirectory, "ledger", "write-probe"), 0o700))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	isNamed := false
	_, err := c.operator.WaitUntilRedundant(ctx, func(nodes []api.StorageNode) {
		if slices.ContainsFunc(nodes, func(node api.StorageNode) bool { return strings.Contains(node.Blobs.Error, "write-probe") }) {
			isNamed = true
			cancel()
		}
	})
	if err == nil || !isNamed {
		t.Errorf("the wait has returned %v, and isNamed is %t; expected it to wait for the ledger's disk", err, isNamed)
	}
}
