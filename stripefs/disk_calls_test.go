package stripefs_test

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden files")

func formatDiskCalls(recorded *trace.Trace) string {
	var text strings.Builder
	for _, event := range recorded.Events {
		var line string
		if call := recorded.Calls[event.Call]; event.Op == trace.CallBegin {
			line = fmt.Sprintf("%s %s %s", call.Name, call.Path, call.NewPath)
		} else if event.Op.IsDiskCall() {
			line = fmt.Sprintf("    %-9s  %-9s  %s %s", recorded.Processes[event.Process], event.Op, event.Path, event.NewPath)
		} else {
			continue
		}
		text.WriteString(strings.TrimRight(line, " ") + "\n")
	}
	return text.String()
}

// TestDiskCalls shows every disk call, and so every sync, of each operation on each model.
func TestDiskCalls(t *testing.T) {
	script, err := workload.ReadScript(t.Context(), "testdata/operations.star")
	if err != nil {
		t.Fatal(err)
	}
	for _, model := range persistence.GetModelNames() {
		recorded, err := workload.Record(t.Context(), script, workload.Options{MetadataModel: model, StorageModel: model})
		if err != nil {
			t.Fatal(err)
		}
		compareGolden(t, "testdata/"+model+".golden", formatDiskCalls(recorded))
	}
}

func compareGolden(t *testing.T, goldenPath, actual string) {
	t.Helper()
	if *updateGolden {
		requireNoError(t, os.WriteFile(goldenPath, []byte(actual), 0o644))
	}
	if expected, err := os.ReadFile(goldenPath); err != nil || actual != string(expected) {
		t.Errorf("the disk calls differ from %s (%v); review them and run with -update:\n%s", goldenPath, err, actual)
	}
}
