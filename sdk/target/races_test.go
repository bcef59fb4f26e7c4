package target

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/oracle"
	"lakemoor.example/crashcut/test/testutil"
)

// overwritingScript passes in the races of the correct file system, and makes other calls in one class.
const overwritingScript = `
ranks = 3
def setup(io):
    io.create("/a")
def run(io, rank):
    file = io.open("/a")
    io.write(file, rank, "x")
    if rank == 0:
        io.truncate(file, 1)
        io.create("/done")
    elif rank == 1 and io.exists("/done"):
        io.mkdir("/late")
`

const preemptionDescription = "conflicting calls are reordered"

// buildProgramWithRaceBug has a file system that fails only if a rank is preempted.
func buildProgramWithRaceBug(t trace.Indexed, contract string) (task.Program, error) {
	program, err := oracle.BuildIndexedProgram(t, contract)
	if strings.Contains(t.Execution.Description, preemptionDescription) {
		program.Oracle = append(program.Oracle, task.Phase{
			Name: "race", Layer: task.Filesystem, Keys: []string{""},
			Run: func(task.Context, string) error { return &task.Failure{Damage: "lost update"} },
		})
	}
	return program, err
}

func TestRacesOfOneUnitShareOneInterpretation(t *testing.T) {
	job := newSelectionJob(t, newStripefsService(), `
ranks = 7
def run(io, rank):
    for step in range(20000):
        text = str(step)
    file = io.create("/state.%d" % rank)
    io.write(file, 0, text)
    io.fsync(file)
`)
	var state []byte
	firstCount := testing.AllocsPerRun(1, func() { state = job.recordRoot(true) })
	request := protocol.PlanRequest{
		Request: step.Request{State: state}, Workload: job.request.Workload, Servers: job.request.Servers, JudgesOnlyRaces: true,
	}
	raceCount := testing.AllocsPerRun(1, func() { testutil.RequireValue(job.service.runPlan(request, 0))(t) })
	if raceCount > 4*firstCount {
		t.Errorf("the races make %.0f allocations, expected at most 4 times the %.0f of the first executions", raceCount, firstCount)
	}
}
