package analysis

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
)

func TestWorkloadHashCoversTheCallsAndWaitsOfAProgram(t *testing.T) {
	call := trace.Event{Op: trace.CallBegin}
	isSeen := map[string]bool{}
	for _, events := range [][]trace.Event{{call}, {call, call}, {{Op: trace.Send, Process: 1}, {Op: trace.Receive}, call}} {
		recorded := &trace.Trace{
			Processes: []string{"rank0", "rank1"}, Events: events, Calls: []trace.Call{{Name: "fsync", Parent: trace.None}},
			Workload: trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte("def setup(io): pass")}},
		}
		hash := SummarizeInputs(recorded, job.Spec{}).Configuration.WorkloadHash
		if isSeen[hash] {
			t.Errorf("the events %+v have the WorkloadHash of other events", events)
		}
		isSeen[hash] = true
	}
}

func TestSuiteRecordsItsModels(t *testing.T) {
	result := executeSuiteRoot(job.Spec{Options: job.Options{Suite: suite.Quick, SuiteStorageModel: "ext4-journal"}})
	if models := result.Summary.Configuration.Models; len(models) != 1 || models["storage"] != "ext4-journal" {
		t.Errorf("Models = %v, expected only that of the storage servers", models)
	}
}

func TestCheckHashCoversTheArgumentsOfAProgram(t *testing.T) {
	hashArguments := func(key, arguments string) string {
		recorded := &trace.Trace{Workload: trace.Workload{Files: map[string][]byte{key: []byte(arguments)}}}
		recorded.System.ProgramPath = "/program"
		return SummarizeInputs(recorded, job.Spec{}).Configuration.CheckHash
	}
	for _, key := range []string{invocation.ArgumentsFile, invocation.LocalFilesFile, invocation.EnvironmentFile} {
		if hashArguments(key, "\x00-strict") == hashArguments(key, "") {
			t.Errorf("another %s gives the same CheckHash", key)
		}
	}
}

func TestWorkloadHashCoversWhichFileIsSynced(t *testing.T) {
	formatProgram := func(firstPath, syncedPath string) string {
		events := []trace.Event{{Op: trace.Write, Path: firstPath}, {Op: trace.Write, Path: "/so4"}, {Op: trace.Fsync, Path: syncedPath}}
		return string(formatCalls(&trace.Trace{Processes: []string{"disk"}, Events: events}))
	}
	if formatProgram("/so2", "/so2") == formatProgram("/so2", "/so4") {
		t.Error("the sync of another file gives the same calls")
	}
	if formatProgram("/tmp1", "/tmp1") == formatProgram("/tmp2", "/tmp2") {
		t.Error("another file name gives the same calls")
	}
}
