// Command simulator runs simulated workers and developers against real coordinators. A unit only sleeps, so a few cores
// show what the scheduler and the leader do with 1,000 workers.
//
//	crashcut cluster up --workers 0 --data-directory DIR &
//	go run ./bench/simulator -authority DIR/credentials/authority.json -jobs 320 -unit 1s -slow-workers 10
//
// It prints one JSON object for each night.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/report"
)

type simulation struct {
	workload
	authority                                          *credentials.Authority
	workerCount, slowWorkerCount, defectiveWorkerCount int
	slowdown                                           float64
	developerCount, jobCount, nightCount               int
	attributes                                         api.JobAttributes
	totals                                             totals
}

// measurement describes one night.
type measurement struct {
	// LastReportSeconds is the wall time, and WorkSeconds that of perfectly spread work on healthy workers.
	LastReportSeconds float64 `json:"last_report_seconds"`
	WorkSeconds       float64 `json:"work_seconds"`
	// BusyWorkerCounts has the mean number of busy healthy workers in each second.
	BusyWorkerCounts []int64 `json:"busy_worker_counts"`
	// BusyRatio is the time for which healthy workers ran units, as a multiple of the work.
	BusyRatio           float64 `json:"busy_ratio"`
	GrantCount          int64   `json:"grant_count"`
	CommitCount         int64   `json:"commit_count"`
	LongestPauseSeconds float64 `json:"longest_pause_seconds"`
	// WrongCount counts the complete jobs with another report than the right one.
	WrongCount           int `json:"wrong_count"`
	IncompleteCount      int `json:"incomplete_count"`
	TrustedWorkerCount   int `json:"trusted_worker_count"`
	SuspendedWorkerCount int `json:"suspended_worker_count"`
}

func main() {
	var s simulation
	authorityPath := flag.String("authority", "", "`FILE` of the cluster's certificate authority")
	flag.IntVar(&s.workerCount, "workers", 1000, "number of workers, each with one slot")
	flag.IntVar(&s.slowWorkerCount, "slow-workers", 0, "number of those whose units take -slowdown times as long")
	flag.Float64Var(&s.slowdown, "slowdown", 20, "factor of a slow worker")
	flag.IntVar(&s.defectiveWorkerCount, "defective-workers", 0, "number of workers that report failed states as passed, and drop findings")
	flag.IntVar(&s.developerCount, "developers", 40, "number of developers")
	flag.IntVar(&s.jobCount, "jobs", 3000, "number of jobs of all developers in one night")
	flag.IntVar(&s.nightCount, "nights", 1, "number of nights on the same workers")
	flag.IntVar(&s.stageCount, "stages", 2, "a job has a root unit, and this many stages of -width units and their join")
	flag.IntVar(&s.width, "width", 4, "units per stage")
	flag.DurationVar(&s.meanDuration, "unit", 250*time.Millisecond, "mean duration of a unit")
	flag.BoolVar(&s.hasHeavyTail, "heavy-tail", false, "draw log-normal durations instead of uniform ones")
	flag.BoolVar(&s.hasPredictions, "predictions", true, "give each unit but the root a predicted work")
	flag.BoolVar(&s.attributes.VerifiesResults, "verify-results", false, "as in crashcut submit")
	flag.Parse()
	debug.SetGCPercent(800) // The collector would otherwise take cores from the coordinators.
	var err error
	if s.authority, err = credentials.ReadAuthority(*authorityPath); err != nil {
		log.Fatal(err)
	}
	encoder := json.NewEncoder(os.Stdout)
	if err := s.runNights(context.Background(), func(night measurement) error { return encoder.Encode(night) }); err != nil {
		log.Fatal(err)
	}
}

func (s *simulation) runNights(ctx context.Context, observe func(measurement) error) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := s.startWorkers(ctx, &workers); err != nil {
		return err
	}
	for range s.nightCount {
		night, err := s.runNight(ctx)
		if err != nil {
			return err
		}
		if err := observe(night); err != nil {
			return err
		}
	}
	return nil
}

// startWorkers returns when the leader has had a heartbeat of each. Each is a machine of its own.
func (s *simulation) startWorkers(ctx context.Context, group *sync.WaitGroup) error {
	credential, err := s.authority.Issue(credentials.Worker, "simulated")
	if err != nil {
		return err
	}
	runID := rand.Uint32()
	for _, index := range rand.Perm(s.workerCount) {
		name := fmt.Sprint("simulated-", runID, "-", index)
		w := &worker{
			client:   client.NewForWorker(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator)),
			identity: api.WorkerState{Name: name, Address: name + ".invalid:1", SlotCount: 1, Incarnation: rand.Uint64(), CanBeWithheld: true},
			workload: s.workload, totals: &s.totals, slowdown: 1, isDefective: index >= s.workerCount-s.defectiveWorkerCount,
			slot: make(chan struct{}, 1), slotFreed: make(chan struct{}, 1), running: map[api.UnitID]context.CancelFunc{}, freeSlotCount: 1,
		}
		if index < s.slowWorkerCount {
			w.slowdown = s.slowdown
		}
		if _, err := w.client.SendHeartbeat(ctx, w.identity); err != nil {
			return err
		}
		group.Go(func() {
			defer w.client.Close()
			w.sendHeartbeats(ctx)
		})
		group.Go(func() { w.leaseUnits(ctx) })
	}
	return nil
}

// connectDevelopers returns a connected client and the submissions of each developer, who has a build of their own.
func (s *simulation) connectDevelopers(ctx context.Context, batch string) (clients []*client.Client, submissions [][]api.Submission, _ error) {
	for developerIndex := range s.developerCount {
		credential, err := s.authority.Issue(credentials.Developer, fmt.Sprint("developer-", developerIndex))
		if err != nil {
			return nil, nil, err
		}
		blobs := blobstore.NewClient(credential)
		blob, err := blobs.UploadBytes(ctx, fmt.Append(nil, batch, developerIndex))
		blobs.Close()
		if err != nil {
			return nil, nil, err
		}
		developer := client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator))
		developer.JobAttributes = s.attributes
		context.AfterFunc(ctx, developer.Close)
		if _, err := developer.ListPeers(ctx); err != nil {
			return nil, nil, err
		}
		var own []api.Submission
		for jobIndex := developerIndex; jobIndex < s.jobCount; jobIndex += s.developerCount {
			own = append(own, api.Submission{Name: fmt.Sprint(jobIndex), Spec: newSpec(blob, jobIndex)})
		}
		clients = append(clients, developer)
		submissions = append(submissions, own)
	}
	return clients, submissions, nil
}

// runBatch returns the final state of each job.
func runBatch(ctx context.Context, developer *client.Client, batch string, submissions []api.Submission) (jobs []api.Job, _ error) {
	results, err := developer.Submit(ctx, batch, submissions)
	if err != nil {
		return nil, err
	}
	var jobIDs []string
	for _, result := range results {
		if result.Error != nil {
			return nil, result.Error
		}
		jobIDs = append(jobIDs, result.JobID)
	}
	err = developer.WaitForJobs(ctx, jobIDs, func(current api.Job) {
		if current.IsFinal() {
			jobs = append(jobs, current)
		}
	})
	return jobs, err
}

// sampleBusyWorkers returns measurement.BusyWorkerCounts, and the error that it receives from finished.
func (s *simulation) sampleBusyWorkers(finished <-chan error) (counts []int64, _ error) {
	var previous int64
	for ticks := time.Tick(time.Second); ; {
		select {
		case err := <-finished:
			return counts, err
		case <-ticks:
			current := s.totals.busyNanoseconds.Load()
			counts = append(counts, (current-previous)/int64(time.Second))
			previous = current
		}
	}
}

func (s *simulation) runNight(ctx context.Context) (night measurement, _ error) {
	batch := fmt.Sprint("night-", rand.Uint32())
	developers, submissions, err := s.connectDevelopers(ctx, batch)
	if err != nil {
		return night, err
	}
	s.totals.reset()
	startedAt := time.Now()
	jobs := make([][]api.Job, len(developers))
	var group errgroup.Group
	for index, developer := range developers {
		group.Go(func() (err error) {
			jobs[index], err = runBatch(ctx, developer, batch, submissions[index])
			return err
		})
	}
	finished := make(chan error)
	go func() { finished <- group.Wait() }()
	if night.BusyWorkerCounts, err = s.sampleBusyWorkers(finished); err != nil {
		return night, err
	}
	night.LastReportSeconds = time.Since(startedAt).Seconds()
	night.GrantCount = s.totals.grantCount.Load()
	night.CommitCount = s.totals.commitCount.Load()
	night.LongestPauseSeconds = time.Duration(s.totals.longestPause.Load()).Seconds()
	busyTime := time.Duration(s.totals.busyNanoseconds.Load())
	nodes, err := developers[0].ListNodes(ctx)
	for _, view := range nodes.Workers {
		if view.State == api.WorkerSuspended {
			night.SuspendedWorkerCount++
		} else if view.IsTrusted {
			night.TrustedWorkerCount++
		}
	}
	var totalWork time.Duration
	for _, final := range slices.Concat(jobs...) {
		expected, work := s.evaluateJob(final.Spec)
		totalWork += work
		if final.Report.Status != report.Complete {
			night.IncompleteCount++
		} else if describeSummary(final.Report.Summary) != expected {
			night.WrongCount++
		}
	}
	night.WorkSeconds = totalWork.Seconds() / float64(s.workerCount)
	night.BusyRatio = busyTime.Seconds() / totalWork.Seconds()
	return night, err
}
