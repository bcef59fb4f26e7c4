package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
)

// A transfer outlasts a restart of the coordinators, so that the unit's work is not lost.
const (
	transferRetryTimeout = 10 * time.Second
	transferRetryDelay   = 200 * time.Millisecond
)

// unitBlobs is the execution.Blobs of one execution. Its outputs stay in memory until storeOutputs, so that no
// slot waits for an upload.
type unitBlobs struct {
	cache       *blobstore.Cache
	waitSeconds prometheus.Counter
	inputs      api.InlineBlobs

	mutex   sync.Mutex
	outputs map[digest.Hash][]byte
}

// Acquire implements execution.Blobs.
func (b *unitBlobs) Acquire(ctx context.Context, hash digest.Hash) (path string, release func(), err error) {
	startedAt := time.Now()
	defer func() { b.waitSeconds.Add(time.Since(startedAt).Seconds()) }()
	b.mutex.Lock()
	data, isLocal := b.outputs[hash]
	b.mutex.Unlock()
	if encoded := b.inputs[hash]; encoded != nil {
		if data, err = blobstore.DecodeInlineBlob(hash, encoded); err != nil {
			return "", nil, err
		}
		isLocal = true
	}
	if isLocal {
		return b.cache.AcquireContent(ctx, hash, data)
	}
	err = retryTransfer(ctx, func() (err error) {
		path, release, err = b.cache.Acquire(ctx, hash)
		return err
	})
	return path, release, err
}

// Put implements execution.Blobs.
func (b *unitBlobs) Put(_ context.Context, data []byte) (digest.Hash, error) {
	hash := digest.HashBytes(data)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.outputs[hash] = slices.Clone(data)
	return hash, nil
}

// storeOutputs returns the outputs that accompany result, and uploads the others. Clients download the blobs of
// a summary, so those are always uploaded.
func (b *unitBlobs) storeOutputs(ctx context.Context, result job.Result) (inline api.InlineBlobs, err error) {
	published := result.Summary.ListBlobs()
	for _, hash := range published {
		if encoded := b.inputs[hash]; encoded != nil {
			if b.outputs[hash], err = blobstore.DecodeInlineBlob(hash, encoded); err != nil {
				return nil, err
			}
		}
	}
	inline = api.InlineBlobs{}
	var uploads errgroup.Group
	for hash, data := range b.outputs {
		if !slices.Contains(published, hash) {
			if encoded := blobstore.EncodeInlineBlob(data); encoded != nil {
				inline[hash] = encoded
				continue
			}
		}
		uploads.Go(func() error {
			return retryTransfer(ctx, func() error {
				_, err := b.cache.Put(ctx, data)
				return err
			})
		})
	}
	if err := uploads.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", execution.ErrEnvironment, err)
	}
	return inline, nil
}

func retryTransfer(ctx context.Context, transfer func() error) error {
	for deadline := time.Now().Add(transferRetryTimeout); ; waitForDuration(ctx, transferRetryDelay) {
		if err := transfer(); !errors.Is(err, blobstore.ErrUnavailable) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// prefetchInputs starts the downloads that a unit would make one after another.
func (w *worker) prefetchInputs(ctx context.Context, grant api.Grant) {
	if !grant.Unit.OnlyCounts {
		go w.prefetchBlob(ctx, grant.Spec.Trace)
		go w.prefetchBlob(ctx, grant.Spec.Target)
	}
	for _, hash := range grant.Unit.Blobs {
		if grant.InlineBlobs[hash] == nil {
			go w.prefetchBlob(ctx, hash)
		}
	}
}

// prefetchBuild lets the page cache take memory from the reserve, as it does during a unit.
func (w *worker) prefetchBuild(ctx context.Context, hash digest.Hash) {
	w.reserve.addUnits(1)
	defer w.reserve.endUnit()
	w.prefetchBlob(ctx, hash)
}

func (w *worker) prefetchBlob(ctx context.Context, hash digest.Hash) {
	if !hash.IsZero() {
		w.cache.PrefetchBlob(ctx, hash)
	}
}
