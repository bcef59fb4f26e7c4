package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/result/report"
)

// benchmark is a connection to the cluster under test.
type benchmark struct {
	options
	output           io.Writer
	buildPaths       []string
	scratchDirectory string
	// resultDigests maps the name of an input to the hash of its states and findings.
	resultDigests                   map[string]digest.Hash
	authority                       *credentials.Authority
	operator                        *client.Client
	coordinatorClient, workerClient *http.Client
}

func openBenchmark(shared options, output io.Writer) (*benchmark, error) {
	buildPaths, _ := filepath.Glob(filepath.Join(shared.buildDirectory, "*"))
	if min(len(buildPaths), shared.developerCount) < 1 {
		return nil, errors.New("--builds must name a directory with a build, and --developers must be positive")
	}
	credential, err := credentials.ReadFile(shared.configPath)
	if err != nil {
		return nil, err
	}
	b := &benchmark{
		options:           shared,
		output:            output,
		buildPaths:        buildPaths,
		resultDigests:     map[string]digest.Hash{},
		operator:          client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator)),
		coordinatorClient: credential.NewHTTPClient(credentials.Coordinator),
		workerClient:      credential.NewHTTPClient(credentials.Worker),
	}
	if b.authority, err = credentials.ReadAuthority(shared.authorityPath); err != nil {
		return nil, err
	}
	for _, path := range shared.referencePaths {
		references, err := report.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for _, reference := range references {
			b.resultDigests[reference.Name] = hashResult(reference)
		}
	}
	b.scratchDirectory, err = os.MkdirTemp("", "crashcut-bench-")
	return b, err
}

// listWorkers returns the live workers that are not drained.
func (b *benchmark) listWorkers(ctx context.Context) ([]api.Worker, error) {
	nodes, err := b.operator.ListNodes(ctx)
	return slices.DeleteFunc(nodes.Workers, func(worker api.Worker) bool { return worker.IsDraining }), err
}

// scrapeWorkers also samples the drained workers, which serve blobs and table shards.
func (b *benchmark) scrapeWorkers(ctx context.Context) (map[string]sample, error) {
	peers, err := b.operator.ListPeers(ctx)
	return scrapeNodes(ctx, b.workerClient, peers.Workers), err
}

// measurement is the record of one batch.
type measurement struct {
	jobs                        []finishedJob
	startedAt                   time.Time
	wallSeconds                 float64
	workerCount, slotCount      int
	developerCount              int
	clientCPUSeconds            float64
	coordinatorTimeline         []map[string]sample
	workersBefore, workersAfter map[string]sample
}

// runBatch submits b.copyCount copies of the traces and waits for all reports. If alongside is not nil, it
// runs concurrently, with a context that ends with the batch.
func (b *benchmark) runBatch(ctx context.Context, traces []inputFile, alongside func(context.Context) error) (*measurement, error) {
	plan, err := planBatch(traces, b.developerCount, b.copyCount)
	if err != nil {
		return nil, err
	}
	workers, err := b.listWorkers(ctx)
	if err != nil {
		return nil, err
	}
	m := &measurement{workerCount: len(workers), developerCount: len(plan)}
	for _, worker := range workers {
		m.slotCount += worker.SlotCount
	}
	submissions := make([]*submission, len(plan))
	var preparations errgroup.Group
	preparations.SetLimit(runtime.GOMAXPROCS(0))
	for index, jobs := range plan {
		preparations.Go(func() error {
			owner, err := b.createDeveloper(index)
			if err == nil {
				submissions[index], err = b.prepareSubmission(owner, jobs)
			}
			return err
		})
	}
	if err := preparations.Wait(); err != nil {
		return nil, err
	}
	if m.workersBefore, err = b.scrapeWorkers(ctx); err != nil {
		return nil, err
	}
	stopSampling := startSampling(ctx, b.coordinatorClient, b.authority.Coordinators)
	err = b.runPlan(ctx, m, submissions, workers, alongside)
	if m.coordinatorTimeline = stopSampling(); err != nil {
		return nil, err
	}
	m.workersAfter, err = b.scrapeWorkers(ctx)
	return m, errors.Join(err, b.setLeaderTimes(ctx, m.jobs))
}

func (b *benchmark) setLeaderTimes(ctx context.Context, jobs []finishedJob) error {
	query := api.JobQuery{OmitFindings: true}
	for _, finished := range jobs {
		query.JobIDs = append(query.JobIDs, finished.report.JobID)
	}
	list, err := b.operator.GetJobs(ctx, query)
	for index := range min(len(jobs), len(list.Jobs)) {
		jobs[index].submittedAt = list.Jobs[index].SubmittedAt
		jobs[index].committedAt = list.Jobs[index].FinishedAt
	}
	return err
}

// runPlan is the timed part of runBatch.
func (b *benchmark) runPlan(
	ctx context.Context,
	m *measurement,
	submissions []*submission,
	workers []api.Worker,
	alongside func(context.Context) error,
) error {
	background, ctx := errgroup.WithContext(ctx)
	running, endRun := context.WithCancel(ctx)
	defer endRun()
	if b.faultCommand != "" && len(workers) > 0 {
		background.Go(func() error { return b.killWorkers(running, workers) })
	}
	if alongside != nil {
		background.Go(func() error { return alongside(running) })
	}
	results := make([][]finishedJob, len(submissions))
	m.startedAt = time.Now()
	background.Go(func() error {
		defer endRun()
		submitters, ctx := errgroup.WithContext(ctx)
		for index, prepared := range submissions {
			submitters.Go(func() (err error) {
				results[index], err = prepared.runJobs(ctx)
				return err
			})
		}
		err := submitters.Wait()
		m.wallSeconds, m.jobs = time.Since(m.startedAt).Seconds(), slices.Concat(results...)
		for _, finished := range submissions {
			m.clientCPUSeconds += finished.cpuSeconds
		}
		return err
	})
	return background.Wait()
}

// killWorkers runs the fault command for 1% of the workers per minute, and at least once, until ctx ends.
func (b *benchmark) killWorkers(ctx context.Context, workers []api.Worker) error {
	const firstFaultDelay = 3 * time.Second
	for delay := firstFaultDelay; ; delay = 100 * time.Minute / time.Duration(len(workers)) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
		victim := workers[mathrand.IntN(len(workers))]
		if output, err := exec.Command("/bin/sh", "-c", b.faultCommand, "sh", victim.Name, victim.Address).CombinedOutput(); err != nil {
			return fmt.Errorf("--fault-command for %s: %w: %s", victim.Name, err, output)
		}
	}
}
