package main

import (
	"net"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

func TestSubmitReportsWhatCheckReports(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster()
	expected := w.encodeResults(w.parseReports(w.runCommand(1, "check", "in", "--json").stdout, 2)...)
	jobIDs := strings.Fields(w.runCommand(0, "submit", "in", "--batch", "monday night", "--detach").stdout)
	for _, arguments := range [][]string{
		append([]string{"wait"}, jobIDs...),
		{"submit", "in", "--batch", "monday night"},
		{"report", "--batch", "monday night", "--witness-directory", "w"},
	} {
		reports := w.parseReports(w.runCommand(1, append(arguments, "--json")...).stdout, 2)
		if actual := w.encodeResults(reports...); actual != expected || !slices.Equal(jobIDs, []string{reports[0].JobID, reports[1].JobID}) {
			t.Errorf("crashcut %q: jobs %s and %s, expected %s; results:\n%s\nexpected:\n%s", arguments, reports[0].JobID, reports[1].JobID, jobIDs, actual, expected)
		}
	}
	w.parseReports(w.runCommand(0, "status", "--json").stdout, 2)
	broken := w.parseReports(w.runCommand(0, "status", jobIDs[0], "--json").stdout, 1)[0]
	w.runCommand(1, "replay", "w/broken."+broken.Findings[0].ID+".witness")
	w.requireText(w.runCommand(0, "status", "--batch", "monday night").stdout, jobIDs[1], "complete", "100%")
	w.requireText(w.runCommand(1, "report", jobIDs[0]).stdout, "crashcut report "+jobIDs[0]+" --witness-directory")
	w.runCommand(0, "report", jobIDs[1])
	w.requireText(w.runCommand(2, "wait", "absent").stderr, `"absent" does not exist`)

	w.writeFile("in/broken.star", w.readFile("in/fixed.star"))
	result := w.runCommand(2, "submit", "in", "absent.star", "--baseline-batch", "monday night")
	w.requireText(result.stdout, "3 jobs: 2 passed, 1 error", broken.Findings[0].ID+" [application, fixed]")
}

func TestJobsAreStoppedResumedRefusedAndCancelled(t *testing.T) {
	w := newWorkspace(t)
	w.startCluster("--maximum-developer-jobs", "1")
	longFlags := w.writeLongWorkload()
	jobID := strings.TrimSpace(w.runCommand(0, append([]string{"submit", "long.star", "--batch", "long", "--detach"}, longFlags...)...).stdout)
	requireStatus := func(result output, expected report.Status) {
		t.Helper()
		if actual := w.parseReports(result.stdout, 1)[0]; actual.Status != expected {
			t.Errorf("status = %s (%s), expected %s", actual.Status, actual.Error, expected)
		}
	}
	w.requireText(w.runCommand(4, "submit", "in/fixed.star").stderr, "in/fixed.star: ", "retry in")
	w.runCommand(3, "report", jobID)

	w.interruptCommand(append([]string{"submit", "long.star", "--batch", "long"}, longFlags...)...)
	if status := w.parseReports(w.runCommand(0, "status", "--json").stdout, 1)[0].Status; status.IsFinal() {
		t.Errorf("status after an interrupt = %s", status)
	}

	stopped := w.runCommand(3, "wait", jobID, "--timeout", "200ms", "--json")
	requireStatus(stopped, report.Incomplete)
	w.requireText(stopped.stderr, "crashcut resume "+jobID)
	w.requireText(w.runCommand(0, "resume", jobID, "--detach").stdout, jobID)
	requireStatus(w.runCommand(0, "cancel", jobID, "--json"), report.Cancelled)
	requireStatus(w.runCommand(3, "wait", jobID, "--json"), report.Cancelled)
	w.runCommand(0, "submit", "in/fixed.star")
}

func TestUnreachableServiceIsAnError(t *testing.T) {
	w := newWorkspace(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	w.requireSuccess(err)
	defer listener.Close()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			_ = connection.Close()
		}
	}()
	authority, err := credentials.NewAuthority([]string{listener.Addr().String()})
	w.requireSuccess(err)
	credential, err := authority.Issue(credentials.Developer, "ada")
	w.requireSuccess(err)
	w.requireSuccess(credential.WriteFile(w.getPath("client.json")))
	for _, arguments := range [][]string{{"status"}, {"submit", "in", "--detach"}} {
		result := w.runCommand(5, append(arguments, "--config", "client.json", "--retry-timeout", "100ms")...)
		if w.requireText(result.stderr, listener.Addr().String()); result.stdout != "" {
			t.Errorf("stdout = %q", result.stdout)
		}
	}
}

func TestResubmissionReplacesAJobOfItsBatch(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	replaced := w.parseReports(w.runCommand(1, "submit", "in/broken.star", "--batch", "night", "--json").stdout, 1)[0]
	w.runCommand(0, "submit", "in/fixed.star", "--batch", "night")
	w.runCommand(1, "report", "--batch", "night")
	w.writeFile("in/broken.star", w.readFile("in/fixed.star"))
	w.runCommand(0, "submit", "in/broken.star", "--batch", "night", "--seed", "7")
	w.runCommand(1, "report", "--batch", "night")
	w.requireText(w.runCommand(0, "submit", "in", "--batch", "night").stderr, `"night" already had 1 job`)
	w.requireText(w.runCommand(0, "report", "--batch", "night").stderr, replaced.JobID+" of broken is omitted")
	w.runCommand(1, "report", replaced.JobID)
}

func TestReplacementDependsOnNeitherSpellingNorTiming(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	w.runCommand(0, "nodes", "drain", "worker-1", "worker-2")
	w.writeFile("save.star", w.readFile("in/save.star"))
	w.writeFile("broken.star", w.readFile("in/broken.star")+"# Another checkout.\n")
	var latestID string
	for _, arguments := range [][]string{
		{"in/broken.star", "--root=in"}, {"broken.star", "--root=.", "--contract=commit"},
		{"in/broken.star", "--root=in/", "--model=ext4-ordered"}, {"broken.star", "--root=.", "--executions=2"},
	} {
		latestID = strings.TrimSpace(w.runCommand(0, append([]string{"submit", "--batch", "night", "--detach"}, arguments...)...).stdout)
		if id := w.parseReports(w.runCommand(3, "report", "--batch", "night", "--json").stdout, 1)[0].JobID; id != latestID {
			t.Errorf("after %q the batch has job %s, expected %s", arguments, id, latestID)
		}
	}
	if ids := strings.Fields(w.runCommand(0, "continue", "--batch", "night", "--detach").stdout); !slices.Equal(ids, []string{latestID}) {
		t.Errorf("continue selects the jobs %v, expected %s", ids, latestID)
	}
	w.requireText(w.runCommand(0, "status", "--batch", "night").stdout, "queued,replaced")
	w.requireText(w.runCommand(0, "status", "--batch", "night", "--json").stdout, `"replaced_by":"`+latestID)
}

func TestLabelAndPriorityChangeNoJobID(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	submit := []string{"submit", "in/fixed.star", "--batch", "night", "--json"}
	labelled := w.parseReports(w.runCommand(0, append(submit, "--label=v2 é", "--priority=interactive")...).stdout, 1)[0]
	repeated := w.parseReports(w.runCommand(0, submit...).stdout, 1)[0]
	if repeated.JobID != labelled.JobID || repeated.Configuration.Label != "v2 é" {
		t.Errorf("job %s has the label %q, expected that of job %s", repeated.JobID, repeated.Configuration.Label, labelled.JobID)
	}
	w.requireText(w.runCommand(0, "status").stdout, "v2 é")
	reused := w.parseReports(w.runCommand(0, "submit", "in/fixed.star", "--json").stdout, 1)[0]
	if reused.ReusedFrom != labelled.JobID || reused.Configuration.Label != "" {
		t.Errorf("the job is reused from %q, with the label %q", reused.ReusedFrom, reused.Configuration.Label)
	}
	w.requireText(w.runCommand(2, append(submit, "--priority=high")...).stderr, "expected interactive or batch")
}
