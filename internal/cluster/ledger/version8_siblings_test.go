package ledger

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// submitSibling is submitInput for a command that names several files "save".
func (l *testLedger) submitSibling(session string, path, relativePath, content byte) string {
	command := newInputSubmit(session, path, content)
	command.Submit.stored.Submissions[0].Input.RelativePath = digest.Hash{relativePath}
	return l.applyCommand(command).Submitted[0].JobID
}

func TestInputAtAFormerPathKeepsItsFailedSibling(t *testing.T) {
	l := newVersion8Ledger(t)
	failed, passed := l.finishJob(l.submitSibling("first", 1, 1, 1), failedSummary), l.submitSibling("first", 2, 2, 2)
	l.submitSibling("second", 1, 1, 1)
	added := l.submitSibling("second", 3, 3, 3)
	l.submitInput("third", 2, 2)
	l.requireBatch(failed, passed, added)
}

func TestSiblingThatIsEditedAloneKeepsItsRelativePath(t *testing.T) {
	l := newVersion8Ledger(t)
	l.submitSibling("first", 1, 1, 1)
	l.submitInput("second", 1, 1)
	l.Ledger = requireValue(Restore(requireValue(l.Capture()())))
	edited := l.submitInput("third", 1, 2)
	sibling := l.submitInput("fourth", 2, 3)
	l.requireBatch(edited, sibling)
	l.requireBatch(sibling, l.submitSibling("moved", 3, 1, 4))
}

// declareSiblings maps paths to relative paths as a command does before it submits anything, and restores the ledger from a snapshot.
func (l *testLedger) declareSiblings(relativePaths map[byte]byte) {
	var request version8Request
	for path, relativePath := range relativePaths {
		request.Siblings = append(request.Siblings, storedInput{Path: digest.Hash{path}, RelativePath: digest.Hash{relativePath}})
	}
	l.applyCommand(Command{Submit: &Submit{Developer: "ada", Request: api.SubmitRequest{Batch: "night"}, stored: request}})
	l.Ledger = requireValue(Restore(requireValue(l.Capture()())))
}

func TestSiblingsOfACommandWithoutJobsStayApart(t *testing.T) {
	l := newVersion8Ledger(t)
	l.declareSiblings(map[byte]byte{1: 1, 2: 2})
	first := l.submitInput("first", 1, 1)
	l.requireBatch(first, l.submitInput("second", 2, 2))
	l.declareSiblings(map[byte]byte{3: 1, 4: 2})
	l.requireBatch(first, l.submitSibling("moved", 4, 2, 3))
}

func TestSubsetsOfSiblingsStayApart(t *testing.T) {
	l := newVersion8Ledger(t)
	l.declareSiblings(map[byte]byte{1: 1, 2: 2, 3: 3, 4: 4})
	l.declareSiblings(map[byte]byte{1: 5, 2: 6})
	first := l.submitSibling("first", 1, 5, 1)
	l.advanceHours(11)
	l.declareSiblings(map[byte]byte{3: 5, 4: 6})
	second := l.submitSibling("second", 3, 5, 2)
	l.requireBatch(l.finishJob(first, failedSummary), l.finishJob(second, failedSummary))
	if l.advanceHours(11); len(l.SiblingGroups) > 0 {
		t.Errorf("%d sibling groups outlast their batch", len(l.SiblingGroups))
	}
}
