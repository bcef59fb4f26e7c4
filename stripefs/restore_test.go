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
	testutil.ExpectKnownBug(t, "a rank that has been idle since the backup gets a false fsync after the restore", syncAfterRestore(true))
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
	testutil.ExpectKnownBug(t, "a job gets a false fsync after the restore of a backup for which only metadata0 was stopped", syncAfterRestore(0))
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
	testutil.ExpectKnownBug(t, "the refused calls of a job that outlives a restore block later jobs", violation)
}
