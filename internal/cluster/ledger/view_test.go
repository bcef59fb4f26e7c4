package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

var wideLimits = Limits{ActiveJobCount: 1 << 20, DeveloperJobCount: 1 << 20, PendingUnitCount: 1 << 20, RetainedJobCount: 1 << 20}

func applyLatest(l *Ledger, command Command) Effect {
	command.Release = LatestRelease
	return l.Apply(l.Revision+1, command)
}

func newSubmit(batch, session string, submissions ...api.Submission) Command {
	request := api.SubmitRequest{Batch: batch, Session: session, RequestKey: session, Submissions: submissions, EngineVersion: version.Engine}
	return Command{Submit: &Submit{Developer: "ada", Request: request, Limits: wideLimits, Build: digest.Hash{1}}}
}

func newResult(jobID, workerName string, findings ...report.Finding) Command {
	result := job.Result{Summary: report.Summary{Findings: findings}}
	return Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: jobID}, WorkerName: workerName, Result: result, Build: digest.Hash{1}}}
}

// drawCommand returns each kind of command that changes a job or a batch.
func drawCommand(random *rand.Rand, l *Ledger) Command {
	workerName := fmt.Sprint("worker-", random.IntN(30))
	if len(l.Jobs) == 0 || random.IntN(3) == 0 {
		spec := job.Spec{Trace: digest.Hash{byte(random.IntN(6))}, Target: digest.Hash{1}}
		command := newSubmit(fmt.Sprint("batch-", random.IntN(3)), fmt.Sprint(random.Int()),
			api.Submission{Spec: spec, Entry: api.Entry{Path: fmt.Sprint(random.IntN(3))}})
		command.Submit.Request.DisablesReuse = random.IntN(4) == 0
		return command
	}
	jobID := l.Jobs[random.IntN(len(l.Jobs))].ID
	switch random.IntN(12) {
	case 0, 1:
		return Command{Aging: &Aging{Revision: l.Revision, Elapsed: time.Second, Retention: 4 * time.Second}}
	case 2:
		return Command{Repudiation: &Repudiation{WorkerName: workerName, Reason: "defective"}}
	case 3:
		request := api.ControlRequest{JobSelection: api.JobSelection{JobIDs: []string{jobID}}, RequestKey: fmt.Sprint(random.Int())}
		status := []report.Status{report.Cancelled, report.Running}[random.IntN(2)]
		return Command{Control: &Control{Request: request, Status: status, Developer: "ada", Limits: wideLimits}}
	}
	return newResult(jobID, workerName, report.Finding{ID: fmt.Sprint(random.IntN(5))})
}

func TestViewKeepsItsRevisionAndIndexesEqualRebuiltOnes(t *testing.T) {
	for seed := range uint64(10) {
		random, l := rand.New(rand.NewPCG(seed, 0)), New()
		applyLatest(l, Command{})
		for range 20 {
			expected, encode := testutil.RequireValue(l.Capture()())(t), l.Capture()
			for range 20 {
				applyLatest(l, drawCommand(random, l))
			}
			if !bytes.Equal(testutil.RequireValue(encode())(t), expected) {
				t.Fatalf("seed %d: the commands up to revision %d have changed an earlier view", seed, l.Revision)
			}
			rebuilt := &Ledger{state: l.state}
			rebuilt.buildIndexes()
			listIndexes := func(l *Ledger) []any {
				results := map[resultKey][]any{}
				for key, records := range l.completeJobs {
					results[key] = []any{l.findResult(key), len(records)}
				}

				return []any{l.jobsByID, l.jobsByBatch, l.jobsBySubmission, results, l.activeJobCount}
			}
			if !reflect.DeepEqual(listIndexes(l), listIndexes(rebuilt)) || len(l.views.open) > 0 {
				t.Fatalf("seed %d: at revision %d, an index differs from the rebuilt one, or a view is open", seed, l.Revision)
			}
		}
	}
}

// newFullLedger returns a ledger with batches of 32 complete jobs, of which a fifth have a finding. The oldest ones expire first.
func newFullLedger(batchCount int) *Ledger {
	l := New()
	for batchIndex := range batchCount {
		submissions := make([]api.Submission, 32)
		for index := range submissions {
			name := fmt.Sprint(batchIndex, "/", index)
			submissions[index] = api.Submission{Name: name, Spec: job.Spec{Trace: digest.HashBytes([]byte(name)), Target: digest.Hash{1}}}
		}
		for index, submitted := range applyLatest(l, newSubmit(fmt.Sprint(batchIndex), "session", submissions...)).Submitted {
			applyLatest(l, newResult(submitted.JobID, "worker", []report.Finding{{ID: fmt.Sprint(batchIndex % 100)}}[min(index%5, 1):]...))
			l.jobsByID[submitted.JobID].Age = time.Duration(batchCount - batchIndex)
		}
		l.Batches[batchIndex].Age = time.Duration(batchCount - batchIndex)
	}
	return l
}

func TestPagesListEachJobOnceAlthoughSomeExpire(t *testing.T) {
	l, pageCount := newFullLedger(200), 0
	list := testutil.RequireValue(api.CollectPages(api.JobQuery{}, func(query api.JobQuery) (api.JobList, error) {
		if pageCount++; pageCount == 2 {
			applyLatest(l, Command{Aging: &Aging{Revision: l.Revision, Retention: 101}})
		}
		return l.GetJobs(query, "ada")
	}))(t)
	if expected := testutil.RequireValue(l.GetJobs(api.JobQuery{}, "ada"))(t); len(expected.Jobs) != 3200 || !reflect.DeepEqual(list, expected) || pageCount != 4 {
		t.Errorf("%d pages have %d jobs, expected 4 with the %d retained ones", pageCount, len(list.Jobs), len(expected.Jobs))
	}
}

// BenchmarkPauses measures the operations during which no command is applied, with 500,000 jobs.
func BenchmarkPauses(b *testing.B) {
	const batchCount = 500_000 / 32
	l := newFullLedger(batchCount)
	b.Run("view", func(b *testing.B) {
		for b.Loop() {
			l.OpenView().iterateJobs(func(*Job) bool { return false })
		}
	})
	b.Run("page", func(b *testing.B) {
		for b.Loop() {
			query := api.JobQuery{IsPaged: true, PageStart: l.Jobs[len(l.Jobs)-5000].ID}
			if _, err := l.GetJobs(query, "ada"); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("expiry", func(b *testing.B) {
		for b.Loop() {
			applyLatest(l, Command{Aging: &Aging{Revision: l.Revision, Elapsed: 1, Retention: batchCount + 1}})
		}
	})
}
