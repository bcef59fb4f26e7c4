package lifecycle

import (
	"errors"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/task"
)

// Some first crashes of this script fail alone.
const auditedPairsSource = `def run(io, rank):
    io.write(io.create("/a"), 0, "data")
def restart(io):
    io.create("/restarted")
def check(io):
    if io.exists("/a"):
        io.expect("/a", 0, "data")
`

func TestDefectOfThePairEvaluationFailsTheAudit(t *testing.T) {
	t.Parallel()
	for _, hasDefect := range []bool{false, true} {
		graph, program := recordScript(t, auditedPairsSource)
		program.Oracle = slices.Clone(program.Oracle)
		for index, phase := range program.Oracle {
			program.Oracle[index].Run = func(context task.Context, key string) error {
				if _, isPair := context.(task.OverlayContext).GetOverlay().(changelog.Crash); isPair && hasDefect {
					panic("injected defect")
				}
				return phase.Run(context, key)
			}
		}
		_, err := secondcrash.EvaluateExecution(graph, program, guard.Exported{}, explore.Options{})
		if errors.Is(err, secondcrash.ErrAudit) != hasDefect || err != nil && !hasDefect {
			t.Errorf("hasDefect = %t gives the error %v", hasDefect, err)
		}
	}
}
