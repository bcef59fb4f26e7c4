package stripefs_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

var errKilled = errors.New("the client has been killed")

func cloneRequests(requests []wire.Request) (clones []wire.Request) {
	for _, request := range requests {
		clones = append(clones, wire.Request{Server: request.Server, Message: bytes.Clone(request.Message)})
	}
	return clones
}

func TestCallOfKilledClientDestroysNoLaterFile(t *testing.T) {
	t.Parallel()
	publish := []clientCall{newCreateCall("/b/new"), newSyncedWriteCall("/b/new", 7, threeUnits), newRenameCall("/b/new", "/b/result")}
	rewrite := []clientCall{newCreateCall("/b/result"), newSyncedWriteCall("/b/result", 7, threeUnits)}
	overwrite := []clientCall{newSyncedWriteCall("/b/result", 7, threeUnits)}
	for name, calls := range map[string][]clientCall{
		"move":                            append([]clientCall{newRenameCall("/a/file", "/b/result")}, publish...),
		"rename":                          append([]clientCall{newRenameCall("/b/file", "/b/result")}, publish...),
		"unlink":                          append([]clientCall{newPathCall((*stripefs.Client).Unlink, "/b/result")}, rewrite...),
		"unlink of an overwritten file":   append([]clientCall{newPathCall((*stripefs.Client).Unlink, "/b/result")}, overwrite...),
		"rename over an overwritten file": append([]clientCall{newRenameCall("/b/file", "/b/result")}, overwrite...),
		"truncate":                        append([]clientCall{newTruncateCall("/b/result", 10)}, overwrite...),
		"write":                           append([]clientCall{newWriteCall("/b/result", 100, 5000)}, overwrite...),
		"write before a cut":              {newWriteCall("/b/result", 100, 5000), newTruncateCall("/b/result", 0), newTruncateCall("/b/result", 9000)},
	} {
		for killIndex, remainingCount := 0, -1; remainingCount < 0; killIndex++ {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			later := stripefs.NewClient(cluster)
			runCalls(t, later, newPathCall((*stripefs.Client).Mkdir, "/a"), newPathCall((*stripefs.Client).Mkdir, "/b"),
				newCreateCall("/a/file"), newCreateCall("/b/file"), newCreateCall("/b/result"), newSyncedWriteCall("/b/result", 0, 50))
			var delayed []wire.Request
			remainingCount = killIndex / 2
			_ = calls[0](cluster.newInterceptedClient(func(requests []wire.Request) error {
				if remainingCount--; remainingCount == -1 && killIndex%2 == 1 {
					delayed = cloneRequests(requests)
				}
				if remainingCount < 0 {
					return errKilled
				}
				return nil
			}))
			if testutil.RequireValue(later.LookupPath("/b/result"))(t) == (stripefs.Entry{}) {
				runCalls(t, later, newCreateCall("/b/result"))
			}
			runCalls(t, later, calls[1:]...)
			expected := describeTree(t, later, "/b/result")
			testutil.RequireValue(cluster.Exchange(delayed))(t)
			describeTree(t, later, "/") // It ends the call of the killed client.
			if actual := describeTree(t, later, "/b/result"); actual != expected {
				t.Errorf("%s, kill %d: the later file is %q, expected %q", name, killIndex, actual, expected)
			}
		}
	}
}

func TestDelayedCopiesOfRequestsHaveNoEffect(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	var copies []wire.Request
	newClient := func() *stripefs.Client {
		return cluster.newInterceptedClient(func(requests []wire.Request) error {
			copies = append(copies, cloneRequests(requests)...)
			return nil
		})
	}
	runCalls(t, newClient(), everyChange...)
	runCalls(t, newClient(), newPathCall((*stripefs.Client).Mkdir, "/existing"))
	_, unlinkErr := newClient().Unlink("/later")
	_, mkdirErr := newClient().Mkdir("/existing")
	if !errors.Is(unlinkErr, syscall.ENOENT) || !errors.Is(mkdirErr, syscall.EEXIST) {
		t.Fatalf("the calls returned %v and %v, expected ENOENT and EEXIST", unlinkErr, mkdirErr)
	}
	other := stripefs.NewClient(cluster)
	runCalls(t, other, newCreateCall("/later"), newPathCall((*stripefs.Client).Rmdir, "/existing"), newSyncedWriteCall("/b/empty/moved", 5, threeUnits))
	expected := describeTree(t, other, "/")
	for _, request := range slices.Backward(copies) {
		testutil.RequireValue(cluster.Exchange([]wire.Request{request}))(t)
	}
	requireDurableTree(t, cluster, expected, "copies")
}

// The other client runs between any two exchanges of the move, and waits for each of its locks.
func TestMoveOfSlowClientEndsDespiteHelpers(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	runCalls(t, stripefs.NewClient(cluster), newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/file"))
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		poller := cluster.newInterceptedClient(func([]wire.Request) error {
			if !yield(struct{}{}) {
				return errKilled
			}
			return nil
		})
		for err := error(nil); err == nil; {
			_, err = poller.ListPath("/a")
		}
	})
	defer stop()
	runCalls(t, cluster.newInterceptedClient(func([]wire.Request) error {
		for range 20 {
			resume()
		}
		return nil
	}), newRenameCall("/a/file", "/file"))
	requireDurableTree(t, cluster, "a()file(0:0)", "helpers")
}

func TestReadThatOverlapsRewriteReturnsNoLostBytes(t *testing.T) {
	t.Parallel()
	for exchangeIndex, remainingCount := 0, -1; remainingCount < 0; exchangeIndex++ {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		reader := cluster.newInterceptedClient(func([]wire.Request) error {
			if remainingCount--; remainingCount == -1 {
				return newSyncedWriteCall("/file", 0, 100)(other)
			}
			return nil
		})
		runCalls(t, reader, newCreateCall("/file"), newWriteCall("/file", 0, 100))
		file := testutil.RequireValue(reader.LookupPath("/file"))(t)
		cluster.restartStorageServers()
		remainingCount = exchangeIndex
		if data, err := reader.ReadAll(file, 0, -1); !errors.Is(err, syscall.EIO) && !bytes.Equal(data, bytes.Repeat([]byte{1}, 100)) {
			t.Errorf("rewrite before exchange %d: the read returned %v and %v, expected the data or EIO", exchangeIndex, data, err)
		}
	}
}

// newKilledClient returns a client that dies when *remainingCount of its exchanges have run, and leaves that negative.
func (c *faultyCluster) newKilledClient(remainingCount *int) *stripefs.Client {
	return c.newInterceptedClient(func([]wire.Request) error {
		if *remainingCount--; *remainingCount < 0 {
			return errKilled
		}
		return nil
	})
}

func TestGrowingTruncateShowsNoBytesOfKilledWriter(t *testing.T) {
	t.Parallel()
	for killIndex, truncateCount := 0, -1; truncateCount < 0; killIndex++ {
		cluster, writeCount := startFaultyCluster(t, stripefs.DefaultModel), math.MaxInt
		writer, reader := cluster.newKilledClient(&writeCount), stripefs.NewClient(cluster)
		runCalls(t, writer, newCreateCall("/file"))
		file := testutil.RequireValue(reader.LookupPath("/file"))(t)
		writeCount, truncateCount = 3, killIndex // The announcement, its backup and the data.
		requireError(t, writer.Write(file, []byte("dead"), 0), errKilled.Error())
		if !testutil.RequireValue(reader.HasStripeDataFrom(file, 0, 0))(t) {
			t.Fatal("the write has left no bytes beyond the size")
		}
		testutil.RequireValue(reader.GetSize(file))(t)
		_ = cluster.newKilledClient(&truncateCount).Truncate(file, 100)
		if data := testutil.RequireValue(reader.ReadAll(file, 0, -1))(t); !bytes.Equal(data, make([]byte, len(data))) {
			t.Errorf("kill %d: the hole has %q, expected zeros", killIndex, data)
		}
	}
}

// The root and /a are on different metadata servers, and /b is on that of the root.
func TestLateRemovalSeesChangesOnBothServers(t *testing.T) {
	t.Parallel()
	for _, directories := range [][2]string{{"/a", "/a"}, {"/a", "/b"}, {"/b", "/a"}, {"/b", "/b"}} {
		origin, directory := directories[0], directories[1]
		name := directory + "/file"
		for changeName, change := range map[string]clientCall{
			"append": newSyncedWriteCall(name, 50, 50), "overwrite": newSyncedWriteCall(name, 7, 10), "truncate": newTruncateCall(name, 20),
			"rename of the parent": newRenameCall(directory, "/final"), "move of the parent": newRenameCall(directory, "/c/final"),
		} {
			for _, removal := range []clientCall{newPathCall((*stripefs.Client).Unlink, name), newRenameCall(directory+"/other", name)} {
				for killIndex, remainingCount := 0, -1; remainingCount < 0; killIndex++ {
					cluster := startFaultyCluster(t, stripefs.DefaultModel)
					later, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
					runCalls(t, later, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/c"), newCreateCall(directory+"/other"),
						newCreateCall(origin+"/new"), newSyncedWriteCall(origin+"/new", 0, 50), newRenameCall(origin+"/new", name))
					var delayed []wire.Request
					remainingCount = killIndex
					_ = removal(cluster.newInterceptedClient(func(requests []wire.Request) error {
						if remainingCount--; remainingCount == -1 {
							delayed = cloneRequests(requests)
						}
						if remainingCount < 0 {
							return errKilled
						}
						return nil
					}))
					if testutil.RequireValue(later.LookupPath(name))(t) == (stripefs.Entry{}) {
						break
					}
					runCalls(t, later, change)
					expected := describeTree(t, later, "/")
					testutil.RequireValue(cluster.Exchange(delayed))(t)
					if actual := describeTree(t, later, "/"); actual != expected {
						t.Errorf("%s in %v, kill %d: the tree is %q, expected %q", changeName, directories, killIndex, actual, expected)
					}
				}
			}
		}
	}
}

// The directories are on the servers that TestLateRemovalSeesChangesOnBothServers describes.
func TestLateWriteOrTruncateLeavesRenamedFileUnchanged(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, directories := range [][2]string{{"/a", "/a"}, {"/a", "/b"}, {"/b", "/a"}, {"/b", "/b"}} {
		origin, directory := directories[0], directories[1]
		name := directory + "/file"
		for _, paths := range [][2]string{{name, directory + "/final"}, {name, "/final"}, {name, "/c/final"}, {directory, "/final"}, {directory, "/c/final"}} {
			for callName, call := range map[string]clientCall{
				"truncate": newTruncateCall(name, 0), "overwrite": newWriteCall(name, 7, 10), "append": newWriteCall(name, 50, threeUnits),
			} {
				for killIndex, remainingCount := 0, -1; remainingCount < 0; killIndex++ {
					cluster := startFaultyCluster(t, stripefs.DefaultModel)
					later, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
					runCalls(t, later, newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/c"),
						newCreateCall(origin+"/new"), newSyncedWriteCall(origin+"/new", 0, 50), newRenameCall(origin+"/new", name))
					var delayed []wire.Request
					remainingCount = killIndex
					_ = call(cluster.newInterceptedClient(func(requests []wire.Request) error {
						if remainingCount--; remainingCount == -1 {
							delayed = cloneRequests(requests)
						}
						if remainingCount < 0 {
							return errKilled
						}
						return nil
					}))
					runCalls(t, later, newRenameCall(paths[0], paths[1]))
					expected := describeTree(t, later, "/")
					testutil.RequireValue(cluster.Exchange(delayed))(t)
					if actual := describeTree(t, later, "/"); actual != expected {
						t.Errorf("%s in %v, rename %v, kill %d: the tree is %q, expected %q", callName, directories, paths, killIndex, actual, expected)
					}
				}
			}
		}
	}
}

func TestRenameAfterUnfinishedWriteWaitsForStorageServerThatIsDown(t *testing.T) {
	t.Parallel()
	for _, paths := range [][2]string{{"/a/file", "/a/final"}, {"/a/file", "/final"}, {"/a", "/final"}} {
		cluster, writeCount := startFaultyCluster(t, stripefs.DefaultModel), math.MaxInt
		writer, client := cluster.newKilledClient(&writeCount), stripefs.NewClient(cluster)
		runCalls(t, writer, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/file"))
		file := testutil.RequireValue(client.LookupPath("/a/file"))(t)
		writeCount = 2 // The announcement and its backup.
		requireError(t, writer.Write(file, []byte("dead"), 0), errKilled.Error())
		const refusalCount = 50
		messageCount := 0
		cluster.lossError = fmt.Errorf("%w: %w", wire.ErrConnectionLost, syscall.ECONNREFUSED)
		cluster.interceptMessage = func(server int) bool {
			if server == stripefs.MetadataServerCount {
				messageCount++
			}
			return server == stripefs.MetadataServerCount && messageCount <= refusalCount
		}
		runCalls(t, client, newRenameCall(paths[0], paths[1]))
		if messageCount != refusalCount+2 {
			t.Errorf("rename %v has %d messages of the server, expected %d refusals, a request and its response", paths, messageCount, refusalCount)
		}
	}
}

// Another client overwrites the file before each of the first conflictCount exchanges, and once more while the last one is delayed
// if isOverwritten. Whenever the delayed request has an effect, the unlink of a client that is only slow succeeds with the same one.
func TestLateUnlinkHasNoEffectBeyondThatOfSlowClient(t *testing.T) {
	t.Parallel()
	effectCounts := map[bool]int{}
	for _, isOverwritten := range []bool{false, true} {
		for conflictCount := range 24 {
			var trees [2]string
			for index, isKilled := range []bool{true, false} {
				cluster := startFaultyCluster(t, stripefs.DefaultModel)
				other, remainingCount := stripefs.NewClient(cluster), conflictCount
				runCalls(t, other, newCreateCall("/file"), newCreateCall("/kept"))
				var delayed []wire.Request
				_, err := cluster.newInterceptedClient(func(requests []wire.Request) error {
					if remainingCount--; remainingCount >= 0 || remainingCount == -1 && isOverwritten {
						_ = newWriteCall("/file", 0, 10+remainingCount)(other) // It fails after the unlink.
					}
					if remainingCount == -1 {
						delayed = cloneRequests(requests)
					}
					if remainingCount < 0 && isKilled {
						return errKilled
					}
					return nil
				}).Unlink("/file")
				if !isKilled {
					requireNoError(t, err)
				}
				before := describeTree(t, other, "/")
				testutil.RequireValue(cluster.Exchange(delayed))(t)
				if trees[index] = describeTree(t, other, "/"); isKilled && trees[index] == before {
					break
				}
			}
			if trees[1] == "" {
				continue
			}
			if effectCounts[isOverwritten]++; trees[0] != trees[1] {
				t.Errorf("%d conflicts: the tree is %q after the late request, and %q after the slow call", conflictCount, trees[0], trees[1])
			}
		}
	}
	if effectCounts[false] == 0 || effectCounts[true] != 0 {
		t.Errorf("by isOverwritten, %v late requests have had an effect, expected some without a conflict and none with one", effectCounts)
	}
}

// An exchange has no timeout, so each request to a paused server blocks its client.
func TestRenameWaitsForNoPausedStorageServer(t *testing.T) {
	t.Parallel()
	cluster, writeCount := startFaultyCluster(t, stripefs.DefaultModel), math.MaxInt
	writer, client := cluster.newKilledClient(&writeCount), stripefs.NewClient(cluster)
	runCalls(t, writer, newCreateCall("/file"))
	file := testutil.RequireValue(client.LookupPath("/file"))(t)
	writeCount = 2 // The announcement and its backup.
	requireError(t, writer.Write(file, []byte("dead"), 0), errKilled.Error())
	var violation error
	cluster.interceptMessage = func(server int) bool {
		if server >= stripefs.MetadataServerCount {
			violation = errors.New("the rename has sent a request to " + stripefs.GetServerName(server))
		}
		return false
	}
	runCalls(t, client, newRenameCall("/file", "/final"))
	testutil.ExpectKnownBug(t, "a rename during an unfinished write waits for a paused storage server", violation)
}
