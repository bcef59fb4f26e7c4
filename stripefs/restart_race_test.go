package stripefs_test

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// interleaveCalls runs first, and second before its message with the given index. It reports whether first has that message.
func (c *faultyCluster) interleaveCalls(first clientCall, messageIndex int, second func()) bool {
	c.interceptMessage = func(int) bool {
		if messageIndex--; messageIndex < 0 {
			c.disableFaults()
			second()
		}
		return false
	}
	requireNoError(c.t, first(stripefs.NewClient(c)))
	c.disableFaults()
	return messageIndex < 0
}

// requireWrittenRange requires the data of newWriteCall in "/file".
func requireWrittenRange(t *testing.T, client *stripefs.Client, offset int64, length, messageIndex int) {
	actual := testutil.RequireValue(client.ReadAll(testutil.RequireValue(client.Open("/file"))(t).Entry, offset, int64(length)))(t)
	if expected := bytes.Repeat([]byte{byte(1 + offset%251)}, length); !bytes.Equal(actual, expected) {
		t.Errorf("with another client before message %d, the synced bytes at offset %d are %v, expected %v", messageIndex, offset, actual, expected)
	}
}

func TestWriteIsResentOrLostAfterAnotherClientMeetsRestart(t *testing.T) {
	t.Parallel()
	for messageIndex := 0; ; messageIndex++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		requireNoError(t, newCreateCall("/file")(other))
		triggerRestart := func() {
			cluster.restartStorageServers()
			requireNoError(t, newWriteCall("/file", 0, 10)(other))
		}
		if !cluster.interleaveCalls(newWriteCall("/file", 10, 10), messageIndex, triggerRestart) {
			break
		}
		if err := newSyncCall("/file")(other); !errors.Is(err, syscall.EIO) {
			requireNoError(t, err)
			requireWrittenRange(t, other, 10, 10, messageIndex)
		}
	}
}

func TestSecondActivationKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	for messageIndex := 0; ; messageIndex++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		for _, call := range []clientCall{newCreateCall("/file"), newSyncedWriteCall("/file", 0, 20), newTruncateCall("/file", 10)} {
			requireNoError(t, call(other))
		}
		cluster.restartStorageServers()
		appendData := func() { requireNoError(t, newSyncedWriteCall("/file", 10, 10)(other)) }
		if !cluster.interleaveCalls(newSyncCall("/file"), messageIndex, appendData) {
			break
		}
		requireWrittenRange(t, other, 10, 10, messageIndex)
	}
}

func TestSlowRepairSurvivesRestartOfOtherMetadataServer(t *testing.T) {
	t.Parallel()
	for server := range stripefs.MetadataServerCount {
		for messageIndex, hasMessage := 0, true; hasMessage; messageIndex++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			cluster.restartServer(server, true)
			hasMessage = cluster.interleaveCalls(newCreateCall("/file"), messageIndex, func() {
				requireNoError(t, stripefs.NewClient(cluster).SyncAll())
				cluster.restartServer(1-server, true)
			})
		}
	}
}
