package cli

import (
	"maps"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/report"
)

func TestEstimateIgnoresEarlierAndReusedJobs(t *testing.T) {
	newJob := func(batch string, status report.Status, submittedAt, finishedAt int64, cpuSeconds float64) api.Job {
		created := api.Job{Batch: batch, SubmittedAt: time.Unix(submittedAt, 0), FinishedAt: time.Unix(finishedAt, 0)}
		created.Report.Status, created.Report.Statistics.CPUSeconds = status, cpuSeconds
		return created
	}
	actual := estimateBatchEnds([]api.Job{
		newJob("night", report.Complete, 0, 50, 9), newJob("night", report.Complete, 101, 101, 0),
		newJob("night", report.Complete, 100, 150, 3), newJob("night", report.Running, 100, 0, 1),
		newJob("night", report.Queued, 100, 0, 0),
		newJob("finished", report.Complete, 0, 50, 1), newJob("waiting", report.Queued, 100, 0, 0),
	}, time.Unix(200, 0))
	if expected := map[batchKey]time.Time{{name: "night"}: time.Unix(425, 0)}; !maps.EqualFunc(actual, expected, time.Time.Equal) {
		t.Errorf("the ends are %v, expected %v", actual, expected)
	}
}
