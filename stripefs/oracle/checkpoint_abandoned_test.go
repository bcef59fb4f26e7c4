package oracle_test

import (
	"fmt"
	"testing"
)

func TestProgramMayAbandonItsCheckpoint(t *testing.T) {
	const script = `def run(io, rank):
    io.checkpoint("/out/saved", 1, "first")
    io.checkpoint("/out/saved", 2, "second")
    %s
`
	const archive, saveAgain = `io.rename("/out/saved", "/out/archive")`, `; io.checkpoint("/out/saved", 1, "third")`
	var scenarios []scenario
	for _, statement := range []string{
		archive, archive + saveAgain, `io.rename("/out", "/old")`, `io.unlink("/out/saved/manifest.checkpoint")` + saveAgain,
		`io.unlink("/out/saved/" + io.list_dir("/out/saved")[1] + "/rank-0")`,
	} {
		scenarios = append(scenarios, scenario{name: statement, script: fmt.Sprintf(script, statement)})
	}
	// The library is still judged after a file of the program, and from the next durable step on.
	for _, statement := range []string{`io.create("/out/saved/notes")`, archive} {
		scenarios = append(scenarios, scenario{
			name: "unsynced data after " + statement, script: fmt.Sprintf(script, statement+`; io.checkpoint("/out/saved", 7, "last")`),
			changeTrace: removeCalls("fsync", "step-7"), expected: []string{"checkpoint corrupt"},
		})
	}
	runScenarios(t, scenarios)
}
