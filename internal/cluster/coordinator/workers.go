package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

// maximumMessageLength bounds a worker's failure message, which may become a job's error.
const maximumMessageLength = 4096

func (s *Server) leaseUnits(ctx context.Context, request api.LeaseRequest) (api.LeaseResponse, error) {
	if s.getRelease().HasRetired(request.Worker.EngineVersion) {
		return api.LeaseResponse{}, api.NewError(api.Forbidden,
			"the cluster has engine version %s, and worker %.100q an earlier one; upgrade its crashcut", version.Engine, request.Worker.Name)
	}
	if err := s.migrateLedger(ctx); err != nil {
		return api.LeaseResponse{}, err
	}
	answers := make(chan api.LeaseResponse, 1)
	var pending *scheduler.Request
	err := s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) (err error) {
		pending, err = current.RequestUnits(request, func(response api.LeaseResponse) { answers <- response })
		return err
	})
	if err != nil {
		return api.LeaseResponse{}, err
	}
	select {
	case response := <-answers:
		return addInputHashes(response), nil
	case <-ctx.Done():
	case <-time.After(min(request.Wait, api.MaximumWait)):
	}
	s.machine.cancelRequest(pending)
	return addInputHashes(<-answers), nil
}

// addInputHashes runs outside the scheduler's lock, because a join can be large.
func addInputHashes(response api.LeaseResponse) api.LeaseResponse {
	for index, grant := range response.Grants {
		response.Grants[index].InputHash = api.HashInputs(grant.Spec.Trace, grant.Unit)
	}
	return response
}

func (s *Server) recordHeartbeat(_ context.Context, state api.WorkerState) (response api.HeartbeatResponse, err error) {
	err = s.useScheduler(func(current *scheduler.Scheduler, committed *ledger.Ledger) (err error) {
		response, err = current.RecordHeartbeat(state)
		response.PeerVersion = s.getPeerVersion(current, committed)
		return err
	})
	response.Coordinators = s.getStatus().GetAddresses()
	return response, err
}

func (s *Server) completeUnit(ctx context.Context, request api.CompleteRequest) (api.CompleteResponse, error) {
	pending, err := s.findPendingUnit(ctx, request.ID)
	if err != nil {
		return api.CompleteResponse{}, err
	}
	request.Result = request.Result.ApplyLimits() // A worker of engine version 6 has not.
	request.ResultHash = api.HashResult(request.Result)
	request.ConfirmedBy = ""
	// Within one log a path names one unit, so this test holds until the commit. It is not part of the ledger, whose
	// replay must not depend on how a later release encodes a unit.
	if pending == nil || !pending.HasInputs(request.InputHash) {
		s.metrics.discardedResults.Inc()
		return api.CompleteResponse{}, s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error {
			current.CompareLateResult(&request)
			return nil
		})
	}
	var isDecided bool
	err = s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error {
		isDecided = current.JudgeResult(&request)
		return nil
	})
	if err != nil || !isDecided {
		return api.CompleteResponse{IsWithheld: true}, err
	}
	if err := s.admitResult(pending.Developer, request); err != nil {
		return api.CompleteResponse{}, err
	}
	if err := s.ensureResultBlobs(ctx, request); err != nil {
		return api.CompleteResponse{}, err
	}
	effect, err := s.proposeCommand(ctx, ledger.Command{Complete: &request})
	if err == nil && effect.Committed == nil {
		s.metrics.discardedResults.Inc()
	}
	return api.CompleteResponse{IsApplied: effect.Committed != nil}, err
}

// findPendingUnit returns nil only on the word of an up-to-date ledger, which a follower or a deposed leader may lack.
func (s *Server) findPendingUnit(ctx context.Context, id api.UnitID) (*ledger.PendingUnit, error) {
	findUnit := func(state *ledger.Ledger) *ledger.PendingUnit { return state.FindPendingUnit(id) }
	if err := s.requireLeadership(); err != nil {
		return nil, err
	}
	if pending := readLedger(s.machine, findUnit); pending != nil {
		return pending, nil
	}
	err := s.synchronizeLedger(ctx)
	return readLedger(s.machine, findUnit), err
}

// ensureResultBlobs keeps the ledger from naming a blob that is gone. Until a result is committed, its
// blobs are neither repaired nor kept past the grace period, and a worker can be cut off for longer.
func (s *Server) ensureResultBlobs(ctx context.Context, request api.CompleteRequest) error {
	published := request.Result.Summary.ListBlobs()
	hashes := slices.DeleteFunc(request.Result.ListBlobs(), func(hash digest.Hash) bool {
		return request.InlineBlobs[hash] != nil && !slices.Contains(published, hash)
	})
	if len(hashes) == 0 {
		return nil
	}
	// The ledger of a follower may not have the unit yet.
	if err := s.requireLeadership(); err != nil {
		return err
	}
	hashes = readLedger(s.machine, func(state *ledger.Ledger) []digest.Hash { return state.SelectNewBlobs(request, hashes) })
	err := s.blobs.EnsureDurable(ctx, hashes...)
	if errors.Is(err, blobstore.ErrNotFound) {
		return api.NewError(api.MissingBlob, "%v", err)
	}
	return err
}

func (s *Server) failUnit(_ context.Context, request api.FailRequest) (api.Empty, error) {
	request.Message = request.Message[:min(len(request.Message), maximumMessageLength)]
	err := s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error {
		current.FailUnit(request)
		return nil
	})
	if err == nil {
		s.config.Logger.Warn("work unit failed", "unit", request.ID.String(), "worker", request.WorkerName,
			"is_worker_fault", request.IsWorkerFault, "error", request.Message)
	}
	return api.Empty{}, err
}

func (s *Server) prefetchBuild(target digest.Hash) {
	_ = s.useScheduler(func(current *scheduler.Scheduler, _ *ledger.Ledger) error { // A follower has nothing to do.
		current.PrefetchBuild(target)
		return nil
	})
}

func (s *Server) findInlineBlob(hash digest.Hash) []byte {
	return readLedger(s.machine, func(state *ledger.Ledger) []byte { return state.FindInlineBlob(hash) })
}
