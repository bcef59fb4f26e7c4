package web

import (
	"bytes"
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
