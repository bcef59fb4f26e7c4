package stripefs_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// The restore precedes each exchange of a write and a sync in turn. With laterSyncCount 20, the restored counts overtake the client's.
func TestClientThatOutlivesRestoreOfAllDisksIsRefused(t *testing.T) {
	t.Parallel()
	for _, needsRecovery := range []bool{false, true} {
		for _, laterSyncCount := range []int{0, 20} {
			for exchangeIndex, remainingCount := 0, -1; remainingCount < 0; exchangeIndex++ {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				runCalls(t, stripefs.NewClient(cluster), newCreateCall("/log"), newWriteCall("/log", 0, threeUnits), (*stripefs.Client).SyncAll)
				expected := describeTree(t, stripefs.NewClient(cluster), "/")
				startCluster := cluster.recoverDisks
				if !needsRecovery {
					cluster.restartCleanly(allServers...)
					startCluster = func() {}
				}
				swapDisks := cluster.copyDisks(allServers...)
				startCluster()
				remainingCount = -1
				earlier := cluster.newInterceptedClient(func([]wire.Request) error {
					if remainingCount--; remainingCount == -1 {
						swapDisks()
						startCluster()
						runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
						for range laterSyncCount {
							runCalls(t, stripefs.NewClient(cluster), newSyncedWriteCall("/log", 0, threeUnits))
						}
					}
					return nil
				})
				for range 5 {
					runCalls(t, earlier, newSyncedWriteCall("/log", 1, threeUnits))
				}
				remainingCount = exchangeIndex
				err := newSyncedWriteCall("/log", 2, threeUnits)(earlier)
				if remainingCount >= 0 {
					break
				}
				fault := fmt.Sprint("recovery ", needsRecovery, ", ", laterSyncCount, " syncs, exchange ", exchangeIndex)
				if !errors.Is(err, syscall.ESHUTDOWN) {
					t.Fatalf("%s: the earlier client got %v, expected ESHUTDOWN", fault, err)
				}
				cluster.restartCleanly(allServers...)
				requireDurableTree(t, cluster, expected, fault)
			}
		}
	}
}

// The storage server learns only the tokens of the restarted metadata servers in its activation.
func TestIdleClientOutlivesRestartsOfEachServer(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	idle := stripefs.NewClient(cluster)
	runCalls(t, idle, newCreateCall("/file"), newSyncedWriteCall("/file", 0, 1))
	file, buffer := testutil.RequireValue(idle.LookupPath("/file"))(t), make([]byte, 1)
	for _, server := range allServers {
		cluster.restartServer(server, true)
		runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
	}
	cluster.restartCleanly(allServers...)
	if err := idle.ReadSparse(file, buffer, 0); err != nil || buffer[0] != 1 {
		t.Errorf("the read returned %v and %v, expected [1]", buffer, err)
	}
}
