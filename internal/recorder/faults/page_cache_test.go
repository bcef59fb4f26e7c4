package faults_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

const cachedPageCount = 3

// pageCache is a plain model of one file of a fixed size in Linux.
type pageCache struct {
	cached, stored [cachedPageCount * trace.PageSize]byte
	isDirty        [cachedPageCount]bool
}

func (c *pageCache) writeAt(data []byte, offset int) {
	copy(c.cached[offset:], data)
	for page := offset / trace.PageSize; page*trace.PageSize < offset+len(data); page++ {
		c.isDirty[page] = true
	}
}

// syncPages models a sync. effect is faults.WholeEffect unless it fails.
func (c *pageCache) syncPages(effect faults.Effect) {
	for page, isDirty := range c.isDirty {
		cached, stored := c.cached[page*trace.PageSize:][:trace.PageSize], c.stored[page*trace.PageSize:][:trace.PageSize]
		if isDirty && effect == faults.WholeEffect {
			copy(stored, cached)
		} else if isDirty && effect == faults.DroppedPages {
			copy(cached, stored)
		}
		c.isDirty[page] = isDirty && effect == faults.NoEffect
	}
}

// runRandomCalls makes the same writes and syncs on local and on c. A sync that fails has failureEffect.
func (c *pageCache) runRandomCalls(t *testing.T, local disk.Disk, seed uint64, failureEffect faults.Effect) {
	random, actual := rand.New(rand.NewPCG(seed, 0)), make([]byte, len(c.cached))
	const callCount = 12
	for index := range callCount {
		offset, isSync := random.IntN(len(c.cached)), index == callCount-1 || random.IntN(3) == 0
		data := bytes.Repeat([]byte{byte(1 + index)}, min(1+random.IntN(trace.PageSize), len(c.cached)-offset))
		switch {
		case !isSync:
			_ = local.WriteAt("/file", data, int64(offset)) // The comparison follows.
			c.writeAt(data, offset)
		case local.Fdatasync("/file") != nil:
			c.syncPages(failureEffect)
		default:
			c.syncPages(faults.WholeEffect)
		}
		if _, _ = local.ReadAt("/file", actual, 0); !bytes.Equal(actual, c.cached[:]) {
			t.Errorf("seed %d, effect %d: the read after call %d differs from the model's", seed, failureEffect, index)
		}
	}
}

func TestFailedSyncsEqualAPlainPageCache(t *testing.T) {
	t.Parallel()
	effectCounts := map[faults.Effect]int{}
	for seed := range uint64(40) {
		var model pageCache
		var fault faults.Fault
		var endpoints []recorder.Endpoint
		startServers := func() (_ []recorder.Endpoint, err error) {
			model = pageCache{}
			servers := []recorder.Server{{Name: "server", Model: trace.DefaultModel, SectorSize: 512 << (seed % 2 * 3)}}
			endpoints, err = recorder.StartInProcess(servers, func(_ int, local disk.Disk, _ wire.Host) (wire.Handler, error) {
				return func([]byte) ([]byte, error) {
					model.runRandomCalls(t, local, seed, fault.Effect)
					return []byte("done"), nil
				}, errors.Join(local.Create("/file"), local.WriteAt("/file", model.cached[:], 0), local.Syncfs())
			})
			return endpoints, err
		}
		sendRequest := func(rank recorder.Rank) error {
			_, err := rank.Exchange([]wire.Request{{Message: []byte("run")}})
			return err
		}
		searchFaults(t, startServers, recorder.Job{Run: sendRequest, RankCount: 1}, func(baseline *faults.Execution, record recordFunction) {
			for _, fault = range listFaults(t, baseline, faults.IOError) {
				if baseline.DiskCalls[fault.Position].Op != trace.Fdatasync {
					continue
				}
				record(fault)
				effectCounts[fault.Effect]++
				actual, expected := make([]byte, len(model.cached)), model.stored[:]
				if slices.Contains(model.isDirty[:], true) {
					expected = model.cached[:]
				}
				if _, _ = endpoints[0].Disk.ReadAt("/file", actual, 0); !bytes.Equal(actual, expected) {
					t.Errorf("seed %d: after %+v, the disk differs from the model's", seed, fault)
				}
			}
		})
	}
	if len(effectCounts) != 3 {
		t.Errorf("the failed syncs have the effects %v, expected kept, dropped and clean pages", effectCounts)
	}
}
