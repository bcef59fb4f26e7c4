package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestNightHasEachKindInBothFormsAndDependsOnlyOnItsOptions(t *testing.T) {
	options := nightOptions{seed: 5, jobCount: 300, minimumBytes: 100_000, maximumBytes: 100_000_000}
	jobs := testutil.RequireValue(options.listJobs())(t)
	for _, kind := range listKinds() {
		for _, hasBug := range []bool{false, true} {
			if !slices.ContainsFunc(jobs, func(job generatedJob) bool { return job.kind == kind && job.hasBug == hasBug }) {
				t.Errorf("no job of the kind %s has hasBug = %t", kind, hasBug)
			}
		}
	}
	if !slices.Equal(jobs, testutil.RequireValue(options.listJobs())(t)) {
		t.Error("equal options give different jobs")
	}
	options.seed++
	if slices.Equal(jobs, testutil.RequireValue(options.listJobs())(t)) {
		t.Error("another seed gives the same jobs")
	}
}

func TestProgramsAreTracedAndGetTheirVerdicts(t *testing.T) {
	testutil.SkipLongTest(t)
	testutil.RequirePrograms(t, "gzip", "awk", "sha256sum")
	programDirectory := testutil.BuildPrograms("-trimpath", "-buildvcs=false", "../../cmd/...")
	t.Cleanup(func() { os.RemoveAll(programDirectory) })
	t.Setenv("PATH", programDirectory+string(filepath.ListSeparator)+os.Getenv("PATH"))
	arguments := []string{t.TempDir(), "--kind", "gzip_outputs", "--count", "2", "--minimum-bytes", "2000", "--maximum-bytes", "2000"}
	runCommand := func(arguments ...string) (string, error) {
		var output strings.Builder
		command := newCommand()
		command.SetOut(&output)
		command.SetErr(&output)
		command.SetArgs(arguments)
		err := command.ExecuteContext(t.Context())
		return output.String(), err
	}
	if output, err := runCommand(arguments...); err != nil || !strings.Contains(output, "gzip_outputs.fail") {
		t.Fatalf("the night ends with %v:\n%s", err, output)
	}
	if _, err := runCommand(append(arguments, "--seed", "2")...); err == nil || !strings.Contains(err.Error(), "has the night") {
		t.Errorf("another seed in the same directory gives %v, expected a refusal", err)
	}
}
