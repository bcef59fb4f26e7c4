package schedules

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// In the first execution of racingMarksScript, the reads of one server order the marks of ranks 0 and 2 before the mark "b".
const racingMarksScript = `
ranks = 3
def setup(io):
    io.create("/f")
def run(io, rank):
    %s
    for index in range([10, 70, 10][rank]):
        io.%s("/f")
        if rank != 1 and index in (2, 5):
            io.mark("a" + str(rank) + str(index))
    %s
    if rank == 1:
        io.mark("b")
def check(io):
    if io.reached("b") and %s and io.read_file("/f") == b"":
        fail("b precedes a")
`

func TestMarksAreReorderedWithoutDiskCalls(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"pass", `io.create("/log" + str(rank)); io.barrier()`} {
		for _, read := range []string{"open", "size"} {
			for _, condition := range []string{
				`not io.reached("a05")`,
				`io.reached("a02") and io.reached("a22") and not io.reached("a05") and not io.reached("a25")`,
			} {
				source := fmt.Sprintf(racingMarksScript, prefix, read, "pass", condition)
				executions := recordScript(t, source, workload.Options{NewSelector: newSelector})
				if hasFailure(t, executions[:1]) || !hasFailure(t, executions[1:]) {
					t.Errorf("expected a failure only after the first of the %d executions of %s", len(executions), source)
				}
			}
		}
	}
}

func TestMarksAreReorderedWithoutSelector(t *testing.T) {
	t.Parallel()
	executions := recordScript(t, fmt.Sprintf(racingMarksScript, "pass", "open", "pass", `not io.reached("a05")`), workload.Options{})
	if !hasFailure(t, executions) {
		t.Errorf("expected a failure in one of the %d executions", len(executions))
	}
}

func TestPassingCheckOfMarksAddsNoExecution(t *testing.T) {
	t.Parallel()
	source := fmt.Sprintf(racingMarksScript, "pass", "open", "io.barrier()", `not io.reached("a05")`)
	if executions := recordScript(t, source, workload.Options{NewSelector: newSelector}); len(executions) != 1 || hasFailure(t, executions) {
		t.Errorf("the job has %d executions, expected 1 without a failure", len(executions))
	}
}
