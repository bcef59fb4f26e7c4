package ledger

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

// declareInputs declares an input of newInputSubmit for each of paths. Several are siblings, whose relative path is path%10.
func (l *testLedger) declareInputs(session string, paths ...byte) {
	request := api.SubmitRequest{Batch: "night", Session: session, RequestKey: session}
	for _, path := range paths {
		request.DeclaredInputs = append(request.DeclaredInputs, api.DeclaredInput{Name: "save", Path: digest.Hash{path}})
		if len(paths) > 1 {
			request.Siblings = append(request.Siblings, api.Input{Path: digest.Hash{path}, RelativePath: digest.Hash{path % 10}})
		}
	}
	l.applyCommand(Command{Submit: &Submit{Developer: "ada", Request: request}})
}

func (l *testLedger) requireUnsubmittedCount(expected int) {
	l.t.Helper()
	restored := requireValue(Restore(requireValue(l.Capture()())))
	if names := restored.listUnsubmittedNames(api.JobSelection{Batch: "night"}, "ada"); len(names) != expected {
		l.t.Fatalf("the unsubmitted inputs are %q, expected %d", names, expected)
	}
}

func TestDeclarationStaysUntilItsInputHasAJob(t *testing.T) {
	l := newTestLedger(t)
	l.declareInputs("first", 1)
	l.submitInput("first", 1, 1)
	l.declareInputs("first", 1) // A delayed duplicate.
	l.requireUnsubmittedCount(0)

	l.declareInputs("second", 1)
	refused := newInputSubmit("second", 1, 2)
	refused.Submit.Limits = Limits{}
	l.applyCommand(refused)
	l.submitInput("first", 1, 1) // A delayed duplicate.
	l.requireUnsubmittedCount(1)
	if names := l.listUnsubmittedNames(api.JobSelection{Batch: "night"}, "bob"); names != nil {
		t.Errorf("another developer's batch has the unsubmitted inputs %q", names)
	}

	l.declareInputs("third", 1)
	l.submitInput("third", 1, 1)
	l.requireUnsubmittedCount(0)
}

func TestDeclarationFollowsAMoveButNoSibling(t *testing.T) {
	l := newTestLedger(t)
	l.declareInputs("first", 1, 2)
	l.submitInput("first", 1, 1)
	l.declareInputs("second", 1)
	l.submitInput("second", 1, 1)
	l.requireUnsubmittedCount(1)
	l.declareInputs("third", 11, 12)
	l.submitInput("third", 11, 1)
	l.submitInput("third", 12, 2)
	l.requireUnsubmittedCount(0)
}

func TestDeclarationStaysBesideAnInputWithAnotherCheck(t *testing.T) {
	l := newTestLedger(t)
	l.submitInput("first", 1, 1)
	l.declareInputs("second", 1)
	l.declareInputs("third", 2)
	unrelated := newInputSubmit("third", 2, 2)
	unrelated.Submit.Request.Submissions[0].Input.CheckHash = "other"
	l.applyCommand(unrelated)
	l.requireUnsubmittedCount(1)
	l.declareInputs("fourth", 3)
	l.submitInput("fourth", 3, 3)
	l.requireUnsubmittedCount(0)
}

func TestDeclarationExpiresOnlyWithItsBatch(t *testing.T) {
	l := newTestLedger(t)
	id := l.submitInput("first", 1, 1)
	l.declareInputs("second", 1)
	l.advanceHours(11)
	l.requireUnsubmittedCount(1)
	l.finishJob(id, report.Summary{})
	l.advanceHours(10)
	l.requireUnsubmittedCount(0)
}

func TestVersion7OpensWithoutDeclarations(t *testing.T) {
	l, command := newTestLedger(t), newInputSubmit("first", 1, 1)
	l.Version, command.Version = 7, 7
	id := l.Apply(l.Revision+1, requireValue(DecodeCommand(codec.MustMarshal(command)))).Submitted[0].JobID
	l.Ledger = requireValue(Restore(codec.MustMarshal(l.state)))
	l.requireBatch(id)
	l.requireUnsubmittedCount(0)
}
