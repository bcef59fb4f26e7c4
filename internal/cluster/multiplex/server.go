package multiplex

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// NewHandler returns the handler for Path, which passes the requests of a connection to next until lifetime ends.
func NewHandler(lifetime context.Context, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, upgrade *http.Request) {
		connection, buffered, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithCancelCause(context.WithoutCancel(upgrade.Context()))
		defer context.AfterFunc(lifetime, func() { cancel(nil) })()
		context.AfterFunc(ctx, func() { _ = connection.Close() }) // The client sees a failure as the end of the connection.
		_, err = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocolName+"\r\n\r\n")
		s := &serverConnection{next: next, upgrade: upgrade, responses: make(chan frame, 8)}
		s.calls.SetLimit(maximumCallCount)
		go func() { cancel(writeFrames(ctx, connection, s.responses)) }()
		for err == nil {
			var request frame
			if err = connection.SetDeadline(time.Now().Add(time.Minute)); err == nil {
				request, err = readFrame(buffered, maximumRequestBytes)
			}
			if err == nil {
				s.handleFrame(ctx, request)
			}
		}
		cancel(err)
	})
}

type serverConnection struct {
	next      http.Handler
	upgrade   *http.Request
	responses chan frame
	calls     errgroup.Group
	// cancellations maps the ID of a running call to its context.CancelFunc.
	cancellations sync.Map
}

func (s *serverConnection) handleFrame(ctx context.Context, received frame) {
	if received.path == "" {
		if cancel, isRunning := s.cancellations.Load(received.callID); isRunning {
			cancel.(context.CancelFunc)()
		}
		return
	}
	callContext, cancel := context.WithCancel(ctx)
	s.cancellations.Store(received.callID, cancel)
	request := s.upgrade.WithContext(callContext) // It has the client's certificate.
	request.Method, request.URL = http.MethodPost, &url.URL{Path: received.path}
	request.Header = http.Header{"Content-Type": {received.contentType}}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(received.body)), int64(len(received.body))
	s.calls.Go(func() error {
		growStack(0)
		response := &responseBuffer{header: http.Header{}, frame: frame{callID: received.callID, status: http.StatusOK}}
		s.next.ServeHTTP(response, request)
		s.cancellations.Delete(received.callID)
		cancel()
		response.contentType = response.header.Get("Content-Type")
		select {
		case s.responses <- response.frame:
		case <-ctx.Done():
		}
		return nil
	})
}

// growStack gives a new goroutine the stack that a call needs, while a copy is still cheap; see journal/cluster-night.md.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

// responseBuffer implements http.ResponseWriter.
type responseBuffer struct {
	frame
	header http.Header
}

func (b *responseBuffer) Header() http.Header { return b.header }

func (b *responseBuffer) WriteHeader(status int) { b.status = status }

func (b *responseBuffer) Write(data []byte) (int, error) {
	b.body = append(b.body, data...)
	return len(data), nil
}
