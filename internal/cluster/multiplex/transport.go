package multiplex

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// SilenceTimeout closes a connection that has received nothing, so that no call waits on a peer that lost power.
// The transport suits a client that sends heartbeats.
const SilenceTimeout = 8 * time.Second

var errSilence = fmt.Errorf("the connection has received nothing for %s", SilenceTimeout)

// ErrUpgradeRefused means that a server does not offer the protocol to this client.
var ErrUpgradeRefused = errors.New("the upgrade to " + protocolName + " was refused")

// Transport is an http.RoundTripper with one connection per host. It is safe for concurrent use.
type Transport struct {
	// RequestLimit is the size in bytes above which a request uses another connection. It may be lowered before the first request.
	RequestLimit int64

	// ordinary sends the large requests, and upgrading opens the connections.
	ordinary, upgrading *http.Transport
	lastCallID          atomic.Uint32

	mutex       sync.Mutex
	connections map[string]*clientConnection
}

type clientConnection struct {
	// ctx ends when the connection fails.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests chan frame
	// responses maps the ID of a waiting call to its chan frame.
	responses sync.Map
	// tlsState is set before the first response.
	tlsState *tls.ConnectionState
}

// NewTransport returns a transport that connects as ordinary does.
func NewTransport(ordinary *http.Transport) *Transport {
	tlsConfig := ordinary.TLSClientConfig.Clone()
	tlsConfig.NextProtos = nil
	return &Transport{
		RequestLimit: maximumRequestBytes,
		ordinary:     ordinary,
		upgrading:    &http.Transport{DialContext: ordinary.DialContext, TLSClientConfig: tlsConfig, TLSHandshakeTimeout: SilenceTimeout},
		connections:  map[string]*clientConnection{},
	}
}

// CloseIdleConnections also ends the calls in progress.
func (t *Transport) CloseIdleConnections() {
	t.ordinary.CloseIdleConnections()
	t.upgrading.CloseIdleConnections()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range t.connections {
		c.cancel(net.ErrClosed)
	}
}

// RoundTripOrdinarily is RoundTrip without multiplexing.
func (t *Transport) RoundTripOrdinarily(request *http.Request) (*http.Response, error) {
	return t.ordinary.RoundTrip(request)
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost || request.ContentLength <= 0 || request.ContentLength > t.RequestLimit {
		return t.ordinary.RoundTrip(request)
	}
	defer request.Body.Close()
	sent := frame{callID: t.lastCallID.Add(1), path: request.URL.Path, contentType: request.Header.Get("Content-Type")}
	sent.body = make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, sent.body); err != nil {
		return nil, err
	}
	connection := t.getConnection(request.URL.Host)
	received, err := connection.exchangeFrames(request.Context(), sent)
	if err != nil {
		return nil, err
	}
	return &http.Response{
		Request: request, StatusCode: received.status, Status: http.StatusText(received.status), ContentLength: int64(len(received.body)),
		Header: http.Header{"Content-Type": {received.contentType}}, Body: io.NopCloser(bytes.NewReader(received.body)),
		TLS: connection.tlsState,
	}, nil
}

func (t *Transport) getConnection(host string) *clientConnection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.connections[host]
	if c == nil || c.ctx.Err() != nil {
		c = &clientConnection{requests: make(chan frame)}
		c.ctx, c.cancel = context.WithCancelCause(context.Background())
		t.connections[host] = c
		go func() { c.cancel(c.receiveResponses(t.upgrading, host)) }()
	}
	return c
}

func (c *clientConnection) exchangeFrames(ctx context.Context, request frame) (frame, error) {
	responses := make(chan frame, 1)
	c.responses.Store(request.callID, responses)
	defer c.responses.Delete(request.callID)
	for queue := c.requests; ; queue = nil {
		select {
		case queue <- request:
		case response := <-responses:
			return response, nil
		case <-c.ctx.Done():
			return frame{}, context.Cause(c.ctx)
		case <-ctx.Done():
			if queue == nil {
				go c.cancelCall(request.callID)
			}
			return frame{}, ctx.Err()
		}
	}
}

func (c *clientConnection) cancelCall(callID uint32) {
	select {
	case c.requests <- frame{callID: callID}:
	case <-c.ctx.Done():
	}
}

// receiveResponses opens the connection, and returns when it fails.
func (c *clientConnection) receiveResponses(upgrading http.RoundTripper, host string) error {
	timer := time.AfterFunc(SilenceTimeout, func() { c.cancel(errSilence) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "https://"+host+Path, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocolName}}
	response, err := upgrading.RoundTrip(request)
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, func() { _ = response.Body.Close() })
	connection, isUpgraded := response.Body.(io.ReadWriter)
	if !isUpgraded {
		return fmt.Errorf("%w by %s with %s", ErrUpgradeRefused, host, response.Status)
	}
	c.tlsState = response.TLS
	go func() { c.cancel(writeFrames(c.ctx, connection, c.requests)) }()
	for reader := bufio.NewReaderSize(timedReader{connection, timer}, bufferBytes); ; {
		received, err := readFrame(reader, math.MaxUint32)
		if err != nil {
			return err
		}
		if responses, isAwaited := c.responses.LoadAndDelete(received.callID); isAwaited {
			responses.(chan frame) <- received
		}
	}
}

// timedReader restarts timer with each read.
type timedReader struct {
	reader io.Reader
	timer  *time.Timer
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(SilenceTimeout)
	return r.reader.Read(buffer)
}
