package ledger

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestLateScriptErrorKeepsTheTraceOfTheFindings(t *testing.T) {
	trace, record := digest.Hash{2}, &Job{Spec: job.Spec{Trace: digest.Hash{1}, IsScript: true}}
	record.Summary.Merge(report.Summary{Recording: &report.Recording{Trace: trace}})
	record.Summary.Merge(report.Summary{Recording: &report.Recording{}})
	if live := (&Ledger{state: state{Jobs: []*Job{record}}}).OpenView().ListLiveBlobs(); !slices.Contains(live, trace) || record.GetSpec().Trace != trace {
		t.Errorf("the live blobs are %v and the job's trace is %s, expected %s in both", live, record.GetSpec().Trace, trace)
	}
}

func TestInlineBlobOfAFixInputIsNotExpectedOnStorageNodes(t *testing.T) {
	hash := digest.Hash{1}
	unit := job.Unit{FixInputs: []job.Unit{{Blobs: []digest.Hash{hash}}}}
	record := &Job{Tree: job.Tree{Pending: map[string]job.Unit{"/fix": unit}}, InlineBlobs: api.InlineBlobs{hash: {1}}}
	live, selected := (&Ledger{state: state{Jobs: []*Job{record}}}).OpenView().ListLiveBlobs(), record.SelectInlineBlobs(unit)
	if len(live) != 0 || len(selected) != 1 {
		t.Errorf("%d blobs are live and %d stay inline, expected 0 and 1", len(live), len(selected))
	}
}
