package stripefs_test

import (
	"bytes"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// newClientWithHook returns a client that calls hook before its exchange with the index exchangeIndex.
func (c *faultyCluster) newClientWithHook(exchangeIndex int, hook func()) *stripefs.Client {
	return c.newInterceptedClient(func([]wire.Request) error {
		if exchangeIndex--; exchangeIndex == -1 {
			hook()
		}
		return nil
	})
}

// Renames of a directory make the first lateCount sends late. The fault precedes the fourth send, and drops the retained message.
func TestLateWriteSendsItsDataOnce(t *testing.T) {
	t.Parallel()
	const lateCount = 8
	expected := bytes.Repeat([]byte("0123456789"), 100)
	for name, scenario := range map[string]struct {
		injectFault   func(*faultyCluster)
		expectedCount int
	}{
		"no fault": {func(*faultyCluster) {}, 1},
		"restart":  {(*faultyCluster).restartStorageServers, 2},
		"expiry": {func(c *faultyCluster) {
			hasElapsed := false
			c.StartTimer(time.Hour, func() error { hasElapsed = true; return nil })
			requireNoError(t, c.WaitUntil(func() bool { return hasElapsed }))
			requireNoError(t, stripefs.NewClient(c).SyncAll())
		}, 2},
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		runCalls(t, other, newCreateCall("/file"), newPathCall((*stripefs.Client).Mkdir, "/a"))
		sendCount, dataCount, isWriting := 0, 0, false
		writer := cluster.newInterceptedClient(func(requests []wire.Request) error {
			if !isWriting || requests[0].Server < stripefs.MetadataServerCount {
				return nil
			}
			if bytes.Contains(requests[0].Message, expected[:100]) {
				dataCount++
			}
			if sendCount++; sendCount == 4 {
				scenario.injectFault(cluster)
			}
			if sendCount <= lateCount {
				runCalls(t, other, newRenameCall("/a", "/b"), newRenameCall("/b", "/a"))
			}
			return nil
		})
		file := testutil.RequireValue(writer.LookupPath("/file"))(t) // It includes the handshakes.
		isWriting = true
		requireNoError(t, writer.Write(file, expected, 0))
		if sendCount <= lateCount || dataCount != scenario.expectedCount {
			t.Errorf("%s: %d of %d sends have the data, expected %d of more than %d", name, dataCount, sendCount, scenario.expectedCount, lateCount)
		}
		if data, err := other.ReadAll(file, 0, -1); !bytes.Equal(data, expected) {
			t.Errorf("%s: the read returned %d bytes and %v, expected the %d written bytes", name, len(data), err, len(expected))
		}
	}
}
