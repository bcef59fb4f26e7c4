package coordinator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/testutil"
)

func TestObservationAfterAnotherElectionStopsAClusterThatWasCopiedBack(t *testing.T) {
	testutil.SkipLongTest(t)
	c := newTestCluster(t, 1, nil)
	credential := c.issueCredential(credentials.Worker, "worker")
	c.submitTrace("kept")
	c.copyDirectories(c.nodes, "", ".copy")
	c.submitTrace("lost")
	observation := testutil.RequireValue(c.newClient(credential).CompareLedger(c.ctx, api.LedgerObservation{}))(t)

	c.copyDirectories(c.nodes, ".copy", "")
	for index := range 10 { // The new history passes the observed revision.
		c.submitTrace(fmt.Sprint("new ", index))
	}
	c.copyDirectories(c.nodes, "", ".unused")
	httpClient := api.NewHTTPClient(credential.NewClientTLS(credentials.Coordinator))
	defer httpClient.CloseIdleConnections()
	var violation error
	c.waitUntil("the leader compares the observation", func() bool {
		_, err := api.CompareLedger.Call(c.ctx, httpClient, c.nodes[0].config.Address, observation)
		if err == nil {
			violation = errors.New("the leader accepts the observation of a lost history, expected a refusal")
		}
		return err == nil || strings.Contains(err.Error(), rollbackMessage)
	})
	testutil.ExpectKnownBug(t, "directories that are copied back are accepted if no node shows a later revision in time", violation)
}
