package main

import (
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestTimeoutStopsOnlyTheOwnJobsAndReportsAll(t *testing.T) {
	w := newWorkspace(t)
	w.startClusterWithoutWorkers()
	w.writeHelperScript("a.star")
	w.runCommand(0, "submit", "a.star", "--batch", "night", "--detach")
	w.runCommand(0, "cluster", "issue", "bob", "--authority", "cluster/credentials/authority.json", "--output", "bob.json")
	w.runCommand(0, "submit", "a.star", "--batch", "night", "--detach", "--config", "bob.json")
	result := w.runCommand(3, "wait", "--batch", "night", "--developer", "*", "--timeout", "1s", "--json", "--config", "bob.json")
	w.requireText(result.stderr, "the jobs of other developers keep running")
	reports := w.parseReports(result.stdout, 2)
	if statuses := map[report.Status]bool{reports[0].Status: true, reports[1].Status: true}; !statuses[report.Queued] || !statuses[report.Incomplete] {
		t.Errorf("the statuses are %v, expected one queued and one incomplete job", statuses)
	}
}
