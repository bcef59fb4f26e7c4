package main

import (
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
)

func TestEveryPlannedJobHasADistinctValidTrace(t *testing.T) {
	var traces []traceFile
	for _, name := range []string{"small000", "small001", "small002", "small003", "small004"} {
		recorded, err := trace.ReadFile("../../testdata/vectors/" + name + ".jsonl")
		if err != nil {
			t.Fatal(err)
		}
		content, err := trace.Encode(recorded)
		if err != nil {
			t.Fatal(err)
		}
		traces = append(traces, traceFile{path: name, content: content})
	}
	plan, err := planBatch(traces, createBuilds([]byte("target"), 4), 8, 3, job.Options{})
	if err != nil {
		t.Fatal(err)
	}
	hashes := map[digest.Hash]bool{}
	for _, jobs := range plan {
		for _, planned := range jobs {
			decoded, err := trace.Decode(planned.content)
			if err != nil || decoded.Target != jobs[0].build.hash.String() {
				t.Fatalf("%s does not name its developer's build: %v", planned.submission.Name, err)
			}
			hashes[planned.submission.Spec.Trace] = true
		}
	}
	if len(hashes) != 3*len(traces) {
		t.Errorf("the batch has %d distinct traces, expected %d", len(hashes), 3*len(traces))
	}
}
