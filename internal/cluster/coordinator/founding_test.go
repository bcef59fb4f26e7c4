package coordinator_test

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/test/testutil"
)

func TestReinstalledFoundingTokenFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	jobIDs, node := c.submitJobs(c.operator, "night", c.newSubmissions(1, 3)), c.nodes[0]
	c.wipeNode(node)
	requireNoError(t, node.config.FoundingToken.Write(c.authority.GetClusterID()))
	c.startNode(node)
	var violation error
	if _, err := c.operator.GetJobs(c.ctx, api.JobQuery{JobSelection: api.JobSelection{JobIDs: jobIDs}}); api.HasCode(err, api.NotFound) {
		violation = errors.New("a cluster with the same ID denies an acknowledged job")
	}
	testutil.ExpectKnownBug(t, "a founding-token that is installed again founds an empty cluster with the same ID", violation)
}
