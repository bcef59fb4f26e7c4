package stripefs_test

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// runUntilKill kills the client of call after exchangeCount exchanges. It returns the requests of the next one, or nil if call has ended.
func (c *faultyCluster) runUntilKill(call clientCall, exchangeCount int) (delayed []wire.Request) {
	_ = call(c.newInterceptedClient(func(requests []wire.Request) error {
		if exchangeCount--; exchangeCount == -1 {
			delayed = cloneRequests(requests)
		}
		if exchangeCount < 0 {
			return errKilled
		}
		return nil
	}))
	return delayed
}

func isStorageExchange(requests []wire.Request) bool {
	return len(requests) == 2 && requests[0].Server >= stripefs.MetadataServerCount
}

// The killed write starts between the announcement and the data of the other one.
func TestLateWriteLeavesEarlierAnnouncedWriteUnchanged(t *testing.T) {
	t.Parallel()
	for exchangeCount := 0; ; exchangeCount++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		runCalls(t, stripefs.NewClient(cluster), newCreateCall("/file"))
		var delayed []wire.Request
		hasStarted := false
		writer := cluster.newInterceptedClient(func(requests []wire.Request) error {
			if !hasStarted && isStorageExchange(requests) {
				hasStarted, delayed = true, cluster.runUntilKill(newWriteCall("/file", 100, 5000), exchangeCount)
			}
			return nil
		})
		if runCalls(t, writer, newSyncedWriteCall("/file", 7, threeUnits)); delayed == nil {
			if !hasStarted {
				t.Fatal("the write has sent no data to two storage servers")
			}
			return
		}
		expected := describeTree(t, writer, "/")
		testutil.RequireValue(cluster.Exchange(delayed))(t)
		requireDurableTree(t, cluster, expected, fmt.Sprint("kill ", exchangeCount))
	}
}

// The root and /b are on metadata0, and /a is on metadata1. Each scenario runs with the delayed requests dropped, and delivered.
func TestLateChangeOfNameHasNoEffectAfterConflict(t *testing.T) {
	t.Parallel()
	mkdir, publish := (*stripefs.Client).Mkdir, []clientCall{newRenameCall("/a", "/published")}
	// The create of the killed client may have run, in which case this one truncates the file.
	removeMarker := []clientCall{newCreateCall("/a/marker"), newPathCall((*stripefs.Client).Unlink, "/a/marker")}
	for name, calls := range map[string][]clientCall{
		"create of a removed name":      append([]clientCall{newCreateCall("/a/marker")}, removeMarker...),
		"create in a renamed directory": append([]clientCall{newCreateCall("/a/marker")}, publish...),
		"mkdir in a renamed directory":  append([]clientCall{newPathCall(mkdir, "/a/new")}, publish...),
		"move out of it":                append([]clientCall{newRenameCall("/a/draft", "/b/draft")}, publish...),
		"move into it":                  append([]clientCall{newRenameCall("/b/file", "/a/file")}, publish...),
		"rmdir":                         append([]clientCall{newPathCall((*stripefs.Client).Rmdir, "/a/empty")}, publish...),
	} {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			var trees [2]string
			for index, isDelivered := range []bool{false, true} {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				later := stripefs.NewClient(cluster)
				runCalls(t, later, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/a/empty"), newCreateCall("/a/draft"), newCreateCall("/b/file"))
				delayed := cluster.runUntilKill(calls[0], exchangeCount)
				isKilled = delayed != nil
				if runCalls(t, later, calls[1:]...); isDelivered {
					testutil.RequireValue(cluster.Exchange(delayed))(t)
				}
				trees[index] = describeTree(t, later, "/")
			}
			if trees[0] != trees[1] {
				t.Errorf("%s, kill %d: the tree is %q, expected %q", name, exchangeCount, trees[1], trees[0])
			}
		}
	}
}

// Unrelated renames of a directory make each send of the unlink late, before the other job has stored anything. They stop after 64 exchanges,
// which have over 50 sends, because the other client outlasts each priority. The kills continue until the unlink ends.
func TestFourthSendOfKilledClientDestroysNoLaterFile(t *testing.T) {
	t.Parallel()
	const conflictCount = 64
	for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other, remainingCount := stripefs.NewClient(cluster), exchangeCount
		runCalls(t, other, newCreateCall("/file"), newPathCall((*stripefs.Client).Mkdir, "/a"))
		var delayed []wire.Request
		_, err := cluster.newInterceptedClient(func(requests []wire.Request) error {
			if remainingCount--; remainingCount == -1 {
				delayed = cloneRequests(requests)
			}
			if remainingCount < 0 {
				return errKilled
			}
			if exchangeCount-remainingCount <= conflictCount {
				runCalls(t, other, newRenameCall("/a", "/b"), newRenameCall("/b", "/a"))
			}
			return nil
		}).Unlink("/file")
		if isKilled = remainingCount < 0; !isKilled && (err != nil || exchangeCount <= conflictCount) {
			t.Errorf("the unlink returned %v after %d exchanges, expected success after more than %d", err, exchangeCount, conflictCount)
		}
		runCalls(t, other, newCreateCall("/file"), newSyncedWriteCall("/file", 0, 100), (*stripefs.Client).SyncAll)
		expected := describeTree(t, other, "/")
		testutil.RequireValue(cluster.Exchange(delayed))(t)
		if actual := describeTree(t, other, "/"); actual != expected {
			t.Errorf("kill %d: the tree is %q, expected %q", exchangeCount, actual, expected)
		}
	}
}

// The file has 50 bytes. Each later call changes the size, or covers the start of a killed append.
func TestLateWriteHasNoEffectAfterOtherWrite(t *testing.T) {
	t.Parallel()
	for name, calls := range map[string][2]clientCall{
		"append after a shorter append":          {newWriteCall("/file", 50, 25), newSyncedWriteCall("/file", 50, 7)},
		"append after an overwrite of its start": {newWriteCall("/file", 40, 25), newSyncedWriteCall("/file", 30, 20)},
		"sparse write after an append":           {newWriteCall("/file", threeUnits, 25), newSyncedWriteCall("/file", 50, 7)},
		"striped append after a short append":    {newWriteCall("/file", 50, threeUnits), newSyncedWriteCall("/file", 50, 7)},
		"overwrite after an append":              {newWriteCall("/file", 3, 6), newSyncedWriteCall("/file", 50, 7)},
		"overwrite after a write to other units": {newWriteCall("/file", 3, 6), newSyncedWriteCall("/file", threeUnits-5, 5)},
	} {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			later := stripefs.NewClient(cluster)
			runCalls(t, later, newCreateCall("/file"), newSyncedWriteCall("/file", 0, 50))
			delayed := cluster.runUntilKill(calls[0], exchangeCount)
			isKilled = delayed != nil
			runCalls(t, later, calls[1])
			expected := describeTree(t, later, "/")
			testutil.RequireValue(cluster.Exchange(delayed))(t)
			if actual := describeTree(t, later, "/"); actual != expected {
				t.Errorf("%s, kill %d: the tree is %q, expected %q", name, exchangeCount, actual, expected)
			}
		}
	}
}

// The other client appends one byte before each of the first 12 exchanges of a write, which ends at offset 200.
func TestWriteOfLiveClientTakesEffectDespiteAppends(t *testing.T) {
	t.Parallel()
	for _, initialSize := range []int{0, 200} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other, expected, appendCount := stripefs.NewClient(cluster), make([]byte, 212), 0
		runCalls(t, other, newCreateCall("/file"), newTruncateCall("/file", int64(initialSize)))
		file, data := testutil.RequireValue(other.LookupPath("/file"))(t), bytes.Repeat([]byte{'w'}, 100)
		copy(expected[100:], data)
		requireNoError(t, cluster.newInterceptedClient(func([]wire.Request) error {
			if appendCount == 12 {
				return nil
			}
			offset := initialSize + appendCount
			expected[offset], appendCount = 'a', appendCount+1
			return other.Write(file, []byte{'a'}, int64(offset))
		}).Write(file, data, 100))
		expected = expected[:max(200, initialSize+appendCount)]
		if actual, err := other.ReadAll(file, 0, -1); !bytes.Equal(actual, expected) {
			t.Errorf("initialSize=%d: the read returned %q and %v, expected %q", initialSize, actual, err, expected)
		}
	}
}

func TestConflictReachesServerDespiteConnectionResets(t *testing.T) {
	t.Parallel()
	requireNoError(t, compareLateWrites(t, wire.ErrConnectionLost))
}

func TestConflictReachesServerBehindARefusingFirewall(t *testing.T) {
	t.Parallel()
	requireNoError(t, compareLateWrites(t, fmt.Errorf("%w: %w", wire.ErrConnectionLost, syscall.ECONNREFUSED)))
}

// compareLateWrites returns an error for each late write that has an effect. The storage servers keep running, and the first 50
// messages to them in each call fail with lossErr.
func compareLateWrites(t *testing.T, lossErr error) (err error) {
	t.Helper()
	for name, call := range map[string]clientCall{
		"rename": newRenameCall("/a/file", "/a/final"), "rename of the parent": newRenameCall("/a", "/final"),
		"append to another unit": newWriteCall("/a/file", threeUnits-5, 5),
	} {
		for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			later, lostCounts := stripefs.NewClient(cluster), map[int]int{}
			runCalls(t, later, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/file"), newSyncedWriteCall("/a/file", 0, 50))
			delayed := cluster.runUntilKill(newWriteCall("/a/file", 3, 6), exchangeCount)
			isKilled = delayed != nil
			cluster.lossError = lossErr
			cluster.interceptMessage = func(server int) bool {
				lostCounts[server]++
				return server >= stripefs.MetadataServerCount && lostCounts[server] <= 50
			}
			runCalls(t, later, call)
			cluster.disableFaults()
			expected := describeTree(t, later, "/")
			testutil.RequireValue(cluster.Exchange(delayed))(t)
			if actual := describeTree(t, later, "/"); actual != expected {
				err = errors.Join(err, fmt.Errorf("%s, kill %d: the tree is %q, expected %q", name, exchangeCount, actual, expected))
			}
		}
	}
	return err
}

func TestReadSparseReportsLostWrite(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	runCalls(t, client, newCreateCall("/file"), newSyncedWriteCall("/file", 0, 50), newWriteCall("/file", 50, 50))
	file := testutil.RequireValue(client.LookupPath("/file"))(t)
	cluster.restartStorageServers()
	for _, length := range []int{100, threeUnits} {
		if err := client.ReadSparse(file, make([]byte, length), 0); !errors.Is(err, syscall.EIO) {
			t.Errorf("the read of %d bytes returned %v, expected EIO", length, err)
		}
	}
	requireNoError(t, client.ReadSparse(file, make([]byte, 50), 0))
	requireNoError(t, client.ReadSparse(file, make([]byte, 50), 100))
}
