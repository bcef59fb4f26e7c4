package workload

import (
	"cmp"
	"context"
	"fmt"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// Options describe the servers' disks and the schedule of a recording. The zero value means the
// default model with 4 KiB sectors.
type Options struct {
	MetadataModel, StorageModel string
	SectorSize                  int
	Seed                        uint64
}

// GetServers returns the disks of a stripefs cluster, in server order.
func (o Options) GetServers() ([]record.Server, error) {
	sectorSize := cmp.Or(o.SectorSize, trace.PageSize)
	if sectorSize < trace.MinSectorSize || trace.PageSize%sectorSize != 0 {
		return nil, fmt.Errorf("the sector size is %d, expected a power of two from %d to %d", sectorSize, trace.MinSectorSize, trace.PageSize)
	}
	servers := make([]record.Server, stripefs.ServerCount)
	for index := range servers {
		model := o.StorageModel
		if index < stripefs.MetadataServerCount {
			model = o.MetadataModel
		}
		servers[index] = record.Server{Name: stripefs.GetServerName(index), Model: cmp.Or(model, stripefs.DefaultModel), SectorSize: sectorSize}
		if _, err := stripefs.GetGuarantees(servers[index].Model); err != nil {
			return nil, err
		}
	}
	return servers, nil
}

// Record records a script with all servers in this process, on in-memory disks. The trace is the
// one that `stripefs record` writes, except that its Target is empty.
func Record(ctx context.Context, script *Script, options Options) (*record.Trace, error) {
	recorded, err := RecordJob(ctx, options, script.NewJob(ctx))
	if err != nil {
		return nil, err
	}
	recorded.Workload = script.Source
	recorded.Workload.Seed = options.Seed
	return recorded, nil
}

// RecordJob is Record for ranks that are Go functions. options.Seed replaces job.Seed.
func RecordJob(ctx context.Context, options Options, job record.Job) (*record.Trace, error) {
	servers, err := options.GetServers()
	if err != nil {
		return nil, err
	}
	endpoints, err := record.StartInProcess(servers, func(server int, local disk.Disk) (wire.Handler, error) {
		return stripefs.StartServer(server, local, servers[server].Model)
	})
	if err != nil {
		return nil, err
	}
	job.Seed = options.Seed
	return record.Record(ctx, endpoints, job)
}
