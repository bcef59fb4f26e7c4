package coordinator_test

import (
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/backup"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRevokedCoordinatorGetsNoLaterEntryAndAMajorityCannotBeRevoked(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	for index, node := range c.nodes {
		testutil.RequireValue(c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {}))(t)
		node.stop()
		node.credentialName = string(rune('a' + index))
		c.startNode(node)
	}
	testutil.RequireValue(c.operator.WaitUntilRedundant(c.ctx, func([]api.StorageNode) {}))(t)
	leader := c.waitForLeader()
	followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
	keys := []string{followers[0].config.Credential.GetIdentity().Serial, followers[1].config.Credential.GetIdentity().Serial}
	requireCode(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: keys}), api.Invalid)
	requireNoError(t, c.operator.RevokeCredentials(c.ctx, api.RevokeRequest{Keys: keys[:1]}))
	jobID := c.submitTrace("first")
	c.submitTrace("second")
	followers[0].stop()
	state := testutil.RequireValue(replication.ReadDisk(filepath.Join(followers[0].config.DataDirectory, backup.LedgerDirectoryName)))(t)
	if testutil.RequireValue(backup.NewLedgerCopy("follower", state))(t).IsRetained[jobID] {
		t.Error("the revoked coordinator has a job that was submitted after the revocation")
	}
}
