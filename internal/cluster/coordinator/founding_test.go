package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

func TestReinstalledFoundingTokenFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, nil)
	jobIDs, node := c.submitJobs(c.operator, "night", c.newSubmissions(1, 3)), c.nodes[0]
	c.wipeNode(node)
	requireNoError(t, node.config.FoundingToken.Write(c.authority.GetClusterID()))
	c.startNode(node)
	c.operator.RetryTimeout = time.Second
	_, err := c.operator.GetJobs(c.ctx, api.JobQuery{JobSelection: api.JobSelection{JobIDs: jobIDs}})
	if !api.HasCode(err, api.Unavailable) || !strings.Contains(err.Error(), "has been founded before") {
		t.Errorf("the query has the error %v, expected a cluster that waits for its restore", err)
	}
}
