package schedules

import (
	"testing"

	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRelaxedGraphHasTheContentsOfAppendsToOneSector(t *testing.T) {
	t.Parallel()
	for _, stride := range []string{"4", "6"} { // The appends touch, or leave holes.
		executions := recordScript(t, `
def setup(io):
    io.create("/log", stripe_count=1)
def run(io, rank):
    log = io.open("/log")
    for step in range(5):
        io.write(log, step * `+stride+`, str(step) * 4)
`, workload.Options{})
		g := testutil.RequireValue(graph.Build(executions[0], nil))(t)
		if requireRelaxedStates(t, g, executions, []string{"/log"}) == 0 {
			t.Errorf("no execution with the stride %s was compared", stride)
		}
	}
}
