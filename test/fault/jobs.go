package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/fault/load"
)

// floodWorkerCount is small, because the checker cannot order the grants that are in flight together.
const floodWorkerCount = 2

// refuseBatch has no workers during the first "crashcut submit" of a batch, so that only a part of it is
// admitted. The leader dies during the repetition.
func (i *injector) refuseBatch(ctx context.Context) error {
	i.killNodes(i.cluster.Workers...)
	killed := make(chan struct{})
	err := i.load.SubmitBatch(ctx, func() error {
		if err := i.cluster.Heal(); err != nil {
			return err
		}
		time.AfterFunc(time.Duration(i.random.Int64N(int64(300*time.Millisecond))), func() {
			cluster.Kill(i.leader)
			close(killed)
		})
		return nil
	})
	if err == nil {
		<-killed
	}
	return err
}

// floodQueue queues one developer's costly jobs before another's small one while no worker runs, and kills the
// leader. Its successor must share the first grants among the developers.
func (i *injector) floodQueue(ctx context.Context) error {
	for ctx.Err() == nil {
		i.killNodes(i.cluster.Workers...)
		if waitForProbe := i.load.SubmitFlood(ctx); waitForProbe != nil {
			cluster.Kill(i.leader)
			for _, worker := range i.cluster.Workers[:floodWorkerCount] {
				if err := worker.Start(); err != nil {
					return err
				}
			}
			waitForProbe()
			return nil
		}
		// The jobs of an earlier flood must leave the queue first.
		if err := cmp.Or(i.cluster.Heal(), i.holdFault(ctx)); err != nil {
			return err
		}
	}
	return fmt.Errorf("the flood was not admitted: %w", context.Cause(ctx))
}

// endRetention waits until all jobs of some target have expired, and then until no node has that target. It
// restarts the coordinators with a long retention, so that the last job of each workload can be examined.
func (i *injector) endRetention(ctx context.Context) error {
	var expired api.Job
	err := cmp.Or(cluster.WaitUntil(ctx, func() error {
		h, _ := i.load.GetHistory()
		retained := i.load.ListBlobs()
		index := slices.IndexFunc(h.States, func(state api.Job) bool { return !slices.Contains(retained, state.Spec.Target) })
		if index < 0 {
			return errors.New("every target has a job that has not expired")
		}
		expired = h.States[index]
		return nil
	}), cluster.WaitUntil(ctx, func() error {
		for _, node := range i.cluster.ListBlobNodes() {
			if _, err := os.Stat(i.getCopyPath(node, expired.Spec.Target)); err == nil {
				return fmt.Errorf("%s still has the target of the expired job %s", node.Name, expired.Report.Name)
			}
		}
		return nil
	}))
	cluster.Kill(i.cluster.Coordinators...)
	i.cluster.AddCoordinatorFlag("--retention=" + longRetention.String())
	i.load.RepeatNight()
	return err
}

// upgradeNodes kills all nodes in the middle of the night, and starts them as Scenario.NextProgram. Cancelled
// jobs add pending units of every stage to those of the running jobs.
func (i *injector) upgradeNodes(ctx context.Context) error {
	if err := cmp.Or(i.replacePrograms(ctx), i.load.UpgradePrograms(filepath.Dir(i.scenario.NextProgram))); err != nil {
		return err
	}
	i.resumeJobs(ctx)
	load.Sleep(ctx, observationPeriod)
	return nil
}

func (i *injector) replacePrograms(ctx context.Context) error {
	err := i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		if !slices.ContainsFunc(nodes.Workers, func(w api.Worker) bool { return len(w.Running) > 0 && w.Running[0].Path != "" }) {
			return fmt.Errorf("none of %d workers runs a unit of a split job", len(nodes.Workers))
		}
		return nil
	})
	i.killNodes(i.cluster.ListMembers()...)
	// watchHistory needs this time before the fault ends and its record is appended.
	i.load.Append(func(h *history.History) { h.UpgradedAt = i.record.WorkerDeaths[0].Time })
	i.cluster.SetProgram(i.scenario.NextProgram, i.cluster.ListMembers()...)
	return cmp.Or(err, i.cluster.Heal())
}
