package fault

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
)

// fault is one way to disturb the cluster. inject returns while the disturbance may still be in force.
type fault struct {
	name   string
	inject func(*injector, context.Context) error
}

// listFaultGroups returns the faults that apply to the scenario, in order of execution. The flood comes
// first, because other faults leave small jobs that fill the queue. A faulty target spins during all later faults.
func (s Scenario) listFaultGroups() [][]fault {
	if s.NextProgram != "" {
		// The other faults need this program's client library, or several options in one submission.
		return [][]fault{
			{{"upgrade", (*injector).upgradeNodes}},
			{{"refuse-batch", (*injector).refuseBatch}, {"restart-all", (*injector).restartAll}},
		}
	}
	flood := []fault{{"flood", (*injector).floodQueue}}
	faults := []fault{
		{"kill-leader", (*injector).killLeader},
		{"kill-follower", (*injector).killFollower},
		{"pause-leader", (*injector).pauseLeader},
		{"pause-follower", (*injector).pauseFollower},
		{"isolate-leader", (*injector).isolateLeader},
		{"depose-leader", (*injector).deposeLeader},
		{"block-leader-output", (*injector).blockLeaderOutput},
		{"block-leader-input", (*injector).blockLeaderInput},
		{"cut-one-link", (*injector).cutOneLink},
		{"lose-replies", (*injector).loseReplies},
		{"wipe-disk", (*injector).wipeDisk},
		{"restore-old-disk", (*injector).restoreOldDisk},
		{"fill-leader-disk", (*injector).fillLeaderDisk},
		{"fill-all-disks", (*injector).fillAllDisks},
		{"restart-all", (*injector).restartAll},
		{"replace-leader", (*injector).replaceLeader},
		{"overload", (*injector).overloadCluster},
		{"kill-workers", (*injector).killWorkers},
		{"pause-worker", (*injector).pauseWorker},
		{"isolate-worker", (*injector).isolateWorker},
		{"fill-worker-disk", (*injector).fillWorkerDisk},
	}
	if s.CoordinatorCount >= 5 {
		faults = append(faults, fault{"kill-two", (*injector).killTwo}, fault{"pause-two", (*injector).pauseTwo},
			fault{"partition-two", (*injector).partitionTwo}, fault{"restart-beside-dead", (*injector).restartBesideDead})
	}
	if s.Retention > 0 {
		// The remaining faults rely on jobs and blobs that stay.
		return [][]fault{flood, faults}
	}
	faults = append(faults, fault{"exhaust-log-space", (*injector).exhaustLogSpace},
		fault{"corrupt-blobs", (*injector).corruptBlobs}, fault{"refuse-batch", (*injector).refuseBatch})
	faults = append(faults,
		fault{"isolate-leader-from-workers", (*injector).isolateLeaderFromWorkers}, fault{"replace-all-disks", (*injector).replaceAllDisks},
		fault{"fill-worker-scratch", (*injector).fillWorkerScratch}, fault{"restart-workers", (*injector).restartAllWorkers})
	faults = append(faults,
		fault{"hang-builds", (*injector).hangBuilds}, fault{"kill-targets", (*injector).killTargets},
		fault{"lose-bases", (*injector).loseBases}, fault{"replace-all-addresses", (*injector).replaceAllAddresses})
	if s.StorageNodeCount > 0 {
		faults = append(faults, fault{"wipe-storage-node", (*injector).wipeStorageNode},
			fault{"pause-storage-node", (*injector).pauseStorageNode}, fault{"fill-storage-node", (*injector).fillStorageNode})
	}
	if s.MeasuresDelays {
		faults = append(faults, delayFaults...)
	}
	if s.HasStagedWorkloads {
		faults = append(faults, stagedFaults...)
	}
	return [][]fault{
		flood,
		{{"faulty-targets", func(i *injector, ctx context.Context) error { return i.load.SubmitFaultyTargets(ctx) }}},
		faults,
	}
}

// ListFaults returns the names of all faults that apply to the scenario.
func (s Scenario) ListFaults() (names []string) {
	for _, f := range slices.Concat(s.listFaultGroups()...) {
		names = append(names, f.name)
	}
	return names
}

// planSchedule shuffles the named faults within their groups. A name may be repeated.
func (s Scenario) planSchedule(random *rand.Rand) (schedule []fault, err error) {
	for _, group := range s.listFaultGroups() {
		var selected []fault
		for _, name := range s.FaultNames {
			if !slices.Contains(s.ListFaults(), name) {
				return nil, fmt.Errorf("fault %q is not one of %v", name, s.ListFaults())
			}
			if index := slices.IndexFunc(group, func(f fault) bool { return f.name == name }); index >= 0 {
				selected = append(selected, group[index])
			}
		}
		random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		schedule = append(schedule, selected...)
	}
	if s.Retention > 0 {
		schedule = append(schedule, fault{"end-retention", (*injector).endRetention})
	}
	return schedule, nil
}
