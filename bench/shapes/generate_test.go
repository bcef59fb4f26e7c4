package main

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

func TestShapesRecordWithinTheirCallCount(t *testing.T) {
	const callCount = 40
	for seed := range uint64(30) {
		s := generateShape(seed, callCount)
		script, err := workload.LoadScript(t.Context(), trace.Workload{Main: "shape.star", Files: map[string][]byte{"shape.star": []byte(s.script)}})
		if err != nil {
			t.Fatalf("%s: %v", s.name, err)
		}
		recorded, err := workload.Record(t.Context(), script, workload.Options{})
		if err != nil {
			t.Fatalf("%s: %v", s.name, err)
		}
		const maxSetupCallCount = 4
		if count := len(slices.DeleteFunc(recorded.Calls, func(c trace.Call) bool { return c.Name == "barrier" })); count > callCount+maxSetupCallCount {
			t.Errorf("%s has %d calls, expected at most %d after the setup", s.name, count, callCount)
		}
	}
}
