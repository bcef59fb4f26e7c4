//go:build amd64

package readset

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

var traceCount = flag.Uint64("traces", 24, "number of random traces")

func buildGraph(t *testing.T, model, program string, setup, events []trace.Event) *persistence.Graph {
	recorded := tracetest.NewSingleServer(model, setup, events)
	recorded.Checker = []byte(program)
	return testutil.RequireValue(persistence.Build(recorded))(t)
}

func newEnvironment(t *testing.T) *execution.Environment {
	environment := testutil.RequireValue(execution.Runner{ScratchRoot: t.TempDir()}.NewEnvironment())(t)
	t.Cleanup(func() { environment.Close() })
	return environment
}

// runSearch searches to the end, and stores and loads the search after each round.
func runSearch(t *testing.T, g *persistence.Graph, runBudget int64) *Search {
	return runSearchWithSpec(t, g, job.Spec{Options: job.Options{RunBudget: runBudget, DisableSharedTable: true}})
}

func runSearchWithSpec(t *testing.T, g *persistence.Graph, spec job.Spec) *Search {
	runner := NewRunner(g, image.NewBuilder(g), spec, newEnvironment(t))
	defer runner.Close()
	for search := new(Search); ; {
		if search.PlanRound(g, spec); len(search.Round) == 0 {
			return search
		}
		search.AddRuns(testutil.RequireValue(runner.RunRequests(t.Context(), search, 0, len(search.Round), time.Now().Add(time.Hour)))(t))
		encoded := codec.MustMarshal(search)
		if search = new(Search); codec.Unmarshal(encoded, search) != nil {
			t.Fatal("the search cannot be decoded")
		}
	}
}

// formatDigestChecker returns a checker whose exit status is a hash of all that command prints.
func formatDigestChecker(command string) string {
	return "#!/bin/sh\ncd \"$1/server0\"\nsum=$({ " + command + "\n} 2>/dev/null | cksum)\nexit $((${sum% *} % 113))\n"
}

// compareWithEveryImage requires each state to be in a class, and all its classes and its shared result to have the verdict of an unobserved run.
func compareWithEveryImage(t *testing.T, g *persistence.Graph, search *Search) (verdictCount int) {
	plain := testutil.RequireValue(checker.Start(t.Context(), newEnvironment(t), g.Trace.Checker, filepath.Join(t.TempDir(), "image")))(t)
	defer plain.Close()
	sharing := newSharingRunners(t, g, 2)
	builder, damages, isSeen := image.NewBuilder(g), map[digest.Hash]string{}, map[string]bool{}
	for state := range g.EnumerateStates() {
		expected, isKnown := damages[builder.Hash(state)]
		if !isKnown {
			expected = getDamage(testutil.RequireValue(plain.Run(builder.Build(state), nil))(t))
			damages[builder.Hash(state)], isSeen[expected] = expected, true
			if failure := testutil.RequireValue(sharing[len(damages)%2].CheckImage(t.Context(), state, builder.Build(state)))(t); getDamage(failure) != expected {
				t.Fatalf("the state %v has the verdict %q, but the shared result %+v", slices.Collect(state.GetNodes()), expected, failure)
			}
		}
		if !search.isKnown(state) {
			t.Fatalf("no class has the state %v", slices.Collect(state.GetNodes()))
		}
		for _, run := range search.Runs {
			if run.containsPair(state) && run.Damage != expected {
				t.Fatalf("the state %v has the verdict %q, but its class %+v", slices.Collect(state.GetNodes()), expected, run)
			}
		}
	}
	return len(isSeen)
}

func TestNoAccessEscapesTheObserver(t *testing.T) {
	testutil.SkipLongTest(t)
	setup := []trace.Event{
		{Op: trace.Mkdir, Path: "/d"}, {Op: trace.Create, Path: "/f"}, {Op: trace.Create, Path: "/log"},
		{Op: trace.Write, Path: "/f", Data: []byte("#!/bin/echo old\n")}, {Op: trace.Symlink, Path: "/link", Name: "d/../f"},
	}
	events := []trace.Event{
		{Op: trace.Write, Path: "/f", Offset: 12, Data: []byte("new")}, {Op: trace.Truncate, Path: "/log", Offset: 5},
		{Op: trace.Mkdir, Path: "/d/e"}, {Op: trace.Link, Path: "/f", NewPath: "/g"},
	}
	const python = "/usr/bin/python3 -S -c 'import os, mmap, fcntl; f = os.open(\"f\", 0); "
	for _, command := range []string{
		"cat f", "cat link", "tail -c 4 f", "read -r line <f; echo \"$line\"", "(sh -c 'cat f' &) | cat", "cp f $TMPDIR/copy; cat $TMPDIR/copy",
		"mv f $TMPDIR/moved; cat $TMPDIR/moved", "ln -sf \"$PWD/f\" $TMPDIR/alias; cat $TMPDIR/alias", "exec 3<f; rm f; cat /proc/self/fd/3",
		"cat /dev/stdin <f", "chmod +x f; ./f", "test -r d/e; echo $?", "test -r /proc/self/cwd/d/e; echo $?", "cd -P d/e/..; echo $?",
		"echo d/*", "rmdir d; echo $?", "mkdir d/e; echo $?", "mv d moved; echo moved/*", "mkdir new; mv -T new d; echo $?",
		"stat -c %s log", "stat -c %h f", "wc -c <log", "echo x >>log; head -c 1 log", "test f -ef g; echo $?",
		python + "print(mmap.mmap(f, 15, prot=1)[:])'", python + "b = [bytearray(9), bytearray(9)]; os.readv(f, b); print(b)'",
		python + "os.sendfile(1, f, 12, 3)'", python + "print(fcntl.ioctl(os.open(\"log\", 0), 0x541B, bytes(4)))'",
		python + "import threading; threading.Thread(target=lambda: print(os.pread(f, 1, 12))).start()'",
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			t.Log(command)
			if _, err := exec.LookPath("/usr/bin/python3"); err != nil && strings.HasPrefix(command, python) {
				t.Skip("the test needs /usr/bin/python3")
			}
			g := buildGraph(t, "unordered", formatDigestChecker(command), setup, events)
			if verdictCount := compareWithEveryImage(t, g, runSearch(t, g, 0)); verdictCount != 2 {
				t.Errorf("%d distinct verdicts, expected 2", verdictCount)
			}
		})
	}
}

func drawCommand(random *rand.Rand) string {
	formats := []string{
		"cat .%s", "cat .%s", "head -c 600 .%s", "dd if=.%s bs=300 skip=13 count=2", "ls .%s", "test -r .%s", "test -s .%s", "stat -c %%h .%s",
		"rm -r .%s", "mv -T .%s a", "truncate -s 5000 .%s", "echo x >>.%s",
	}
	var command strings.Builder
	for range 1 + random.IntN(4) {
		fmt.Fprintf(&command, formats[random.IntN(len(formats))], tracetest.DrawPath(random))
		command.WriteString([]string{"; echo $?; ", " && ", " || "}[random.IntN(3)])
	}
	return command.String() + "echo"
}

func TestClassesAgreeWithEveryImageOfRandomTraces(t *testing.T) {
	testutil.SkipLongTest(t)
	const maxStateCount = 150
	for seed := range *traceCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for random := rand.New(rand.NewPCG(seed, 0)); ; {
				servers := tracetest.DrawServers(random, 1, persistence.GetModelNames())
				recorded := tracetest.Generate(random, tracetest.Options{Servers: servers, EventCount: 4 + random.IntN(8)})
				recorded.Checker = []byte(formatDigestChecker(drawCommand(random)))
				g := testutil.RequireValue(persistence.Build(recorded))(t)
				if total := statespace.CountStates(g); total.IsInt64() && total.Int64() <= maxStateCount {
					t.Logf("%s", recorded.Checker)
					compareWithEveryImage(t, g, runSearch(t, g, 0))
					return
				}
			}
		})
	}
}

func TestSyncThenRenameNeedsThreeRunsAtAnySize(t *testing.T) {
	for _, writeCount := range []int64{1, 200} {
		events := []trace.Event{{Op: trace.Create, Path: "/temporary"}}
		for index := range writeCount {
			events = append(events, trace.Event{Op: trace.Write, Path: "/temporary", Offset: index << 16, Data: bytes.Repeat([]byte("x"), 1<<16)})
		}
		events = append(events, trace.Event{Op: trace.Fsync, Path: "/temporary"}, trace.Event{Op: trace.Rename, Path: "/temporary", NewPath: "/f"})
		search := runSearch(t, buildGraph(t, trace.DefaultModel, formatDigestChecker("cat f"), nil, events), 0)
		if _, openCount := search.findOpenLevel(); len(search.Runs) != 3 || openCount > 0 {
			t.Errorf("%d writes: %d runs and %d open regions, expected 3 and 0", writeCount, len(search.Runs), openCount)
		}
	}
}

// Each step overwrites a large record and syncs. Only one late step also updates a pointer before its target is durable.
func TestProbesFindARareWriteAmongLargeOnes(t *testing.T) {
	const recordLength, stepCount = 1 << 18, 30
	setup := []trace.Event{
		{Op: trace.Create, Path: "/data"}, {Op: trace.Truncate, Path: "/data", Offset: recordLength},
		{Op: trace.Create, Path: "/index"}, {Op: trace.Truncate, Path: "/index", Offset: 2 * trace.PageSize},
	}
	var events []trace.Event
	for step := range stepCount {
		events = append(events, trace.Event{Op: trace.Write, Path: "/data", Data: bytes.Repeat([]byte{byte(step + 1)}, recordLength)})
		if step == stepCount-7 {
			events = append(events, trace.Event{Op: trace.Write, Path: "/index", Offset: trace.PageSize, Data: []byte("target")},
				trace.Event{Op: trace.Write, Path: "/index", Data: []byte("pointer")})
		}
		events = append(events, trace.Event{Op: trace.Syncfs})
	}
	const program = "#!/bin/sh\ncd \"$1/server0\"; cksum data; grep -q target index || ! grep -q pointer index\n"
	search := runSearch(t, buildGraph(t, trace.DefaultModel, program, setup, events), 120)
	if !slices.ContainsFunc(search.Runs, func(run Run) bool { return run.Damage != "" && run.Request.Probe != nil }) {
		t.Errorf("no probe has failed in %d runs", len(search.Runs))
	}
	if level, _ := search.findOpenLevel(); level != 1 {
		t.Errorf("the lowest open level is %d, expected 1", level)
	}
}

func TestPythonCheckerStartsOnceUnlessItHasSideEffects(t *testing.T) {
	if _, err := exec.LookPath("/usr/bin/python3"); err != nil {
		t.Skip("the test needs /usr/bin/python3")
	}
	const poller = "r, w = os.pipe(); p = select.poll(); p.register(r); t = threading.Thread(target=p.poll, daemon=True); t.start()\n" +
		"while not open(f'/proc/self/task/{t.native_id}/syscall').read().startswith('7 '): time.sleep(0.01)"
	// Each source is the code before the first use of the image, and that after it.
	for source, isForked := range map[[2]string]bool{
		{}:                        true,
		{"file = open(__file__)"}: true,
		{"file = open(__file__)", "assert file.read()"}:                           false,
		{"file = open(__file__); os.access('/crashcut/fork', 0)"}:                 true,
		{"os.rmdir(tempfile.mkdtemp())"}:                                          true,
		{"tempfile.mkdtemp()"}:                                                    false,
		{"memory = mmap.mmap(-1, 1)", "assert memory[0] == 0"}:                    true,
		{"memory = mmap.mmap(-1, 1)", "assert memory[0] == 0; memory[0] = 1"}:     false,
		{"memory = mmap.mmap(-1, 1)", "open(__file__, 'rb', 0).readinto(memory)"}: false,
		{poller}: true,
		{poller, "os.write(os.dup(w), b'x'); t.join()"}:                                                false,
		{"e = threading.Event(); t = threading.Thread(target=e.wait); t.start()", "e.set(); t.join()"}: false,
	} {
		program := "#!/usr/bin/python3\nimport mmap, os, select, sys, tempfile, threading, time\nprint(os.urandom(8).hex(), flush=True)\n" +
			source[0] + "\nos.listdir(sys.argv[1])\n" + source[1] + "\nsys.exit(7)\n"
		g := buildGraph(t, trace.DefaultModel, program, nil, []trace.Event{{Op: trace.Create, Path: "/f"}})
		runner := NewRunner(g, image.NewBuilder(g), job.Spec{Options: job.Options{DisableSharedTable: true}}, newEnvironment(t))
		first := testutil.RequireValue(runner.CheckImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet())))(t)
		second := testutil.RequireValue(runner.CheckImage(t.Context(), g.NewSet(), runner.source.Build(g.NewSet())))(t)
		if runner.Close(); (first.Message == second.Message) != isForked || second.Damage != "checker exits with status 7" {
			t.Errorf("after %q, two runs give %+v and %+v", source, *first, *second)
		}
	}
}

func TestListingsAreSorted(t *testing.T) {
	var setup []trace.Event
	for index := range 2000 {
		setup = append(setup, trace.Event{Op: trace.Create, Path: fmt.Sprint("/file", index)})
	}
	const program = "#!/bin/sh\ncd \"$1/server0\"; ls -U | LC_ALL=C sort -cu && test $(ls -U | wc -l) = 2000\n"
	if run := runSearch(t, buildGraph(t, trace.DefaultModel, program, setup, nil), 0).Runs[0]; run.Damage != "" {
		t.Error(run.Damage)
	}
}

// The checker reads a large unsynced record, and fails only if all three copies of a small one are lost.
func TestTotalLossIsFoundFirstAndTheWidestReadIsNamed(t *testing.T) {
	const length = 64 * trace.PageSize
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Truncate, Path: "/f", Offset: 5 * length}}
	events := []trace.Event{{Op: trace.Write, Path: "/f", Data: bytes.Repeat([]byte("x"), length)}}
	for index := range int64(3) {
		events = append(events, trace.Event{Op: trace.Write, Path: "/f", Offset: (index + 1) * length, Data: []byte("copy")})
	}
	const program = "#!/bin/sh\ncd \"$1/server0\"; dd if=f of=/dev/null bs=256K count=1; test ! -s \"$2\" || grep -q copy f\n"
	g := buildGraph(t, trace.DefaultModel, program, setup, append(events, trace.Event{Op: trace.Mark, Name: "saved"}))
	search := runSearch(t, g, 20)
	if _, damageCount := search.SelectEarlyFailures(2); search.Runs[1].Damage == "" || damageCount != 1 {
		t.Errorf("the second run is %+v, and %d damages are published; expected a failure and 1", search.Runs[1], damageCount)
	}
	runner := NewRunner(g, image.NewBuilder(g), job.Spec{Options: job.Options{DisableSharedTable: true}}, newEnvironment(t))
	defer runner.Close()
	const expected = "262144 bytes at offset 0 of /server0/f"
	if actual := fmt.Sprint(runner.DescribeWidestRead(t.Context(), search)); !strings.Contains(actual, expected) {
		t.Errorf("the coverage is %s, expected %q", actual, expected)
	}
}
