package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/load"
)

const (
	// crashRoundCount is below the 20 losses that end a unit's job.
	crashRoundCount = 6
	// minimumBulkBytes is the size from which an upload has its own connection.
	minimumBulkBytes = 1 << 20
	// minimumLargeTraceBytes is the size from which units wait for a worker that has their trace.
	minimumLargeTraceBytes = 24 << 20
)

// stagedFaults need the workloads of GenerateStagedWorkloads.
var stagedFaults = []fault{
	{"crash-repeatedly", (*injector).crashRepeatedly},
	{"pause-copy-sender", (*injector).pauseCopySender},
	{"wipe-copy-receiver", (*injector).wipeCopyReceiver},
	{"kill-relay", (*injector).killRelay},
	{"pause-relay", (*injector).pauseRelay},
	{"kill-trace-holder", (*injector).killTraceHolder},
	{"pause-trace-holder", (*injector).pauseTraceHolder},
}

// GenerateStagedWorkloads returns workloads with divided recordings and explorations, rank groups of restarts, early fix
// trials and tally units, and one whose trace exceeds minimumLargeTraceBytes.
func GenerateStagedWorkloads() (workloads []night.Workload, err error) {
	parametersByPattern := map[string]night.Parameters{
		"json_slots":       {Bug: "no_sync", Ranks: 2, Steps: 2, Writes: 19, TransferSize: 158696, StripeCount: 10, StripeSize: 65536},
		"download_resume":  {Bug: "no_truncate", Ranks: 2, Steps: 9, Writes: 8, TransferSize: 21749, StripeCount: 2, StripeSize: 65536},
		"zarr_overwrite":   {Bug: "truncate_in_place", Ranks: 64, Steps: 2, Writes: 5, TransferSize: 208896, StripeCount: 10, StripeSize: 4 << 20},
		"redo_replay":      {Bug: "unsynced_replay", Ranks: 16, Steps: 3, Writes: 2, TransferSize: 225280, StripeCount: 10, StripeSize: 1 << 20},
		"rollback_journal": {Bug: "unsynced_journal", Ranks: 12, Steps: 2, Writes: 1, TransferSize: 352256, StripeCount: 10, StripeSize: 65536},
		"lightning":        {Bug: "no_sync", Ranks: 16, Steps: 2, Writes: 5, TransferSize: 208896, StripeCount: 4, StripeSize: 4 << 20},
	}
	patterns, err := night.ListPatterns()
	for _, pattern := range patterns {
		if parameters, exists := parametersByPattern[pattern.Name]; exists {
			parameters.Label = "staged"
			workloads = append(workloads, night.Workload{Name: "staged-" + pattern.Name, Pattern: pattern.Name, Expected: night.Broken,
				Parameters: parameters, Script: pattern.Render(parameters)})
			if pattern.Name == "lightning" || pattern.Name == "json_slots" {
				night.UseRealData(workloads[len(workloads)-1:])
			}
		}
	}
	return workloads, err
}

// crashRepeatedly kills all workers at random moments: alone, with the leader, and with all coordinators, in turn.
func (i *injector) crashRepeatedly(ctx context.Context) error {
	for round := range crashRoundCount {
		i.killNodes(slices.Concat(i.cluster.Workers, [][]*cluster.Node{nil, {i.leader}, i.cluster.Coordinators}[round%3])...)
		err := cmp.Or(i.cluster.Heal(), i.requireProgress(ctx))
		if err == nil {
			i.leader, err = i.cluster.WaitUntilHealthy(ctx)
		}
		if err != nil {
			return err
		}
		load.Sleep(ctx, time.Duration(i.random.Int64N(int64(observationPeriod))))
	}
	return nil
}

// waitForFile returns one of nodes that has a new file of minimumBytes, which it is still receiving if isIncoming is set.
// Jobs with new large traces run meanwhile.
func (i *injector) waitForFile(ctx context.Context, nodes []*cluster.Node, isIncoming bool, minimumBytes int64) (*cluster.Node, error) {
	defer i.load.StartLargeJobs()()
	for load.Sleep(ctx, 5*time.Millisecond) {
		for _, node := range nodes {
			isFound := false
			_ = filepath.Walk(node.Disk.Path, func(path string, info fs.FileInfo, err error) error { // The node removes files meanwhile.
				isFound = isFound || err == nil && info.Size() >= minimumBytes && info.ModTime().After(i.record.Start) &&
					strings.Contains(path, "incoming") == isIncoming
				return nil
			})
			if isFound {
				return node, nil
			}
		}
	}
	return nil, fmt.Errorf("none of %d nodes has a file of %d bytes: %w", len(nodes), minimumBytes, context.Cause(ctx))
}

// requireLargeJob waits until a job with a new large trace has been uploaded, run and reported.
func (i *injector) requireLargeJob(ctx context.Context) error {
	startedAt := time.Now()
	if i.load.RunLargeJob(ctx); ctx.Err() != nil {
		return fmt.Errorf("a job with a large trace did not finish: %w", context.Cause(ctx))
	}
	i.scenario.Logger.Info("a job with a large trace has finished", "seconds", time.Since(startedAt).Seconds())
	return nil
}

// pauseCopySender pauses the receiver of an upload when another node receives a copy.
func (i *injector) pauseCopySender(ctx context.Context) error {
	nodes := i.cluster.ListBlobNodes()
	sender, senderError := i.waitForFile(ctx, nodes, true, minimumBulkBytes)
	_, err := i.waitForFile(ctx, slices.DeleteFunc(nodes, func(node *cluster.Node) bool { return node == sender }), true, minimumBulkBytes)
	if err := errors.Join(senderError, err); err != nil {
		return err
	}
	return cmp.Or(sender.Pause(), i.requireLargeJob(ctx))
}

// wipeCopyReceiver destroys a node during a transfer, with the traces that are the bases of later deltas.
func (i *injector) wipeCopyReceiver(ctx context.Context) error {
	receiver, err := i.waitForFile(ctx, i.cluster.ListBlobNodes(), true, minimumBulkBytes)
	if err != nil {
		return err
	}
	cluster.Kill(receiver)
	return cmp.Or(receiver.Disk.Wipe(), i.requireLargeJob(ctx), receiver.Start(), i.requireLargeJob(ctx))
}

// disturbWorker requires progress while a worker is dead or paused that has a large trace, or is downloading one.
func (i *injector) disturbWorker(ctx context.Context, isDownloading, isKilled bool) error {
	worker, err := i.waitForFile(ctx, i.cluster.Workers, isDownloading, minimumLargeTraceBytes)
	switch {
	case err != nil:
		return err
	case isKilled:
		i.killNodes(worker)
	default:
		err = worker.Pause()
	}
	return cmp.Or(err, i.requireLargeJob(ctx))
}

func (i *injector) killRelay(ctx context.Context) error { return i.disturbWorker(ctx, true, true) }

func (i *injector) pauseRelay(ctx context.Context) error { return i.disturbWorker(ctx, true, false) }

func (i *injector) killTraceHolder(ctx context.Context) error {
	return i.disturbWorker(ctx, false, true)
}

func (i *injector) pauseTraceHolder(ctx context.Context) error {
	return i.disturbWorker(ctx, false, false)
}
