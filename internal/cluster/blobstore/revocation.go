package blobstore

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// revokedHeader accompanies the list of nodes, once for each escaped key of ServiceConfig.GetRevokedKeys.
const revokedHeader = "Crashcut-Revoked"

var errRevokedServer = errors.New("the server's credential has been revoked")

func (s *Service) writeRevokedKeys(header http.Header) {
	for key := range s.client.getRevokedKeys() {
		header.Add(revokedHeader, url.QueryEscape(key))
	}
}

// addRevokedKeys removes none, because the header may be that of a revoked node.
func (c *Client) addRevokedKeys(header http.Header) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	keys := map[string]bool{}
	maps.Copy(keys, c.listedRevocations)
	for _, text := range header.Values(revokedHeader) {
		if key, err := url.QueryUnescape(text); err == nil {
			keys[key] = true
		}
	}
	c.listedRevocations = keys
}

func (c *Client) getListedRevocations() map[string]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listedRevocations
}

// rejectRevokedServer returns a context whose request is canceled before its first byte if the server has one of revokedKeys. A test
// during the handshake would miss the connections that are older than the revocation.
func rejectRevokedServer(ctx context.Context, revokedKeys map[string]bool, cancel context.CancelCauseFunc) context.Context {
	if len(revokedKeys) == 0 {
		return ctx
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		connection := info.Conn.(*tls.Conn)
		identity, err := credentials.GetServerIdentity(new(connection.ConnectionState()))
		if err != nil || api.IsRevoked(revokedKeys, identity) {
			cancel(errRevokedServer)
			_ = connection.NetConn().Close() // The transport may write a request although it is canceled.
		}
	}})
}
