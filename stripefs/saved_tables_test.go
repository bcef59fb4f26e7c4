package stripefs_test

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

var allServers = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

func runCalls(t *testing.T, client *stripefs.Client, calls ...clientCall) {
	t.Helper()
	for index, call := range calls {
		if err := call(client); err != nil {
			t.Fatalf("call %d: %v", index, err)
		}
	}
}

func TestCleanRestartsChangeNoResult(t *testing.T) {
	runOnFaultModels(t, func(t *testing.T, model string, trees []string) {
		for seed := range 24 {
			cluster, random := startFaultyCluster(t, model), rand.New(rand.NewPCG(uint64(seed), 0))
			cluster.interceptMessage = func(int) bool {
				isLost := random.IntN(100) == 0
				if isLost {
					cluster.restartCleanly([][]int{allServers, {0, 1}, {1}, {0}}[random.IntN(4)]...)
				}
				return isLost
			}
			runEveryChange(t, cluster, trees[len(trees)-1], fmt.Sprint("seed ", seed))
		}
	})
}

func TestCleanRestartKeepsRemovalsAndLosses(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	runCalls(t, client, newCreateCall("/removed"), newCreateCall("/lost"), newWriteCall("/lost", 0, 100))
	removed := testutil.RequireValue(client.Unlink("/removed"))(t).Entry
	cluster.restartStorageServers()
	for range 2 {
		cluster.restartCleanly(allServers...)
		if err := client.Sync(removed); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("the sync of the removed file returned %v, expected ESTALE", err)
		}
		requireError(t, newSyncCall("/lost")(client), "lost unsynced writes")
	}
}

func TestRecoveryRefusesEarlierClients(t *testing.T) {
	t.Parallel()
	for _, stopsCleanly := range []bool{false, true} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		earlier := stripefs.NewClient(cluster)
		runCalls(t, earlier, newCreateCall("/file"), newSyncedWriteCall("/file", 0, 100), (*stripefs.Client).SyncAll)
		file, expected := testutil.RequireValue(earlier.LookupPath("/file"))(t), describeTree(t, earlier, "/")
		if stopsCleanly {
			cluster.restartCleanly(allServers...)
		}
		cluster.recoverDisks()
		for index, call := range []clientCall{
			func(c *stripefs.Client) error { _, err := c.HasStripeDataFrom(file, 0, 0); return err },
			func(c *stripefs.Client) error { return c.ReadSparse(file, make([]byte, 1), 0) },
			func(c *stripefs.Client) error { return c.Sync(file) },
			func(c *stripefs.Client) error { return c.Truncate(file, 0) },
			newRenameCall("/file", "/renamed"), (*stripefs.Client).SyncAll,
		} {
			if err := call(earlier); !errors.Is(err, syscall.ESHUTDOWN) {
				t.Errorf("call %d returned %v, expected ESHUTDOWN", index, err)
			}
			cluster.restartCleanly(allServers...)
		}
		requireDurableTree(t, cluster, expected, "recovery")
	}
}

// Three clients activate a cluster in a random order of their exchanges, while a metadata server restarts.
func TestRestartDuringActivationBlocksNoClient(t *testing.T) {
	t.Parallel()
	for seed := range 400 {
		cluster, random := startInactiveCluster(t, stripefs.DefaultModel), rand.New(rand.NewPCG(uint64(seed), 0))
		if seed%4 >= 2 {
			runCalls(t, stripefs.NewClient(cluster), (*stripefs.Client).SyncAll)
			cluster.restartCleanly(allServers...)
		}
		var clients []func() (struct{}, bool)
		for index := range 3 {
			resume, stop := iter.Pull(func(yield func(struct{}) bool) {
				client := cluster.newInterceptedClient(func([]wire.Request) error { yield(struct{}{}); return nil })
				if _, err := client.Mkdir(fmt.Sprint("/", index)); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
			})
			t.Cleanup(stop)
			clients = append(clients, resume)
		}
		for remainingCount, index := 6+random.IntN(24), 0; len(clients) > 0; remainingCount-- {
			if remainingCount == 0 {
				cluster.restartServer(seed%stripefs.MetadataServerCount, true)
			}
			if index >= len(clients) || random.IntN(2) == 0 {
				index = random.IntN(len(clients))
			}
			if _, isRunning := clients[index](); !isRunning {
				clients = slices.Delete(clients, index, index+1)
			}
		}
		requireDurableTree(t, cluster, "0()1()2()", fmt.Sprint("seed ", seed))
	}
}

func TestEarlierCopyOfDiskIsRefused(t *testing.T) {
	t.Parallel()
	for _, restarted := range [][]int{nil, allServers} {
		for _, server := range []int{0, 1, 2} {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			cluster.restartCleanly(server)
			earlier := *cluster.disks[server]
			runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"))
			testutil.RequireValue(stripefs.NewClient(cluster).Create("/a/file", stripefs.GetDefaultLayout()))(t)
			runCalls(t, stripefs.NewClient(cluster), newSyncedWriteCall("/a/file", 0, 1<<20))
			expected := describeTree(t, stripefs.NewClient(cluster), "/")
			cluster.restartCleanly(append([]int{server}, restarted...)...)
			own := cluster.disks[server]
			cluster.disks[server] = &earlier
			for range 3 { // Each start advances the boot verifier of the copy.
				cluster.restartServer(server, false)
				requireError(t, stripefs.NewClient(cluster).SyncAll(), stripefs.GetServerName(server)+" runs on an earlier copy")
			}
			cluster.disks[server] = own
			cluster.restartServer(server, false)
			requireDurableTree(t, cluster, expected, "own disk")
		}
	}
}

func TestCopyWithoutRecordOfItsAgeIsRefused(t *testing.T) {
	t.Parallel()
	for _, needsRecovery := range []bool{false, true} {
		const server = stripefs.MetadataServerCount
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		if needsRecovery {
			cluster.restartCleanly(server)
		}
		earlier, client := *cluster.disks[server], stripefs.NewClient(cluster)
		file := testutil.RequireValue(client.Create("/file", stripefs.GetDefaultLayout()))(t).Entry
		runCalls(t, client, newSyncedWriteCall("/file", 0, 1<<20))
		cluster.disks[server] = &earlier
		if cluster.restartServer(server, false); needsRecovery {
			cluster.killAllServers()
			requireError(t, stripefs.CheckDiskAges(cluster.listDisks()), "storage0 is an earlier copy")
		}
		_, err := stripefs.NewClient(cluster).ReadAll(file, 0, -1)
		requireError(t, err, "storage0 runs on an earlier copy")
	}
}
