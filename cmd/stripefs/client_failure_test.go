package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// lockingCalls act on the result of createTree.
var lockingCalls = map[string]func(client *stripefs.Client, root string) (stripefs.Change, error){
	"rmdir": func(c *stripefs.Client, root string) (stripefs.Change, error) { return c.Rmdir(root + "/b/empty") },
	"truncate": func(c *stripefs.Client, root string) (stripefs.Change, error) {
		return c.Create(root+"/a/file", stripefs.GetDefaultLayout())
	},
	"move file":         newRenameCall("/a/file", "/b/file"),
	"move directory":    newRenameCall("/a", "/b/moved"),
	"replace directory": newRenameCall("/a", "/b/empty"),
}

func newRenameCall(oldName, newName string) func(*stripefs.Client, string) (stripefs.Change, error) {
	return func(c *stripefs.Client, root string) (stripefs.Change, error) {
		return c.Rename(root+oldName, root+newName)
	}
}

func createTree(t *testing.T, client *stripefs.Client, root string) {
	for _, name := range []string{"", "/a", "/b", "/b/empty"} {
		testutil.RequireValue(client.Mkdir(root + name))(t)
	}
	createFile(t, client, root+"/a/file", []byte("old data"))
}

// describeTree returns the names and contents below root. It first writes prefix to each file, which needs its lock.
func describeTree(t *testing.T, client *stripefs.Client, root, prefix string) (description string) {
	if entry := testutil.RequireValue(client.LookupPath(root))(t); entry.Kind == disk.File {
		requireNoError(t, client.Write(entry, []byte(prefix), 0))
		return string(testutil.RequireValue(client.ReadAll(entry, 0, -1))(t))
	}
	for _, name := range testutil.RequireValue(client.ListPath(root))(t) {
		description += name + "(" + describeTree(t, client, root+"/"+name, prefix) + ")"
	}
	return description
}

func TestCallWithLockIsAtomicIfItsClientStopsAtAnyExchange(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for name, call := range lockingCalls {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, t.TempDir())
			other, _ := cluster.connectClient()
			createTree(t, other, "/reference")
			before := describeTree(t, other, "/reference", "new")
			testutil.RequireValue(call(other, "/reference"))(t)
			after := describeTree(t, other, "/reference", "new")
			for exchangeIndex, observed := 0, before; observed != ""; exchangeIndex++ {
				for _, stopError := range []error{nil, errClientKilled} {
					stopped, network := cluster.connectClient()
					root := fmt.Sprint("/", exchangeIndex, stopError)
					createTree(t, other, root)
					observed = ""
					network.interceptExchange(exchangeIndex, func() error {
						observed = describeTree(t, other, root, "new")
						network.intercept = func([]wire.Request) error { return stopError }
						return stopError
					})
					_, err := call(stopped, root)
					if observed == "" {
						break
					}
					expected, prefix := observed, "" // A repeated step would undo the write of the prefix.
					if stopError == nil && observed == before {
						expected, prefix = after, "new"
					}
					final := describeTree(t, other, root, prefix)
					if !errors.Is(err, stopError) || observed != before && observed != after || final != expected {
						t.Errorf("%s: got %v, %q and then %q, expected %q or %q", root, err, observed, final, before, after)
					}
				}
			}
		})
	}
}

func TestContendedMovesAndTruncatesTakeEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	observer, _ := cluster.connectClient()
	createTree(t, observer, "/root")
	var group sync.WaitGroup
	for index := range 6 {
		client, _ := cluster.connectClient()
		first, second := fmt.Sprint("/root/a/", index), fmt.Sprint("/root/b/", index)
		group.Go(func() {
			for range 10 {
				_, mkdirErr := client.Mkdir(first)
				_, renameErr := client.Rename(first, second)
				_, rmdirErr := client.Rmdir(second)
				_, createErr := lockingCalls["truncate"](client, "/root")
				if err := errors.Join(mkdirErr, renameErr, rmdirErr, createErr); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if actual, expected := describeTree(t, observer, "/root", ""), "a(file())b(empty())"; actual != expected {
		t.Errorf("the tree is %q, expected %q", actual, expected)
	}
	requireNoError(t, errors.Join(cluster.stopServer(0), cluster.stopServer(1)))
}

func TestWriterWhoseLeaseHasExpiredRepeatsItsWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	other, _ := cluster.connectClient()
	paused, network := cluster.connectClient()
	file, trailer := createFile(t, other, "/file", []byte("head")), []byte("trailer")
	network.interceptExchange(sizeExchangeIndex, func() error {
		requireNoError(t, other.Write(file, trailer, 4+rowSize))
		return compareContent(t, other, file, slices.Concat([]byte("head"), make([]byte, rowSize), trailer))
	})
	requireNoError(t, paused.Write(file, oldData, 4))
	requireNoError(t, compareContent(t, other, file, slices.Concat([]byte("head"), oldData, trailer)))
}

// requireRefusal starts the servers on directory, requires that they refuse a client, and stops them.
func requireRefusal(t *testing.T, directory string) {
	t.Helper()
	cluster := startCluster(t, directory)
	network := testutil.RequireValue(clusterKey.Dial(t.Context(), cluster.addresses[:]))(t)
	defer network.Close()
	if _, err := stripefs.NewClient(network).ListPath("/"); err == nil || !strings.Contains(err.Error(), "stripefs recover") {
		t.Fatalf("the first call returned %v, expected a refusal with the remedy", err)
	}
	cluster.stopServers()
}

func TestKilledClusterServesOnlyAfterRecovery(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file := createFile(t, client, "/file", oldData)
	cluster.stopServers()
	for server := range stripefs.ServerCount {
		requireNoError(t, cluster.startServer(server))
	}
	requireNoError(t, errors.Join(compareContent(t, client, file, oldData), client.Sync(file)))
	cluster.killServers()
	for range 2 {
		requireRefusal(t, cluster.directory)
	}
	runStripefs(t, "recover", cluster.directory)
	client, _ = startCluster(t, cluster.directory).connectClient()
	requireNoError(t, compareContent(t, client, file, oldData))
}

func TestUnfinishedCallOutlivesCleanStopOrNeedsRecovery(t *testing.T) {
	t.Parallel()
	for expected, killed := range map[string]struct {
		exchangeIndex int
		call          func(*stripefs.Client, stripefs.Entry) error
	}{
		"old\x00\x00end":          {3, func(client *stripefs.Client, file stripefs.Entry) error { return client.Write(file, oldData, 3) }},
		"\x00\x00\x00\x00\x00end": {2, func(client *stripefs.Client, file stripefs.Entry) error { return client.Truncate(file, 0) }},
	} {
		for _, losesTables := range []bool{false, true} {
			cluster := startCluster(t, t.TempDir())
			client, network := cluster.connectClient()
			file := createFile(t, client, "/file", []byte("old"))
			network.interceptExchange(killed.exchangeIndex, func() error { return errClientKilled })
			if killed.call(client, file) == nil {
				t.Fatal("the call succeeded, expected an error")
			}
			if cluster.stopServers(); losesTables {
				requireNoError(t, errors.Join(os.Remove(cluster.findLocalPath("metadata0/tables")), os.Remove(cluster.findLocalPath("metadata1/tables"))))
				requireRefusal(t, cluster.directory)
				continue
			}
			client, _ = startCluster(t, cluster.directory).connectClient()
			requireNoError(t, client.Write(file, []byte("end"), 5))
			requireNoError(t, compareContent(t, client, file, []byte(expected)))
		}
	}
}
