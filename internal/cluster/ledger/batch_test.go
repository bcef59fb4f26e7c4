package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

// invalidContent is the content of an input that makes no job.
const invalidContent = 0

// newManifest returns a manifest of the batch "night". contents maps each path to its content.
func newManifest(requestKey string, contents map[string]byte) Command {
	request := api.SubmitRequest{Batch: "night", RequestKey: requestKey, Session: requestKey}
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		if contents[path] == invalidContent {
			request.Entries = append(request.Entries, api.Entry{Path: path, Error: "invalid"})
		} else {
			spec := job.Spec{Trace: digest.Hash{contents[path]}}
			request.Submissions = append(request.Submissions, api.Submission{Name: "save", Spec: spec, Entry: api.Entry{Path: path}})
		}
	}
	return Command{Submit: &Submit{Developer: "ada", Request: request, Limits: Limits{99, 99, 99, 99}}}
}

func (l *testLedger) getBatch() api.JobList {
	list, _ := l.GetJobs(api.JobQuery{JobSelection: api.JobSelection{Batch: "night"}}, "ada")
	return list
}

func TestBatchEqualsAMapOfItsKeys(t *testing.T) {
	for seed := range uint64(200) {
		l, random := newTestLedger(t), rand.New(rand.NewPCG(seed, 0))
		expectedContents, expectedRejections := map[string]byte{}, map[string]bool{}
		var commands []Command
		for step := range 20 {
			requestKey, path := fmt.Sprint(step), fmt.Sprint("/", random.IntN(3))
			switch choice := random.IntN(4); {
			case choice == 0 && step > 0:
				l.applyCommand(commands[random.IntN(len(commands))]) // A delayed duplicate.
			case choice == 1 && (expectedContents[path] != 0 || expectedRejections[path]):
				removal := &Removal{"ada", api.RemoveRequest{Batch: "night", Selectors: []string{path}, RequestKey: requestKey}}
				commands = append(commands, Command{Removal: removal})
				delete(expectedContents, path)
				delete(expectedRejections, path)
				l.applyCommand(commands[len(commands)-1])
			default:
				contents := map[string]byte{path: byte(random.IntN(4)), fmt.Sprint("/", random.IntN(3)): byte(random.IntN(4))}
				for path, content := range contents {
					expectedRejections[path] = true
					if content != invalidContent {
						expectedContents[path] = content
						delete(expectedRejections, path)
					}
				}
				commands = append(commands, newManifest(requestKey, contents))
				l.applyCommand(commands[len(commands)-1])
			}
			list, actual, actualRejections := l.getBatch(), []byte{}, map[string]bool{}
			for _, listed := range list.Jobs {
				if listed.ReplacedBy == "" {
					actual = append(actual, listed.Spec.Trace[0])
				}
			}
			for _, rejection := range list.Rejections {
				actualRejections[rejection.Path] = true
			}
			slices.Sort(actual)
			expected := slices.Compact(slices.Sorted(maps.Values(expectedContents)))
			if !slices.Equal(actual, expected) || !maps.Equal(actualRejections, expectedRejections) {
				t.Fatalf("seed %d, step %d: the contents are %v and the rejections %v, expected %v and %v",
					seed, step, actual, actualRejections, expected, expectedRejections)
			}
		}
	}
}

func TestBatchExpiresWhole(t *testing.T) {
	l := newTestLedger(t)
	first := l.finishJob(l.applyCommand(newManifest("first", map[string]byte{"/a": 1})).Submitted[0].JobID, report.Summary{})
	l.advanceHours(9)
	second := l.applyCommand(newManifest("second", map[string]byte{"/b": 2, "/c": invalidContent})).Submitted[0].JobID
	l.advanceHours(20)
	l.finishJob(second, failedSummary)
	l.advanceHours(9)
	l.requireBatch(first, second)
	l.advanceHours(1)
	if l.requireBatch(); l.NeedsAging() {
		t.Errorf("%d jobs and %d batches remain", len(l.Jobs), len(l.Batches))
	}
}

func TestRepeatedManifestAdmitsItsRefusedInput(t *testing.T) {
	l, refused := newTestLedger(t), newManifest("first", map[string]byte{"/a": 1})
	refused.Submit.Limits = Limits{}
	for expectedJobCount, command := range []Command{refused, newManifest("first", map[string]byte{"/a": 1})} {
		l.applyCommand(command)
		if list := l.getBatch(); len(list.Jobs) != expectedJobCount || len(list.Rejections) != 1-expectedJobCount {
			t.Errorf("the batch is %+v, expected %d jobs for its one entry", list, expectedJobCount)
		}
	}
}

func TestMigrationKeepsKeysFindingsAndDeclarations(t *testing.T) {
	l, stored, declaration := newVersion8Ledger(t), newInputSubmit("first", 1, 1), newInputSubmit("second", 2, 2)
	stored.Submit.stored.Submissions[0].Input = storedInput{Path: digest.HashBytes([]byte("/a"))}
	withTarget := l.applyCommand(stored).Submitted[0].JobID
	result := job.Result{Summary: failedSummary, Children: []job.Unit{{}}}
	l.applyCommand(Command{Complete: &api.CompleteRequest{ID: api.UnitID{JobID: withTarget}, Result: result}})
	declaration.Submit.Request.Submissions[0].Spec.Target = digest.Hash{}
	declaration.Submit.stored.DeclaredInputs = []declaredInput{{Name: "invalid"}}
	withoutTarget := l.applyCommand(declaration).Submitted[0].JobID
	if !l.NeedsMigration() {
		t.Fatal("a ledger of version 8 needs no migration")
	}

	l.isReplay = false
	successor := l.applyCommand(Command{}).Activated[0].ID
	if err := l.controlJob("ada", "resume", report.Running, withTarget, withoutTarget); err != nil || l.NeedsMigration() {
		t.Fatalf("resume returns %v, and NeedsMigration %t", err, l.NeedsMigration())
	}
	l.requireBatch(withTarget, successor)
	l.requireJob(withoutTarget, report.Incomplete, "0")
	l.requireJob(successor, report.Queued, "0")
	list := l.getBatch()
	if ended := list.Jobs[0].Report; ended.Status != report.Incomplete || ended.Verdict != report.VerdictFailed ||
		!strings.Contains(ended.Error, "rebuild its target 010000000000") || len(list.Rejections) != 1 {
		t.Errorf("the batch is %+v, expected a failed, incomplete job with the remedy, and one rejection", list)
	}
	l.requireBatch(successor, l.applyCommand(newManifest("third", map[string]byte{"/a": 3})).Submitted[0].JobID)
}

func TestModuleRemovesAJobOnlyInEarlierReleases(t *testing.T) {
	for _, test := range []struct {
		engineVersion        string
		isSuperseded, isKept bool
	}{{"7", false, true}, {"7", true, false}, {"6", false, false}} {
		l := newTestLedger(t)
		first, module := newManifest("first", map[string]byte{"/a": 1}), newManifest("second", nil)
		module.Submit.Request.Entries = []api.Entry{{Path: "/a", IsSuperseded: test.isSuperseded}, {Path: "/module"}}
		for _, command := range []Command{first, module} {
			command.Release = OldestRelease
			command.EngineVersion = test.engineVersion
			l.Apply(l.Revision+1, command)
		}
		list := l.getBatch()
		hasJob := slices.ContainsFunc(list.Jobs, func(listed api.Job) bool { return listed.ReplacedBy == "" })
		if hasJob != test.isKept || (len(list.Rejections) == 1) != test.isKept {
			t.Errorf("%+v: hasJob is %v and the rejections are %v", test, hasJob, list.Rejections)
		}
	}
}
