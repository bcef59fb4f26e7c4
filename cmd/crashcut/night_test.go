package main

import (
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// damagedFiles has the files of forms whose check does not name them.
var damagedFiles = map[string]string{
	"directory_rotation-no_fallback":          "/output/current /output/current/step /output/current/tile.0 /output/current/tile.1",
	"gathered_field-no_sync":                  "/field/1.0 /field/1.1 /field/2.0 /field/2.1 /field/3.0 /field/3.1",
	"incomplete_directory-lock_removed_first": "/steps/1/part.0 /steps/1/part.1 /steps/2/part.0 /steps/2/part.1 /steps/3/part.0 /steps/3/part.1",
	"index_rebuild-stale_index":               "/db/index",
	"json_slots-no_sync":                      "/state/0.0.json /state/0.1.json /state/1.0.json /state/1.1.json",
	"manifest_checksums-no_sync":              "/model/shard.1.0 /model/shard.1.1 /model/shard.2.0 /model/shard.2.1 /model/shard.3.0 /model/shard.3.1",
	"page_scrub-unsynced_copy":                "/doublewrite /table",
	"pytorch-no_directory_sync":               "/dcp/.metadata",
	"pytorch-unlink_before_rename":            "/dcp/.metadata",
	"replica_quorum-late_sync":                "/drive0/object.0 /drive0/object.1 /drive1/object.0 /drive1/object.1 /drive2/object.0 /drive2/object.1",
	"rollback_journal-unsynced_journal":       "/db/0 /db/0-journal /db/1 /db/1-journal",
	"trailer_checksum-no_sync":                "/run0/1 /run0/2 /run0/3 /run1/1 /run1/2 /run1/3",
	"undo_rollback-unsynced_backup":           "/state/0 /state/0.backup /state/1 /state/1.backup",
	"write_ahead_log-unlink_before_sync":      "/state/data.0 /state/data.1 /state/log.0 /state/log.1",
}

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
	for _, jobReport := range reports {
		testutil.CheckDamagedFiles(t, jobReport.Name, jobReport.Findings, damagedFiles[jobReport.Name[len("s0-000-"):]])
	}
	verification := night.Verify(night.Manifest{Workloads: workloads}, reports)
	verification.ReplayWitnesses(t.Context(), filepath.Join(binaryDirectory, "crashcut"), w.getPath("w"), reports)
	if len(verification.Violations) > 0 || len(verification.Unexplorable) > 0 || verification.ReplayedCount < verification.BrokenCount {
		verification.Print(t.Output())
		t.Fail()
	}
}
