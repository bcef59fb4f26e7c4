package stripefs_test

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

func TestInterruptedAcceptanceRefusesReplacedDiskOrLosesNothing(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, copied := range []int{0, 1} {
		for callIndex, remainingCount := 0, -1; remainingCount < 0; callIndex++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			swapDisks, client := cluster.copyDisks(copied), stripefs.NewClient(cluster)
			runCalls(t, client, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/file"), newCreateCall("/a/file"),
				newSyncedWriteCall("/file", 0, threeUnits), newSyncedWriteCall("/a/file", 0, threeUnits), (*stripefs.Client).SyncAll)
			expected := describeTree(t, client, "/")
			swapDisks()
			remainingCount = callIndex
			cluster.getDiskError = func() error {
				if remainingCount--; remainingCount < 0 {
					return syscall.EIO
				}
				return nil
			}
			if disks := cluster.listDisks(); stripefs.PrepareAcceptance(disks) == nil {
				_ = stripefs.Recover(disks) // It fails from callIndex on.
			}
			cluster.disableFaults()
			requireError(t, stripefs.CheckDiskAges(cluster.listDisks()), stripefs.GetServerName(copied)+" is an earlier copy")
			swapDisks()
			if err := stripefs.CheckDiskAges(cluster.listDisks()); err != nil {
				requireError(t, err, stripefs.GetServerName(copied)+" is an earlier copy")
				continue
			}
			cluster.recoverDisks()
			requireDurableTree(t, cluster, expected, fmt.Sprint("interruption at call ", callIndex))
		}
	}
}

// The root and /b are on metadata0, and /a is on metadata1. ID in expected is the name of an object in lost+found, and DATA its content.
func TestAcceptedCopyKeepsObjectsThatHaveMovedToIt(t *testing.T) {
	t.Parallel()
	mkdir := (*stripefs.Client).Mkdir
	for name, scenario := range map[string]struct {
		copied        int
		before, after []clientCall
		expected      string
	}{
		"tree": {0, []clientCall{newPathCall(mkdir, "/a/tree"), newRenameCall("/a/file", "/a/tree/file")},
			[]clientCall{newRenameCall("/a/tree", "/b/tree")}, "a()b()lost+found(ID(file(DATA)))"},
		"file":                   {0, nil, []clientCall{newRenameCall("/a/file", "/b/file")}, "a()b()lost+found(ID(DATA))"},
		"file that moves back":   {1, []clientCall{newRenameCall("/a/file", "/b/file")}, []clientCall{newRenameCall("/b/file", "/a/file")}, "a()b()lost+found(ID(DATA))"},
		"file in a new tree":     {0, nil, []clientCall{newPathCall(mkdir, "/c"), newRenameCall("/a/file", "/c/file")}, "a()b()lost+found(ID(file(DATA)))"},
		"name that is taken":     {0, []clientCall{newCreateCall("/lost+found")}, []clientCall{newRenameCall("/a/file", "/file")}, "a()b()lost+found(0:0)lost+found+(ID(DATA))"},
		"file with its old name": {0, []clientCall{newRenameCall("/a/file", "/file")}, []clientCall{newPathCall(mkdir, "/c"), newRenameCall("/file", "/c/file")}, "a()b()file(DATA)"},
		"removed file": {0, nil, []clientCall{
			newRenameCall("/a/file", "/file"), newPathCall((*stripefs.Client).Unlink, "/file"), (*stripefs.Client).SyncAll,
		}, "a()b()"},
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		client := stripefs.NewClient(cluster)
		runCalls(t, client, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newCreateCall("/a/file"), newSyncedWriteCall("/a/file", 5, threeUnits))
		content := describeTree(t, client, "/a/file")
		runCalls(t, client, append(scenario.before, (*stripefs.Client).SyncAll)...)
		swapDisks := cluster.copyDisks(scenario.copied)
		runCalls(t, client, append(scenario.after, (*stripefs.Client).SyncAll)...)
		swapDisks()
		requireNoError(t, stripefs.PrepareAcceptance(cluster.listDisks())) // A repetition adds no name.
		cluster.acceptEarlierCopy()
		tree := describeTree(t, stripefs.NewClient(cluster), "/")
		actual := regexp.MustCompile(`[0-9a-f]{9,}\(`).ReplaceAllString(regexp.MustCompile(content).ReplaceAllString(tree, "DATA"), "ID(")
		if actual != scenario.expected {
			t.Errorf("%s: the tree is %q, expected %q", name, actual, scenario.expected)
		}
		requireDurableTree(t, cluster, tree, name)
	}
}

// 76ef93c rewrites the boot record with the fields that it knows.
func TestStartOfEarlierReleaseMakesNoCopy(t *testing.T) {
	t.Parallel()
	for _, server := range []int{0, 1, 5} {
		for _, recoversAgain := range []bool{false, true} {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			client := stripefs.NewClient(cluster)
			runCalls(t, client, newWideCreateCall("/file"), newWriteCall("/file", 0, 1<<20), (*stripefs.Client).SyncAll)
			expected := describeTree(t, client, "/")
			cluster.recoverDisks()
			requireNoError(t, cluster.disks[server].SetAttribute("/format", "user.boot", `{"boot":1,"needs_repair":false}`))
			requireNoError(t, cluster.disks[server].Syncfs())
			if cluster.restartServer(server, false); recoversAgain {
				cluster.recoverDisks()
			}
			requireDurableTree(t, cluster, expected, stripefs.GetServerName(server))
		}
	}
}
