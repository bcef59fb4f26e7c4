// Package node has what the long-running processes of a cluster share: an authenticated HTTP server,
// metrics, and the lock on a data directory.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/multiplex"
)

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	return registry
}

// NewMux returns a multiplexer that serves registry at /metrics.
func NewMux(registry *prometheus.Registry) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return mux
}

// Serve serves handler with mutual TLS until ctx ends, and then returns nil.
func Serve(
	ctx context.Context, credential *credentials.Credential, listener net.Listener, handler http.Handler, logger *slog.Logger,
) error {
	handler = closeInvalidConnections(credential, handler)
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle(multiplex.Path, credentials.RequireRole(multiplex.NewHandler(ctx, handler), credentials.Worker, credentials.Coordinator))
	server := credential.NewHTTPServer(mux)
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	server.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelDebug)
	defer server.Close() // ServeTLS returns before the other call of Close has closed the connections.
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type connectionKey struct{}

// closeInvalidConnections ends a connection that has outlasted its client's certificate. A client whose credential was
// renewed retries on a new one.
func closeInvalidConnections(credential *credentials.Credential, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if credential.IsClientValid(request.TLS) {
			next.ServeHTTP(writer, request)
			return
		}
		_ = request.Context().Value(connectionKey{}).(net.Conn).Close() // Another request may be closing it.
		http.Error(writer, "the connection's client certificate is no longer valid", http.StatusServiceUnavailable)
	})
}

// Revocations is a node's copy of api.PeerList.Revoked.
type Revocations struct {
	keys atomic.Pointer[map[string]bool]
}

// SetKeys replaces the list.
func (r *Revocations) SetKeys(keys []string) {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	r.keys.Store(&set)
}

// GetKeys returns a set that the caller must not modify.
func (r *Revocations) GetKeys() map[string]bool {
	if keys := r.keys.Load(); keys != nil {
		return *keys
	}
	return nil
}

// RejectRevoked rejects the requests of revoked certificates, and passes the others to next.
func (r *Revocations) RejectRevoked(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity, err := credentials.GetPeerIdentity(request)
		if err != nil || api.IsRevoked(r.GetKeys(), identity) {
			http.Error(writer, fmt.Sprintf("the credential of %q is revoked", identity.Name), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// LockDirectory creates a data directory and locks it until the returned file is closed.
func LockDirectory(path string) (*os.File, error) {
	if err := durable.MakeDirectory(path); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s is in use by another process: %w", path, err), directory.Close())
	}
	return directory, nil
}
