package oracle

import (
	"cmp"
	"context"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// startProductionServer starts a server with the sessions, fences and leases of `stripefs serve`.
func (h *history) startProductionServer(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	handler, err := stripefs.StartRestartableServer(server, local, host, h.trace.Servers[server].Model)
	return handler, attributeError(wrapError(err, damageStartFailed, stripefs.GetServerName(server)), stripefs.StartRestartableServer)
}

// runEarlierBoot activates production servers on disks, kills them and recovers the disks. The first execution has run without
// those servers, so their next start would otherwise be their first, which it never is after a crash.
func (h *history) runEarlierBoot(disks []disk.Disk) error {
	cluster := new(wire.LocalCluster)
	cluster.StartServer = func(server int) (wire.Handler, error) { return h.startProductionServer(server, disks[server], cluster) }
	if _, err := stripefs.NewClient(cluster).List(stripefs.RootID); err != nil {
		return attributeError(wrapError(err, damageStartFailed, "/"), stripefs.StartRestartableServer)
	}
	return attributeError(wrapError(stripefs.Recover(disks), damageStartFailed, "/"), stripefs.Recover)
}

// recordProductionJob is recordJob on the production servers, in their second boot.
func (c *restartedCluster) recordProductionJob(job record.Job) (*trace.Trace, error) {
	earlierEvents, err := record.TraceDisks(c.Disks, c.runEarlierBoot)
	if err != nil {
		return nil, err
	}
	t, err := record.RecordRestart(context.Background(), c.trace.Servers, c.wrapDisks(), c.startProductionServer, job)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(earlierEvents, func(a, b trace.Event) int { return cmp.Compare(a.Process, b.Process) })
	t.Setup = append(earlierEvents, t.Setup...)
	return t, nil
}
