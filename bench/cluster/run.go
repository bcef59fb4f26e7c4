package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/client"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/job"
)

// benchmark is a connection to the cluster under test.
type benchmark struct {
	options
	output                          io.Writer
	target                          []byte
	authority                       *credentials.Authority
	operator                        *client.Client
	coordinatorClient, workerClient *http.Client
}

func openBenchmark(shared options, output io.Writer) (*benchmark, error) {
	if min(shared.buildCount, shared.developerCount) < 1 {
		return nil, errors.New("--builds and --developers must be positive")
	}
	credential, err := credentials.ReadFile(shared.configPath)
	if err != nil {
		return nil, err
	}
	b := &benchmark{
		options:           shared,
		output:            output,
		operator:          client.New(credential.Coordinators, credential.NewClientTLS(credentials.Coordinator)),
		coordinatorClient: credential.NewHTTPClient(credentials.Coordinator),
		workerClient:      credential.NewHTTPClient(credentials.Worker),
	}
	if b.authority, err = credentials.ReadAuthority(shared.authorityPath); err != nil {
		return nil, err
	}
	b.target, err = os.ReadFile(shared.targetPath)
	return b, err
}

func (b *benchmark) getJobOptions() job.Options {
	return job.Options{Engine: b.engine, StateBudget: b.stateBudget, TallyBudget: b.tallyBudget}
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
	developerCount, uploadBytes int
	coordinatorTimeline         []map[string]sample
	workersBefore, workersAfter map[string]sample
}

// runBatch submits copyCount copies of the traces and waits for all reports. If alongside is not nil, it
// runs concurrently, with a context that ends with the batch.
func (b *benchmark) runBatch(
	ctx context.Context, traces []traceFile, copyCount int, jobOptions job.Options, alongside func(context.Context) error,
) (*measurement, error) {
	plan, err := planBatch(traces, createBuilds(b.target, b.buildCount), b.developerCount, copyCount, jobOptions)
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
	developers, runName := make([]*developer, len(plan)), rand.Text()[:6]
	for index, jobs := range plan {
		if developers[index], err = newDeveloper(ctx, b.authority, fmt.Sprintf("bench-%s-%d", runName, index)); err != nil {
			return nil, err
		}
		defer developers[index].Close()
		for _, planned := range jobs {
			m.uploadBytes += len(planned.content)
		}
	}
	if m.workersBefore, err = b.scrapeWorkers(ctx); err != nil {
		return nil, err
	}
	stopSampling := startSampling(ctx, b.coordinatorClient, b.authority.Coordinators)
	err = b.runPlan(ctx, m, developers, plan, workers, alongside)
	if m.coordinatorTimeline = stopSampling(); err != nil {
		return nil, err
	}
	m.workersAfter, err = b.scrapeWorkers(ctx)
	return m, err
}

// runPlan is the timed part of runBatch.
func (b *benchmark) runPlan(
	ctx context.Context,
	m *measurement,
	developers []*developer,
	plan [][]plannedJob,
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
	results := make([][]finishedJob, len(plan))
	m.startedAt = time.Now()
	background.Go(func() error {
		defer endRun()
		submitters, ctx := errgroup.WithContext(ctx)
		for index, jobs := range plan {
			submitters.Go(func() (err error) {
				results[index], err = developers[index].runJobs(ctx, jobs)
				return err
			})
		}
		err := submitters.Wait()
		m.wallSeconds, m.jobs = time.Since(m.startedAt).Seconds(), slices.Concat(results...)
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
