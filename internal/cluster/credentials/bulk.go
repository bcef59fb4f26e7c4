package credentials

import (
	"net/http"
	"time"
)

const (
	// MinimumBulkBytes is the flow-control window of an HTTP/2 server, which all requests of a connection share.
	MinimumBulkBytes = 1 << 20
	// bulkIdleTimeout is short, because no ping detects a dead peer on such a connection.
	bulkIdleTimeout = time.Second
	// transferBufferBytes is the size of HTTP/2 frames and of write buffers.
	transferBufferBytes = 256 << 10
)

// bulkRouter gives each request with a large body an HTTP/1.1 connection of its own. On the shared connection, uploads
// would pass one window per round trip together, and delay small requests; see journal/blob-distribution.md.
type bulkRouter struct{ shared, bulk *http.Transport }

// NewUploadClient is NewHTTPClient for a client that sends large bodies.
func (c *Credential) NewUploadClient(serverRole Role) *http.Client {
	shared := transferTimeouts.newTransport(c.NewClientTLS(serverRole))
	return &http.Client{Transport: bulkRouter{shared: shared, bulk: &http.Transport{
		DialContext: shared.DialContext, TLSClientConfig: c.NewClientTLS(serverRole), TLSHandshakeTimeout: handshakeTimeout,
		DisableCompression: true, IdleConnTimeout: bulkIdleTimeout, MaxIdleConnsPerHost: 16, WriteBufferSize: transferBufferBytes,
	}}}
}

// RoundTrip implements http.RoundTripper.
func (r bulkRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength >= MinimumBulkBytes {
		return r.bulk.RoundTrip(request)
	}
	return r.shared.RoundTrip(request)
}

// CloseIdleConnections serves the method of http.Client.
func (r bulkRouter) CloseIdleConnections() {
	r.shared.CloseIdleConnections()
	r.bulk.CloseIdleConnections()
}
