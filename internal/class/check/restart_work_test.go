package check_test

import (
	"fmt"
	"testing"

	"lakemoor.example/crashcut/internal/class/check"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/testutil"
)

func TestInterpreterStepsOfRestartCountAsWork(t *testing.T) {
	const source = `
def run(io, rank): io.mkdir("/a")
def restart(io):
    for index in range(%d): pass
def check(io): pass
`
	measureWork := func(iterationCount int) explore.Work {
		f := newFixture(t, fmt.Sprintf(source, iterationCount), workload.Options{})
		for index, phase := range f.program.Oracle {
			if phase.Name == "oracle-restart" {
				f.program.Oracle[index].Keys = []string{check.InterpretedPrefix}
			}
		}
		return testutil.RequireValue(explore.FindClasses(f.table, f.program, explore.Options{}))(t).Work
	}
	if added := measureWork(100_000) - measureWork(0); added < 10_000_000 {
		t.Errorf("100,000 iterations add %d ns of work, expected at least 10 ms", added)
	}
}
