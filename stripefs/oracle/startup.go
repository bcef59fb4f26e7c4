package oracle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// buildStartupScenarios returns the scenarios that start the servers as `stripefs serve` does.
func (h *history) buildStartupScenarios() []task.Scenario {
	// These histories have nothing else of the workload, so a pass holds for every job with the same remainder of the seed.
	newBareHistory := func(seedCount uint64) (bare *history, sharedKey string) {
		t := &trace.Trace{Servers: h.trace.Servers, Workload: trace.Workload{Seed: h.trace.Workload.Seed % seedCount}}
		return &history{trace: t}, fmt.Sprint(t.Workload.Seed)
	}
	start, startKey := newBareHistory(2)
	killed, killKey := newBareHistory(stripefs.ServerCount)
	swapped, swapKey := newBareHistory(stripefs.ServerCount - 1)
	killFirstStart := killed.buildKillScenario("kill-first-start")
	killFirstStart.StartsOnEmptyDisks, killFirstStart.SharedKey = true, killKey
	return []task.Scenario{
		{
			Name: "first-start", Layer: task.Filesystem, Run: start.recordFirstStart, BuildOracle: start.buildFirstStartOracle,
			StartsOnEmptyDisks: true, OracleRecovers: true, SharedKey: startKey,
		},
		h.buildKillScenario("kill"),
		killFirstStart,
		{Name: "wrong-disk", Layer: task.Filesystem, Run: swapped.checkWrongDisks, IgnoresFiles: true, SharedKey: swapKey},
		{Name: "processes", Layer: task.Filesystem, Run: start.checkProcesses, IgnoresFiles: true, SharedKey: "no input"},
		{Name: "processes-workload", Layer: task.Filesystem, Run: h.checkWorkloadOnProcesses, IgnoresFiles: true},
	}
}

// serialRank sends one request at a time, in a fixed random order. The oracle of the first start reads all disks
// in one task, so concurrent servers would multiply its runs.
type serialRank struct {
	record.Rank
	random *rand.Rand
	// isReversed gives each pair of servers its other order.
	isReversed bool
}

func (r serialRank) Exchange(requests []wire.Request) ([][]byte, error) {
	responses := make([][]byte, len(requests))
	order := r.random.Perm(len(requests))
	if r.isReversed {
		slices.Reverse(order)
	}
	for _, index := range order {
		response, err := r.Rank.Exchange(requests[index : index+1])
		if err != nil {
			return nil, err
		}
		responses[index] = response[0]
	}
	return responses, nil
}

// recordFirstStart formats the disks and runs the first handshake.
func (h *history) recordFirstStart(empty task.Restart) (*trace.Trace, error) {
	return (&restartedCluster{history: h, Restart: empty}).recordMembers(h.startMember, nil, func(rank record.Rank) error {
		rank = serialRank{rank, rand.New(rand.NewPCG(0, 0)), h.trace.Workload.Seed == 1}
		if err := restartServers(rank, getNoCallLimit); err != nil {
			return err
		}
		// Any message starts the handshake. The activation that a client would add changes nothing that outlives Recover.
		_, err := stripefs.NewMemberNetwork(rank).Exchange([]wire.Request{{Message: []byte{0}}})
		return attributeError(wrapError(err, damageStartFailed, "/"), stripefs.StartMember)
	})
}

func (h *history) buildFirstStartOracle(*trace.Trace, task.Restart) ([]task.Phase, error) {
	// Other scenarios name the cause of a failure that needs neither an interrupted start nor a handshake.
	disks, err := h.newMemoryDisks("")
	newClient := func() *stripefs.Client { return stripefs.NewClient(h.newLocalRank(task.Restart{Disks: disks})) }
	if err != nil || writeProbeFiles(newClient()) != nil || stripefs.Recover(disks) != nil || readProbeFiles(newClient()) != nil {
		return nil, err
	}
	run := func(context task.Context, _ string) error {
		disks := make([]disk.Disk, stripefs.ServerCount)
		for server := range disks {
			disks[server] = context.GetDisk(server)
		}
		return h.checkMembersUsable(disks)
	}
	return []task.Phase{{Name: startPhase, Layer: task.Filesystem, Keys: []string{""}, Run: run}}, nil
}

// checkMembersUsable requires that a cluster can be recovered, started and used, twice.
func (h *history) checkMembersUsable(disks []disk.Disk) error {
	for _, use := range []func(*stripefs.Client) error{writeProbeFiles, readProbeFiles} {
		err := stripefs.Recover(disks)
		if err == nil {
			err = h.useMembers(disks, clusterID, use)
		}
		if err != nil {
			return newFailure(damageFirstStart, "/", "a usable cluster", fmt.Sprintf("the error %q", err))
		}
	}
	return nil
}

// useMembers starts untraced servers on disks, and passes their client to use.
func (h *history) useMembers(disks []disk.Disk, newClusterID string, use func(*stripefs.Client) error) error {
	cluster := new(wire.LocalCluster)
	cluster.StartServer = func(server int) (wire.Handler, error) {
		return h.startMember(server, disks[server], &serverProcess{Host: cluster}, newClusterID)
	}
	return use(stripefs.NewClient(cluster))
}

var (
	// probeDirectories are on different metadata servers, and probeContent is on all storage servers.
	probeDirectories = []string{"/a", "/b"}
	probeContent     = bytes.Repeat([]byte{0xc0}, stripefs.StorageServerCount*pageSize)
)

const probePath = "/b/probe"

// writeProbeFiles makes every server store each kind of object.
func writeProbeFiles(client *stripefs.Client) error {
	for _, directory := range probeDirectories {
		if _, err := client.Mkdir(directory); err != nil {
			return err
		}
		created, err := client.Create(directory+"/probe", stripefs.Layout{StripeCount: stripefs.StorageServerCount, StripeSize: pageSize})
		if err == nil {
			err = client.Write(created.Entry, probeContent, 0)
		}
		if err == nil {
			err = client.Sync(created.Entry)
		}
		if err != nil {
			return err
		}
	}
	for index, directory := range probeDirectories {
		if _, err := client.Rename(probeDirectories[1-index]+"/probe", directory+"/probe"); err != nil {
			return err
		}
	}
	return client.SyncAll()
}

func readProbeFiles(client *stripefs.Client) error {
	opened, err := client.Open(probePath)
	if err != nil {
		return err
	}
	data, err := client.ReadAll(opened.Entry, 0, -1)
	if err == nil && !bytes.Equal(data, probeContent) {
		return newFailure(damageDataLost, probePath, "the bytes from before a restart", "different bytes")
	}
	return err
}

// newMemoryDisks returns empty disks. Unless newClusterID is empty, it then writes the probe files to them.
func (h *history) newMemoryDisks(newClusterID string) ([]disk.Disk, error) {
	disks, err := record.NewEmptyDisks(h.trace.Servers)
	if err != nil || newClusterID == "" {
		return disks, err
	}
	return disks, wrapError(h.useMembers(disks, newClusterID, writeProbeFiles), damageUnusable, probePath)
}

// checkWrongDisks requires that recovery and clients refuse a cluster with an empty disk, that of another
// cluster or two swapped ones. They would otherwise delete its files, or read zeros.
func (h *history) checkWrongDisks(task.Restart) (*trace.Trace, error) {
	for _, server := range []int{0, 1 + int(h.trace.Workload.Seed)} {
		for _, otherID := range []string{"", "OTHER", clusterID} {
			disks, err := h.newMemoryDisks(clusterID)
			otherDisks, otherServer := disks, server^1
			if err == nil && otherID != clusterID {
				otherServer = server
				otherDisks, err = h.newMemoryDisks(otherID)
			}
			if err != nil {
				return nil, err
			}
			disks[server], otherDisks[otherServer] = otherDisks[otherServer], disks[server]
			expected := fmt.Sprintf("an error for the disk of %s with the cluster ID %q", stripefs.GetServerName(otherServer), otherID)
			failure := newFailure(damageWrongDisk, stripefs.GetServerName(server), expected, "none")
			if stripefs.Recover(disks) == nil {
				return nil, attributeError(failure, stripefs.Recover)
			}
			if h.useMembers(disks, "NEW", (*stripefs.Client).SyncAll) == nil {
				return nil, attributeError(failure, stripefs.StartMember)
			}
		}
	}
	return new(trace.Trace), nil
}
