package fault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/test/fault/cluster"
)

// preemptionTimeout is below the workers' default --unit-timeout, so that only a preemption can free a slot in time.
const preemptionTimeout = 150 * time.Second

// hangBuilds requires progress while as many developers as there are slots have a target that never answers.
func (i *injector) hangBuilds(ctx context.Context) error {
	stopJobs, err := i.load.SubmitHangingBuilds(ctx, min(len(i.cluster.Workers), extraJobLimit/2))
	if err != nil {
		return err
	}
	err = i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		h, _ := i.load.GetHistory()
		if !slices.ContainsFunc(nodes.Workers, func(w api.Worker) bool { return len(w.Running) > 0 && h.HasFaultyTarget(w.Running[0].JobID) }) {
			return errors.New("no worker runs a hanging build")
		}
		return nil
	})
	startedAt := time.Now()
	if err = cmp.Or(err, i.requireProgress(ctx)); time.Since(startedAt) > preemptionTimeout {
		i.record.Error = fmt.Sprintf("a small job took %s beside hanging builds, limit is %s", time.Since(startedAt), preemptionTimeout)
	}
	i.scenario.Logger.Info("a small job has finished beside hanging builds", "seconds", time.Since(startedAt).Seconds())
	return cmp.Or(err, stopJobs())
}

// killTargets kills all busy and idle targets, as the kernel does when it lacks memory, later all sandboxes, and last all executors.
// The third failure of a unit ends its job, so the last round waits for the retries. No job may end because of this fault.
func (i *injector) killTargets(ctx context.Context) error {
	for _, minimumDepth := range []int{3, 2, 1} {
		if minimumDepth == 1 {
			if err := i.waitForRunningUnits(ctx); err != nil {
				return err
			}
		}
		err := cluster.WaitUntil(ctx, func() error {
			obstacle := errors.New("no worker has a process")
			for _, worker := range i.cluster.Workers {
				if killedCount, _ := worker.KillDescendants(minimumDepth); killedCount > 0 {
					obstacle = nil
				}
			}
			return obstacle
		})
		if err := cmp.Or(err, i.holdFault(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// waitForRunningUnits returns when the units that the workers have now, except those of faulty targets, have left them.
func (i *injector) waitForRunningUnits(ctx context.Context) error {
	var awaited []api.UnitID
	isFirstPoll := true
	return i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		h, _ := i.load.GetHistory()
		var running []api.UnitID
		for _, worker := range nodes.Workers {
			running = append(running, worker.Running...)
		}
		if isFirstPoll {
			awaited, isFirstPoll = slices.Clone(running), false
		}
		awaited = slices.DeleteFunc(awaited, func(id api.UnitID) bool { return !slices.Contains(running, id) || h.HasFaultyTarget(id.JobID) })
		if len(awaited) > 0 {
			return fmt.Errorf("the units %v are still running", awaited)
		}
		return nil
	})
}

// installBase restarts each node in turn with another stripefs beside its crashcut, or with none if content is nil.
// The developers upload a build at each step.
func (i *injector) installBase(ctx context.Context, content []byte) error {
	directory, directoryError := os.MkdirTemp(i.scenario.Directory, "installation-")
	program, readError := os.ReadFile(cmp.Or(i.scenario.Program, i.scenario.Night.GetProgramPath("crashcut")))
	if err := errors.Join(directoryError, readError); err != nil {
		return err
	}
	programPath := filepath.Join(directory, "crashcut")
	err := os.WriteFile(programPath, program, 0o755)
	if content != nil {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, "stripefs"), content, 0o755))
	}
	for _, node := range i.cluster.ListBlobNodes() {
		if err := cmp.Or(err, i.cluster.WaitUntilRedundant(ctx)); err != nil {
			return err
		}
		cluster.Kill(node)
		i.cluster.SetProgram(programPath, node)
		err = cmp.Or(node.Start(), i.load.StartBuild(), i.requireProgress(ctx))
	}
	i.killNodes(i.cluster.Workers...)
	i.cluster.SetProgram(programPath, i.cluster.Workers...)
	return cmp.Or(err, i.cluster.Heal(), i.cluster.WaitUntilRedundant(ctx))
}

// loseBases replaces and then removes the stripefs against which builds are stored as patches. All nodes then stop, and of the
// copies of each former base only one node's stays intact. Every build must be readable, also after that node has lost its disk.
func (i *injector) loseBases(ctx context.Context) error {
	original, err := os.ReadFile(i.scenario.Night.GetProgramPath("stripefs"))
	if err != nil {
		return err
	}
	replacement := slices.Concat(original, []byte(rand.Text()))
	if err := cmp.Or(i.installBase(ctx, replacement), i.installBase(ctx, nil), i.waitForCopies(ctx)); err != nil {
		return err
	}
	i.killNodes(i.cluster.ListMembers()...)
	var lastHolder *cluster.Node
	for _, base := range []digest.Hash{digest.HashBytes(replacement), digest.HashBytes(original)} {
		holders := slices.DeleteFunc(i.cluster.ListBlobNodes(), func(node *cluster.Node) bool {
			_, err := os.Stat(i.getCopyPath(node, base))
			return err != nil
		})
		if len(holders) < copyCount {
			return fmt.Errorf("%d nodes have the base %s, expected at least %d", len(holders), base, copyCount)
		}
		lastHolder, err = holders[0], errors.Join(err, os.Truncate(i.getCopyPath(holders[1], base), 1<<20))
		for _, node := range holders[2:] {
			err = errors.Join(err, os.Remove(i.getCopyPath(node, base)))
		}
	}
	if err := cmp.Or(err, i.cluster.Heal(), i.cluster.WaitUntilRedundant(ctx)); err != nil {
		return err
	}
	i.killNodes(i.cluster.ListMembers()...)
	if err := cmp.Or(lastHolder.Disk.Wipe(), i.cluster.Heal()); err != nil {
		return err
	}
	return i.load.DownloadWithNewClient(ctx)
}
