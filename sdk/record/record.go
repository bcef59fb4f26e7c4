// Package record traces a storage system: the disk calls of its servers, the messages between clients and servers, and
// the calls of its clients. docs/porting.md shows how to use it.
//
// Record runs all ranks as coroutines and delivers one message at a time, in the order of a seeded virtual clock, so equal
// programs, servers and seeds give equal traces.
//
// The fields and methods of the types are documented in internal/recorder, which implements this package.
package record

import (
	"context"

	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// MaximumRankCount limits the ranks of one job.
const MaximumRankCount = recorder.MaximumRankCount

// Trace is one recorded execution.
type Trace = recorder.Trace

// Server describes the disk of one server.
type Server = recorder.Server

// Call is one successful call of a client.
type Call = recorder.Call

// Site is a source line.
type Site = recorder.Site

// Rank is one member of a parallel job: its network, its peers and its tracer. It is not safe for
// concurrent use.
type Rank = instrument.Rank

// Job is a parallel program.
type Job = recorder.Job

// LimitError ends a rank that has exceeded a limit of the recording. It is no failure of the program.
type LimitError = recorder.LimitError

// Selector judges the executions of one workload with its oracle. target.Definition.NewSelector returns one.
type Selector = recorder.Selector

// Record runs job against servers whose disks were empty when they started. It checks that the
// trace rebuilds their disks. It returns the first error of any rank.
func Record(ctx context.Context, endpoints []Endpoint, job Job) (*Trace, error) {
	return recorder.Record(ctx, endpoints, job)
}

// RecordExecutions is Record, followed by further executions of job. Those for the storage system's layer differ in
// the order of requests, in the placement of directories or in the timing of background work. limit bounds their number,
// apart from those that the selector finds failing; 0 selects the default, which is all for a job without a selector.
// The selector adds those in which the program fails. startServers returns new servers for each execution.
func RecordExecutions( //nolint:revive // It is the counterpart of Record.
	ctx context.Context, endpoints []Endpoint, startServers func() ([]Endpoint, error), job Job, limit int,
) ([]*Trace, error) {
	return recorder.RecordExecutions(ctx, endpoints, startServers, job, limit)
}

// RestartPlacement selects the servers of the directories and files that a restart creates. The zero value selects none.
type RestartPlacement = recorder.RestartPlacement

// RepeatPlacement returns the placement of the directories and files of t.
func RepeatPlacement(placement instrument.Placement, t *Trace) RestartPlacement {
	return recorder.RepeatPlacement(placement, t)
}

// ListRestartPlacements returns the further placements of the job that RecordRestart has recorded as t. isExhaustive adds
// those that separate any three directories.
func ListRestartPlacements(placement instrument.Placement, t *Trace, isExhaustive bool) []RestartPlacement {
	return recorder.ListRestartPlacements(placement, t, isExhaustive)
}

// RecordRestart starts each server in this process on a disk that need not be empty, and records job.
// The setup of the trace holds only the disk calls of the start and of job.Setup.
func RecordRestart[F ClusterStarter]( //nolint:revive // It is the counterpart of Record.
	ctx context.Context, servers []Server, disks []disk.Disk, start F, job Job,
) (*Trace, error) {
	return recorder.RecordRestart(ctx, servers, disks, start, job)
}

// TraceDisks passes disks to function, and returns the changes and syncs that it makes, as events of a trace's setup.
func TraceDisks(disks []disk.Disk, function func([]disk.Disk) error) (events []trace.Event, err error) {
	calls, err := recorder.TraceDisks(disks, function)
	for _, call := range calls {
		events = append(events, call.Event)
	}
	return events, err
}

// RunUntraced runs job in real time against the untraced servers at addresses. The ranks run in
// parallel, each with its own connections, and job.Seed is ignored.
func RunUntraced(ctx context.Context, key *wire.Key, addresses []string, job Job) error {
	return recorder.RunUntraced(ctx, key, addresses, job)
}

// NewHistoryRun returns the Job.Run of a job with history.RankCount ranks, for one recording. newExecutor
// returns the function that makes the calls of one rank.
func NewHistoryRun(history *trace.History, newExecutor func(Rank) func(*trace.HistoryCall) error) func(Rank) error {
	return recorder.NewHistoryRun(history, newExecutor)
}

// WriteTrace writes a trace file that names the running executable as its target, unless a rank has called DeclareTarget.
func WriteTrace(path string, recorded *Trace, furtherExecutions ...*Trace) error {
	return recorder.WriteTrace(path, recorded, furtherExecutions...)
}

// GetCallerSite returns the line of a calling Go function; skip is as for runtime.Caller. The result
// does not depend on the directory that the program was built in.
func GetCallerSite(skip int) Site { return instrument.GetCallerSite(skip + 1) }

// GetFunctionSite returns the first line of a Go function.
func GetFunctionSite(function any) Site { return recorder.GetFunctionSite(function) }
