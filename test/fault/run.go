// Package fault runs a cluster of real processes under load, injects faults, and returns the history
// that its clients recorded. docs/testing.md describes the method.
package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/fault/load"
)

const (
	// faultTimeout ends a run whose cluster hangs. It is no measure of speed.
	faultTimeout = 5 * time.Minute
	// checkInterval is the least time between two checks of the history so far.
	checkInterval = time.Second
	// snapshotThreshold makes every coordinator take snapshots, and a wiped one receive one.
	snapshotThreshold = 16 << 10
	// blobGracePeriod makes garbage collection run during the faults.
	blobGracePeriod = 30 * time.Second
	// extraJobLimit admits the load's other jobs besides the night's.
	extraJobLimit = 8
	// longRetention outlasts any run.
	longRetention = 24 * time.Hour
)

var errViolation = errors.New("the history has a violation")

// Scenario describes a run.
type Scenario struct {
	Night *load.Night
	// Program replaces the night's crashcut on the nodes, unless it is empty.
	Program string
	// NextProgram is the crashcut that the fault "upgrade" installs on the nodes. The developers
	// then change from the night's programs to it and the stripefs beside it.
	NextProgram string
	// CoordinatorCount is 3 or 5.
	CoordinatorCount, StorageNodeCount int
	// Retention, unless 0, is the coordinators' --retention until the last fault has ended.
	Retention time.Duration
	// FaultNames is a list of results of Scenario.ListFaults. Seed determines their order and their victims.
	FaultNames                                      []string
	Seed                                            uint64
	WorkerCount, DeveloperCount, ConcurrentJobCount int
	// FullDiskPeriod is how long all coordinators' disks stay full after the first refusal.
	FullDiskPeriod time.Duration
	// WaitsForFaultyJobs lets the jobs with faulty targets end by themselves, which takes three unit
	// timeouts. Otherwise their developer stops them after the last fault.
	WaitsForFaultyJobs bool
	// HasStagedWorkloads means that the night has those of GenerateStagedWorkloads.
	HasStagedWorkloads bool
	// MeasuresDelays permits the faults that set history.Fault.GrantDelay.
	MeasuresDelays bool
	// NonfatalPromise, unless empty, is a promise whose violation does not stop the run. history.Check still reports it.
	NonfatalPromise history.Promise
	// WorkerFlags are passed to each worker.
	WorkerFlags []string
	// Directory exists, and receives the logs.
	Directory string
	Logger    *slog.Logger
}

// injector is the state of a run.
type injector struct {
	cluster  *cluster.Cluster
	load     *load.Load
	random   *rand.Rand
	scenario Scenario
	// resumeJobs continues the jobs that were suspended for the upgrade.
	resumeJobs func(context.Context)

	// The other fields belong to the current fault. The coordinators have these roles at its start, and
	// follower is the first of followers.
	record           history.Fault
	leader, follower *cluster.Node
	followers        []*cluster.Node
	// mayExit has the nodes whose exit the fault explains.
	mayExit []*cluster.Node
}

// Run returns the history of a scenario. It stops at the first violation, which history.Check then
// finds too. An error means that the harness failed.
func Run(ctx context.Context, scenario Scenario) (h history.History, err error) {
	random := rand.New(rand.NewPCG(scenario.Seed, 0))
	schedule, err := scenario.planSchedule(random)
	if err != nil {
		return h, err
	}
	directory, err := filepath.Abs(scenario.Directory)
	if err != nil {
		return h, err
	}
	activeJobLimit := scenario.ConcurrentJobCount + extraJobLimit
	nodes, err := cluster.Start(cluster.Config{
		Program:          cmp.Or(scenario.Program, scenario.Night.GetProgramPath("crashcut")),
		Directory:        directory,
		CoordinatorCount: scenario.CoordinatorCount,
		StorageNodeCount: scenario.StorageNodeCount,
		WorkerCount:      scenario.WorkerCount,
		WorkerFlags:      scenario.WorkerFlags,
		CoordinatorFlags: []string{"--maximum-active-jobs", strconv.Itoa(activeJobLimit), "--snapshot-threshold", strconv.Itoa(snapshotThreshold),
			"--blob-grace-period", blobGracePeriod.String(), "--retention", cmp.Or(scenario.Retention, longRetention).String()},
	})
	defer func() { err = errors.Join(err, nodes.Close()) }()
	if err != nil {
		return h, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	developers, err := load.Start(ctx, load.Config{
		Night: scenario.Night, Authority: nodes.Authority, Operator: nodes.Operator, DeveloperCount: scenario.DeveloperCount,
		ConcurrentJobCount: scenario.ConcurrentJobCount, ActiveJobLimit: activeJobLimit, Seed: scenario.Seed, Directory: directory,
		Retention: scenario.Retention, HasUpgrade: scenario.NextProgram != "",
	})
	if err != nil {
		return h, err
	}
	var watcher sync.WaitGroup
	watcher.Go(func() { watchHistory(ctx, developers, scenario.NonfatalPromise, abort) })
	i := &injector{cluster: nodes, load: developers, random: random, scenario: scenario}
	err = i.runSchedule(ctx, schedule)
	if cause := context.Cause(ctx); errors.Is(cause, errViolation) {
		scenario.Logger.Error("the run was stopped", "cause", cause)
		err = nil
	}
	abort(nil)
	watcher.Wait()
	developers.Close()
	i.recordExits()
	h, loadError := developers.GetHistory()
	for _, worker := range nodes.Workers {
		err = errors.Join(err, h.AddWorkerLog(worker.LogPath))
	}
	return h, errors.Join(err, loadError)
}

// watchHistory aborts a run that has a violation, since its jobs may never finish.
func watchHistory(ctx context.Context, developers *load.Load, nonfatalPromise history.Promise, abort context.CancelCauseFunc) {
	isFatal := func(violation history.Violation) bool { return violation.Promise != nonfatalPromise }
	for delay := checkInterval; load.Sleep(ctx, delay); {
		startedAt := time.Now()
		h, _ := developers.GetHistory()
		violations := history.Check(h)
		if index := slices.IndexFunc(violations, isFatal); index >= 0 {
			abort(fmt.Errorf("%w: %v", errViolation, violations[index]))
		}
		delay = checkInterval + 20*time.Since(startedAt)
	}
}

func (i *injector) runSchedule(ctx context.Context, schedule []fault) error {
	startContext, cancel := context.WithTimeout(ctx, faultTimeout)
	defer cancel()
	if err := i.recoverCluster(startContext); err != nil {
		return fmt.Errorf("start of the cluster: %w", err)
	}
	if i.scenario.NextProgram != "" {
		// This takes as long as the earlier release needs for the jobs, and no fault is in force yet.
		var err error
		if i.resumeJobs, err = i.load.SuspendJobs(ctx); err != nil {
			return fmt.Errorf("suspend jobs before the upgrade: %w", err)
		}
	}
	for _, next := range schedule {
		i.scenario.Logger.Info("injecting a fault", "name", next.name, "leader", i.leader.Name, "follower", i.follower.Name)
		i.record, i.mayExit = history.Fault{Name: next.name, Interval: history.Interval{Start: time.Now()}}, nil
		faultContext, cancel := context.WithTimeout(ctx, faultTimeout)
		err := next.inject(i, faultContext)
		if err == nil {
			err = i.recoverCluster(faultContext)
		}
		if i.record.End = time.Now(); err != nil && ctx.Err() == nil && faultContext.Err() != nil {
			i.record.Error = err.Error()
		}
		cancel()
		i.load.Append(func(h *history.History) { h.Faults = append(h.Faults, i.record) })
		if i.recordExits(); i.record.Error != "" {
			return nil
		} else if err != nil {
			return fmt.Errorf("fault %s: %w", next.name, err)
		}
	}
	i.scenario.Logger.Info("waiting for the jobs")
	i.mayExit = nil
	if !i.scenario.WaitsForFaultyJobs {
		if err := i.load.StopFaultyJobs(ctx); err != nil {
			return err
		}
	}
	return i.load.Finish()
}

func (i *injector) recordExits() {
	for _, exit := range i.cluster.TakeExits() {
		if !slices.Contains(i.mayExit, exit.Node) {
			i.load.Append(func(h *history.History) {
				h.Exits = append(h.Exits, history.Exit{Node: exit.Node.Name, Cause: exit.Cause})
			})
		}
	}
}

// recoverCluster ends the fault, and waits until the cluster can survive another one.
func (i *injector) recoverCluster(ctx context.Context) (err error) {
	if err := cmp.Or(i.cluster.Heal(), i.requireProgress(ctx), i.load.ReadAllJobs(ctx), i.waitForCopies(ctx)); err != nil {
		return err
	}
	if i.leader, err = i.cluster.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	i.followers = slices.DeleteFunc(slices.Clone(i.cluster.Coordinators), func(node *cluster.Node) bool { return node == i.leader })
	index := i.random.IntN(len(i.followers))
	i.followers = slices.Concat(i.followers[index:], i.followers[:index])
	i.follower = i.followers[0]
	return nil
}

// requireProgress waits until a new job has been uploaded, admitted, run and reported.
func (i *injector) requireProgress(ctx context.Context) error {
	if i.load.RunSmallJob(ctx); ctx.Err() != nil {
		return fmt.Errorf("a new job did not finish: %w", context.Cause(ctx))
	}
	return nil
}
