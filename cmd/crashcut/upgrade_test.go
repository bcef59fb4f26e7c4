package main

import (
	"errors"
	"strings"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/release"
)

// cancelAfterFirstUnit leaves the job with committed and pending units.
func (w *workspace) cancelAfterFirstUnit(jobID string) {
	credential, err := credentials.ReadFile(w.getPath("cluster/client.json"))
	w.requireSuccess(err)
	cluster := submit.NewConnection(credential)
	defer cluster.Close()
	w.requireSuccess(cluster.WaitForJobs(w.Context(), []string{jobID}, func(current api.Job) {
		if current.IsFinal() && current.PendingUnitCount == 0 {
			w.Fatalf("job %s ended as %s before it could be cancelled", current.Report.Name, current.Report.Status)
		} else if current.CommittedUnitCount > 0 {
			_, err := cluster.Cancel(w.Context(), api.JobSelection{JobIDs: []string{jobID}})
			w.requireSuccess(err)
		}
	}))
}

func TestClusterDirectoryOfThePreviousReleaseOpensAndFinishes(t *testing.T) {
	if testing.Short() {
		t.Skip("the previous release must be built")
	}
	w := newWorkspace(t)
	if err := release.BuildPrograms(t.Context(), w.getPath("release")); errors.Is(err, release.ErrNoHistory) {
		t.Skip(err)
	} else {
		w.requireSuccess(err)
	}
	w.writePattern("tally.star", "auto_fox",
		night.Parameters{Bug: "no_sync", Ranks: 32, Steps: 5, Writes: 1, TransferSize: 40000, StripeCount: 4, StripeSize: 65536})
	w.writePattern("shards.star", "lightning",
		night.Parameters{Bug: "unlink_first", Ranks: 2, Steps: 2, Writes: 1, TransferSize: 7_000_000, StripeCount: 2, StripeSize: 4 << 20})
	w.writePattern("long.star", "append_log",
		night.Parameters{Bug: "no_sync", Ranks: 2, Steps: 2, Writes: 1, TransferSize: 40000, StripeCount: 10, StripeSize: 4096})
	var before []report.Report
	t.Run("previous release", func(t *testing.T) {
		old := &workspace{T: t, directory: w.directory, programDirectory: w.getPath("release")}
		old.startCluster("--snapshot-threshold", "4096")
		old.runCommand(0, "nodes", "drain", "worker-2")
		old.runCommand(1, "submit", "in/broken.star")
		old.runCommand(0, "record", "in/fixed.star")
		old.runCommand(0, "submit", "fixed.trace")
		old.runCommand(0, "submit", "fixed.trace") // Its result is reused.
		for _, arguments := range [][]string{
			{"tally.star"}, {"shards.star", "--sector-size", "512"}, {"long.star", "--engine", "explicit", "--state-budget", "20000"},
		} {
			old.cancelAfterFirstUnit(strings.TrimSpace(old.runCommand(0, append([]string{"submit", "--detach"}, arguments...)...).stdout))
		}
		old.runCommand(0, "nodes", "drain", "worker-1")
		old.runCommand(0, "submit", "--detach", "in/broken.star", "--seed", "1")
		for _, stored := range old.parseReports(old.runCommand(0, "status", "--json").stdout, 7) {
			old.runCommand(0, "resume", "--detach", stored.JobID)
		}
		before = old.parseReports(old.runCommand(0, "status", "--json").stdout, 7)
	})
	if t.Failed() {
		return
	}

	w.startCluster()
	opened := w.parseReports(w.runCommand(0, "status", "--json").stdout, len(before))
	if actual, expected := w.encodeResults(opened...), w.encodeResults(before...); actual != expected {
		t.Errorf("the jobs opened as\n%s\nexpected\n%s", actual, expected)
	}
	w.runCommand(0, "nodes", "undrain", "worker-1", "worker-2")
	for _, stored := range before[3:] {
		finished := w.parseReports(w.runCommand(1, "wait", stored.JobID, "--json", "--witness-directory", "w").stdout, 1)[0]
		if stored.Status.IsFinal() || finished.Status != report.Complete {
			t.Fatalf("job %s went from %s to %s (%s)", stored.Name, stored.Status, finished.Status, finished.Error)
		}
		w.runCommand(1, "replay", "w/"+stored.Name+"."+finished.Findings[0].ID+".witness", "--target", "release/stripefs")
	}
	again := w.parseReports(w.runCommand(0, "submit", "fixed.trace", "--target", "release/stripefs", "--json").stdout, 1)[0]
	if again.ReusedFrom != "" {
		t.Errorf("the result of job %s of the previous release was reused", again.ReusedFrom)
	}
}
