package lifecycle

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

var scriptCount = flag.Uint64("scripts", 24, "number of random scripts whose pairs of crashes are enumerated")

const scriptPrelude = `
PATHS = ["/a", "/b", "/c"]
def load_file(io, path):
    return str(io.read_file(path)) if io.exists(path) else None
def store_file(io, path, data, is_synced):
    if data != None:
        file = io.open(path) if io.exists(path) else io.create(path)
        io.write(file, 0, data)
        if is_synced:
            io.fsync(file)
def remove_file(io, path):
    if io.exists(path):
        io.unlink(path)
def move_file(io, old, new):
    if io.exists(old):
        io.rename(old, new)
def describe_files(io):
    return repr([load_file(io, path) for path in PATHS])
def setup(io):
    for path, data in zip(PATHS, INITIAL):
        store_file(io, path, data, False)
`

// describingCheck fails in every state, with the files as its message.
const describingCheck = "def check(io):\n    fail(describe_files(io))\n"

func recordScript(t *testing.T, source string) (*persistence.Graph, task.Program) {
	t.Helper()
	files := trace.Workload{Main: "test.star", Files: map[string][]byte{"test.star": []byte(source)}}
	loaded := testutil.RequireValue(workload.LoadScript(t.Context(), files))(t)
	recorded := testutil.RequireValue(workload.Record(t.Context(), loaded, workload.Options{}))(t)
	recorded.System.Guarantees = stripefs.DeclareGuarantees(recorded.Servers)
	return testutil.RequireValue(persistence.Build(recorded))(t), testutil.RequireValue(oracle.BuildProgram(recorded, ""))(t)
}

// drawScript returns the bodies of run and restart.
func drawScript(random *rand.Rand) (run, restart string) {
	drawPath := func() string { return fmt.Sprintf("PATHS[%d]", random.IntN(3)) }
	drawStatement := func(data string) string {
		return []string{
			fmt.Sprintf("store_file(io, %s, %s, True)", drawPath(), data), fmt.Sprintf("store_file(io, %s, %s, True)", drawPath(), data),
			fmt.Sprintf("store_file(io, %s, %s, False)", drawPath(), data), fmt.Sprintf("remove_file(io, %s)", drawPath()),
			fmt.Sprintf("move_file(io, %s, %s)", drawPath(), drawPath()), `io.fsync_dir("/")`,
		}[random.IntN(6)]
	}
	for index := range 3 + random.IntN(3) {
		if run += "    " + drawStatement(fmt.Sprintf(`"%d"`, index+1)) + "\n"; random.IntN(2) == 0 {
			run += fmt.Sprintf("    io.mark(\"step%d\")\n", strings.Count(run, "io.mark"))
		}
	}
	for range 1 + random.IntN(2) {
		source := drawPath()
		restart += fmt.Sprintf("    if load_file(io, %s) not in (None, %s):\n", source, []string{"None", `"0"`, `"", "\x00"`}[random.IntN(3)])
		for range 1 + random.IntN(2) {
			restart += "        " + drawStatement("load_file(io, "+source+")") + "\n"
		}
		restart += "        remove_file(io, " + source + ")\n"
	}
	return run, restart
}

// outcome is the files of a state, and a number of marks that its cuts can have.
type outcome struct {
	files     string
	markCount int
}

// enumerateOutcomes runs describingCheck on the whole image of every state of a script with one rank.
func enumerateOutcomes(t *testing.T, source string) map[outcome]bool {
	graph, program := recordScript(t, scriptPrelude+source+describingCheck)
	program.Oracle = slices.DeleteFunc(program.Oracle, func(phase task.Phase) bool { return phase.Layer != task.Application })
	builder, outcomes := image.NewBuilder(graph), map[outcome]bool{}
	for state := range graph.EnumerateStates() {
		failures, _ := task.RunProgram(program, builder.Build(state).GetDisks(), nil)
		_, files, _ := strings.Cut(failures[0].Message, "fail: ")
		crash, marks := slices.Clone(state), []persistence.Node{}
		for index, event := range graph.Trace.Events {
			if event.Op == trace.Mark {
				marks = append(marks, graph.GetEventNode(int32(index)))
			}
		}
		for count := 0; count <= len(marks); count++ {
			if count > 0 {
				crash.Add(marks[count-1])
			}
			graph.CloseDownward(crash)
			persisted := graph.NewPersistSet()
			if persisted.Intersect(crash); slices.Equal(persisted, state) && (count == len(marks) || !crash.Contains(marks[count])) {
				outcomes[outcome{files, count}] = true
			}
		}
	}
	return outcomes
}

// listTwoCrashOutcomes returns the sorted outcomes that some pair of crashes has and no single crash. It records
// each restart as the run of a script of its own, and so shares no code with the search.
func listTwoCrashOutcomes(t *testing.T, firstScript, restart string) []string {
	afterOne := enumerateOutcomes(t, firstScript+"def restart(io):\n"+restart)
	afterTwo, byFiles := map[string]bool{}, map[string]map[outcome]bool{}
	for first := range enumerateOutcomes(t, firstScript) {
		if byFiles[first.files] == nil {
			byFiles[first.files] = enumerateOutcomes(t, "INITIAL = "+first.files+"\ndef run(io, rank):\n"+restart+"def restart(io):\n"+restart)
		}
		for second := range byFiles[first.files] {
			if !afterOne[outcome{second.files, first.markCount}] {
				afterTwo[fmt.Sprintf("(%q, %d)", second.files, first.markCount)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(afterTwo))
}

func TestRestartSearchAgreesWithAllPairsOfCrashes(t *testing.T) {
	verdictCounts := map[bool]uint64{}
	for seed := range *scriptCount {
		random := rand.New(rand.NewPCG(seed, 1))
		run, restart := drawScript(random)
		firstScript := "INITIAL = [\"0\", \"0\", None]\ndef run(io, rank):\n" + run
		outcomes := listTwoCrashOutcomes(t, firstScript, restart)
		verdictCounts[len(outcomes) > 0]++
		requireAgreement := func(forbidden []string) {
			source := firstScript + "def restart(io):\n" + restart + fmt.Sprintf(`def check(io):
    if (describe_files(io), len([step for step in range(%d) if io.reached("step%%d" %% step)])) in [%s]:
        fail("forbidden files")
`, strings.Count(run, "io.mark"), strings.Join(forbidden, ", "))
			graph, program := recordScript(t, scriptPrelude+source)
			program.Scenarios = program.Scenarios[len(program.Scenarios)-1:]
			result := testutil.RequireValue(NewRunner(graph, program).Search(protocol.LifecycleRequest{}, Features{}))(t)
			if len(result.Limits) > 0 || (len(result.Findings) > 0) != (len(forbidden) > 0) {
				t.Errorf("seed %d: %d findings and the limits %v for:\n%s", seed, len(result.Findings), result.Limits, source)
			}
		}
		requireAgreement(outcomes)
		if len(outcomes) > 0 {
			requireAgreement(outcomes[random.IntN(len(outcomes)):][:1])
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < *scriptCount/8 {
		t.Errorf("the verdicts are %v, expected at least %d of each", verdictCounts, *scriptCount/8)
	}
}
