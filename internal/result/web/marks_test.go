package web

import (
	"bytes"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/test/browser"
)

func TestReportFileAgreesWithTheText(t *testing.T) {
	b, source, findings := browser.Start(t), newTestSource(t), newFindings("first", "second")
	findings[0].CauseID, findings[1].CauseID, findings[1].CrashedServers = "site", "site", []string{"s0"}
	findings[1].Crash = &report.Crash{Cut: []int32{1}, Restart: &report.Restart{Scenario: "restart", Crash: findings[0].Crash}}
	source.addJobs(1, 1, report.Complete, report.Summary{Findings: findings})
	source.addJobs(1, 1, report.Cancelled, report.Summary{Findings: findings})
	source.addJobs(1, 1, report.Running, report.Summary{})
	batch, baseline := render.Batch{Reports: listCurrentReports(source.jobs)}, listCurrentReports(source.jobs[:2])
	baseline[1].Status, baseline[1].Findings = report.Complete, findings[:1]
	batch.Causes = triage.CompareBatches(baseline, batch.Reports)
	var page bytes.Buffer
	if err := WriteFile(t.Context(), &page, "", batch, source.jobs, source); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "report.html")
	if err := os.WriteFile(path, page.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	b.OpenPage("file://" + path)
	b.WaitForText("3 jobs: 2 failed, 1 running", "2 not fully judged", "1 cause")
	b.WaitUntil("(text => text.includes('job-001') && !text.includes('job-000'))(document.querySelector('.badge.new').closest('tr').innerText)")
	b.EvaluateText("location.hash = 'job=0&finding=second'")
	b.WaitUntil("document.querySelector('.finding .badge.known') && !document.querySelector('.badge.new')")
	b.WaitForText("a process kill, and in the second crash power loss on s0", "No operation is lost in this crash")
}

func TestLiveComparisonWithAnotherDevelopersBatch(t *testing.T) {
	b, source, findings := browser.Start(t), newTestSource(t), newFindings("old", "complex", "simple")
	findings[1].CauseID, findings[2].CauseID, findings[1].Crash.Restart = "site", "site", &report.Restart{}
	source.addJobs(1, 1, report.Complete, report.Summary{Findings: findings[:1]})
	for index := range findings {
		source.addJobs(2, 1, report.Complete, report.Summary{Findings: findings[index : index+1]})
	}
	source.addJobs(2, 1, report.Complete, report.Summary{Coverage: report.Coverage{{Kind: report.SkippedScenarios}}})
	source.jobs[0].Developer, source.jobs[0].Report.Name, source.jobs[0].Report.Configuration.Label = "ci", "job-001", "v1"
	server := httptest.NewServer(NewHandler(source))
	defer server.Close()
	b.OpenPage(server.URL)
	b.WaitForText("3 failed, 1 not fully judged")
	b.ClickText("day 2")
	b.WaitForText("2 causes")
	b.EvaluateText("(list => (list.value = 'day 1 of ci', list.dispatchEvent(new Event('input'))))(document.querySelector('select'))")
	b.WaitForText("Compared with day 1 of ci (build v1)")
	b.EnterText("Filter by name", "site")
	b.WaitUntil("document.querySelectorAll('#jobs tbody tr').length === 2 && document.querySelectorAll('#jobs .badge.new').length === 2")
	b.EvaluateText("document.querySelector('tr[data-key=simplenew] a').click()")
	b.WaitForText("damage of simple", "day 1 of ci (build v1)")
	b.WaitUntil("document.querySelector('.finding .badge.new') && document.querySelector('h1 .badge.new')")
	b.EnterText("Go to", "job-001")
	b.WaitForText("2 jobs named job-001")
}
