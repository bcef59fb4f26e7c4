package recorder

import (
	"context"
	"reflect"
	"sync"

	"lakemoor.example/crashcut/internal/recorder/callsite"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// GetFunctionSite returns the first line of a Go function.
func GetFunctionSite(function any) Site {
	return callsite.Resolve(reflect.ValueOf(function).Pointer() + 1)
}

// RecordRestart starts each server in this process on a disk that need not be empty, and records job.
// The setup of the trace holds only the disk calls of the start and of job.Setup.
func RecordRestart[F ClusterStarter](
	ctx context.Context, servers []Server, disks []disk.Disk, start F, job Job,
) (*Trace, error) {
	endpoints, err := startOnDisks(servers, disks, start)
	if err != nil {
		return nil, err
	}
	defer shareMessageArena(endpoints)()
	// The background work that the start has begun precedes some requests of job, and follows others.
	recorded, _, err := recordUnverified(ctx, endpoints, job, plan{timers: randomTimers, directoryServers: job.RestartPlacement.servers}, nil)
	return recorded, err
}

// DiskCall is a successful call that changed or synced a disk. Event.Process is the index of the disk.
type DiskCall struct {
	Event trace.Event
	Site  Site
}

// TraceDisks runs function, and returns its calls in order.
func TraceDisks(disks []disk.Disk, function func([]disk.Disk) error) (calls []DiskCall, err error) {
	var mutex sync.Mutex // Recovery may sync the disks concurrently.
	traced := make([]disk.Disk, len(disks))
	for server, local := range disks {
		traced[server] = &tracedDisk{Disk: local, logEvent: func(event diskEvent) {
			mutex.Lock()
			defer mutex.Unlock()
			calls = append(calls, DiskCall{Site: event.Site, Event: trace.Event{
				Op: event.Op, Process: int32(server), Call: trace.None, Site: trace.None,
				Path: event.Path, NewPath: event.NewPath, Name: event.Name, Offset: event.Offset, Data: event.Data,
			}})
		}}
	}
	err = function(traced)
	return calls, err
}
