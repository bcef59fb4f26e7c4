package main

import (
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestEveryPlannedJobHasADistinctValidTrace(t *testing.T) {
	inputDirectory := t.TempDir()
	for _, name := range []string{"small000", "small001", "small002", "small003", "small004"} {
		recorded := testutil.RequireValue(trace.ReadFile("../../testdata/vectors/" + name + ".jsonl"))(t)
		content := testutil.RequireValue(trace.Encode(recorded))(t)
		if err := os.WriteFile(filepath.Join(inputDirectory, name+".trace"), content, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	files := testutil.RequireValue(listInputs([]string{inputDirectory}))(t)
	hashes := map[digest.Hash]bool{}
	for _, jobs := range testutil.RequireValue(planBatch(files, 4, 3))(t) {
		directory := t.TempDir()
		target := testutil.RequireValue(copyBuild("builds.sh", directory))(t)
		for _, planned := range jobs {
			path := filepath.Join(directory, testutil.RequireValue(planned.writeInput(directory, target))(t)+".trace")
			if decoded, err := trace.ReadFile(path); err != nil || decoded.Target != target.hash.String() {
				t.Fatalf("%s does not name its developer's build: %v", path, err)
			}
			hashes[testutil.RequireValue(digest.HashFile(path))(t)] = true
		}
	}
	if len(hashes) != 15 {
		t.Errorf("the batch has %d distinct traces, expected 15", len(hashes))
	}
}

func TestFewDevelopersSubmitMostJobs(t *testing.T) {
	plan, jobCount := testutil.RequireValue(planBatch(make([]inputFile, 300), 40, 1))(t), 0
	for _, jobs := range plan[:8] {
		jobCount += len(jobs)
	}
	if len(plan) != 40 || jobCount <= 150 {
		t.Errorf("8 of %d developers have %d of 300 jobs", len(plan), jobCount)
	}
}
