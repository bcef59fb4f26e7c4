package trace

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

var testDisk = Server{Name: "run", Model: DefaultModel, SectorSize: PageSize}

// newTestHistory returns a history whose files are numbered as ExtractHistory numbers them.
func newTestHistory() *sdktrace.History {
	site := Site{Function: "model", File: "model.c", Line: 7}
	return &sdktrace.History{
		RankCount: 2, Description: "a call" + HeldCallSuffix,
		Setup: []sdktrace.HistoryCall{{Name: "mkdir", Path: "/run"}, {Name: "mkdir", Path: "/run/step"}},
		Calls: []sdktrace.HistoryCall{
			{Name: "create", Path: "/run/step/data", FileID: 1, Site: site},
			{Name: "rename", Rank: 1, Path: "/run/step", NewPath: "/run/done", Predecessors: []int{0}},
			{Name: "write", Path: "/run/step/data", FileID: 1, Offset: 3, Data: []byte("state"), Predecessors: []int{1}},
			{Name: "sync_range", Path: "/run/step/data", FileID: 1, Offset: 3, Length: 5},
			{Name: "mark", Rank: 1, Path: "saved", Data: []byte("saved\n"), Predecessors: []int{2, 3}},
		},
	}
}

func TestStoredHistoryIsReadBackUnchanged(t *testing.T) {
	tracePath := filepath.Join(t.TempDir(), "job.trace")
	expected := []*sdktrace.History{newTestHistory(), newTestHistory()}
	expected[1].Calls = expected[1].Calls[:3]
	if err := WriteFile(tracePath, BuildHistoryTrace(expected[0], testDisk), BuildHistoryTrace(expected[1], testDisk)); err != nil {
		t.Fatal(err)
	}
	executions, err := ReadExecutions(tracePath)
	if err != nil || !executions[1].IsHistory {
		t.Fatalf("the executions are %+v (%v), expected histories", executions, err)
	}
	if actual, err := ExtractHistories(executions); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the histories are %+v (%v), expected %+v", actual, err, expected)
	}
}

func TestRangeSyncWithoutItsLengthIsRefused(t *testing.T) {
	recorded := BuildHistoryTrace(newTestHistory(), testDisk)
	for index := range recorded.Events {
		recorded.Events[index].Offset = 0
	}
	if _, err := ExtractHistory(recorded); !errors.Is(err, errUnknownRange) {
		t.Errorf("the error is %v, expected %v", err, errUnknownRange)
	}
}

func TestSingleDiskTraceFollowsRenames(t *testing.T) {
	converted := BuildSingleDiskTrace(newTestHistory(), testDisk)
	if err := Validate(converted); err != nil {
		t.Fatal(err)
	}
	if write := converted.Events[2]; write.Op != Write || write.Path != "/done/data" {
		t.Errorf("the third event is %+v, expected a write to /done/data", write)
	}
}
