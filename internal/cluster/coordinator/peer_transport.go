package coordinator

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/multiplex"
	"lakemoor.example/crashcut/internal/cluster/replication"
)

// peerTransport is an http.RoundTripper that sends nothing to a revoked coordinator. Each revocation makes it open new
// connections, whose handshakes test the server. The earlier ones end when they have been idle.
type peerTransport struct {
	credential  *credentials.Credential
	revokedKeys *atomic.Pointer[map[string]bool]

	mutex sync.Mutex
	// current rejects the servers with one of currentKeys.
	current     *multiplex.Transport
	currentKeys *map[string]bool
}

func (t *peerTransport) getTransport() *multiplex.Transport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys := t.revokedKeys.Load()
	if keys == t.currentKeys {
		return t.current
	}
	ordinary := t.credential.NewHTTPClient(credentials.Coordinator).Transport.(*http.Transport)
	verifyCertificate := ordinary.TLSClientConfig.VerifyConnection
	ordinary.TLSClientConfig.VerifyConnection = func(connection tls.ConnectionState) error {
		if identity, err := credentials.GetServerIdentity(&connection); err == nil && api.IsRevoked(*keys, identity) {
			return fmt.Errorf("the server's credential %q (serial %s) has been revoked", identity.Name, identity.Serial)
		}
		return verifyCertificate(connection)
	}
	t.current, t.currentKeys = multiplex.NewTransport(ordinary), keys
	t.current.RequestLimit = replication.LargeSendSize
	return t.current
}

// RoundTrip implements http.RoundTripper.
func (t *peerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == getLedgerCopy.getMethod().GetPath() { // Its response can outlast the timeouts of a multiplexed connection.
		return t.getTransport().RoundTripOrdinarily(request)
	}
	return t.getTransport().RoundTrip(request)
}

// CloseIdleConnections serves the method of http.Client.
func (t *peerTransport) CloseIdleConnections() { t.getTransport().CloseIdleConnections() }
