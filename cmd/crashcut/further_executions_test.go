package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestBugsThatNeedAPlacementOrARaceAreFound(t *testing.T) {
	for name, flags := range map[string]string{
		"same_path": "", "single_rank_rename": "--executions 1", "joined_directories": "", "shared_storage": "--model ext4-journal",
		"role_from_reads": "", "role_in_helper": "", "middle_rank_last": "--executions 12", "read_before_sync": "", "cleanup_race": "",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("input.star", string(testutil.RequireValue(os.ReadFile(filepath.Join("testdata", "further_executions", name+".star")))(t)))
			w.runCommand(1, append([]string{"check", "input.star", "--skip-fix-tests"}, strings.Fields(flags)...)...)
		})
	}
}
