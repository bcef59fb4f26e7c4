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
	// ExecutionLimit is the limit of record.RecordExecutions.
	ExecutionLimit int
	// NewSelector is that of record.Job.
	NewSelector func(*record.Trace) record.Selector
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

// Record records the first execution of a script with all servers in this process, on in-memory disks.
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
	endpoints, err := StartServers(servers)
	if err != nil {
		return nil, err
	}
	job.Seed = options.Seed
	return record.Record(ctx, endpoints, job)
}

// StartServers starts a cluster in this process, on in-memory disks.
func StartServers(servers []record.Server) ([]record.Endpoint, error) {
	return startCluster(servers, stripefs.StartServer)
}

func startCluster(servers []record.Server, start func(int, disk.Disk, wire.Host, string) (wire.Handler, error)) ([]record.Endpoint, error) {
	if len(servers) != stripefs.ServerCount {
		return nil, fmt.Errorf("%d servers, expected %d", len(servers), stripefs.ServerCount)
	}
	return record.StartInProcess(servers, func(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
		return start(server, local, host, servers[server].Model)
	})
}

// RecordExecutions is Record for all the executions that `stripefs record` writes.
func RecordExecutions(ctx context.Context, script *Script, options Options) ([]*record.Trace, error) {
	servers, err := options.GetServers()
	if err != nil {
		return nil, err
	}
	source := script.Source
	source.Seed, source.ExecutionLimit = options.Seed, options.ExecutionLimit
	return options.recordScript(ctx, script, source, servers)
}

// RecordSource is RecordExecutions for a script that is not loaded yet. Of the options, it uses only NewSelector.
func (o Options) RecordSource(ctx context.Context, source trace.Workload, servers []record.Server) ([]*record.Trace, error) {
	script, err := LoadScript(ctx, source)
	if err != nil {
		return nil, err
	}
	return o.recordScript(ctx, script, source, servers)
}

func (o Options) recordScript(ctx context.Context, s *Script, source trace.Workload, servers []record.Server) ([]*record.Trace, error) {
	endpoints, err := StartServers(servers)
	if err != nil {
		return nil, err
	}
	job := s.NewJob(ctx)
	job.NewSelector = o.NewSelector
	return RecordOnEndpoints(ctx, endpoints, job, source)
}

// RecordOnEndpoints records the first execution of job on endpoints and the others in this process, with the seed
// and the limit of source.
func RecordOnEndpoints(ctx context.Context, endpoints []record.Endpoint, job record.Job, source trace.Workload) ([]*record.Trace, error) {
	servers := make([]record.Server, len(endpoints))
	for index, endpoint := range endpoints {
		servers[index] = endpoint.Server
	}
	job.Seed, job.Placement, job.Workload = source.Seed, stripefs.GetPlacement(), source
	startServers := func() ([]record.Endpoint, error) { return StartServers(servers) }
	// Only a job with idle time has flushes. The next job would otherwise never meet an unsynced write.
	start := func(server int, local disk.Disk, host wire.Host, model string) (wire.Handler, error) {
		return stripefs.StartFlushingServer(server, local, host, model, job.IdleDuration)
	}
	job.StartRestartableServers = func() ([]record.Endpoint, error) { return startCluster(servers, start) }
	for server := stripefs.MetadataServerCount; stripefs.ToleratesLostStorageServer && server < stripefs.ServerCount; server++ {
		job.ExpendableServers = append(job.ExpendableServers, server)
	}
	return record.RecordExecutions(ctx, endpoints, startServers, job, source.ExecutionLimit)
}
