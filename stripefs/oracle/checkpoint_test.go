package oracle_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

// removeCalls makes the library omit the calls of one name on paths that contain pathPart.
func removeCalls(name, pathPart string) func(*trace.Trace) {
	return func(recorded *trace.Trace) {
		for index := range recorded.Calls {
			if call := &recorded.Calls[index]; call.Name == name && strings.Contains(call.Path, pathPart) {
				call.Name = "removed"
			}
		}
		skipEvents(func(_ *trace.Trace, event *trace.Event) bool {
			return event.Op.IsDiskCall() && event.Call != trace.None && recorded.Calls[event.Call].Name == "removed"
		})(recorded)
	}
}

func TestCheckpointOracle(t *testing.T) {
	for _, layout := range []string{"file-per-rank", "shared-file"} {
		script := fmt.Sprintf(`ranks = 3
def run(io, rank):
    for step in range(1, 4):
        io.checkpoint("/saved", step, io.pattern("%%d.%%d" %% (step, rank), 70000 * rank), layout=%q, keep=1)
`, layout)
		t.Run(layout, func(t *testing.T) {
			runScenarios(t, []scenario{
				{name: "correct", script: script},
				{
					name:        "data not synced",
					script:      script,
					changeTrace: removeCalls("fsync", "step-"),
					expected:    []string{"checkpoint corrupt"},
					message:     "the 70000 bytes that rank 1 saved in step",
				},
				{
					name:        "manifest not synced",
					script:      script,
					changeTrace: removeCalls("fsync", "manifest"),
					expected:    []string{"restore failed"},
					message:     "is corrupt",
				},
				{name: "other data", script: script, expected: []string{"checkpoint corrupt"}, changeTrace: func(recorded *trace.Trace) {
					for index := range recorded.Calls {
						if call := &recorded.Calls[index]; call.Name == "checkpoint" && call.Rank == 2 && call.Offset == 2 {
							call.Data = bytes.Clone(call.Data)
							call.Data[len(call.Data)-1]++
						}
					}
				}},
			})
		})
	}
}

func TestReturnedStepMustBeRestored(t *testing.T) {
	const script = `def setup(io):
    %s
def run(io, rank):
    io.checkpoint("/saved", 2, "second")
`
	first := `io.checkpoint("/saved", 1, "first")`
	runScenarios(t, []scenario{
		{name: "step in the setup", script: fmt.Sprintf(script, first)},
		{
			name:        "no step",
			script:      fmt.Sprintf(script, "pass"),
			changeTrace: removeCalls("fsync_dir", ""),
			expected:    []string{"checkpoint lost"},
			message:     "found no step",
		},
		{
			name:        "older step",
			script:      fmt.Sprintf(script, first),
			changeTrace: removeCalls("fsync_dir", ""),
			expected:    []string{"checkpoint lost"},
			message:     "the older step 1",
		},
	})
}
