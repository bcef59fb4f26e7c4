package ledger

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestGrantStaysValidWhileSiblingsRecordTheScript(t *testing.T) {
	script, first, second, foreign := digest.Hash{1}, digest.Hash{2}, digest.Hash{3}, digest.Hash{4}
	unit := job.Unit{Payload: []byte("selection")}
	l := New()
	l.indexNewJob(&Job{
		ID: "job", Status: report.Running, Spec: job.Spec{Trace: script, IsScript: true}, Tree: job.Tree{Pending: map[string]job.Unit{"/1": unit}},
		Summary: report.Summary{Recording: &report.Recording{Trace: second, Revision: 1, ReplacedTrace: first}},
	})
	pending := l.FindPendingUnit(api.UnitID{JobID: "job", Path: "/1"})
	for _, trace := range []digest.Hash{script, first, second, foreign} {
		if actual := pending.HasInputs(api.HashInputs(trace, unit)); actual != (trace != foreign) {
			t.Errorf("HasInputs is %t for a grant with the trace %s", actual, trace)
		}
	}
}
