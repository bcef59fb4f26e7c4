package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/test/fault/cluster"
	"lakemoor.example/crashcut/test/fault/load"
)

// observationPeriod is how long a fault stays in force after it has had its effect, so that reads meet it.
const observationPeriod = time.Second

// holdFault requires progress while the fault is in force.
func (i *injector) holdFault(ctx context.Context) error {
	err := i.requireProgress(ctx)
	load.Sleep(ctx, observationPeriod)
	return err
}

func (i *injector) killLeader(ctx context.Context) error {
	i.record.LeaderLostAt = time.Now()
	cluster.Kill(i.leader)
	return i.requireProgress(ctx)
}

func (i *injector) killFollower(ctx context.Context) error {
	cluster.Kill(i.follower)
	return i.requireProgress(ctx)
}

// pauseLeader lets a leader resume that does not know of its successor.
func (i *injector) pauseLeader(ctx context.Context) error {
	i.record.LeaderLostAt = time.Now()
	return cmp.Or(i.leader.Pause(), i.holdFault(ctx))
}

func (i *injector) pauseFollower(ctx context.Context) error {
	return cmp.Or(i.follower.Pause(), i.holdFault(ctx))
}

// killTwo loses the leader and a follower at once.
func (i *injector) killTwo(ctx context.Context) error {
	i.record.LeaderLostAt = time.Now()
	cluster.Kill(i.leader, i.follower)
	return i.holdFault(ctx)
}

func (i *injector) pauseTwo(ctx context.Context) error {
	return cmp.Or(i.follower.Pause(), i.pauseLeader(ctx))
}

// partitionTwo leaves the leader with one follower. Developers and workers still reach all.
func (i *injector) partitionTwo(ctx context.Context) error {
	minority, majority := []*cluster.Node{i.leader, i.follower}, i.followers[1:]
	i.record.LeaderLostAt = time.Now()
	i.cluster.SetFilter(func(client, server *cluster.Node, _ bool) bool {
		return slices.Contains(minority, client) && slices.Contains(majority, server) ||
			slices.Contains(majority, client) && slices.Contains(minority, server)
	})
	return i.holdFault(ctx)
}

// restartBesideDead requires that a coordinator with an empty disk rejoins while another is dead. The
// loss of a third then leaves a majority only with the one that has rejoined.
func (i *injector) restartBesideDead(ctx context.Context) error {
	if err := i.killLeader(ctx); err != nil {
		return err
	}
	cluster.Kill(i.follower)
	err := cmp.Or(os.RemoveAll(getLedgerPath(i.follower)), i.follower.Start(), i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		if !slices.ContainsFunc(nodes.Coordinators,
			func(c api.Coordinator) bool { return c.Address == i.follower.Address && c.State == "follower" }) {
			return fmt.Errorf("%s has not rejoined; the members are %v", i.follower.Name, nodes.Coordinators)
		}
		return nil
	}), i.holdFault(ctx))
	cluster.Kill(i.followers[1])
	return cmp.Or(err, i.requireProgress(ctx))
}

// isolateNodes holds back all traffic of nodes.
func isolateNodes(nodes ...*cluster.Node) cluster.Filter {
	return func(client, server *cluster.Node, _ bool) bool {
		return slices.Contains(nodes, client) || slices.Contains(nodes, server)
	}
}

func (i *injector) isolateLeader(ctx context.Context) error {
	i.record.LeaderLostAt = time.Now()
	i.cluster.SetFilter(isolateNodes(i.leader))
	return i.holdFault(ctx)
}

// isolateLeaderFromWorkers leaves the leader its quorum and the developers.
func (i *injector) isolateLeaderFromWorkers(ctx context.Context) error {
	leader, workers := i.leader, i.cluster.Workers
	i.cluster.SetFilter(func(client, server *cluster.Node, _ bool) bool {
		return server == leader && slices.Contains(workers, client)
	})
	return cmp.Or(i.requireNewLeader(ctx), i.holdFault(ctx))
}

// requireNewLeader waits until i.leader, which has just become unable to serve, has been succeeded.
func (i *injector) requireNewLeader(ctx context.Context) error {
	i.record.LeaderLostAt = time.Now()
	return i.cluster.WaitForNodes(ctx, func(nodes api.NodeList) error {
		if !slices.ContainsFunc(nodes.Coordinators, func(c api.Coordinator) bool { return c.IsLeader && c.Address != i.leader.Address }) {
			return fmt.Errorf("%s has not transferred its leadership", i.leader.Name)
		}
		i.record.TransferDuration = time.Since(i.record.LeaderLostAt)
		i.scenario.Logger.Info("the leadership was transferred", "seconds", i.record.TransferDuration.Seconds())
		return nil
	})
}

// partitionLeader holds back the leader's connections to the other coordinators, theirs to it, or both.
// Developers and workers still reach all.
func (i *injector) partitionLeader(ctx context.Context, blocksOutput, blocksInput bool) error {
	leader, followers := i.leader, i.followers
	i.record.LeaderLostAt = time.Now()
	i.cluster.SetFilter(func(client, server *cluster.Node, _ bool) bool {
		return blocksOutput && client == leader && slices.Contains(followers, server) ||
			blocksInput && server == leader && slices.Contains(followers, client)
	})
	return i.holdFault(ctx)
}

func (i *injector) deposeLeader(ctx context.Context) error { return i.partitionLeader(ctx, true, true) }

func (i *injector) blockLeaderOutput(ctx context.Context) error {
	return i.partitionLeader(ctx, true, false)
}

func (i *injector) blockLeaderInput(ctx context.Context) error {
	return i.partitionLeader(ctx, false, true)
}

// cutOneLink separates the leader from one follower, while the others reach both.
func (i *injector) cutOneLink(ctx context.Context) error {
	ends := []*cluster.Node{i.leader, i.follower}
	i.cluster.SetFilter(func(client, server *cluster.Node, _ bool) bool {
		return client != server && slices.Contains(ends, client) && slices.Contains(ends, server)
	})
	return cmp.Or(i.holdFault(ctx), i.requireProgress(ctx))
}

// loseReplies lets the leader commit submissions and results, and kills it before any reply arrives.
func (i *injector) loseReplies(ctx context.Context) error {
	leader, coordinators := i.leader, slices.Clone(i.cluster.Coordinators)
	i.cluster.SetFilter(func(client, server *cluster.Node, isReply bool) bool {
		return isReply && server == leader && !slices.Contains(coordinators, client)
	})
	load.Sleep(ctx, 2*observationPeriod)
	cluster.Kill(leader)
	return i.requireProgress(ctx)
}

// restartAll kills every node at once.
func (i *injector) restartAll(context.Context) error {
	i.killNodes(i.cluster.ListMembers()...)
	return nil
}

// replaceLeader replaces a dead leader at a new address. The old machine then returns, and must retire.
func (i *injector) replaceLeader(ctx context.Context) error {
	dead := i.leader
	if err := cmp.Or(i.killLeader(ctx), i.cluster.ReplaceCoordinator(dead)); err != nil {
		return err
	}
	if _, err := i.cluster.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	i.recordExits()
	i.mayExit = append(i.mayExit, dead)
	defer cluster.Kill(dead)
	return cmp.Or(dead.Start(), cluster.WaitUntil(ctx, func() error {
		if cause := dead.GetExitCause(); !strings.Contains(cause, "has been replaced") {
			return fmt.Errorf("%s has not retired; its last exit: %q", dead.Name, cause)
		}
		return nil
	}))
}

// replaceAllAddresses replaces each coordinator at a new address, as soon as "crashcut nodes wait" permits it. The workers and
// the developers' clients keep running with the original addresses. Then all nodes restart.
func (i *injector) replaceAllAddresses(ctx context.Context) error {
	for _, node := range slices.Clone(i.cluster.Coordinators) {
		if err := cmp.Or(i.cluster.WaitUntilRedundant(ctx), i.cluster.UpdateCredentials()); err != nil {
			return err
		}
		cluster.Kill(node)
		if err := cmp.Or(i.cluster.ReplaceCoordinator(node), i.load.StartBuild(), i.holdFault(ctx)); err != nil {
			return err
		}
		if _, err := i.cluster.WaitUntilHealthy(ctx); err != nil {
			return err
		}
	}
	return cmp.Or(i.cluster.WaitUntilRedundant(ctx), i.cluster.UpdateCredentials(), i.restartAll(ctx))
}

// overloadCluster submits ten times the admission limit twice, and kills the leader during the second burst.
func (i *injector) overloadCluster(ctx context.Context) error {
	i.load.SubmitBurst(ctx)
	killed := make(chan struct{})
	time.AfterFunc(time.Duration(i.random.Int64N(int64(100*time.Millisecond))), func() {
		i.record.LeaderLostAt = time.Now()
		cluster.Kill(i.leader)
		close(killed)
	})
	i.load.SubmitBurst(ctx)
	if <-killed; ctx.Err() != nil {
		return errors.New("a burst of submissions got no answer")
	}
	return nil
}
