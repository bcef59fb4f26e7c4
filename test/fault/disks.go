package fault

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/history"
	"lakemoor.example/crashcut/test/fault/load"
)

// electionPeriod exceeds two election timeouts.
const electionPeriod = 4 * time.Second

// loseState is the worst case for disks that lose data. Jobs and a revocation are committed on the
// leader and half of the followers only. Those followers' disks are damaged, and the leader dies. The
// followers are a majority, but must not elect a leader or answer until the old one is back.
func (i *injector) loseState(ctx context.Context, damageDisk func(*cluster.Disk) error) error {
	current, lagging := i.followers[:len(i.followers)/2], i.followers[len(i.followers)/2:]
	i.cluster.SetFilter(isolateNodes(lagging...))
	if err := i.load.RevokeDeveloper(ctx); err != nil {
		return err
	}
	// The lagging followers are killed too, because the network would deliver what it has held back.
	cluster.Kill(i.cluster.Coordinators...)
	i.cluster.SetFilter(nil)
	err := damageDisk(i.follower.Disk)
	// A new blob has two copies, so a second follower loses only its ledger.
	for _, node := range current[1:] {
		err = errors.Join(err, os.RemoveAll(getLedgerPath(node)))
	}
	for _, node := range i.followers {
		err = errors.Join(err, node.Start())
	}
	load.Sleep(ctx, electionPeriod)
	return err
}

func getLedgerPath(node *cluster.Node) string { return filepath.Join(node.Disk.Path, "ledger") }

func (i *injector) wipeDisk(ctx context.Context) error { return i.loseState(ctx, (*cluster.Disk).Wipe) }

func (i *injector) restoreOldDisk(ctx context.Context) error {
	backup := filepath.Join(i.scenario.Directory, "backup")
	if err := cmp.Or(i.follower.Pause(), i.follower.Disk.Save(backup)); err != nil {
		return err
	}
	i.follower.Resume()
	return i.loseState(ctx, func(disk *cluster.Disk) error { return disk.Restore(backup) })
}

// fillDisks returns once a submission has been refused for lack of space.
func (i *injector) fillDisks(ctx context.Context, nodes ...*cluster.Node) error {
	// A coordinator may stop if it cannot write its log.
	i.mayExit = nodes
	filledAt := time.Now()
	for _, node := range nodes {
		if err := node.Disk.Fill(); err != nil {
			return err
		}
	}
	return cluster.WaitUntil(ctx, func() error {
		h, _ := i.load.GetHistory()
		if slices.ContainsFunc(h.Submissions, func(s history.Submission) bool {
			return s.End.After(filledAt) && s.Error != nil && strings.Contains(s.Error.Message, blobstore.ErrDiskFull.Error())
		}) {
			return nil
		}
		return errors.New("no submission was refused for lack of space")
	})
}

// replaceAllDisks empties the disk of each node in turn, as soon as "crashcut nodes wait" permits it.
func (i *injector) replaceAllDisks(ctx context.Context) error {
	for _, node := range i.cluster.ListBlobNodes() {
		if err := i.cluster.WaitUntilRedundant(ctx); err != nil {
			return err
		}
		cluster.Kill(node)
		if err := cmp.Or(node.Disk.Wipe(), node.Start()); err != nil {
			return err
		}
	}
	return nil
}

// fillLeaderDisk requires another leader, and progress, while the disk is full. It then restarts the former
// leader on its full disk.
func (i *injector) fillLeaderDisk(ctx context.Context) error {
	i.mayExit = []*cluster.Node{i.leader}
	if err := cmp.Or(i.leader.Disk.Fill(), i.requireNewLeader(ctx), i.requireProgress(ctx)); err != nil {
		return err
	}
	cluster.Kill(i.leader)
	if err := cmp.Or(i.requireProgress(ctx), i.leader.Start()); err != nil {
		return err
	}
	load.Sleep(ctx, observationPeriod)
	return nil
}

// exhaustLogSpace fills the leader's disk after taking away the space that its log has reserved, and
// submits jobs until a write of the log fails.
func (i *injector) exhaustLogSpace(ctx context.Context) error {
	path := filepath.Join(getLedgerPath(i.leader), "log.db")
	i.mayExit = []*cluster.Node{i.leader}
	if err := i.leader.Pause(); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// Truncation frees the blocks past the end of a file.
	if err := cmp.Or(os.Truncate(path, info.Size()), i.leader.Disk.Fill()); err != nil {
		return err
	}
	previousCause := i.leader.GetExitCause()
	i.leader.Resume()
	err = cluster.WaitUntil(ctx, func() error {
		if i.leader.GetExitCause() == previousCause {
			i.load.SubmitBurst(ctx)
			// Garbage collection can free enough for snapshots, which keep the log from growing.
			return cmp.Or(i.leader.Disk.Fill(), errors.New("the coordinator has not exited"))
		}
		return nil
	})
	return cmp.Or(err, i.requireProgress(ctx))
}

func (i *injector) fillAllDisks(ctx context.Context) error {
	err := i.fillDisks(ctx, i.cluster.ListBlobNodes()...)
	load.Sleep(ctx, i.scenario.FullDiskPeriod)
	return err
}
