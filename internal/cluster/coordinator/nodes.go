package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/internal/cluster/scheduler"
)

const (
	forwardTimeout = 5 * time.Second
	// lostWorkerRetention is the time for which a lost worker is listed: one night.
	lostWorkerRetention = 16 * time.Hour
)

func (s *Server) getLeader(context.Context, api.Empty) (api.Leader, error) {
	status := s.getStatus()
	return api.Leader{
		Address: status.Leader, Term: status.Term, Coordinators: status.GetAddresses(),
		Revoked: slices.Collect(maps.Keys(*s.machine.revokedKeys.Load())),
	}, nil
}

// getPeerVersion returns a number that changes with each part of a PeerList. The generations and the
// revocations only grow.
func (s *Server) getPeerVersion(current *scheduler.Scheduler, committed *ledger.Ledger) uint64 {
	version := current.GetPeerVersion() + uint64(len(committed.Revoked))
	for _, member := range s.getStatus().Members {
		version += member.Generation
	}
	return version
}

func (s *Server) listPeers(ctx context.Context, _ api.Empty) (peers api.PeerList, err error) {
	err = s.useScheduler(func(current *scheduler.Scheduler, committed *ledger.Ledger) error {
		peers = api.PeerList{
			Version: s.getPeerVersion(current, committed), Workers: current.ListPeers(),
			Coordinators: s.getStatus().GetAddresses(), Revoked: committed.ListRevoked(), Rollback: s.describeRollback(),
		}
		if getCaller(ctx).Role != credentials.Worker {
			peers.Incarnations = current.ListIncarnations()
		}
		return nil
	})
	return peers, err
}

// ListNodes returns the leader's view of the cluster, on any coordinator.
func (s *Server) ListNodes(ctx context.Context) (api.NodeList, error) {
	return callLeader(ctx, s, api.ListNodes, s.listLeaderNodes)
}

// callLeader returns the result of serve, or if that redirects, the result of method on the leader.
func callLeader[Response any](
	ctx context.Context, s *Server, method api.Method[api.Empty, Response], serve func(context.Context, api.Empty) (Response, error),
) (Response, error) {
	response, err := serve(ctx, api.Empty{})
	if err == nil || api.ToError(err).Leader == "" {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	return method.Call(ctx, s.httpClient, api.ToError(err).Leader, api.Empty{})
}

func (s *Server) listLeaderNodes(ctx context.Context, _ api.Empty) (api.NodeList, error) {
	return s.verifyNodes(ctx, api.VerifyRequest{})
}

func (s *Server) verifyNodes(ctx context.Context, request api.VerifyRequest) (nodes api.NodeList, err error) {
	err = s.useScheduler(func(current *scheduler.Scheduler, committed *ledger.Ledger) error {
		nodes.Workers, nodes.LostWorkers = current.ListWorkers(), current.ListLostWorkers()
		nodes.JobNames = committed.GetJobNames(slices.Concat(nodes.Workers, nodes.LostWorkers))
		return nil
	})
	if err != nil {
		return nodes, err
	}
	for index := range nodes.LostWorkers {
		nodes.LostWorkers[index].HeartbeatAge += max(time.Since(nodes.LostWorkers[index].LostAt), 0)
	}
	nodes.LostWorkers = slices.DeleteFunc(nodes.LostWorkers, func(w api.Worker) bool { return w.HeartbeatAge > lostWorkerRetention })
	// Each node answers for itself, because the replica's view may be of the node's previous process.
	statuses := s.blobs.CollectStatuses(ctx, request.MaximumAge)
	nodes.ClusterID, nodes.EngineVersion = s.config.Credential.GetClusterID(), s.getRelease().EngineVersion
	status := s.getStatus()
	for slot, member := range status.Members {
		nodes.Coordinators = append(nodes.Coordinators, api.Coordinator{
			StorageNode: describeNode(member.Address, api.NodeState(member.State), statuses),
			MemberID:    replication.GetMemberID(status.GetMembers(), slot),
			IsLeader:    member.State == replication.Leading, LogIndex: member.LogIndex,
		})
	}
	for _, address := range s.blobs.ListStorageNodes() {
		nodes.StorageNodes = append(nodes.StorageNodes, describeNode(address, api.NodeReady, statuses))
	}
	return nodes, nil
}

// describeNode gives the node at address the given state only if it holds its share of the blobs.
func describeNode(address string, state api.NodeState, statuses map[string]api.BlobStatus) api.StorageNode {
	blobs, hasResponded := statuses[address]
	if !hasResponded {
		state = api.NodeUnreachable
	} else if !blobs.IsComplete {
		state = api.NodeCatchingUp
	}
	return api.StorageNode{Address: address, State: state, Blobs: blobs}
}

func (s *Server) drainWorker(ctx context.Context, request api.DrainRequest) (api.Empty, error) {
	err := s.useScheduler(func(current *scheduler.Scheduler, committed *ledger.Ledger) error {
		_, isListed := committed.Workers[request.WorkerName] // A new leader may not have heard from it yet.
		if !isListed && !current.HasWorker(request.WorkerName) && !committed.Draining[request.WorkerName] && request.IsDraining {
			return api.NewError(api.NotFound, "no live worker is named %.100q", request.WorkerName)
		}
		return nil
	})
	if err == nil {
		_, err = s.proposeCommand(ctx, ledger.Command{Drain: &request})
	}
	if err == nil {
		s.config.Logger.Info("worker drain changed", "worker", request.WorkerName, "is_draining", request.IsDraining,
			"operator", getCaller(ctx).Name)
	}
	return api.Empty{}, err
}

func (s *Server) revokeCredentials(ctx context.Context, request api.RevokeRequest) (api.Empty, error) {
	if err := s.requireLeadership(); err != nil {
		return api.Empty{}, err
	}
	keys := map[string]bool{}
	for _, key := range request.Keys {
		if key == "" || len(key) > api.MaximumNameLength {
			return api.Empty{}, api.NewError(api.Invalid, "revocation key has %d bytes, expected 1 to %d", len(key), api.MaximumNameLength)
		}
		keys[key] = true
	}
	// Either would leave nobody who can administer the cluster.
	caller := getCaller(ctx)
	if api.IsRevoked(keys, caller) {
		return api.Empty{}, api.NewError(api.Invalid,
			"operator %q may not revoke the credential of this request; use another operator's", caller.Name)
	}
	if api.IsRevoked(keys, s.config.Credential.GetIdentity()) {
		return api.Empty{}, api.NewError(api.Invalid,
			"the leader %s uses this credential; restart the coordinators with another one first", s.config.Address)
	}
	addresses := s.getStatus().GetAddresses()
	peers, _ := s.describePeers(ctx, addresses) // One that does not answer is no part of the remaining majority.
	remaining := slices.DeleteFunc(slices.Clone(peers), func(d groupDescription) bool { return api.IsRevoked(keys, d.Identity) })
	if len(remaining) < len(peers) && 1+len(remaining) <= len(addresses)/2 {
		return api.Empty{}, api.NewError(api.Invalid,
			"%d of %d coordinators would remain; restart those that use this credential with another one first", 1+len(remaining), len(addresses))
	}
	_, err := s.proposeCommand(ctx, ledger.Command{Revoke: &request})
	if err == nil {
		s.config.Logger.Info("credentials revoked", "keys", request.Keys, "operator", caller.Name)
	}
	return api.Empty{}, err
}
