package tally

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// memoryBlobs is a unitBlobs for the units of one process.
type memoryBlobs struct{ contents sync.Map }

func (b *memoryBlobs) getBlob(hash digest.Hash) ([]byte, error) {
	if data, exists := b.contents.Load(hash); exists {
		return data.([]byte), nil
	}
	return nil, fmt.Errorf("no unit has stored blob %s", hash)
}

func (b *memoryBlobs) putBlob(data []byte) (digest.Hash, error) {
	hash := digest.HashBytes(data)
	b.contents.Store(hash, data)
	return hash, nil
}

// runLocally runs all units of a job on all cores, and returns the parts that its verdicts are of.
func (t *tallier) runLocally(ctx context.Context, graph *persistence.Graph, classes Classes, budget int64, p policy) ([]part, error) {
	blobs := new(memoryBlobs)
	newRun := func() *unitRun {
		return &unitRun{
			blobs: blobs, policy: p, loadGraph: func() (*persistence.Graph, error) { return graph, nil },
			loadTallier: func(digest.Hash) (*tallier, error) { return t, nil },
		}
	}
	runs := []*unitRun{newRun()}
	err := runs[0].startJob(classes, digest.Hash{}, budget)
	tree, paths := job.NewTree(), []string{job.RootPath}
	for err == nil {
		var addedPaths []string
		for index, run := range runs {
			addedPaths = append(addedPaths, tree.CompleteUnit(paths[index], run.result)...)
		}
		if paths = addedPaths; len(paths) == 0 {
			return runs[0].parts, nil
		}
		runs = make([]*unitRun, len(paths))
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for index, path := range paths {
			runs[index] = newRun()
			group.Go(func() error {
				if err := context.Cause(ctx); err != nil {
					return err
				}
				return runs[index].decodeAndRun(tree.Pending[path])
			})
		}
		err = group.Wait()
	}
	return nil, err
}
