package ledger

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestInputAtAFormerPathKeepsItsFailedSibling(t *testing.T) {
	l := newTestLedger(t)
	l.finishJob(l.submitInput("first", 1, 1), failedSummary)
	l.finishJob(l.submitInput("first", 2, 2), report.Summary{})
	l.submitInput("second", 1, 1)
	l.finishJob(l.submitInput("second", 3, 3), report.Summary{})
	failed := l.Jobs[0]
	if failed.ReplacedBy != "" {
		t.Fatalf("job %s replaced the failed job of its own session", failed.ReplacedBy)
	}
	var violation error
	if l.submitInput("third", 2, 2); failed.ReplacedBy != "" {
		violation = fmt.Errorf("job %s of path 2 replaced the failed job of path 1", failed.ReplacedBy)
	}
	testutil.ExpectKnownBug(t, "an input whose path has no current job in the batch replaces a failed sibling with the same check", violation)
}
