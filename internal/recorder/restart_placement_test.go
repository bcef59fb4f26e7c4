package recorder

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
)

const testRootID = 2

var testPlacement = instrument.Placement{ServerCount: 2, GetServer: func(id uint64) int { return int(id % 2) }}

// newDirectoryTrace returns a trace that makes count directories in the root. Their names have no digits.
func newDirectoryTrace(count int) *Trace {
	recorded := new(Trace)
	for index := range count {
		path := "/" + strings.Repeat("d", index+1)
		recorded.Calls = append(recorded.Calls, Call{Name: "mkdir", Path: path, FileID: uint64(10 + index), DirectoryID: testRootID, Begin: trace.None})
	}
	return recorded
}

func TestUnusedDirectoriesOfRestartMoveTogether(t *testing.T) {
	recorded := newDirectoryTrace(64)
	recorded.Calls = append(recorded.Calls, Call{Name: "create", Path: "/d/file", FileID: 1000, DirectoryID: 10, Created: true})
	placements, pairs := ListRestartPlacements(testPlacement, recorded, true), map[[2]int]bool{}
	for _, placement := range placements {
		pairs[[2]int{placement.servers[CreationKey{Path: "/d"}], placement.servers[CreationKey{Path: "/dd"}]}] = true
	}
	if len(placements) != 4 || len(pairs) != 4 {
		t.Errorf("%d placements put a used and an unused directory on %d pairs of servers, expected 4 and 4", len(placements), len(pairs))
	}
}
