package web

import (
	"errors"
	"fmt"
	"math/big"
	"net/http/httptest"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/browser"
)

// newNightSource returns a cluster of 500 workers with a finished, a cancelled and a running batch of 300 jobs each.
func newNightSource(t *testing.T) *testSource {
	s := newTestSource(t)
	count := report.NewCount(big.NewInt(5))
	limited := report.Summary{
		States:       report.States{Total: count, Unexplorable: count},
		Unexplorable: []report.Unexplorable{{Reason: "run budget", Source: "read.star:7", States: count}},
	}
	s.addJobs(1, 39, report.Complete, report.Summary{Findings: newFindings("first", "second")})
	s.addJobs(1, 29, report.Complete, limited)
	limited.Findings = newFindings("third")
	s.addJobs(1, 3, report.Complete, limited)
	s.addJobs(1, 229, report.Complete, report.Summary{})
	s.addJobs(2, 25, report.Complete, report.Summary{})
	s.addJobs(2, 275, report.Cancelled, report.Summary{})
	s.addJobs(3, 10, report.Running, report.Summary{})
	s.addJobs(3, 290, report.Queued, report.Summary{})
	for index := range 500 {
		s.nodes.Workers = append(s.nodes.Workers,
			api.Worker{Name: fmt.Sprint("worker-", index), State: api.WorkerActive, SlotCount: 1, Running: []api.UnitID{{JobID: "600"}}})
	}
	s.nodes.Workers[499] = api.Worker{Name: "worker-499", State: api.WorkerSuspended, SlotCount: 1, Fault: "the scratch directory is full"}
	s.nodes.Workers[1].Running = make([]api.UnitID, 2) // One waits for the slot.
	s.nodes.LostWorkers = []api.Worker{
		{Name: "worker-500", State: api.WorkerLost, Fault: "no heartbeat", HeartbeatAge: time.Hour, Running: []api.UnitID{{JobID: "601"}}},
		{Name: "worker-400", State: api.WorkerReturned, Fault: "it restarted"},
	}
	s.nodes.JobNames = map[string]string{"600": "job-600", "601": "job-601"}
	return s
}

func TestLivePage(t *testing.T) {
	b, source := browser.Start(t), newNightSource(t)
	server := httptest.NewServer(NewHandler(source))
	defer server.Close()
	for _, test := range []func(browser.Browser, *testSource){
		testWorkers, testJobCounts, testFilterAndReturn, testCauses, testRefreshKeepsFocus, testUnusualJobs, testOutage, testNarrowScreen,
	} {
		b.OpenPage(server.URL)
		test(b, source)
	}
}

func testWorkers(b browser.Browser, _ *testSource) {
	b.WaitForText("499 active, 1 suspended, 1 lost, 1 lost and back, 499 of 500 slots busy", "job-600", "job-601",
		"Lost 60 minutes ago: no heartbeat", "it restarted", "the scratch directory is full")
	b.ClickText("Show all 501 workers")
	b.WaitForText("worker-321")
	b.EnterText("Filter the workers", "lost")
	b.WaitUntil("document.querySelectorAll('[data-key=workers] tbody tr').length === 2")
}

func testJobCounts(b browser.Browser, _ *testSource) {
	b.WaitForText("Jan 2, 2027, 21:00 GMT+9")
	b.ClickText("day 2")
	b.WaitForText("300 jobs: 275 cancelled, 25 passed")
	b.WaitUntil("(done => Math.round(12 * done.offsetWidth / done.parentNode.offsetWidth))(document.querySelector('.progress .passed')) === 1")
	b.WaitUntil("[...document.querySelectorAll('option')].map(option => option.value).join() === ',day 1'")
	b.ClickText("job-325")
	b.WaitForText("submitted Jan 2, 2027, 21:00 GMT+9")
	b.ClickText("crashcut")
	b.ClickText("day 3")
	b.WaitForText("300 jobs: 10 running, 290 queued")
}

func testFilterAndReturn(b browser.Browser, _ *testSource) {
	b.ClickText("day 1")
	b.ClickText("32 not fully judged")
	b.WaitForText("32 of 300 jobs")
	b.ClickText("all")
	b.EnterText("Filter by name", "Unexplorable")
	b.WaitUntil(
		"[...document.querySelectorAll('#jobs tbody tr')].filter(row => row.innerText.includes('run budget (read.star:7)')).length === 32")
	for _, goBack := range []func(){func() { b.EvaluateText("history.back()") }, func() { b.ClickText("day 1") }} {
		position := b.EvaluateText("scrollTo(0, 1e6), scrollY")
		b.ClickText("job-067")
		b.WaitForText("Job 067")
		goBack()
		b.WaitForText("32 of 300 jobs")
		b.WaitUntil("scrollY > 0 && scrollY === %s && document.activeElement.textContent === 'job-067'", position)
		b.WaitUntil("document.querySelector('#jobs input').value === 'Unexplorable'")
	}
}

func testCauses(b browser.Browser, _ *testSource) {
	b.ClickText("day 1")
	b.WaitForText("first.star:1", "second.star:1", "third.star:1")
	b.ClickText("and 36 more")
	b.WaitUntil("document.querySelector('details').innerText.includes('job-038')")
	b.EvaluateText("document.querySelector('tr[data-key=second] a').click()")
	b.WaitForText("damage of second", "1 lost disk call")
	b.EnterText("Go to", "http://localhost:1/#job=000&finding=first")
	b.WaitForText("damage of first")
	b.EnterText("Go to", "#job=000&finding=third")
	b.WaitForText("This job has no finding third.")
}

func testRefreshKeepsFocus(b browser.Browser, source *testSource) {
	b.WaitForText("day 2")
	b.EvaluateText("(window.focused = [...document.links].find(link => link.text === 'day 2')).focus()")
	source.addJobs(4, 1, report.Queued, report.Summary{})
	b.WaitForText("day 4")
	b.WaitUntil("document.activeElement === window.focused && window.focused.text === 'day 2'")
	b.ClickText("day 4")
	b.EnterText("Filter by name", "queued")
	source.addJobs(4, 1, report.Complete, report.Summary{Findings: newFindings("first")})
	b.WaitForText("1 of 2 jobs")
	b.WaitUntil("document.activeElement.value === 'queued'")
	source.mutex.Lock()
	source.jobs[len(source.jobs)-1].ReplacedBy = "later"
	source.mutex.Unlock()
	source.addJobs(4, 1, report.Complete, report.Summary{})
	b.WaitForText("2 jobs (and 1 replaced): 1 queued, 1 passed")
}

func testUnusualJobs(b browser.Browser, source *testSource) {
	source.addJobs(5, 3, report.Complete, report.Summary{})
	source.mutex.Lock()
	jobs := source.jobs[len(source.jobs)-3:]
	jobs[0].Report.Name, jobs[0].ReplacedBy = "run#1\u202e", api.Removed
	jobs[1].Report.Name, jobs[1].Path = "save", "/ocean/save.star"
	jobs[2].Report.Name, jobs[2].Path = "save", "/ice/save.star"
	source.mutex.Unlock()
	b.ClickText("day 5")
	b.WaitForText("/ocean/save.star", "/ice/save.star")
	b.ClickText(`run#1\u202e`)
	b.WaitForText("removed from its batch")
	b.EnterText("Go to", "other#1")
	b.WaitForText("other#1")
}

func testOutage(b browser.Browser, source *testSource) {
	source.mutex.Lock()
	source.blobError = errors.New("dial tcp: connection refused")
	source.mutex.Unlock()
	b.EnterText("Go to", "000")
	b.WaitForText("The timeline did not load")
	func() {
		source.mutex.Lock() // Every request now waits, as it does for paused coordinators.
		defer source.mutex.Unlock()
		b.WaitForText("The cluster is not answering. This page shows the state of", "damage of first")
		b.WaitUntil("!document.body.innerText.includes('dial tcp')")
		source.blobError = nil
	}()
	b.WaitUntil("document.querySelector('canvas') && !document.getElementById('notice').textContent")
}

func testNarrowScreen(b browser.Browser, _ *testSource) {
	b.SetWidth(390)
	for _, link := range []string{"day 1", "job-000", "Whole trace"} {
		b.WaitForText(link)
		b.WaitUntil("document.documentElement.scrollWidth <= 390")
		b.ClickText(link)
	}
}
