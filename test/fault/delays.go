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
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/history"
)

// delayFaults set history.Fault.GrantDelay. They need more workers than the load has developers.
var delayFaults = []fault{
	{"occupy-slots", (*injector).occupySlots},
	{"silence-worker", (*injector).silenceWorker},
}

// occupySlots measures how long a new developer waits for a slot while the hanging units of another hold all.
func (i *injector) occupySlots(ctx context.Context) error {
	jobIDs, stopJobs, err := i.load.SubmitHangingJobs(ctx, len(i.cluster.Workers))
	if err == nil {
		_, err = i.waitForWorkers(ctx, jobIDs)
	}
	if err != nil {
		return err
	}
	probeIDs, stopProbe, err := i.load.SubmitHangingJobs(ctx, 1)
	if err != nil {
		return err
	}
	return cmp.Or(i.measureGrantDelay(ctx, probeIDs[0], nil), stopProbe(), stopJobs())
}

// silenceWorker measures how long the hanging unit of a paused worker waits for another worker.
func (i *injector) silenceWorker(ctx context.Context) error {
	jobIDs, stopJobs, err := i.load.SubmitHangingJobs(ctx, 1)
	if err != nil {
		return err
	}
	workers, err := i.waitForWorkers(ctx, jobIDs)
	if err != nil {
		return err
	}
	return cmp.Or(workers[0].Pause(), i.measureGrantDelay(ctx, jobIDs[0], workers[0]), stopJobs())
}

// waitForWorkers returns the workers that run the jobs, once there is one for each job.
func (i *injector) waitForWorkers(ctx context.Context, jobIDs []string) (workers []*cluster.Node, err error) {
	err = i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		workers = slices.DeleteFunc(slices.Clone(i.cluster.Workers), func(node *cluster.Node) bool {
			return !slices.ContainsFunc(nodes.Workers, func(w api.Worker) bool {
				return w.Name == node.Name && len(w.Running) > 0 && slices.Contains(jobIDs, w.Running[0].JobID)
			})
		})
		if len(workers) != len(jobIDs) {
			return fmt.Errorf("%d workers run the jobs, expected %d", len(workers), len(jobIDs))
		}
		return nil
	})
	return workers, err
}

// measureGrantDelay records the time until a worker other than excluded receives a unit of the job.
func (i *injector) measureGrantDelay(ctx context.Context, jobID string, excluded *cluster.Node) error {
	startedAt := time.Now()
	return cluster.WaitUntil(ctx, func() (err error) {
		var logs history.History
		for _, node := range i.cluster.Workers {
			if node != excluded {
				err = errors.Join(err, logs.AddWorkerLog(node.LogPath))
			}
		}
		index := slices.IndexFunc(logs.Executions, func(e history.Execution) bool { return strings.HasPrefix(e.Unit, jobID) })
		if index < 0 {
			return cmp.Or(err, errors.New("no other worker has received a unit of job "+jobID))
		}
		i.record.GrantDelay = logs.Executions[index].Start.Sub(startedAt)
		return nil
	})
}
