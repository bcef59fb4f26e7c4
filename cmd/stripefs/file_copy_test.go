package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// directoryCopy is a copy in progress of the directory of a server.
type directoryCopy struct {
	*processCluster
	server              int
	source, destination string
}

func (c *processCluster) beginCopy(server int) *directoryCopy {
	return &directoryCopy{c, server, filepath.Join(c.directory, stripefs.GetServerName(server)), c.t.TempDir()}
}

// copyPaths copies the paths that match pattern in the source and are absent in the destination.
func (c *directoryCopy) copyPaths(pattern string) {
	for _, path := range testutil.RequireValue(filepath.Glob(filepath.Join(c.source, pattern)))(c.t) {
		copiedPath := filepath.Join(c.destination, strings.TrimPrefix(path, c.source))
		if _, err := os.Stat(copiedPath); err != nil {
			requireNoError(c.t, os.MkdirAll(filepath.Dir(copiedPath), 0o750))
			requireNoError(c.t, exec.CommandContext(c.t.Context(), "cp", "-a", path, copiedPath).Run())
		}
	}
}

// swapDirectories kills the server, exchanges the source with the destination, and returns the result of the start.
func (c *directoryCopy) swapDirectories() error {
	c.killServer(c.server)
	requireNoError(c.t, errors.Join(os.Rename(c.source, c.source+".own"), os.Rename(c.destination, c.source), os.Rename(c.source+".own", c.destination)))
	return c.startServer(c.server)
}

// requireRefusal also restarts the server on its own directory.
func (c *directoryCopy) requireRefusal(description string) {
	c.t.Helper()
	if err := c.swapDirectories(); err == nil || !strings.Contains(err.Error(), "is an inconsistent copy") {
		c.t.Errorf("%s: the start of %s returned %v, expected the refusal of an inconsistent copy", description, stripefs.GetServerName(c.server), err)
	}
	requireNoError(c.t, c.swapDirectories())
}

func TestCopyThatOverlapsChangeIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file, data := createFile(t, client, "/field", oldData), oldData
	syncNewData := func() {
		data = append([]byte{byte(len(data))}, data...)
		requireNoError(t, errors.Join(client.Write(file, data, 0), client.Sync(file)))
	}
	for server, directory := range map[int]string{0: "inodes", storage3: "chunks"} {
		// The program has listed the root before the change, and has copied the revision or not found it.
		for _, earlierPattern := range []string{"revision-*", "reserve"} {
			copied := cluster.beginCopy(server)
			copied.copyPaths(directory + "/*")
			copied.copyPaths(earlierPattern)
			syncNewData()
			copied.copyPaths("[^r]*")
			copied.requireRefusal(fmt.Sprint("one listing, with ", earlierPattern, " before the change"))
		}
		copied := cluster.beginCopy(server)
		copied.copyPaths(directory)
		syncNewData()
		copied.copyPaths("*")
		copied.requireRefusal("a separate command for " + directory)

		syncNewData()
		copied = cluster.beginCopy(server)
		copied.copyPaths("*")
		copied.requireRefusal("a complete copy of the idle server")
		requireNoError(t, compareContent(t, client, file, data))
	}

	// The program lists the old name, and does not find it after an unsynced rename.
	copied := cluster.beginCopy(0)
	copied.copyPaths("[^f]*")
	requireNoError(t, os.Remove(testutil.RequireValue(filepath.Glob(filepath.Join(copied.destination, "directories/*/field")))(t)[0]))
	testutil.RequireValue(client.Rename("/field", "/renamed"))(t)
	copied.copyPaths("format")
	copied.requireRefusal("a rename")
}

func TestResumedCopyOfRunningServerIsRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file, copied := createFile(t, client, "/field", oldData), cluster.beginCopy(storage3)
	copied.copyPaths("chunks/*")
	data := bytes.Repeat([]byte{1}, len(oldData))
	requireNoError(t, errors.Join(client.Write(file, data, 0), client.Sync(file)))
	copied.copyPaths("*")
	copied.requireRefusal("a second command that skips the chunk")
	requireNoError(t, compareContent(t, client, file, data))
}

func TestCopyOfStoppedServerIsAccepted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	client, _ := cluster.connectClient()
	file := createFile(t, client, "/field", oldData)
	for _, server := range []int{0, storage3} {
		requireNoError(t, cluster.stopServer(server))
		copied := cluster.beginCopy(server)
		copied.copyPaths("*/*") // This omits the attributes of the top-level directories.
		copied.copyPaths("*")
		requireNoError(t, copied.swapDirectories())
		requireNoError(t, compareContent(t, client, file, oldData))
	}
}
