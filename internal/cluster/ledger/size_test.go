package ledger

import (
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUnboundedResultOfEngine6IsReadFromLogAndSnapshot(t *testing.T) {
	crash := &report.Crash{}
	for range 16 {
		crash = &report.Crash{Restart: &report.Restart{Crash: crash}}
	}
	summary := report.Summary{Findings: report.Findings{{Crash: crash, Message: strings.Repeat("x", 1<<20)}}}
	encoded := testutil.RequireValue(Command{Release: OldestRelease, Complete: &api.CompleteRequest{Result: job.Result{Summary: summary}}}.Encode(time.Time{}))(t)
	stored := New()
	stored.Release, stored.Jobs = OldestRelease, []*Job{{ID: "job", Status: report.Complete, Summary: summary}}
	for _, decoded := range []report.Summary{
		testutil.RequireValue(DecodeCommand(encoded))(t).Complete.Result.Summary,
		testutil.RequireValue(Restore(testutil.RequireValue(stored.Capture()())(t)))(t).Jobs[0].Summary,
	} {
		if actual := decoded.Findings[0].Message; actual != job.TruncateText(summary.Findings[0].Message) {
			t.Errorf("the message has %d bytes, expected at most %d", len(actual), job.MaximumTextBytes)
		}
	}
}
