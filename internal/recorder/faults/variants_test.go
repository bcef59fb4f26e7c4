package faults_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

func listVariants(t *testing.T, record recordFunction, fault faults.Fault) (variants []*faults.Execution) {
	for variant, err := range faults.RecordVariants(func(fault faults.Fault) (*faults.Execution, error) { return record(fault), nil }, fault) {
		variants = append(variants, testutil.RequireValue(variant, err)(t))
	}
	return variants
}

// formatRequestOrder returns, for each server, the client calls of the messages that it receives, and its restart.
func formatRequestOrder(recorded *trace.Trace) string {
	orders := make([][]string, len(recorded.Servers))
	for _, event := range recorded.Events {
		if server := int(event.Process); server >= len(orders) {
			continue
		} else if event.Op == trace.Receive {
			orders[server] = append(orders[server], recorded.Calls[event.Call].Path)
		} else if event.IsFaultMark(trace.ServerKill, trace.PowerLoss) {
			orders[server] = append(orders[server], "restart")
		}
	}
	return fmt.Sprint(orders)
}

func TestPausesGiveTheRequestOrdersOfPlainEnumeration(t *testing.T) {
	t.Parallel()
	new(mirror).searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		reorderedCount := 0
		for _, fault := range listFaults(t, baseline, faults.ServerRestart) {
			if !fault.HasPauses {
				continue
			}
			expected, actual := map[string]bool{}, map[string]bool{}
			for _, variant := range listVariants(t, record, fault) {
				actual[formatRequestOrder(variant.Trace)] = true
			}
			for rank, sendCount := range baseline.SendCounts {
				for number := range sendCount + 1 {
					fault.Pause = faults.Pause{Rank: rank, RequestNumber: number}
					expected[formatRequestOrder(record(fault).Trace)] = true
				}
			}
			if reorderedCount += len(expected) - 1; !maps.Equal(actual, expected) {
				t.Errorf("after event %d of server %d, the orders are %v, expected %v", fault.Position, fault.Process, actual, expected)
			}
		}
		if reorderedCount == 0 {
			t.Error("no pause changes the order of requests")
		}
	})
}

func TestEachResponseToARankIsLostOnce(t *testing.T) {
	t.Parallel()
	m := new(mirror)
	m.searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		expectedCount, positions := m.requestCounts[0]+m.requestCounts[1], map[[2]int]bool{}
		for _, fault := range listFaults(t, baseline, faults.ServerRestart) {
			if fault.Image != nil || fault.Kind == faults.ServerLoss {
				continue
			}
			positions[[2]int{fault.Process, fault.Position}] = true
			if recorded := record(fault).Trace; !slices.ContainsFunc(recorded.Calls, func(call trace.Call) bool { return call.HasFailed() }) {
				t.Errorf("%s: no call fails", recorded.Execution.Description)
			}
		}
		if len(positions) != expectedCount {
			t.Errorf("%d responses are lost, expected %d", len(positions), expectedCount)
		}
	})
}

func TestEachFaultIsFollowedByTheLossOfEachServerWithData(t *testing.T) {
	t.Parallel()
	new(mirror).searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		for _, fault := range listFaults(t, baseline, faults.ServerRestart, faults.IOError, faults.RankKill) {
			first, expected, actual := record(fault).Trace, map[int32]bool{}, map[int32]bool{}
			for _, event := range first.Events {
				if event.Op == trace.Write {
					expected[event.Process] = true
				}
			}
			for _, variant := range listVariants(t, record, fault) {
				if loss := variant.Trace.FindFaultMark(trace.ServerLoss); loss == int32(len(first.Events)) {
					actual[variant.Trace.Events[loss].Process] = true
				}
			}
			if !maps.Equal(actual, expected) {
				t.Errorf("%s: the lost servers are %v, expected %v", first.Execution.Description, actual, expected)
			}
		}
	})
}

func TestRetriesOfADiskCallFailUpToTheLimit(t *testing.T) {
	t.Parallel()
	for attemptLimit, expectedCounts := range map[int][]int{1: {1}, 3: {1, 3}, 1000: {1, 1 + faults.FailedRetryLimit}} {
		errorCount := 0
		startServers := func() ([]recorder.Endpoint, error) {
			errorCount = 0
			servers := []recorder.Server{{Name: "server", Model: trace.DefaultModel, SectorSize: trace.PageSize}}
			return recorder.StartInProcess(servers, func(_ int, local disk.Disk, _ wire.Host) (wire.Handler, error) {
				return func([]byte) ([]byte, error) {
					for attempt := 0; attempt < attemptLimit && local.Syncfs() != nil; attempt++ {
						errorCount++
					}
					return []byte("done"), nil
				}, nil
			})
		}
		makeTwoCalls := func(rank recorder.Rank) (err error) {
			for range 2 {
				rank.BeginCall("sync", instrument.GetCallerSite(0))
				_, callErr := rank.Exchange([]wire.Request{{Message: []byte("sync")}})
				rank.EndCall(recorder.Call{}, true)
				err = errors.Join(err, callErr)
			}
			return err
		}
		searchFaults(t, startServers, recorder.Job{Run: makeTwoCalls, RankCount: 1}, func(baseline *faults.Execution, record recordFunction) {
			var actualCounts []int
			listVariants(t, func(fault faults.Fault) *faults.Execution {
				defer func() { actualCounts = append(actualCounts, errorCount) }()
				return record(fault)
			}, listFaults(t, baseline, faults.IOError)[0])
			if !slices.Equal(actualCounts, expectedCounts) {
				t.Errorf("with %d attempts, the executions have %v errors, expected %v", attemptLimit, actualCounts, expectedCounts)
			}
		})
	}
}

func TestSamplesHaveDistinctFaultsAndReachEach(t *testing.T) {
	t.Parallel()
	new(mirror).searchFaults(t, persistence.GetModelNames()[0], func(baseline *faults.Execution, _ recordFunction) {
		const sampleSize = 16
		all, sampled := listFaults(t, baseline, faults.ServerRestart, faults.IOError, faults.RankKill), map[faults.Fault]bool{}
		for baseline.Trace.Workload.Seed = range uint64(300) {
			sample, distinct := faults.Sampler{}.SelectSample(baseline, all, sampleSize), map[faults.Fault]bool{}
			for _, fault := range sample {
				sampled[fault], distinct[fault] = true, true
			}
			if len(distinct) != sampleSize || sample[0].Kind != faults.ServerLoss {
				t.Fatalf("the sample is %+v, expected the loss of a server and %d other faults", sample, sampleSize-1)
			}
		}
		if len(sampled) != len(all) {
			t.Errorf("the samples have %d faults, expected all %d", len(sampled), len(all))
		}
	})
}
