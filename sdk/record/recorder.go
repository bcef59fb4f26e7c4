package record

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

// Endpoint is one running server.
type Endpoint struct {
	Server
	// Handler is the result of StartTracedServer, or a connection to it.
	Handler wire.Handler
	// Disk is the server's disk. Record reads it at the end.
	Disk disk.Disk
}

// Job is a parallel program.
type Job struct {
	// Setup, if not nil, runs first as a job of one rank. Its disk calls make the initial disks, so
	// it must leave the servers with nothing to sync.
	Setup func(Rank) error
	// Run is called once for each of RankCount ranks. The calls never run in parallel.
	Run       func(Rank) error
	RankCount int
	// Seed selects the latencies of the messages.
	Seed uint64
}

func (j Job) validateFields() error {
	if j.RankCount < 1 || j.RankCount > MaximumRankCount {
		return fmt.Errorf("the number of ranks is %d, expected 1 to %d", j.RankCount, MaximumRankCount)
	}
	return nil
}

// Record runs job against servers whose disks were empty when they started. It checks that the
// trace rebuilds their disks. It returns the first error of any rank.
func Record(ctx context.Context, endpoints []Endpoint, job Job) (*Trace, error) {
	recorded, err := recordUnverified(ctx, endpoints, job)
	if err != nil {
		return nil, err
	}
	if err := checkHoleLimit(recorded); err != nil {
		return nil, err
	}
	if err := verifyDisks(recorded, endpoints); err != nil {
		return nil, err
	}
	return recorded, nil
}

func recordUnverified(ctx context.Context, endpoints []Endpoint, job Job) (*Trace, error) {
	if err := job.validateFields(); err != nil {
		return nil, err
	}
	r := &recorder{endpoints: endpoints, clock: virtualClock{random: rand.NewPCG(job.Seed, 0)}}
	r.traceBuilder = traceBuilder{isSetup: true, siteIndexes: map[Site]int32{}, failedCalls: map[int32]bool{}}
	for server, endpoint := range endpoints {
		r.trace.Servers, r.trace.Processes = append(r.trace.Servers, endpoint.Server), append(r.trace.Processes, endpoint.Name)
		if _, err := r.callServer(server, trace.None, nil); err != nil {
			return nil, err
		}
	}
	for index := range job.RankCount {
		r.trace.Processes = append(r.trace.Processes, fmt.Sprint("rank", index))
	}
	if job.Setup != nil {
		if err := r.runRanks(ctx, 1, job.Setup); err != nil {
			return nil, err
		}
	}
	r.isSetup, r.messageCount = false, 0
	if err := r.runRanks(ctx, job.RankCount, job.Run); err != nil {
		return nil, err
	}
	r.removeFailedCalls()
	return &r.trace, nil
}

// recorder is the state of one Record. Only one of its coroutines runs at a time.
type recorder struct {
	traceBuilder
	endpoints []Endpoint
	clock     virtualClock
	ranks     []*tracedRank
	// gather is the collective call that some ranks have entered, or nil.
	gather *gather
}

// runRanks runs function on rankCount ranks until all have returned or one has failed.
func (r *recorder) runRanks(ctx context.Context, rankCount int, function func(Rank) error) error {
	r.ranks = make([]*tracedRank, rankCount)
	for index := range r.ranks {
		rank := &tracedRank{recorder: r, index: index, process: int32(len(r.endpoints) + index)}
		var stop func()
		rank.next, stop = iter.Pull(func(yield func(struct{}) bool) {
			rank.yield = yield
			rank.result = function(rank)
		})
		defer stop()
		r.ranks[index] = rank
		r.clock.scheduleDelivery(0, rank.resumeExecution)
	}
	for len(r.clock.pending) > 0 {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := r.clock.runNextAction(); err != nil {
			return err
		}
	}
	if r.gather != nil {
		return r.describeDeadlock()
	}
	return nil
}

// callServer passes a request to a server, and appends the disk calls that it has made.
func (r *recorder) callServer(server int, call int32, request []byte) ([]byte, error) {
	var traced tracedResponse
	message, err := r.endpoints[server].Handler(request)
	if err == nil {
		err = wire.Decode(message, &traced)
	}
	if err != nil {
		return nil, fmt.Errorf("server %s: %w", r.endpoints[server].Name, err)
	}
	r.addDiskEvents(int32(server), call, traced.Events)
	return traced.Response, nil
}
