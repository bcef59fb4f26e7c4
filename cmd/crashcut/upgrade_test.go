package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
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
	cluster.WrapTransport(release.WrapTransport)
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

// encodeUpgradedResults is encodeResults for stored jobs after an upgrade, which ends the unfinished ones.
func (w *workspace) encodeUpgradedResults(stored []report.Report) string {
	stored = slices.Clone(stored)
	for index := range stored {
		if !stored[index].Status.IsFinal() {
			stored[index].Status = report.Incomplete
		}
	}
	return w.encodeResults(stored...)
}

// runForEachRelease calls test with a workspace that has the programs of a release in its subdirectory "release".
func runForEachRelease(t *testing.T, test func(*testing.T, *workspace)) {
	if testing.Short() {
		t.Skip("builds earlier releases")
	}
	t.Parallel()
	for _, commit := range release.Commits {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			err := release.BuildPrograms(t.Context(), commit, w.getPath("release"))
			if errors.Is(err, release.ErrNoHistory) {
				t.Skip(err)
			}
			w.requireSuccess(err)
			test(t, w)
		})
	}
}

func TestFilesOfEarlierReleasesKeepTheirResults(t *testing.T) {
	runForEachRelease(t, verifyStoredFiles)
}

func verifyStoredFiles(t *testing.T, w *workspace) {
	w.programDirectory = w.getPath("release")
	w.runCommand(0, "record", "in/broken.star", "--model", "ext4-writeback")
	expected := w.parseReports(w.runCommand(1, "check", "broken.trace", "--json", "--witness-directory", "w").stdout, 1)[0].States

	w.programDirectory = ""
	currentTarget := filepath.Join(binaryDirectory, "stripefs")
	actual := w.parseReports(w.runCommand(1, "check", "broken.trace", "--target", currentTarget, "--json").stdout, 1)[0].States
	if actual.Total.String() != expected.Total.String() || actual.Failed.String() != expected.Failed.String() {
		t.Errorf("the states are %v, expected %v", actual, expected)
	}
	w.requireText(w.runCommand(1, "verify", w.findWitness("w"), "--workload", "in/broken.star").stdout, "still failing")
	for _, target := range []string{"release/stripefs", currentTarget} {
		w.runCommand(1, "replay", w.findWitness("w"), "--target", target)
	}
	w.startCluster()
	submitted := w.parseReports(w.runCommand(1, "submit", "broken.trace", "--target", currentTarget, "--json").stdout, 1)[0].States
	if fmt.Sprint(submitted) != fmt.Sprint(expected) {
		t.Errorf("the cluster reports the states %v, expected %v", submitted, expected)
	}
	for _, command := range []string{"check", "submit"} {
		for _, source := range []string{"broken.trace", "in/fixed.star", "--suite=quick"} {
			w.requireText(w.runCommand(2, command, source, "--target", "release/stripefs").stderr, "rebuild")
		}
	}
	w.programDirectory = w.getPath("release")
	for _, arguments := range [][]string{{"submit", "broken.trace"}, {"status"}} {
		w.requireText(w.runCommand(5, arguments...).stderr, "install the later release", "rebuild")
	}
}

func TestClusterDirectoriesOfEarlierReleasesOpen(t *testing.T) {
	runForEachRelease(t, verifyClusterDirectory)
}

func verifyClusterDirectory(t *testing.T, w *workspace) {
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
		current := &workspace{T: t, directory: w.directory}
		current.requireText(current.runCommand(5, "status", "--config", "cluster/client.json").stderr, "upgrade the cluster")
		before = old.parseReports(old.runCommand(0, "status", "--json").stdout, 7)
	})
	if t.Failed() {
		return
	}

	w.startCluster()
	opened := w.parseReports(w.runCommand(0, "status", "--json").stdout, len(before))
	if actual, expected := w.encodeResults(opened...), w.encodeUpgradedResults(before); actual != expected {
		t.Errorf("the jobs opened as\n%s\nexpected\n%s", actual, expected)
	}
	w.runCommand(0, "nodes", "undrain", "worker-1", "worker-2")
	for index, stored := range before {
		expectedStatus, isUnfinished := 0, index >= 3
		if len(stored.Findings) > 0 {
			expectedStatus = 1
		} else if isUnfinished {
			expectedStatus = 3
		}
		for _, command := range []string{"wait", "resume"} {
			result := w.runCommand(expectedStatus, command, stored.JobID, "--json", "--witness-directory", "w")
			ended := w.parseReports(result.stdout, 1)[0]
			if isUnfinished != (ended.Status == report.Incomplete && strings.Contains(ended.Error, "rebuild its target")) {
				t.Fatalf("job %s went from %s to %s (%s)", stored.Name, stored.Status, ended.Status, ended.Error)
			}
		}
		for _, found := range stored.Findings {
			w.runCommand(1, "replay", "w/"+stored.Name+"."+found.ID+".witness", "--target", "release/stripefs")
		}
	}
	w.requireText(w.runCommand(1, "replay", w.findWitness("w")).stderr, "target: from the cluster")
	w.requireText(w.runCommand(2, "verify", w.findWitness("w"), "--workload", "in/fixed.star").stderr, "rebuild")
	w.requireText(w.runCommand(2, "submit", "fixed.trace").stderr, "rebuild")
	currentTarget := filepath.Join(binaryDirectory, "stripefs")
	w.runCommand(1, "verify", w.findWitness("w"), "--target", currentTarget)
	if again := w.parseReports(w.runCommand(0, "submit", "fixed.trace", "--target", currentTarget, "--json").stdout, 1)[0]; again.ReusedFrom != "" {
		t.Errorf("the result of job %s of the previous release was reused", again.ReusedFrom)
	}
}
