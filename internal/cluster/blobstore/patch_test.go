package blobstore

import (
	"debug/elf"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

func generateProgram(seed byte) []byte {
	return append([]byte(elf.ELFMAG), generateContent(seed, 1<<20)...)
}

func modifyProgram(program []byte, seed byte) []byte {
	return slices.Insert(slices.Clone(program), 1000*int(seed), generateContent(seed, 999)...)
}

func installPrograms(t *testing.T, programs ...[]byte) (paths []string) {
	t.Helper()
	for _, content := range programs {
		paths = append(paths, filepath.Join(t.TempDir(), "program"))
		if err := os.WriteFile(paths[len(paths)-1], content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return paths
}

// restartWithPrograms restarts every node with these programs installed.
func (c *testCluster) restartWithPrograms(paths []string) {
	for _, node := range c.nodes {
		c.restartNode(node, ServiceConfig{Directory: node.config.Directory, GracePeriod: time.Nanosecond})
		node.client.bases.installedPaths = paths
	}
}

// uploadBuild returns the number of bytes that a client with these programs installed sends.
func (c *testCluster) uploadBuild(content []byte, installedPaths []string) int {
	client := c.newClient()
	transport := &countingTransport{RoundTripper: client.httpClient.Transport}
	client.httpClient.Transport, client.bases.installedPaths = transport, installedPaths
	if hash, err := client.UploadFile(c.t.Context(), installPrograms(c.t, content)[0]); err != nil || c.countCopies(hash) < durableCopyCount {
		c.t.Errorf("the upload made %d copies: %v", c.countCopies(hash), err)
	}
	return int(transport.byteCount.Load())
}

func TestConcurrentBuildsTravelAsPatches(t *testing.T) {
	const limit = 10 << 10
	cluster, released := startCluster(t, 5), generateProgram(1)
	paths := installPrograms(t, released, released[:len(released)/2])
	cluster.restartWithPrograms(paths)
	var uploads sync.WaitGroup
	for seed := range byte(9) {
		// The client has the preferred base, only the other one, or none.
		uploads.Go(func() {
			byteCount, expected := cluster.uploadBuild(modifyProgram(released, 1+seed), paths[seed%3:]), int(seed%3)*len(released)/2
			if byteCount < expected || byteCount > expected+limit {
				t.Errorf("a client with %d programs sent %d bytes, expected about %d", 2-seed%3, byteCount, expected)
			}
		})
	}
	uploads.Wait()
	for seed := range byte(9) {
		cache, _ := cluster.startCache(1 << 30)
		cache.client.bases.installedPaths = paths[:seed%2]
		acquireVerified(t, cache, digest.HashBytes(modifyProgram(released, 1+seed)))()
		if byteCount := readCounter(cache.metrics.storageBytes); byteCount > limit {
			t.Errorf("a worker downloaded %d bytes of build %d", byteCount, seed)
		}
	}
}

func TestPatchOutlivesTheInstallationOfItsBase(t *testing.T) {
	cluster, released := startCluster(t, 3), generateProgram(1)
	paths, build, baseHash := installPrograms(t, released), modifyProgram(released, 1), digest.HashBytes(released)
	cluster.restartWithPrograms(paths)
	cluster.uploadBuild(build, paths)
	cluster.liveBlobs = []digest.Hash{cluster.uploadToAllOwners(build)}
	upgraded := installPrograms(t, generateProgram(2))
	for _, node := range cluster.nodes {
		flipByte(t, node.store.getPath(baseHash))
		cluster.restartWithPrograms(upgraded)
		cluster.runMaintenance()
		requireContent(t, cluster.newClient(), build)
	}
	for _, node := range cluster.nodes {
		cluster.restartNode(node, ServiceConfig{Directory: cluster.createDirectory(), GracePeriod: time.Nanosecond})
		cluster.runMaintenance()
	}
	requireContent(t, cluster.newClient(), build)
	cluster.liveBlobs = nil
	cluster.runMaintenance()
	if cluster.runMaintenance(); cluster.countCopies(baseHash) > 0 {
		t.Error("the base was not collected after its last patch")
	}
}

func TestBuildWhoseBaseIsLostCanBeUploadedAgain(t *testing.T) {
	cluster, released := startCluster(t, 3), generateProgram(1)
	paths, build := installPrograms(t, released), modifyProgram(released, 1)
	cluster.restartWithPrograms(paths)
	cluster.uploadBuild(build, paths)
	hash := cluster.uploadToAllOwners(build)
	for _, node := range cluster.nodes {
		flipByte(t, node.store.getPath(digest.HashBytes(released)))
	}
	cluster.restartWithPrograms(nil)
	if err := cluster.nodes[0].EnsureDurable(t.Context(), hash); !errors.Is(err, ErrNotFound) {
		t.Errorf("EnsureDurable: %v, expected ErrNotFound", err)
	}
	cluster.uploadBuild(build, paths)
	requireContent(t, cluster.newClient(), build)
}

func TestFileThatShrinksGivesNoPatch(t *testing.T) {
	released := generateProgram(1)
	paths := installPrograms(t, released, []byte("short"))
	file := testutil.RequireValue(os.Open(paths[1]))(t)
	defer file.Close()
	if createPatch(paths[0], []digest.Hash{digest.HashBytes(released)}, io.NewSectionReader(file, 0, 1<<20)) != nil {
		t.Error("a patch describes bytes past the end of the file")
	}
}

func TestBuildIsUploadedAfterItsBaseWasReplacedWhileANodeIsDown(t *testing.T) {
	cluster, released := startCluster(t, 3), generateProgram(1)
	paths := installPrograms(t, generateProgram(2), released)
	cluster.restartWithPrograms(paths)
	for _, node := range cluster.nodes {
		node.listInstalledBases()
	}
	flipByte(t, paths[1])
	cluster.nodes[2].killServer()
	cluster.uploadBuild(modifyProgram(released, 1), installPrograms(t, released))
}
