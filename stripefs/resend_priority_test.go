package stripefs_test

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/testutil"
)

// runAmidConflicts calls causeConflict between any two exchanges of call, unless a server suspends it. The time is virtual.
func (c *faultyCluster) runAmidConflicts(call clientCall, roundTrip time.Duration, causeConflict func()) (exchangeCount int, err error) {
	const maximumExchangeCount = 200
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		err = call(c.newInterceptedClient(func([]wire.Request) error {
			if !yield(struct{}{}) {
				return errKilled
			}
			return nil
		}))
	})
	isRunning := true
	var runExchange func() error
	runExchange = func() error {
		if _, isRunning = resume(); isRunning {
			exchangeCount++
			c.StartTimer(roundTrip, runExchange)
		}
		return nil
	}
	for c.StartTimer(0, runExchange); isRunning && exchangeCount < maximumExchangeCount; c.Sleep(0) {
		causeConflict()
	}
	stop()
	return exchangeCount, err
}

// countAddedExchanges returns how many exchanges the appends of another client add to an overwrite of all 10 stripes.
func countAddedExchanges(t *testing.T) int {
	const size = 10 << 16
	var exchangeCounts [2]int
	for index, name := range []string{"/other", "/file"} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		runCalls(t, other, newWideCreateCall("/file"), newWideCreateCall("/other"), newWriteCall("/file", 0, size))
		file, offset := testutil.RequireValue(other.LookupPath(name))(t), int64(size)
		exchangeCounts[index] = testutil.RequireValue(cluster.runAmidConflicts(newWriteCall("/file", 0, size), 100*time.Millisecond, func() {
			offset++
			requireNoError(t, other.Write(file, []byte{1}, offset))
		}))(t)
	}
	return exchangeCounts[1] - exchangeCounts[0]
}

func TestServersOfOneWriteShareThePriorityDuration(t *testing.T) {
	t.Parallel()
	if addedCount := countAddedExchanges(t); addedCount > 30 {
		t.Errorf("the appends added %d exchanges, expected at most 30", addedCount)
	}
}

func TestAppendsDoNotDelayWriteOfOtherBytes(t *testing.T) {
	t.Parallel()
	var violation error
	if addedCount := countAddedExchanges(t); addedCount > 5 {
		violation = fmt.Errorf("the appends added %d exchanges, expected at most 5", addedCount)
	}
	testutil.ExpectKnownBug(t, "an append makes each unfinished write of its file late", violation)
}

func TestCallEndsDespiteContinuousConflicts(t *testing.T) {
	t.Parallel()
	mkdir := (*stripefs.Client).Mkdir
	for name, call := range map[string]clientCall{
		"unlink": newPathCall((*stripefs.Client).Unlink, "/file"), "create": newCreateCall("/new"), "rename": newRenameCall("/file", "/new"),
		"move": newRenameCall("/file", "/a/new"), "rmdir": newPathCall((*stripefs.Client).Rmdir, "/a"),
		"truncate": newTruncateCall("/file", 5), "write": newWriteCall("/file", 0, threeUnits),
	} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 5 * time.Second} {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			other := stripefs.NewClient(cluster)
			runCalls(t, other, newCreateCall("/file"), newPathCall(mkdir, "/a"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/b/c"))
			exchangeCount, err := cluster.runAmidConflicts(call, roundTrip, func() {
				runCalls(t, other, newRenameCall("/b/c", "/b/d"), newRenameCall("/b/d", "/b/c"))
			})
			if err != nil {
				t.Errorf("%s, round trip %v: the call returned %v after %d exchanges, expected success", name, roundTrip, err, exchangeCount)
			}
		}
	}
}

// The other client overwrites the file before each exchange of the call, also during its priority, and once more after the kill.
func TestNoResendOfKilledClientDestroysLaterData(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]clientCall{
		"rename": newRenameCall("/new", "/file"), "move": newRenameCall("/a/new", "/file"),
		"truncate": newTruncateCall("/file", 5), "write": newWriteCall("/file", 3, 20),
	} {
		for exchangeCount := range 32 {
			cluster := startFaultyCluster(t, stripefs.DefaultModel)
			other, remainingCount := stripefs.NewClient(cluster), exchangeCount
			runCalls(t, other, newPathCall((*stripefs.Client).Mkdir, "/a"), newCreateCall("/a/new"), newCreateCall("/new"), newCreateCall("/file"))
			file, err := other.LookupPath("/file")
			requireNoError(t, err)
			var delayed []wire.Request
			_ = call(cluster.newInterceptedClient(func(requests []wire.Request) error {
				if remainingCount--; remainingCount == -1 {
					delayed = cloneRequests(requests)
				}
				if remainingCount < 0 {
					return errKilled
				}
				return other.Write(file, []byte("an earlier record"), 0)
			}))
			const expected = "the record that was synced after the kill"
			requireNoError(t, other.Write(file, []byte(expected), 0))
			requireNoError(t, other.Sync(file))
			_, err = cluster.Exchange(delayed)
			requireNoError(t, err)
			describeTree(t, other, "/") // It ends the call of the killed client.
			if data, err := other.ReadAll(file, 0, -1); string(data) != expected {
				t.Errorf("%s, kill %d: the read returned %q and %v, expected %q", name, exchangeCount, data, err, expected)
			}
		}
	}
}

// starveUntilKill makes each send of call late with directory renames, and returns the undelivered send that asks for a long priority.
func (c *faultyCluster) starveUntilKill(other *stripefs.Client, call clientCall) (delayed []wire.Request) {
	remainingCount := 20
	_ = call(c.newInterceptedClient(func(requests []wire.Request) error {
		if remainingCount--; remainingCount == 0 {
			delayed = cloneRequests(requests)
		}
		if remainingCount <= 0 {
			return errKilled
		}
		c.measureCalls(other, newRenameCall("/b/c", "/b/d"), newRenameCall("/b/d", "/b/c"))
		return nil
	}))
	c.measureCalls(other, newRenameCall("/b/c", "/b/d"), newRenameCall("/b/d", "/b/c"))
	return delayed
}

// measureCalls returns the virtual duration of calls.
func (c *faultyCluster) measureCalls(client *stripefs.Client, calls ...clientCall) time.Duration {
	start := c.Now()
	runCalls(c.t, client, calls...)
	return c.Now().Sub(start)
}

func TestPrioritySuspendsOnlyConflictingRequests(t *testing.T) {
	t.Parallel()
	mkdir := (*stripefs.Client).Mkdir
	for name, conflictingCall := range map[string]clientCall{
		"directory rename": newRenameCall("/b/c", "/b/d"), "same name": newPathCall((*stripefs.Client).Unlink, "/file"),
		"same file": newWriteCall("/file", 0, threeUnits),
	} {
		cluster := startFaultyCluster(t, stripefs.DefaultModel)
		other := stripefs.NewClient(cluster)
		runCalls(t, other, newCreateCall("/file"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/b/c"))
		_, err := cluster.Exchange(cluster.starveUntilKill(other, newPathCall((*stripefs.Client).Unlink, "/file")))
		requireNoError(t, err)
		duration := cluster.measureCalls(stripefs.NewClient(cluster), newCreateCall("/x"), newSyncedWriteCall("/x", 0, threeUnits),
			newRenameCall("/x", "/y"), newRenameCall("/y", "/b/y"), newTruncateCall("/b/y", 5), newPathCall((*stripefs.Client).Unlink, "/b/y"),
			newPathCall(mkdir, "/z"), newPathCall((*stripefs.Client).Rmdir, "/z"))
		if duration != 0 {
			t.Errorf("%s: the calls without a conflict took %v, expected 0", name, duration)
		}
		if cluster.measureCalls(other, conflictingCall) == 0 {
			t.Errorf("%s: the conflicting call took no time, expected a suspension", name)
		}
	}
}

func TestKilledJobSuspendsDirectoryRenamesOnce(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, stripefs.DefaultModel)
	other, mkdir := stripefs.NewClient(cluster), (*stripefs.Client).Mkdir
	runCalls(t, other, newCreateCall("/file"), newPathCall(mkdir, "/b"), newPathCall(mkdir, "/b/c"))
	delayedByRank := make([][]wire.Request, 4)
	for rank := range delayedByRank {
		delayedByRank[rank] = cluster.starveUntilKill(other, newPathCall((*stripefs.Client).Unlink, "/file"))
	}
	suspensionCount := 0
	for _, delayed := range delayedByRank {
		testutil.RequireValue(cluster.Exchange(delayed))(t)
		if cluster.measureCalls(other, newRenameCall("/b/c", "/b/d"), newRenameCall("/b/d", "/b/c")) > 0 {
			suspensionCount++
		}
	}
	var violation error
	if suspensionCount > 1 {
		violation = fmt.Errorf("%d suspensions, expected at most 1", suspensionCount)
	}
	testutil.ExpectKnownBug(t, "each starved rank suspends the directory renames of other jobs", violation)
}
