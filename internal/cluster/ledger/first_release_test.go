package ledger

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/test/testutil"
)

func TestJobOfTheFirstReleaseIsReplaced(t *testing.T) {
	l, command := newTestLedger(t), newInputSubmit("first", 1, 1)
	command.Version, command.Submit.Request.Submissions[0].Input = oldestFormatVersion, api.Input{}
	failed := l.finishJob(l.Apply(l.Revision+1, command).Submitted[0].JobID, failedSummary)
	var violation error
	if l.submitInput("second", 1, 2); l.jobsByID[failed].ReplacedBy == "" {
		violation = errors.New("the failed job is still current")
	}
	testutil.ExpectKnownBug(t, "a job of the first release has no path or settings by which a fix could replace it", violation)
}
