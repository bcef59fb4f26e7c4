package designs

import (
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/mutants"
	"lakemoor.example/crashcut/test/mutants/overlay"
)

// formerLosses undo fixes of stripefs. Each has a Workload of workloadDirectory, in which one fault shows it.
var formerLosses = []mutants.Mutant{
	{
		Name: "unstarted-call-completed", Description: "a helper completes the rename of a dead client, which has not locked its destination",
		Edits:    []overlay.Edit{{File: "stripefs/reply_cache.go", Function: "isAbortable", Old: "envelope.IsFromHelper", New: "false"}},
		Workload: "takeover.star", Flags: []string{"--faults", "rank-kill"},
		Expected: "application", Title: "check failed if a rank is killed.*",
	},
	{
		Name: "unchanged-call-completed", Description: "a helper takes the remaining locks of a dead client's rename, and replaces a later directory",
		Edits:    []overlay.Edit{{File: "stripefs/reply_cache.go", Function: "isAbortable", Old: "!envelope.MustComplete", New: "false"}},
		Workload: "directory_takeover.star", Flags: []string{"--faults", "rank-kill"},
		Expected: "application", Title: "check failed if a rank is killed.*",
	},
	{
		Name: "replacement-completed", Description: "a helper commits the move of a dead client over a file that was synced since through a handle",
		Edits:    []overlay.Edit{{File: "stripefs/reply_cache.go", Function: "isAbortable", Old: "s.replacesFile(in)", New: "false"}},
		Workload: "handle_takeover.star", Flags: []string{"--faults", "rank-kill"},
		Expected: "application", Title: "check failed if a rank is killed.*",
	},
	{
		Name: "both-servers-start-empty", Description: "metadata1 gets empty tables while metadata0 is restored from an earlier export",
		Edits: []overlay.Edit{
			{File: "stripefs/activation.go", Function: "restoreMetadataServer", Old: "if server != 0 {", New: "if false {"},
			{File: "stripefs/activation.go", Function: "acceptsSnapshots", Old: "s.index == 0", New: "true"},
		},
		Workload: "first_activation.star", Flags: []string{"--faults", "server-restart"},
		Expected: mutants.FilesystemFinding, Title: ".* if a metadata server restarts",
	},
	{
		Name: "barrier-omits-job-boots", Description: "a rank whose first call follows a loss reads the lost bytes of its own job",
		Edits:    []overlay.Edit{{File: "stripefs/client_network.go", Function: "gatherWithJobBoots", Old: "network.lowerJobBoots(header.JobBoots)"}},
		Workload: "read_after_barrier.star", Flags: []string{"--faults", "server-restart"},
		Expected: "application", Title: "check failed if a storage server restarts",
	},
	{
		Name: "read-misses-rewrite", Description: "a read returns lost bytes if another rank writes them again before it ends",
		Edits:    []overlay.Edit{{File: lostWritesFile, Function: "addRepairCount", Old: "out.Generation += count"}},
		Workload: "read_during_rewrite.star", Flags: []string{"--faults", "server-restart"},
		Expected: "application", Title: "check failed if a storage server restarts.*",
	},
	{
		Name: "read-precedes-trims", Description: "a read during a growing truncate returns the bytes that a killed rank has left beyond the size",
		Edits: []overlay.Edit{
			{File: restartableFile, Function: "executeOnMetadata", Old: "s.mayReadUntrimmedBytes(envelope, in)", New: "false"},
			{File: restartableFile, Function: "executeOnMetadata", Old: "len(s.leases.groups[in.ID]) > 0", New: "false"},
		},
		Workload: "read_during_truncate.star", Flags: []string{"--faults", "rank-kill", "--seeds", "30"},
		Expected: "application", Title: "check failed if a rank is killed.*",
	},
}

func TestFaultsFindFormerLosses(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it compiles targets")
	}
	for _, bug := range formerLosses {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			arguments := []string{"-j", "2", "--fail-fast", "--skip-fix-tests", filepath.Join(workloadDirectory, bug.Workload)}
			results := runCheck(t, bug, arguments...)
			for _, result := range results[1:] {
				results[0].Findings = append(results[0].Findings, result.Findings...)
			}
			requireExpectedFinding(t, bug, results[0].Findings)
			for _, result := range runCheck(t, mutants.Mutant{Flags: bug.Flags}, arguments...) {
				if len(result.Findings)+len(result.Unexplorable) > 0 {
					t.Errorf("the unchanged build has the findings %+v and the unexplorable states %+v", result.Findings, result.Unexplorable)
				}
			}
		})
	}
}
