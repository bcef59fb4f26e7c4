package fault

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/rendezvous"
	"lakemoor.example/crashcut/test/fault/cluster"
)

// copyCount is the documented number of copies of a blob.
const copyCount = 3

func (i *injector) getCopyPath(node *cluster.Node, hash digest.Hash) string {
	if slices.Contains(i.cluster.StorageNodes, node) {
		return filepath.Join(node.Disk.Path, "v1", hash.String())
	}
	return filepath.Join(node.Disk.Path, "blobs", "v1", hash.String())
}

// listOwners returns the nodes that must have a blob, in the order in which readers try them.
func (i *injector) listOwners(hash digest.Hash) (owners []*cluster.Node) {
	nodes := map[string]*cluster.Node{}
	for _, node := range i.cluster.ListBlobNodes() {
		nodes[node.Address] = node
	}
	for _, address := range rendezvous.RankNodes(hash, slices.Collect(maps.Keys(nodes)))[:copyCount] {
		owners = append(owners, nodes[address])
	}
	return owners
}

// waitForCopies waits until each blob that is now named by a job is on all its owners, or has expired.
func (i *injector) waitForCopies(ctx context.Context) error {
	hashes := i.load.ListBlobs()
	return cluster.WaitUntil(ctx, func() error {
		for _, hash := range hashes {
			for _, node := range i.listOwners(hash) {
				if _, err := os.Stat(i.getCopyPath(node, hash)); err != nil && slices.Contains(i.load.ListBlobs(), hash) {
					return fmt.Errorf("%s has not repaired a blob: %w", node.Name, err)
				}
			}
		}
		return nil
	})
}

// corruptBlobs damages, for each blob, the copy that readers try first, and restarts a worker so that
// it must read them. Downloads must be right, and the copies must be repaired.
func (i *injector) corruptBlobs(ctx context.Context) error {
	hashes := i.load.ListBlobs()
	if err := i.waitForCopies(ctx); err != nil {
		return err
	}
	paths, damaged := map[digest.Hash]string{}, map[digest.Hash][]byte{}
	for _, hash := range hashes {
		path := i.getCopyPath(i.listOwners(hash)[0], hash)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if middle := len(content) / 2; hash[0]%2 == 0 {
			content = content[:middle]
		} else {
			content[middle] ^= 0xff
		}
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
		paths[hash], damaged[hash] = path, content
	}
	worker := i.cluster.Workers[i.random.IntN(len(i.cluster.Workers))]
	i.killNodes(worker)
	// A reader avoids a node for a while after it did not answer, so one download may not meet the damage.
	return cmp.Or(worker.Start(), cluster.WaitUntil(ctx, func() error {
		i.load.DownloadBlobs(ctx, hashes)
		hashes = slices.DeleteFunc(hashes, func(hash digest.Hash) bool {
			content, _ := os.ReadFile(paths[hash]) // A copy that has been removed is awaited by recoverCluster.
			return !bytes.Equal(content, damaged[hash])
		})
		if len(hashes) > 0 {
			return fmt.Errorf("%d copies are still corrupt, such as %s", len(hashes), paths[hashes[0]])
		}
		return nil
	}))
}

func (i *injector) selectStorageNode() *cluster.Node {
	return i.cluster.StorageNodes[i.random.IntN(len(i.cluster.StorageNodes))]
}

// restartWorkers empties the workers' caches, so that they must read every blob again.
func (i *injector) restartWorkers() (err error) {
	i.killNodes(i.cluster.Workers...)
	for _, worker := range i.cluster.Workers {
		err = cmp.Or(err, worker.Start())
	}
	return err
}

// holdStorageFault requires that every blob is readable, and that a job with new blobs finishes.
func (i *injector) holdStorageFault(ctx context.Context) error {
	if err := i.restartWorkers(); err != nil {
		return err
	}
	i.load.DownloadBlobs(ctx, i.load.ListBlobs())
	return cmp.Or(i.load.StartBuild(), i.holdFault(ctx))
}

// wipeStorageNode returns the node with an empty disk.
func (i *injector) wipeStorageNode(ctx context.Context) error {
	node := i.selectStorageNode()
	cluster.Kill(node)
	return cmp.Or(node.Disk.Wipe(), i.holdStorageFault(ctx))
}

func (i *injector) pauseStorageNode(ctx context.Context) error {
	return cmp.Or(i.selectStorageNode().Pause(), i.holdStorageFault(ctx))
}

func (i *injector) fillStorageNode(ctx context.Context) error {
	return cmp.Or(i.selectStorageNode().Disk.Fill(), i.holdStorageFault(ctx))
}
