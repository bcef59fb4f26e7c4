package target

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

// racingScript has a lost update, a missing sync and an error, each only in some classes.
const racingScript = `
ranks = 3
def setup(io):
    io.create("/token")
def run(io, rank):
    if io.exists("/token"):
        io.mark("elected%d" % rank)
        io.write(io.create("/leader%d" % rank), 0, "ready")
        io.unlink("/token")
    elif rank == 2 and io.exists("/leader1"):
        io.mark("followed")
def check(io):
    if io.reached("elected0") and io.reached("elected2"):
        fail("two leaders")
    if io.reached("followed"):
        io.expect("/leader1", 0, "ready")
`

// restartingScript has a restart that breaks after a second crash, on each rank.
const restartingScript = `
ranks = 2
def run(io, rank):
    file = io.create("/log%d" % rank)
    io.write(file, 0, "entry")
    io.fsync(file)
    io.fsync_dir("/")
    io.mark("logged%d" % rank)
def restart(io):
    for rank in range(ranks):
        if io.exists("/log%d" % rank):
            io.write(io.create("/data%d" % rank), 0, io.read_file("/log%d" % rank))
            io.unlink("/log%d" % rank)
def check(io):
    for rank in range(ranks):
        if io.reached("logged%d" % rank):
            io.expect("/data%d" % rank, 0, "entry")
`

func newStripefsService() *service {
	definition := Definition{
		BuildProgram: oracle.BuildIndexedProgram, BuildClientPhases: oracle.BuildClientPhases,
		GetGuarantees: stripefs.DeclareGuarantees, FileAccess: &FileAccess{OpenFileSystem: oracle.OpenFileSystem},
	}
	s := &service{definition: definition}
	newSelector := func(header *Trace) recorder.Selector { return s.definition.NewSelector(header) }
	s.definition.RecordWorkload = workload.Options{NewSelector: newSelector}.RecordSource
	return s
}

// selectionJob is what the units of a job have produced from one script.
type selectionJob struct {
	t       *testing.T
	service *service
	request protocol.RecordRequest
	// coverage is that of the job's report, and content its latest trace.
	coverage []trace.ScheduleCoverage
	content  []byte
	// indexes are those of the executions that the job has started.
	indexes    []int
	batchCount int
}

func newSelectionJob(t *testing.T, s *service, source string) *selectionJob {
	t.Helper()
	return &selectionJob{t: t, service: s, request: protocol.RecordRequest{
		Workload:   trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}, ExecutionLimit: 1},
		Servers:    testutil.RequireValue(workload.Options{}.GetServers())(t),
		OutputPath: filepath.Join(t.TempDir(), "a.trace"),
	}}
}

// addTrace starts the executions of the written trace from startIndex on.
func (j *selectionJob) addTrace(startIndex int) {
	j.content = testutil.RequireValue(os.ReadFile(j.request.OutputPath))(j.t)
	for index := range testutil.RequireValue(tracefile.ReadHeader(j.request.OutputPath))(j.t).ExecutionCount - startIndex {
		j.indexes = append(j.indexes, startIndex+index)
	}
}

// recordRoot runs the root unit, and returns the state of the races. Without isDeferred, it selects all executions.
func (j *selectionJob) recordRoot(isDeferred bool) (state []byte) {
	request := j.request
	if isDeferred {
		request.PlanPath = request.OutputPath + ".plan"
	}
	if err := j.service.RecordWorkload(request); err != nil {
		j.t.Fatal(err)
	}
	j.addTrace(0)
	j.coverage = testutil.RequireValue(tracefile.ReadFileWithoutData(request.OutputPath))(j.t).Execution.Coverage
	if isDeferred {
		state = testutil.RequireValue(os.ReadFile(request.PlanPath))(j.t)
	}
	return state
}

// runPlan runs the units of one plan, each with a random budget.
func (j *selectionJob) runPlan(random *rand.Rand, state []byte, judgesOnlyRaces bool) {
	runUnit := func(input step.Request) protocol.PlanReply {
		request := protocol.PlanRequest{
			Request: input, Workload: j.request.Workload, Servers: j.request.Servers, OutputPath: j.request.OutputPath, JudgesOnlyRaces: judgesOnlyRaces,
		}
		return testutil.RequireValue(j.service.runPlan(request, 1+random.Int64N(1<<random.IntN(28))))(j.t)
	}
	for next := (step.Request{State: state}); ; {
		reply := runUnit(next)
		j.coverage = append(j.coverage, reply.Coverage...)
		if reply.StartIndex > 0 {
			j.addTrace(reply.StartIndex)
		}
		if next = (step.Request{State: reply.Round.State}); len(next.State) == 0 {
			return
		}
		for _, batch := range reply.Round.Batches {
			next.Outputs = append(next.Outputs, runUnit(step.Request{Shared: reply.Round.Shared, Inputs: batch.Inputs}).Outputs)
			j.batchCount++
		}
	}
}

// describeResult returns all that the job's report depends on.
func (j *selectionJob) describeResult() string {
	path := filepath.Join(j.t.TempDir(), "final.trace")
	if err := os.WriteFile(path, j.content, 0o600); err != nil {
		j.t.Fatal(err)
	}
	var summary report.Summary
	summary.AddCoverage(finding.ListScheduleCoverage(trace.Execution{Coverage: j.coverage})...)
	lines := []string{fmt.Sprint(summary.Coverage), fmt.Sprint(finding.DecodeContractSummary(trace.Execution{Coverage: j.coverage}))}
	for _, index := range j.indexes {
		recorded := testutil.RequireValue(tracefile.ReadExecutionWithData(path, index))(j.t)
		signature := tracefile.ComputeSignature(trace.Indexed{Trace: recorded, Order: testutil.RequireValue(trace.BuildOrder(recorded))(j.t)})
		if index == 0 {
			recorded.Execution.Coverage = nil
		}
		lines = append(lines, fmt.Sprint(signature, recorded.Execution))
	}
	return strings.Join(lines, "\n")
}

// Each seed groups the steps differently. An odd one runs the search and the races as two plans, as a large job does.
func TestSelectionDoesNotDependOnTheGroupingOfSteps(t *testing.T) {
	for _, c := range []struct {
		name, source          string
		hasRaceBug            bool
		minimumExecutionCount int
	}{
		{"failing classes", racingScript, false, 3},
		{"failing pairs", restartingScript, false, 2},
		{"passing races", overwritingScript, false, 2},
		{"failing race", overwritingScript, true, 3},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStripefsService()
			if c.hasRaceBug {
				s.definition.BuildProgram = buildProgramWithRaceBug
			}
			whole := newSelectionJob(t, s, c.source)
			whole.recordRoot(false)
			expected := whole.describeResult()
			if len(whole.indexes) < c.minimumExecutionCount || !strings.Contains(expected, trace.RedundantExecutions) ||
				strings.Contains(expected, trace.SelectionLimit) || strings.Contains(expected, preemptionDescription) != c.hasRaceBug {
				t.Fatalf("the result is\n%s\nexpected a complete search, passing races and at least %d executions", expected, c.minimumExecutionCount)
			}
			batchCount := 0
			for seed := range uint64(4) {
				divided, random := newSelectionJob(t, s, c.source), rand.New(rand.NewPCG(seed, 0))
				state, hasTwoPlans := divided.recordRoot(true), seed%2 == 1
				if hasTwoPlans {
					divided.runPlan(random, nil, false)
				}
				divided.runPlan(random, state, hasTwoPlans)
				if actual := divided.describeResult(); actual != expected {
					t.Errorf("seed %d gives\n%s\nexpected the result of one unit:\n%s", seed, actual, expected)
				}
				batchCount += divided.batchCount
			}
			if batchCount == 0 {
				t.Error("no seed has divided a round")
			}
		})
	}
}
