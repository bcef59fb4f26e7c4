package coordinator

import (
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// access is the policy of one route.
type access struct {
	roles []credentials.Role
	// isLocal means that the route tells nothing of jobs, and must work without a quorum.
	isLocal bool
	// isWorkerContact means that a worker's request counts toward peerHealth.WorkerCount.
	isWorkerContact bool
	// servesJobs means that the route is refused after a rollback of the ledger.
	servesJobs bool
}

var (
	allRoles          = []credentials.Role{credentials.Coordinator, credentials.Worker, credentials.Operator, credentials.Developer}
	clusterAccess     = access{roles: allRoles}
	diagnosticAccess  = access{roles: allRoles, isLocal: true, isWorkerContact: true}
	coordinatorAccess = access{roles: []credentials.Role{credentials.Coordinator}, isLocal: true}
	workerAccess      = access{roles: []credentials.Role{credentials.Worker}, isLocal: true, isWorkerContact: true, servesJobs: true}
	nodeAccess        = access{roles: []credentials.Role{credentials.Coordinator, credentials.Worker}, isLocal: true}
	developerAccess   = access{roles: []credentials.Role{credentials.Operator, credentials.Developer}, servesJobs: true}
	operatorAccess    = access{roles: []credentials.Role{credentials.Operator}}
	nodeListAccess    = access{roles: []credentials.Role{credentials.Coordinator, credentials.Operator, credentials.Developer}}
)

type identityKey struct{}

func getCaller(ctx context.Context) credentials.Identity {
	identity, _ := ctx.Value(identityKey{}).(credentials.Identity)
	return identity
}

func (s *Server) newHandler() http.Handler {
	mux := http.NewServeMux()
	addMethod(s, mux, api.Submit, developerAccess, s.submitJobs)
	addMethod(s, mux, api.Remove, developerAccess, s.removeEntries)
	addMethod(s, mux, api.GetJobs, developerAccess, s.GetJobs)
	addMethod(s, mux, api.ListBatches, developerAccess, ignoreRequest(s.ListBatches))
	addMethod(s, mux, api.GetCauses, developerAccess, s.GetCauses)
	addMethod(s, mux, api.Cancel, developerAccess, s.cancelJobs)
	addMethod(s, mux, api.Stop, developerAccess, s.stopJobs)
	addMethod(s, mux, api.Resume, developerAccess, s.resumeJobs)

	addMethod(s, mux, api.Lease, workerAccess, s.leaseUnits)
	addMethod(s, mux, api.Heartbeat, workerAccess, s.recordHeartbeat)
	addMethod(s, mux, api.Complete, workerAccess, s.completeUnit)
	addMethod(s, mux, api.Fail, workerAccess, s.failUnit)

	addMethod(s, mux, api.GetLeader, diagnosticAccess, s.getLeader)
	addMethod(s, mux, api.CompareLedger, nodeAccess, s.compareLedger)
	addMethod(s, mux, api.ListPeers, clusterAccess, s.listPeers)
	addMethod(s, mux, api.ListNodes, nodeListAccess, s.listLeaderNodes)
	addMethod(s, mux, api.VerifyNodes, nodeListAccess, s.verifyNodes)
	addMethod(s, mux, api.Drain, operatorAccess, s.drainWorker)
	addMethod(s, mux, api.Revoke, operatorAccess, s.revokeCredentials)
	addMethod(s, mux, api.GetSnapshot, operatorAccess, ignoreRequest(s.getSnapshot))

	addPeerMethod(s, mux, deliverEnvelopes, s.receiveEnvelopes)
	addPeerMethod(s, mux, describeGroup, s.describeGroup)
	addPeerMethod(s, mux, getLedgerCopy, s.getLedgerCopy)
	addMethod(s, mux, getHealth, coordinatorAccess, s.getHealth)

	mux.Handle(blobstore.PathPrefix, s.authorizeRequests(clusterAccess, s.blobs))
	mux.Handle("/metrics", s.authorizeRequests(diagnosticAccess, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{})))
	if s.config.NewPageHandler != nil {
		mux.Handle("/", s.authorizeRequests(developerAccess, s.config.NewPageHandler(s)))
	}
	return api.RequireVersion(mux)
}

func addMethod[Request, Response any](
	s *Server,
	mux *http.ServeMux,
	method api.Method[Request, Response],
	policy access,
	serve func(context.Context, Request) (Response, error),
) {
	mux.Handle(
		"POST "+method.GetPath(),
		s.authorizeRequests(policy, s.limitConcurrentBodies(method.NewHandler(func(ctx context.Context, request Request) (Response, error) {
			response, err := serve(ctx, request)
			code := "ok"
			if err != nil {
				code = string(api.ToError(err).Code)
			}
			s.metrics.requests.WithLabelValues(method.Name, code).Inc()
			return response, err
		}))),
	)
}

// limitConcurrentBodies bounds the memory of the large requests of one credential. The excess is turned away and retried,
// because an unread body would block the other streams of its connection.
func (s *Server) limitConcurrentBodies(next http.Handler) http.Handler {
	const smallBodyBytes, budgetBytes = 32 << 10, 2 * api.MaximumRequestSize
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, size := getCaller(request.Context()), int64(min(uint64(request.ContentLength), api.MaximumRequestSize)) // -1 is unknown.
		if size > smallBodyBytes && caller.Role != credentials.Coordinator {
			value, _ := s.bodyBudgets.LoadOrStore(caller, semaphore.NewWeighted(budgetBytes))
			budget := value.(*semaphore.Weighted)
			if !budget.TryAcquire(size) {
				api.WriteError(writer, request, api.NewError(api.Unavailable, "the requests of %q in progress have over %d bytes", caller.Name, budgetBytes))
				return
			}
			defer budget.Release(size)
		}
		next.ServeHTTP(writer, request)
	})
}

func ignoreRequest[Response any](serve func(context.Context) (Response, error)) func(context.Context, api.Empty) (Response, error) {
	return func(ctx context.Context, _ api.Empty) (Response, error) { return serve(ctx) }
}

func (s *Server) authorizeRequests(policy access, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := s.checkAccess(request, policy)
		if err != nil {
			api.WriteError(writer, request, err)
			return
		}
		if policy.isWorkerContact && identity.Role == credentials.Worker {
			s.workerContacts.recordContact(request.RemoteAddr)
			if request.URL.Path == api.GetLeader.GetPath() {
				s.leaderQueries.recordContact(request.RemoteAddr)
			}
		}
		if err := s.getRollbackError(); err != nil && policy.servesJobs {
			api.WriteError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), identityKey{}, identity)))
	})
}

// checkAccess returns the caller if it may use the route.
//
// A developer's request first brings the ledger up to date. That one barrier makes both its reads and the
// revocation of its credential linearizable. A worker gets nothing from a coordinator that has never caught
// up, and other coordinators are served at once, because catching up depends on it.
func (s *Server) checkAccess(request *http.Request, policy access) (credentials.Identity, error) {
	identity, err := credentials.GetPeerIdentity(request)
	if err != nil {
		return identity, api.NewError(api.Forbidden, "%v", err)
	}
	if !slices.Contains(policy.roles, identity.Role) {
		return identity, api.NewError(api.Forbidden, "role %q may not request %s", identity.Role, request.URL.Path)
	}
	if !policy.isLocal && (!identity.Role.IsNode() || identity.Role == credentials.Worker && !s.hasSynchronized.Load()) {
		if err := s.synchronizeLedger(request.Context()); err != nil {
			return identity, err
		}
	}
	if api.IsRevoked(*s.machine.revokedKeys.Load(), identity) {
		return identity, api.NewError(api.Forbidden, "the credential of %s %q (serial %s) has been revoked", identity.Role,
			identity.Name, identity.Serial)
	}
	return identity, nil
}
