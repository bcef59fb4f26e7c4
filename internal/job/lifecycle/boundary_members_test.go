package lifecycle

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
)

func TestBoundaryMembersNeedLinearAllocation(t *testing.T) {
	const maxBytesPerMember = 4096
	graph, program := recordScript(t, scriptPrelude+fmt.Sprintf(redoSource, 2, 3, "False"))
	s := &search{Runner: NewRunner(graph, program), table: guard.NewTable(graph)}
	selector := newMemberSelector(s.table, s.newClassSearch(&program.Scenarios[len(program.Scenarios)-1], 0).findClasses(false))
	// The first call fills the cache of cuts, so the second one only builds the list.
	selector.classes = slices.Repeat(selector.classes, 1+10_000/len(selector.listBoundaryMembers()))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	memberCount := uint64(len(selector.listBoundaryMembers()))
	runtime.ReadMemStats(&after)
	if bytesPerMember := (after.TotalAlloc - before.TotalAlloc) / memberCount; bytesPerMember > maxBytesPerMember {
		t.Errorf("%d members allocate %d bytes each, expected at most %d", memberCount, bytesPerMember, maxBytesPerMember)
	}
}
