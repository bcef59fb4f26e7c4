package oracle_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
)

const (
	dataLost = "durable data lost"
	nameLost = "durable name lost"
)

// newScript returns a script of one rank whose setup makes /old, with 8 KiB, and the directory /d.
func newScript(lines ...string) string {
	return `def setup(io):
    io.write(io.create("/old", stripe_count=2), 0, io.pattern("old", 8192))
    io.mkdir("/d")
def run(io, rank):
    old = io.open("/old")
    ` + strings.Join(lines, "\n    ") + "\n"
}

func TestCommitContract(t *testing.T) {
	overwrite := newScript(`io.write(old, 100, io.pattern("new", 5000))`, `io.fsync(old)`)
	move := newScript(`io.rename("/old", "/d/new")`, `io.fsync_dir("/")`, `io.fsync_dir("/d")`)
	shrink := newScript(`io.truncate(old, 100)`, `io.fsync(old)`)
	runScenarios(t, []scenario{
		{name: "overwrite", script: overwrite},
		{name: "overwrite without storage syncs", script: overwrite, changeTrace: skipSyncs("storage"), expected: []string{dataLost},
			message: "/old: expected the 5000 bytes written at offset 100 (test.star:6) or later data, found the 8192 bytes written at offset 0 (test.star:2)"},
		{name: "append without metadata syncs", script: newScript(`io.write(old, 8192, "\x00")`, `io.fsync(old)`), changeTrace: skipSyncs("metadata"),
			expected: []string{dataLost}, message: "a size of 8192 bytes"},
		{name: "truncate", script: shrink},
		{name: "truncate without metadata syncs", script: shrink, changeTrace: skipSyncs("metadata"), expected: []string{"size too large"}},
		{name: "chunks not trimmed", script: newScript(`io.write(old, 9000, "x")`), skippedPhase: "stripefs-chunks", expected: []string{"data beyond the size"}},
		{name: "corrupt write", script: overwrite, expected: []string{"foreign data"}, changeTrace: func(recorded *trace.Trace) {
			write := &recorded.Events[slices.IndexFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Write })]
			write.Data = bytes.Clone(write.Data)
			write.Data[17]++
		}},
		{name: "write in a preallocated range", script: newScript(`io.truncate(old, 1 << 40)`, `io.write(old, 0, "new")`), expected: []string{dataLost, "foreign data"},
			changeTrace: func(recorded *trace.Trace) {
				recorded.Events[slices.IndexFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Write })].Offset = 20000
			}, contract: "strict"},
		{name: "move", script: move},
		{name: "move without syncs", script: move, changeTrace: skipSyncs(""), expected: []string{"duplicate name", nameLost, "stale name"}},
		{name: "move without intents", script: move, skippedPhase: "stripefs-intents", expected: []string{"duplicate name"}},
		{name: "unlink without syncs", script: newScript(`io.rmdir("/d")`, `io.fsync_dir("/")`), changeTrace: skipSyncs(""), expected: []string{"stale name"}},
		{name: "replaced name is empty", script: newScript(`io.create("/new")`, `io.rename("/new", "/old")`), model: "unordered",
			changeTrace: skipSyncs(""), expected: []string{nameLost}, message: "/old: expected the durable name"},
		{name: "name in an unsynced directory", script: newScript(`io.mkdir("/e")`, `io.create("/e/f")`, `io.fsync_dir("/e")`), model: "unordered"},
		{name: "directory cycle", script: newScript(`io.mkdir("/e")`, `io.rename("/d", "/e/d")`, `io.rename("/e/d", "/d")`, `io.rename("/e", "/d/e")`)},
		{name: "identities reused", script: newScript(`io.mark("idle")`), expected: []string{"new file damaged"}, changeTrace: func(recorded *trace.Trace) {
			recorded.Setup = slices.DeleteFunc(recorded.Setup, func(event trace.Event) bool { return event.Name == "user.epoch" })
		}},
	})
}

func TestFsyncCoversOnlyEarlierWritesOfOtherRanks(t *testing.T) {
	const script = `ranks = 2
def setup(io):
    io.write(io.create("/f"), 0, "......")
def run(io, rank):
    file = io.open("/f")
    if rank == 0: io.write(file, 2, "ab")
    %s
    if rank == 1: io.fsync(file)
`
	runScenarios(t, []scenario{
		{name: "race", script: fmt.Sprintf(script, "pass"), changeTrace: skipSyncs("")},
		{name: "barrier", script: fmt.Sprintf(script, "io.barrier()"), changeTrace: skipSyncs(""), expected: []string{dataLost}},
	})
}

// The rename back to /a races with the rename away from it, so only the recorded identities order them.
func TestFileThatReturnsToItsNameCanBeReplaced(t *testing.T) {
	runScenarios(t, []scenario{{name: "race", script: `ranks = 2
def setup(io):
    io.create("/a")
    io.create("/other")
def run(io, rank):
    if rank == 0:
        io.rename("/a", "/b")
    else:
        while not io.exists("/b"): pass
        io.rename("/b", "/a")
    io.barrier()
    if rank == 1: io.rename("/other", "/a")
`}})
}

func TestStricterContracts(t *testing.T) {
	write, other := `io.write(old, 0, "new")`, `io.write(old, 4096, "other")`
	runScenarios(t, []scenario{
		{name: "commit ignores close", script: newScript(write, `io.close(old)`)},
		{name: "close without close", contract: "close", script: newScript(write)},
		{name: "close", contract: "close", script: newScript(write, `io.close(old)`), expected: []string{dataLost}},
		{name: "close after fsync", contract: "close", script: newScript(write, `io.fsync(old)`, `io.close(old)`)},
		{name: "close covers the name", contract: "close", script: newScript(`io.close(io.create("/new"))`), expected: []string{nameLost}},
		{name: "strict", contract: "strict", script: newScript(write), expected: []string{dataLost}},
		{name: "strict with a call that syncs", contract: "strict", script: newScript(`io.rename("/old", "/d/new")`)},
		{name: "causal with one call", contract: "causal", script: newScript(write)},
		{name: "causal with two writes", contract: "causal", script: newScript(write, other), expected: []string{dataLost}},
		{name: "causal with ordered writes", contract: "causal", script: newScript(write, other), model: "ext4-journal"},
		{name: "causal with fsync", contract: "causal", script: newScript(write, `io.fsync(old)`, other)},
		{name: "causal rename after write", contract: "causal", script: newScript(write, `io.rename("/old", "/new")`), expected: []string{dataLost}},
		{name: "causal unlink after write", contract: "causal", script: newScript(write, `io.rmdir("/d")`), expected: []string{dataLost}},
		{name: "causal write after create", contract: "causal", script: newScript(`io.create("/new")`, write), expected: []string{nameLost}},
		{name: "causal synced write after create", contract: "causal", script: newScript(`new = io.create("/new")`, `io.write(new, 0, "x")`, `io.fsync(new)`), model: "unordered", expected: []string{nameLost}},
		{name: "causal with ordered names", contract: "causal", script: newScript(`io.create("/a")`, `io.create("/b")`)},
		{name: "causal with unordered names", contract: "causal", script: newScript(`io.create("/a")`, `io.create("/b")`), model: "unordered", expected: []string{nameLost}},
	})
}

func TestCausalContractLeavesRacingCallsUnordered(t *testing.T) {
	const script = `ranks = 2
def setup(io):
    io.write(io.create("/f"), 0, io.pattern("old", 8192))
def run(io, rank):
    file = io.open("/f")
    if rank == 0: io.write(file, 0, "first")
    %s
    if rank == 1: io.write(file, 4096, "second")
`
	runScenarios(t, []scenario{
		{name: "race", contract: "causal", script: fmt.Sprintf(script, "pass")},
		{name: "barrier", contract: "causal", script: fmt.Sprintf(script, "io.barrier()"), expected: []string{dataLost}},
	})
}

// In each script, a call survives that a recovered value shows only once an earlier call is known to be durable.
func TestCausalContractInfersSurvivorsFromSurvivors(t *testing.T) {
	const setup = `def setup(io):
    io.write(io.create("/a", stripe_count = 1), 0, "old")
    io.write(io.create("/b", stripe_count = 1), 0, "old")
def run(io, rank):
    a, b = io.open("/a"), io.open("/b")
`
	runScenarios(t, []scenario{
		{name: "restored bytes", contract: "causal", expected: []string{"earlier call lost"}, script: setup + `
    io.write(a, 0, "NEW"); io.fsync(a)
    io.write(b, 0, "NEW")
    io.write(a, 0, "old")
`},
		{name: "removed name", contract: "causal", expected: []string{nameLost, "earlier call lost"}, script: setup + `
    io.create("/log")
    io.write(a, 0, "NEW"); io.fsync(a)
    io.write(b, 0, "NEW")
    io.unlink("/log")
`},
	})
}

// If only the second sector of the last write persists, the first has that write's "a" beside the "b" of the setup.
func TestCausalContractRejectsAMixtureOfRanges(t *testing.T) {
	const script = `def setup(io):
    io.write(io.create("/f", stripe_count = 1), 4094, "abcd")
def run(io, rank):
    file = io.open("/f")
    io.write(file, 4094, "x")
    io.write(file, 4094, %q)
`
	runScenarios(t, []scenario{
		{name: "mixture", contract: "causal", script: fmt.Sprintf(script, "aBCD"), expected: []string{dataLost}},
		{name: "whole sector", contract: "causal", script: fmt.Sprintf(script, "abCD")},
	})
}

// Either rank's write to /shared explains its bytes, and implies that rank's earlier write.
func TestCausalContractAcceptsEitherOfTwoRacingSurvivors(t *testing.T) {
	const script = `ranks = 2
def setup(io):
    for path in ["/0", "/1", "/shared"]: io.write(io.create(path, stripe_count = 1), 0, "old")
def run(io, rank):
    file, shared = io.open("/%%d" %% rank), io.open("/shared")
    io.barrier()
    io.write(file, 0, "NEW")
    %s
    io.write(shared, 0, "NEW")
`
	runScenarios(t, []scenario{
		{name: "unsynced", contract: "causal", script: fmt.Sprintf(script, "pass"), expected: []string{"earlier call lost"}},
		{name: "synced", contract: "causal", script: fmt.Sprintf(script, "io.fsync(file)")},
	})
}

func TestRunCountGrowsLinearly(t *testing.T) {
	for name, body := range map[string]string{
		"synced log":   `io.write(old, 8192 + 100 * step, io.pattern(str(step), 100)); io.fsync(old)`,
		"unsynced log": `io.write(old, 8192 + 4096 * step, io.pattern(str(step), 4096))`,
		"counter":      `io.write(old, 0, str(10000 + step)); io.fsync(old)`,
		"rewrite":      `io.create("/old"); io.write(old, 0, io.pattern(str(step), 100 + 3 * (step % 7))); io.fsync(old)`,
		"move":         `io.rename("/old", "/d/old"); io.rename("/d/old", "/old")`,
		"replace":      `new = io.create("/new"); io.write(new, 0, str(step)); io.fsync(new); io.rename("/new", "/old"); io.fsync_dir("/")`,
	} {
		t.Run(name, func(t *testing.T) {
			var runCounts []int64
			for _, stepCount := range []int{25, 100} {
				leaves, runCount := exploreScenario(t, scenario{script: newScript(fmt.Sprintf("for step in range(%d): %s", stepCount, body))})
				if len(leaves) > 0 {
					t.Fatalf("a correct workload has the leaf %+v", leaves[0])
				}
				runCounts = append(runCounts, runCount)
			}
			if runCounts[1] > 6*runCounts[0] {
				t.Errorf("run counts are %v, expected at most 6 times as many for 4 times the steps", runCounts)
			}
		})
	}
}

func TestBuildProgramRejectsBadInput(t *testing.T) {
	for expected, change := range map[string]func(*trace.Trace, *string){
		`unknown contract "eventual"`: func(_ *trace.Trace, contract *string) { *contract = "eventual" },
		"not recorded on stripefs":    func(recorded *trace.Trace, _ *string) { recorded.Servers = recorded.Servers[:1] },
		"write /old at test.star:6: no call created a file with ID 7": func(recorded *trace.Trace, _ *string) {
			recorded.Calls[len(recorded.Calls)-1].FileID = 7
		},
		"load the trace's script": func(recorded *trace.Trace, _ *string) { recorded.Workload.Files = nil },
	} {
		recorded, contract := recordScript(t, newScript(`io.write(old, 0, "x")`), ""), ""
		change(recorded, &contract)
		if _, err := oracle.BuildProgram(recorded, contract); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

// Without the names that the walk did not reach, the later phases would report them as lost.
func TestUnfinishedWalkIsNotAFailure(t *testing.T) {
	recorded := recordScript(t, newScript(`io.create("/new")`), "")
	graph, err := persistence.Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	program, err := oracle.BuildProgram(recorded, "")
	if err != nil {
		t.Fatal(err)
	}
	walk := program.Oracle[1].Run
	program.Oracle[1].Run = func(context task.Context, key string) error {
		if strings.HasSuffix(key, "old") {
			return &task.LimitError{Reason: "injected"}
		}
		return walk(context, key)
	}
	result, err := explore.FindClasses(guard.NewTable(graph), program, explore.Options{})
	if err != nil || len(result.Leaves) != 1 || result.Leaves[0].Limit == nil {
		t.Errorf("leaves are %+v with the error %v, expected only the limit", result.Leaves, err)
	}
	failures, limits := task.RunProgram(program, image.NewBuilder(graph).Build(graph.NewSet()).GetDisks(), func(int32) bool { return false })
	if len(failures) != 0 || len(limits) != 1 {
		t.Errorf("failures are %v and limits %v, expected only the limit", failures, limits)
	}
}
