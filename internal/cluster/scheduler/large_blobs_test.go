package scheduler

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/job"
)

func TestUnitsWaitForTheHolderOfALargeTraceWhileThatIsSooner(t *testing.T) {
	l := newTestLeader(t)
	root := l.submitJob("ada", "night", 1)
	getChild := func(path string) api.UnitID { return api.UnitID{JobID: root.JobID, Path: path} }
	commitResult := func(id api.UnitID, childCount int) {
		l.workers["holder"].Running = nil
		l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: id, Result: job.Result{Children: make([]job.Unit, childCount)}}})
	}
	l.requireGrants("holder", root)
	l.workers["holder"].LargeBlobs = map[digest.Hash]int64{{1}: fetchBytesPerSecond * 6 / 10}
	commitResult(root, 4)
	l.pollUnits("holder", 1)
	// Two units finish on the holder within one fetch, and the third does not.
	l.requireGrants("other", getChild("/3"))
	commitResult(getChild("/0"), 0)
	l.pollUnits("holder", 1)
	if running := l.workers["holder"].Running; len(running) != 1 || running[0] != getChild("/1") {
		t.Fatalf("the holder runs %v, expected the first waiting unit", running)
	}
	l.requireGrants("third")
	l.advanceTime(700 * time.Millisecond)
	l.requireGrants("third", getChild("/2"))
}

func TestUnitStopsWaitingForASilentHolder(t *testing.T) {
	l := newTestLeader(t)
	root := l.submitJob("ada", "night", 1)
	l.requireGrants("holder", root)
	l.workers["holder"].LargeBlobs = map[digest.Hash]int64{{1}: 1 << 30}
	l.pollUnits("holder", 0)
	l.applyCommand(ledger.Command{Complete: &api.CompleteRequest{ID: root, Result: job.Result{Children: make([]job.Unit, 1)}}})
	l.requireGrants("other")
	delete(l.workers, "holder")
	l.advanceTime(2 * time.Second)
	l.requireGrants("other", api.UnitID{JobID: root.JobID, Path: "/0"})
}
