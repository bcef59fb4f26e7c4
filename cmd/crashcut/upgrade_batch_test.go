package main

import (
	"strings"
	"testing"
)

// storeBatch leaves the batch "night" with a replaced job, if the release replaces any, and returns its report.
func (w *workspace) storeBatch() string {
	for _, name := range []string{"broken", "fixed", "broken"} {
		w.writeFile("in/edited.star", w.readFile("in/"+name+".star"))
		w.runCommand(map[string]int{"broken": 1}[name], "submit", "in/edited.star", "--batch", "night")
	}
	return w.runCommand(1, "report", "--batch", "night", "--json").stdout
}

// verifyStoredBatch requires that the batch of storeBatch has the jobs of storedReport, and that a fix replaces its failing job.
func (w *workspace) verifyStoredBatch(storedReport string) {
	jobCount := strings.Count(storedReport, "\n")
	opened := w.parseReports(w.runCommand(1, "report", "--batch", "night", "--json").stdout, jobCount)
	if actual, expected := w.encodeResults(opened...), w.encodeResults(w.parseReports(storedReport, jobCount)...); actual != expected {
		w.Errorf("the batch opened as\n%s\nexpected\n%s", actual, expected)
	}
	w.writeFile("in/edited.star", w.readFile("in/fixed.star"))
	w.runCommand(0, "submit", "in/edited.star", "--batch", "night", "--detach")
	if hasKeys := opened[0].Configuration.EngineVersion >= "5"; !hasKeys {
		w.runCommand(1, "wait", "--batch", "night")
		for _, stored := range opened {
			w.runCommand(0, "remove", "--batch", "night", stored.JobID)
		}
	}
	w.runCommand(0, "wait", "--batch", "night")
}

// verifyStoredJobs requires the current, the replaced and the queued job of storedStatus.
func (w *workspace) verifyStoredJobs(storedStatus string) {
	const jobCount = 3
	opened := w.parseReports(w.runCommand(0, "status", "--json").stdout, jobCount)
	if actual, expected := w.encodeResults(opened...), w.encodeUpgradedResults(w.parseReports(storedStatus, jobCount)); actual != expected {
		w.Errorf("the jobs opened as\n%s\nexpected\n%s", actual, expected)
	}
}

func TestBatchesOfEarlierReleasesOpenAndDoNotPass(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, w *workspace) {
		var storedReport, storedStatus, queuedID string
		t.Run("previous release", func(t *testing.T) {
			old := &workspace{T: t, directory: w.directory, programDirectory: w.getPath("release")}
			old.startCluster()
			storedReport = old.storeBatch()
			old.runCommand(0, "nodes", "drain", "worker-1", "worker-2")
			queuedID = strings.TrimSpace(old.runCommand(0, "submit", "--detach", "in/fixed.star", "--seed", "1").stdout)
			storedStatus = old.runCommand(0, "status", "--json").stdout
		})
		if t.Failed() {
			return
		}
		// The first start replays the log and replaces it with a snapshot, which the second start reads.
		t.Run("first start", func(t *testing.T) {
			first := &workspace{T: t, directory: w.directory}
			first.startCluster()
			first.verifyStoredJobs(storedStatus)
		})
		w.startCluster()
		w.verifyStoredJobs(storedStatus)
		w.runCommand(0, "nodes", "undrain", "worker-1", "worker-2")
		w.verifyStoredBatch(storedReport)
		w.requireText(w.runCommand(3, "wait", queuedID).stdout, "UNKNOWN", "submit it again")
	})
}
