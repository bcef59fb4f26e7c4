package stripefs_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// pairedRank is one of two ranks on a faultyCluster. It records no calls.
type pairedRank struct {
	instrument.Rank
	cluster *faultyCluster
	index   int
	inboxes [2]chan []byte
}

func (r pairedRank) Exchange(requests []wire.Request) ([][]byte, error) {
	return r.cluster.Exchange(requests)
}

func (r pairedRank) Sleep(duration time.Duration)    { r.cluster.Sleep(duration) }
func (pairedRank) BeginCall(string, instrument.Site) {}
func (pairedRank) EndCall(instrument.Call, bool)     {}

func (r pairedRank) AllGather(_ string, value []byte) ([][]byte, error) {
	values, other := make([][]byte, 2), 1-r.index
	r.inboxes[other] <- value
	values[r.index], values[other] = value, <-r.inboxes[r.index]
	return values, nil
}

// checkRefusal returns an error if the call has succeeded, and requires ESHUTDOWN otherwise.
func checkRefusal(t *testing.T, err error) error {
	t.Helper()
	if err == nil {
		return errors.New("the sync of a write that the restore has discarded succeeded, expected ESHUTDOWN")
	}
	if !errors.Is(err, syscall.ESHUTDOWN) {
		t.Fatalf("the sync returned %v, expected ESHUTDOWN", err)
	}
	return nil
}

func TestIdleRankThatOutlivesRestoreIsRefused(t *testing.T) {
	t.Parallel()
	syncAfterRestore := func(isIdle bool) error {
		cluster, inboxes := startFaultyCluster(t, stripefs.DefaultModel), [2]chan []byte{make(chan []byte, 1), make(chan []byte, 1)}
		syncer := stripefs.NewSession(pairedRank{cluster: cluster, index: 0, inboxes: inboxes})
		writer := stripefs.NewSession(pairedRank{cluster: cluster, index: 1, inboxes: inboxes})
		runCalls(t, writer.GetClient(), newCreateCall("/file"), newSyncedWriteCall("/file", 0, 100), (*stripefs.Client).SyncAll)
		file := testutil.RequireValue(syncer.GetClient().LookupPath("/file"))(t)
		cluster.restartCleanly(allServers...)
		swapDisks := cluster.copyDisks(allServers...)
		runCalls(t, writer.GetClient(), newWriteCall("/file", 1, 99))
		barrierErrors := make(chan error)
		go func() { barrierErrors <- writer.Barrier() }()
		requireNoError(t, errors.Join(syncer.Barrier(), <-barrierErrors))
		if !isIdle {
			testutil.RequireValue(syncer.GetClient().LookupPath("/file"))(t)
		}
		swapDisks()
		return checkRefusal(t, syncer.GetClient().Sync(file))
	}
	requireNoError(t, syncAfterRestore(false))
	requireNoError(t, syncAfterRestore(true))
}

// /a is on metadata1.
func TestClientIsRefusedAfterRestoreOfBackupWithRunningMetadataServer(t *testing.T) {
	t.Parallel()
	syncAfterRestore := func(stopped ...int) error {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/file"),
			newSyncedWriteCall("/a/file", 0, 100), (*stripefs.Client).SyncAll)
		cluster.restartCleanly(stopped...)
		swapDisks, writer := cluster.copyDisks(allServers...), stripefs.NewClient(cluster)
		file := testutil.RequireValue(writer.LookupPath("/a/file"))(t)
		requireNoError(t, writer.Write(file, []byte("new"), 0))
		swapDisks()
		return checkRefusal(t, writer.Sync(file))
	}
	requireNoError(t, syncAfterRestore(0, 1))
	requireNoError(t, syncAfterRestore(0))
	requireNoError(t, syncAfterRestore(1))
}

// Both clients have opened the file before the backup, and call only its metadata server. A third one dies in the activation.
func TestClientsWithHandlesAreRefusedAfterRestore(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, name := range []string{"/file", "/a/file"} {
		for stopped := range stripefs.MetadataServerCount {
			for exchangeCount, isKilled := 0, true; isKilled; exchangeCount++ {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				writer, reader := stripefs.NewClient(cluster), stripefs.NewClient(cluster)
				runCalls(t, writer, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall(name), newSyncedWriteCall(name, 0, 100), (*stripefs.Client).SyncAll)
				file := testutil.RequireValue(reader.LookupPath(name))(t)
				cluster.restartCleanly(stopped)
				swapDisks := cluster.copyDisks(allServers...)
				isKilled = cluster.runUntilKill(newPathCall((*stripefs.Client).Open, name), exchangeCount) != nil
				requireNoError(t, writer.Write(file, []byte("new"), 100))
				testutil.RequireValue(reader.GetSize(file))(t)
				swapDisks()
				for index, client := range []*stripefs.Client{writer, reader} {
					if err := checkRefusal(t, client.Sync(file)); err != nil {
						t.Errorf("%s, stop of metadata%d, kill %d, client %d: %v", name, stopped, exchangeCount, index, err)
					}
				}
			}
		}
	}
}

// The restore precedes each exchange of the client's first call after the backup in turn.
func TestRestoreDuringFirstCallAfterBackupBlocksNoLaterClient(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, isActivated := range []bool{false, true} {
		for exchangeIndex, remainingCount := 0, -1; remainingCount < 0; exchangeIndex++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			var swapDisks func()
			remainingCount = -1
			earlier := cluster.newInterceptedClient(func([]wire.Request) error {
				if remainingCount--; remainingCount == -1 {
					swapDisks()
					runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Open, "/a/input"))
				}
				return nil
			})
			runCalls(t, earlier, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/input"), (*stripefs.Client).SyncAll)
			cluster.restartCleanly(allServers...)
			if swapDisks = cluster.copyDisks(allServers...); isActivated {
				runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
			}
			remainingCount = exchangeIndex
			if err := newCreateCall("/earlier")(earlier); !errors.Is(err, syscall.ESHUTDOWN) {
				requireNoError(t, err)
			}
			later := stripefs.NewClient(cluster)
			runCalls(t, later, newCreateCall("/a/later"), newCreateCall("/later"), newSyncedWriteCall("/later", 0, 10))
			expected := describeTree(t, later, "/")
			for server := range stripefs.MetadataServerCount {
				cluster.restartServer(server, true)
				describeTree(t, later, "/")
			}
			requireDurableTree(t, cluster, expected, fmt.Sprint("activated ", isActivated, ", exchange ", exchangeIndex))
		}
	}
}

// The earlier client repeats its refused call before each exchange of the later one in turn.
func TestRefusedClientBlocksNoLaterClient(t *testing.T) {
	t.Parallel()
	var violation error
	for exchangeIndex, remainingCount := 0, -1; remainingCount < 0 && violation == nil; exchangeIndex++ {
		cluster, mkdir := startFaultyCluster(t, stripefs.DefaultModel), (*stripefs.Client).Mkdir
		runCalls(t, stripefs.NewClient(cluster), newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall("/a/input"), newCreateCall("/b/input"),
			newSyncedWriteCall("/a/input", 0, 4), newSyncedWriteCall("/b/input", 0, 4), (*stripefs.Client).SyncAll)
		earlier := stripefs.NewClient(cluster)
		testutil.RequireValue(earlier.LookupPath("/missing"))(t)
		cluster.restartCleanly(allServers...)
		swapDisks := cluster.copyDisks(allServers...)
		testutil.RequireValue(earlier.LookupPath("/missing"))(t)
		swapDisks()
		requireRefusal := func() {
			if _, err := earlier.LookupPath("/missing"); !errors.Is(err, syscall.ESHUTDOWN) {
				t.Fatalf("exchange %d: the earlier client got %v, expected ESHUTDOWN", exchangeIndex, err)
			}
		}
		requireRefusal()
		remainingCount = exchangeIndex
		later := cluster.newInterceptedClient(func([]wire.Request) error {
			if remainingCount--; remainingCount == -1 {
				requireRefusal()
			}
			return nil
		})
		if err := newCreateCall("/a/output")(later); errors.Is(err, syscall.ETIMEDOUT) {
			violation = fmt.Errorf("refused call before exchange %d: the later client got %w", exchangeIndex, err)
		} else {
			requireNoError(t, err)
		}
	}
	requireNoError(t, violation)
}
