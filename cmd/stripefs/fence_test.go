package main

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// pausedRank calls runSuccessor before its exchange with the index remainingCount.
type pausedRank struct {
	record.Rank
	remainingCount int
	runSuccessor   func()
}

func (r *pausedRank) Exchange(requests []wire.Request) ([][]byte, error) {
	if r.remainingCount--; r.remainingCount == -1 {
		r.runSuccessor()
	}
	return r.Rank.Exchange(requests)
}

func TestPausedSaveChangesNoStepOfItsSuccessor(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, layout := range []checkpoint.Layout{checkpoint.FilePerRank, checkpoint.SharedFile} {
		for pausedIndex := range 2 {
			t.Run(fmt.Sprint(layout, pausedIndex), func(t *testing.T) {
				t.Parallel()
				cluster, exchangeIndex := startCluster(t, t.TempDir()), 0
				for runPausedSave(cluster, layout, pausedIndex, exchangeIndex) {
					exchangeIndex++
				}
				if exchangeIndex < 5 {
					t.Errorf("rank %d made %d exchanges, expected a whole Save", pausedIndex, exchangeIndex)
				}
			})
		}
	}
}

// runPausedSave lets a second job save two steps while a rank is paused, and reports whether that rank has reached exchangeIndex.
func runPausedSave(cluster *processCluster, layout checkpoint.Layout, pausedIndex, exchangeIndex int) bool {
	t, directory := cluster.t, fmt.Sprint("/", exchangeIndex)
	saveStep := func(jobName string, step int64, wrapRank func(record.Rank) record.Rank) error {
		return record.RunUntraced(t.Context(), clusterKey, cluster.addresses[:], record.Job{RankCount: 2, Run: func(rank record.Rank) error {
			options := checkpoint.Options{Directory: directory, Step: step, Layout: layout, Keep: 3}
			return checkpoint.Save(stripefs.NewSession(wrapRank(rank)), []byte(jobName), options)
		}})
	}
	keepRank := func(rank record.Rank) record.Rank { return rank }
	requireNoError(t, saveStep("old", 1, keepRank))
	expected := map[int64]string{1: "old", 2: "old"}
	_ = saveStep("old", 2, func(rank record.Rank) record.Rank { // A superseded Save fails.
		if rank.GetIndex() != pausedIndex {
			return rank
		}
		return &pausedRank{rank, exchangeIndex, func() {
			for step := int64(2); step <= 3; step++ {
				if err := saveStep("new", step, keepRank); err == nil {
					expected[step] = "new"
				} else if step == 3 { // The paused job may have committed step 2.
					t.Errorf("pause at exchange %d: %v", exchangeIndex, err)
				}
			}
		}}
	})
	network := testutil.RequireValue(clusterKey.Dial(t.Context(), cluster.addresses[:]))(t)
	defer network.Close()
	client, actual := stripefs.NewClient(network), map[int64]string{}
	for _, step := range testutil.RequireValue(checkpoint.ListSteps(client, directory))(t) {
		data, _ := checkpoint.ReadExtent(client, step.GetExtent(directory, pausedIndex)) // An error gives other data.
		actual[step.Number] = string(data)
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("pause at exchange %d: the steps are %v, expected %v", exchangeIndex, actual, expected)
	}
	return len(expected) == 3
}

func TestRestoreDuringSaveReturnsOneStep(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	options := checkpoint.Options{Directory: "/", Layout: checkpoint.FilePerRank, Keep: 1}
	saveStep := func() error {
		options.Step++
		return record.RunUntraced(t.Context(), clusterKey, cluster.addresses[:], record.Job{RankCount: 1, Run: func(rank record.Rank) error {
			return checkpoint.Save(stripefs.NewSession(rank), fmt.Append(nil, options.Step), options)
		}})
	}
	requireNoError(t, saveStep())
	client, network := cluster.connectClient()
	for exchangeIndex := 0; int64(exchangeIndex) < options.Step; exchangeIndex++ {
		network.interceptExchange(exchangeIndex, saveStep)
		if step, data, err := checkpoint.Restore(client, "/", 0); err != nil || string(data) != fmt.Sprint(step.Number) {
			t.Errorf("Save before exchange %d: Restore returned %+v, %q and %v, expected a step with its data", exchangeIndex, step, data, err)
		}
	}
}

// failingRank fails each exchange with a storage server with errno, unless that is 0.
type failingRank struct {
	record.Rank
	errno syscall.Errno
}

func (r failingRank) Exchange(requests []wire.Request) ([][]byte, error) {
	if r.errno != 0 && requests[0].Server >= stripefs.MetadataServerCount {
		return nil, r.errno
	}
	return r.Rank.Exchange(requests)
}

func TestFailedSaveHasEachErrnoOnAllRanks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	cluster.connectClient() // It activates the servers.
	for index, errnos := range [][3]syscall.Errno{{0, syscall.ECANCELED, 0}, {0, syscall.ESTALE, syscall.ECANCELED}} {
		requireNoError(t, record.RunUntraced(t.Context(), clusterKey, cluster.addresses[:], record.Job{RankCount: 3, Run: func(rank record.Rank) error {
			options := checkpoint.Options{Directory: fmt.Sprint("/", index), Layout: checkpoint.FilePerRank, Keep: 1}
			err := checkpoint.Save(stripefs.NewSession(failingRank{rank, errnos[rank.GetIndex()]}), oldData, options)
			for _, errno := range []syscall.Errno{syscall.ECANCELED, syscall.ESTALE, syscall.EIO} {
				if errors.Is(err, errno) != slices.Contains(errnos[:], errno) {
					t.Errorf("errors.Is(%v, %v) is wrong on rank %d, expected the errors %d", err, errno, rank.GetIndex(), errnos)
				}
			}
			return nil
		}}))
	}
}
