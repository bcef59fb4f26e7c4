package coordinator_test

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/report"
)

// BenchmarkTenNights runs 3,000 jobs of 100 developers on 1,000 workers, all in one process. Every count
// has 12,000 digits. With no work per unit it measures the leader's capacity; with the leader stopped
// halfway it measures the pause in progress and the repeated work.
func BenchmarkTenNights(b *testing.B) {
	b.Run("capacity", func(b *testing.B) { runTenNights(b, 0, false) })
	b.Run("failover", func(b *testing.B) { runTenNights(b, 400*time.Millisecond, true) })
}

func runTenNights(b *testing.B, unitDuration time.Duration, stopsLeader bool) {
	const developerCount, jobsPerDeveloper, workerCount, leafCount, exponent = 100, 30, 1000, 16, 39_860
	const unitCount = developerCount * jobsPerDeveloper * (1 + 4 + leafCount)
	c := newTestCluster(b, 3, nil)
	leader, trace := c.waitForLeader(), c.uploadBlob("trace")

	var mutex sync.Mutex
	var grantTimes []time.Time
	var isStopped atomic.Bool
	c.startWorkers(workerCount, func(api.Grant) {
		mutex.Lock()
		grantTimes = append(grantTimes, time.Now())
		isHalfway := len(grantTimes) >= unitCount/2
		mutex.Unlock()
		if stopsLeader && isHalfway && !isStopped.Swap(true) {
			leader.stop()
		}
		time.Sleep(unitDuration)
	})
	c.waitUntil("all workers are registered", func() bool {
		nodes, err := c.operator.ListNodes(c.ctx)
		return err == nil && len(nodes.Workers) == workerCount
	})

	startedAt, initialCPU := time.Now(), getCPUTime(b)
	b.ResetTimer()
	var group sync.WaitGroup
	finalJobs := make([][]api.Job, developerCount)
	for developerIndex := range developerCount {
		developer := c.newClient(c.issueCredential(credentials.Developer, fmt.Sprint("developer-", developerIndex)))
		submissions := make([]api.Submission, jobsPerDeveloper)
		for index := range submissions {
			submissions[index] = api.Submission{Name: fmt.Sprint(index), Spec: newSyntheticSpec(trace, leafCount, 4, exponent)}
			submissions[index].Spec.Options.Contract = fmt.Sprint(developerIndex, "-", index) // Prevents reuse.
		}
		group.Go(func() {
			err := developer.WaitForJobs(c.ctx, c.submitJobs(developer, "night", submissions), func(current api.Job) {
				if current.IsFinal() {
					finalJobs[developerIndex] = append(finalJobs[developerIndex], current)
				}
			})
			if err != nil {
				b.Error(err)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	b.ReportMetric(unitCount/time.Since(startedAt).Seconds(), "units/s")
	b.ReportMetric(float64((getCPUTime(b)-initialCPU).Microseconds())/unitCount, "cpu-µs/unit")

	mutex.Lock()
	defer mutex.Unlock()
	var longestPause time.Duration
	for index := 1; index < len(grantTimes); index++ {
		longestPause = max(longestPause, grantTimes[index].Sub(grantTimes[index-1]))
	}
	b.ReportMetric(longestPause.Seconds(), "pause-s")
	b.ReportMetric(float64(len(grantTimes)-unitCount), "repeated-units")
	// All jobs have the same result. The binary form is compared, because 12,000 decimal digits are slow.
	jobs := slices.Concat(finalJobs...)
	requireExpectedReport(b, jobs[0].Spec, jobs[0].Report)
	for _, final := range jobs {
		if final.Report.Status != report.Complete || !reflect.DeepEqual(final.Report.Summary, jobs[0].Report.Summary) {
			b.Fatalf("job %s has another result than job %s", final.Report.JobID, jobs[0].Report.JobID)
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
