package stripefs_test

import (
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// A copying program reads /chunks before a synced write, and /format after it.
func TestFileByFileCopyOfRunningServerIsRefused(t *testing.T) {
	t.Parallel()
	const server, bootAttribute, expectedError = stripefs.MetadataServerCount, "user.boot", "storage0 is an inconsistent copy"
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	client := stripefs.NewClient(cluster)
	runCalls(t, client, newWideCreateCall("/file"))
	swapDisks := cluster.copyDisks(server)
	runCalls(t, client, newSyncedWriteCall("/file", 0, 1<<20))
	laterRecord := testutil.RequireValue(cluster.disks[server].GetAttribute("/format", bootAttribute))(t)
	swapDisks()
	requireNoError(t, cluster.disks[server].SetAttribute("/format", bootAttribute, laterRecord))
	_, _, err := stripefs.StartProcess(server, cluster.disks[server], cluster, cluster.model, "CLUSTER")
	requireError(t, err, expectedError)
	requireError(t, stripefs.RecoverCluster(cluster.listDisks(), false), expectedError)

	// An interrupted acceptance can only be repeated.
	requireNoError(t, stripefs.PrepareAcceptance(cluster.listDisks()))
	requireError(t, stripefs.RecoverCluster(cluster.listDisks(), false), "storage0 is an")
	cluster.repairDisks()
	runCalls(t, stripefs.NewClient(cluster), newSyncedWriteCall("/file", 0, 1<<20))
	cluster.recoverDisks()
}

// The metadata servers are copied before the removal of /file, and one storage server after it.
func TestCopyWithNameOfDeletedChunksIsRefused(t *testing.T) {
	t.Parallel()
	unlink, syncDirectory := newPathCall((*stripefs.Client).Unlink, "/file"), newPathCall((*stripefs.Client).SyncDirectory, "/")
	for name, calls := range map[string][]clientCall{
		"unlink":    {unlink, syncDirectory},
		"sync":      {unlink, (*stripefs.Client).SyncAll},
		"overwrite": {newCreateCall("/new"), newRenameCall("/new", "/file"), syncDirectory},
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		runCalls(t, stripefs.NewClient(cluster), newWideCreateCall("/file"), newWriteCall("/file", 0, 1<<20), (*stripefs.Client).SyncAll)
		swapDisks := cluster.copyDisks(allServers[:stripefs.ServerCount-1]...)
		runCalls(t, stripefs.NewClient(cluster), calls...)
		swapDisks()
		if stripefs.CheckDiskAges(cluster.listDisks()) == nil {
			t.Errorf("%s: the copies are accepted, expected a refusal", name)
		}
		swapDisks()
		cluster.recoverDisks()
	}
}

// A program has listed a directory of server, and has copied everything else. The calls then remove a listed path.
func TestCopyOfAllServersThatOverlapsRemovalIsRefused(t *testing.T) {
	t.Parallel()
	unlink, syncDirectory := newPathCall((*stripefs.Client).Unlink, "/file"), newPathCall((*stripefs.Client).SyncDirectory, "/")
	for name, scenario := range map[string]struct {
		server  int
		pattern string
		calls   []clientCall
	}{
		"rename": {0, "/directories/*/file", []clientCall{newRenameCall("/file", "/renamed")}},
		"unlink": {stripefs.ServerCount - 1, "/chunks/*", []clientCall{unlink, syncDirectory}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			runCalls(t, stripefs.NewClient(cluster), newWideCreateCall("/file"), newWriteCall("/file", 0, 1<<20), (*stripefs.Client).SyncAll)
			swapDisks := cluster.copyDisks(allServers...)
			runCalls(t, stripefs.NewClient(cluster), scenario.calls...)
			swapDisks()
			prefix, suffix, _ := strings.Cut(scenario.pattern, "/*")
			local := cluster.disks[scenario.server]
			requireNoError(t, local.Unlink(prefix+"/"+testutil.RequireValue(local.List(prefix))(t)[0]+suffix))
			for _, copied := range cluster.disks {
				copied.identity = "copy"
			}
			requireError(t, stripefs.CheckDiskAges(cluster.listDisks()), "is an inconsistent copy")
		})
	}
}

// After each disk call, a power loss keeps only what the model forces to persist.
func TestPowerLossLeavesNoInconsistentCopy(t *testing.T) {
	t.Parallel()
	for _, model := range []string{"ext4-ordered", "btrfs", "unordered", "posix"} {
		servers := slices.Repeat([]record.Server{{Name: "server", Model: model, SectorSize: 4096}}, stripefs.ServerCount)
		events := testutil.RequireValue(record.TraceDisks(testutil.RequireValue(record.NewEmptyDisks(servers))(t), func(disks []disk.Disk) error {
			cluster := new(wire.LocalCluster)
			cluster.StartServer = func(server int) (wire.Handler, error) {
				handler, _, err := stripefs.StartProcess(server, disks[server], cluster, model, "CLUSTER")
				return handler, err
			}
			runCalls(t, stripefs.NewClient(cluster), newCreateCall("/file"), newSyncedWriteCall("/file", 0, 100), newRenameCall("/file", "/renamed"))
			return stripefs.RecoverCluster(disks, false)
		}))(t)
		for index, event := range events {
			if event.Process != 0 && event.Process != stripefs.MetadataServerCount {
				continue
			}
			earlier := slices.DeleteFunc(slices.Clone(events[:index+1]), func(other trace.Event) bool { return other.Process != event.Process })
			local := testutil.RequireValue(record.BuildSyncedDisks(servers, earlier))(t)[event.Process]
			if _, _, err := stripefs.StartProcess(int(event.Process), local, new(wire.LocalCluster), model, "CLUSTER"); err != nil {
				t.Fatalf("%s, power loss after event %d: %v", model, index, err)
			}
		}
	}
}
