package recorder

import (
	"context"
	"errors"
	"fmt"

	"lakemoor.example/crashcut/sdk/trace"
)

// ErrSizeLimit ends a first execution at Session.SizeLimit.
var ErrSizeLimit = errors.New("the first execution exceeds the size limit")

// Session records executions of one job, each in the schedule that its caller names. No result depends on earlier calls. It is
// not safe for concurrent use.
type Session struct {
	// SizeLimit, unless 0, stops the first execution at that many requests and, with several ranks, written pages.
	SizeLimit int
	// SkipsDryRun means that another process records the first execution too, and reports an error for which IsLateError holds.
	SkipsDryRun bool
	// IsValidated means that another session has accepted the error of the first execution, if it has one.
	IsValidated bool

	job       Job
	endpoints []Endpoint
	// limit is that of RecordExecutions.
	limit int
	// first and profile are nil before RecordFirst.
	first    *Trace
	profile  *profile
	payloads payloadPool
	// hasPooledFirst is whether payloads has those of first.
	hasPooledFirst bool
}

// NewHeader returns a trace without calls, which has the workload and the servers.
func (s *Session) NewHeader() *Trace {
	header := &Trace{Workload: s.job.Workload}
	for _, endpoint := range s.endpoints {
		header.Servers = append(header.Servers, endpoint.Server)
		header.Processes = append(header.Processes, endpoint.Name)
	}
	return header
}

// RecordFirst returns a shallow copy of the execution that the seed selects. It records that once, on the endpoints of
// RecordExecutions.
func (s *Session) RecordFirst(ctx context.Context) (*Trace, error) {
	if s.first != nil {
		return new(*s.first), nil
	}
	selected := plan{skipsDryRun: s.SkipsDryRun}
	if s.limit != 1 { // Nothing else could run beside such an execution.
		selected.sizeLimit = s.SizeLimit
	}
	first, firstProfile, err := recordVerified(ctx, s.endpoints, s.job, selected)
	if err != nil {
		if first, firstProfile, err = recordFirstError(ctx, s.job, err, s.IsValidated); err != nil {
			return nil, err
		}
	}
	s.first, s.profile = first, firstProfile
	return new(*first), nil
}

// getPayloads returns the pool of all further executions.
func (s *Session) getPayloads() payloadPool {
	if s.first != nil && !s.hasPooledFirst {
		s.payloads.addPayloads(s.first)
		s.hasPooledFirst = true
	}
	return s.payloads
}

func (r *recorder) exceedsSizeLimit() bool {
	size := r.taskCount
	if rankCount := len(r.trace.Processes) - len(r.endpoints); rankCount > 1 { // One rank rarely has further executions.
		size += r.declaredBytes / trace.PageSize
	}
	return r.sizeLimit > 0 && size > r.sizeLimit
}

// RequestLimits end a further execution that waits for something which never happens. They derive from the first execution.
type RequestLimits struct {
	IdleRequestCount, RequestCount int
	// IsPrefix stops an execution at RequestCount without an error, because an earlier one has shown the deadlock.
	IsPrefix bool `cbor:",omitempty"`
}

func (p *profile) getRequestLimits() RequestLimits {
	return RequestLimits{p.idleRequestCount + minimumIdleRequestLimit, p.getRequestLimit(), p.isPrefix}
}

// recording is the result of one plan.
type recording struct {
	// trace and profile are nil if the program has failed with rankError, and has no prefix that could be judged.
	trace     *Trace
	profile   *profile
	endpoints []Endpoint
	rankError string
}

// recordPlan records a further execution. If the job has a selector and a rank waits forever, the result has both the error
// and the prefix up to the limit: the selector may find the same deadlock, and report it as a finding.
func (s *Session) recordPlan(ctx context.Context, selected plan, limits RequestLimits) (recording, error) {
	selected.idleRequestLimit = limits.IdleRequestCount
	selected.requestLimit = limits.RequestCount
	selected.stopsAtLimit = limits.IsPrefix
	startServers := s.job.startServers
	if selected.hasProductionServers {
		startServers = s.job.StartRestartableServers
	}
	endpoints, err := startServers()
	if err != nil {
		return recording{}, err
	}
	defer shareMessageArena(endpoints)()
	recorded, recordedProfile, err := recordWithPool(ctx, endpoints, s.job, selected, s.getPayloads())
	_, isRankError := errors.AsType[rankError](err)
	switch {
	case err == nil:
		recorded.Execution.Description = selected.describeDifferences()
		return recording{trace: recorded, profile: recordedProfile, endpoints: endpoints}, nil
	case !isRankError || ctx.Err() != nil:
		return recording{}, fmt.Errorf("if %s: %w", selected.describeDifferences(), err)
	case limits.IsPrefix || !s.job.hasSelector():
		return recording{rankError: err.Error()}, nil
	}
	limits.IsPrefix = true
	prefix, prefixErr := s.recordPlan(ctx, selected, limits)
	prefix.rankError = err.Error()
	return prefix, prefixErr
}

// verifyRecording is verifyDisks for a further execution that is retained.
func (r recording) verifyRecording() error {
	if err := verifyDisks(r.trace, r.endpoints); err != nil {
		return fmt.Errorf("if %s: %w", r.trace.Execution.Description, err)
	}
	return nil
}
