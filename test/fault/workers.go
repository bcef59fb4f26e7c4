package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/fault/load"
)

const workerDeathCount = 4

// killNodes records the deaths of the workers among nodes.
func (i *injector) killNodes(nodes ...*cluster.Node) {
	diedAt := time.Now()
	cluster.Kill(nodes...)
	for _, node := range nodes {
		if slices.Contains(i.cluster.Workers, node) {
			i.record.WorkerDeaths = append(i.record.WorkerDeaths, history.Death{Worker: node.Name, Time: diedAt})
		}
	}
}

// selectBusyWorker returns a worker that runs a unit of a job whose target is not faulty.
func (i *injector) selectBusyWorker(ctx context.Context) (selected *cluster.Node, unit api.UnitID, err error) {
	choice := i.random.Int()
	err = i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		h, _ := i.load.GetHistory()
		busy := slices.DeleteFunc(nodes.Workers, func(w api.Worker) bool {
			return len(w.Running) == 0 || h.HasFaultyTarget(w.Running[len(w.Running)-1].JobID)
		})
		if len(busy) == 0 {
			return errors.New("no worker runs a unit")
		}
		worker := busy[choice%len(busy)]
		selected = i.cluster.Workers[slices.IndexFunc(i.cluster.Workers, func(node *cluster.Node) bool { return node.Name == worker.Name })]
		unit = worker.Running[len(worker.Running)-1]
		return nil
	})
	return selected, unit, err
}

// killWorkers restarts each victim but the last at once.
func (i *injector) killWorkers(ctx context.Context) error {
	for range workerDeathCount {
		if err := i.cluster.Heal(); err != nil {
			return err
		}
		load.Sleep(ctx, observationPeriod/2)
		worker, _, err := i.selectBusyWorker(ctx)
		if err != nil {
			return err
		}
		i.killNodes(worker)
	}
	return i.requireProgress(ctx)
}

// delayResult disturbs a busy worker until another has committed its unit, so that its result comes late.
func (i *injector) delayResult(ctx context.Context, disturb func(*cluster.Node) error) error {
	worker, unit, err := i.selectBusyWorker(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(disturb(worker), cluster.WaitUntil(ctx, func() error {
		var logs history.History
		for _, node := range i.cluster.Workers {
			if err := logs.AddWorkerLog(node.LogPath); err != nil {
				return err
			}
		}
		if _, isCommitted := logs.GetCommitTimes()[unit.String()]; isCommitted || i.load.IsFinal(unit.JobID) {
			return nil
		}
		return errors.New("no other worker has committed unit " + unit.String())
	}))
}

func (i *injector) pauseWorker(ctx context.Context) error {
	return i.delayResult(ctx, (*cluster.Node).Pause)
}

func (i *injector) isolateWorker(ctx context.Context) error {
	return i.delayResult(ctx, func(worker *cluster.Node) error {
		i.cluster.SetFilter(isolateNodes(worker))
		return nil
	})
}

// fillWorkerDisk restarts a worker, which empties its cache, with no space for blobs.
func (i *injector) fillWorkerDisk(ctx context.Context) error {
	worker := i.cluster.Workers[i.random.IntN(len(i.cluster.Workers))]
	i.killNodes(worker)
	return cmp.Or(worker.Disk.Wipe(), worker.Disk.Fill(), worker.Start(), i.holdFault(ctx), i.holdFault(ctx))
}

// fillWorkerScratch fills the scratch directory of a running worker, which must be listed with that cause.
func (i *injector) fillWorkerScratch(ctx context.Context) error {
	worker := i.cluster.Workers[i.random.IntN(len(i.cluster.Workers))]
	i.killNodes(worker)
	worker.HasScratchOnDisk = true
	err := cmp.Or(worker.Start(), i.holdFault(ctx), i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		if slices.ContainsFunc(nodes.Workers, func(w api.Worker) bool {
			return w.Name == worker.Name && w.State == api.WorkerSuspended && strings.Contains(w.Fault, job.ErrScratchFull.Error())
		}) {
			return nil
		}
		return cmp.Or(worker.Disk.Fill(), fmt.Errorf("%s is not suspended", worker.Name))
	}), i.holdFault(ctx))
	i.killNodes(worker)
	worker.HasScratchOnDisk = false
	return err
}

// restartAllWorkers returns every worker at its old address, with an empty cache.
func (i *injector) restartAllWorkers(ctx context.Context) error {
	restartedAt := time.Now()
	err := cmp.Or(i.restartWorkers(), i.requireProgress(ctx))
	i.scenario.Logger.Info("a small job has finished after the restart", "seconds", time.Since(restartedAt).Seconds())
	return err
}
