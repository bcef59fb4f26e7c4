package analysis

import (
	"bytes"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestTrialComparesTheDataOfALargeWrite(t *testing.T) {
	writeTrace := func(value byte) string {
		data, path := bytes.Repeat([]byte{value}, 17<<20), filepath.Join(t.TempDir(), "trace")
		err := trace.WriteFile(path, &trace.Trace{
			Servers: []trace.Server{{Name: "disk", Model: trace.DefaultModel, SectorSize: trace.PageSize}}, Processes: []string{"disk", "rank0"},
			Events: []trace.Event{{Op: trace.CallBegin, Process: 1, Site: trace.None}, {Op: trace.CallEnd, Process: 1, Site: trace.None}},
			Calls:  []trace.Call{{Name: "write", Path: "/f", Parent: trace.None, Site: trace.None, End: 1, Data: data}},
		})
		if err != nil {
			t.Fatal(err)
		}
		return path
	}
	originalPath := writeTrace(1)
	u := &fixUnit{ctx: t.Context(), environment: executionEnvironment{path: originalPath}}
	for value, isExpected := range map[byte]bool{1: true, 2: false} {
		if isUnchanged, err := u.compareEffects(writeTrace(value)); isUnchanged != isExpected || err != nil {
			t.Errorf("compareEffects for the value %d = %t, %v; expected %t", value, isUnchanged, err, isExpected)
		}
	}
}
