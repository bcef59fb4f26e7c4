package ledger

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
)

// submitSibling is submitInput for a command that names several files "save".
func (l *testLedger) submitSibling(session string, path, relativePath, content byte) string {
	command := newInputSubmit(session, path, content)
	command.Submit.Request.Submissions[0].Input.RelativePath = digest.Hash{relativePath}
	return l.applyCommand(command).Submitted[0].JobID
}

func TestInputAtAFormerPathKeepsItsFailedSibling(t *testing.T) {
	l := newTestLedger(t)
	failed, passed := l.finishJob(l.submitSibling("first", 1, 1, 1), failedSummary), l.submitSibling("first", 2, 2, 2)
	l.submitSibling("second", 1, 1, 1)
	added := l.submitSibling("second", 3, 3, 3)
	l.submitInput("third", 2, 2)
	l.requireBatch(failed, passed, added)
}

func TestSiblingThatIsEditedAloneKeepsItsRelativePath(t *testing.T) {
	l := newTestLedger(t)
	l.submitSibling("first", 1, 1, 1)
	l.submitInput("second", 1, 1)
	l.Ledger = requireValue(Restore(requireValue(l.Capture()())))
	edited := l.submitInput("third", 1, 2)
	sibling := l.submitInput("fourth", 2, 3)
	l.requireBatch(edited, sibling)
	l.requireBatch(sibling, l.submitSibling("moved", 3, 1, 4))
}
