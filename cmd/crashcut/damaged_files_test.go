package main

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestFilesOfACheckThatNamesNone(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	expected := map[string]string{
		"copy_in_restart": "/log /my state", "early_marker": "/a /b", "ignored_log": "/a /b",
		"one_unsynced_rank": "/p.1", "overlapping_rewrites": "/a /b",
		"optional_file": "/step-1.nc", "either_copy": "/copy.a /copy.b /index",
	}
	directory := testutil.RequireValue(filepath.Abs("testdata/damaged_files"))(t)
	for _, engine := range []string{"classes", "explicit"} {
		output := w.runCommand(1, "check", directory, "--json", "--skip-fix-tests", "--engine", engine).stdout
		for _, actual := range w.parseReports(output, len(expected)) {
			testutil.CheckDamagedFiles(t, engine+" "+actual.Name, actual.Findings, expected[actual.Name])
			if ordering := actual.Findings[0].Orderings[0]; actual.Name == "overlapping_rewrites" && ordering.First.Path != ordering.Second.Path {
				t.Errorf("%s: the cause pairs %s with %s", engine, ordering.First.Path, ordering.Second.Path)
			}
		}
	}
}
