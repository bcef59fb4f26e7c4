package main

import (
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/internal/model/trace"
)

// TestEveryFormOfEveryPattern is what makes a night's manifest trustworthy.
func TestEveryFormOfEveryPattern(t *testing.T) {
	if testing.Short() {
		t.Skip("records and explores 61 workloads")
	}
	w := newWorkspace(t)
	workloads, err := night.GenerateForms(night.Parameters{Ranks: 2, Steps: 3, Writes: 1, TransferSize: 6000, StripeCount: 10, StripeSize: 4096})
	w.requireSuccess(err)
	w.requireSuccess(night.WriteDirectory(w.getPath("forms"), workloads))
	w.runCommand(0, "record", "forms", "--output-directory", "traces")
	for _, workload := range workloads {
		recorded, err := trace.ReadFileWithoutData(w.getPath("traces/" + workload.Name + ".trace"))
		w.requireSuccess(err)
		callCount := 0
		for _, call := range recorded.Calls {
			if call.Begin != trace.None && !slices.Contains([]string{"barrier", "mark", "checkpoint", checkpoint.OptionsCall}, call.Name) {
				callCount++
			}
		}
		if callCount != workload.CallCount {
			t.Errorf("%s made %d I/O calls, but the manifest has %d", workload.Name, callCount, workload.CallCount)
		}
	}
	reports := w.parseReports(w.runCommand(1, "check", "traces", "--engine", "classes", "--json", "--witness-directory", "w").stdout, len(workloads))
	verification := night.Verify(night.Manifest{Workloads: workloads}, reports)
	verification.ReplayWitnesses(t.Context(), filepath.Join(binaryDirectory, "crashcut"), w.getPath("w"), reports)
	if len(verification.Violations) > 0 || len(verification.Unexplorable) > 0 || verification.ReplayedCount < verification.BrokenCount {
		verification.Print(t.Output())
		t.Fail()
	}
}
