package wire

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// TCPHost is the Host of one server in production.
type TCPHost struct {
	parent, ctx context.Context
	cancel      context.CancelCauseFunc
	dialPeers   func(context.Context) (Network, error)

	// mutex is held by the running task, and from NewTCPHost to Serve.
	mutex sync.Mutex
	// changed is signalled whenever a task has run.
	changed      sync.Cond
	idleNetworks []Network
}

// NewTCPHost returns a host that stops when ctx is done. Each call of dialPeers must return new connections to
// all servers, which close when its context is done. No task runs before Serve.
func NewTCPHost(ctx context.Context, dialPeers func(context.Context) (Network, error)) *TCPHost {
	h := &TCPHost{parent: ctx, dialPeers: dialPeers}
	h.ctx, h.cancel = context.WithCancelCause(ctx)
	h.changed.L = &h.mutex
	h.mutex.Lock()
	return h
}

// Serve answers the connections of listener until the host's context is done or a task returns an error.
// It closes listener.
func (h *TCPHost) Serve(listener net.Listener, handler Handler) error {
	context.AfterFunc(h.ctx, func() { _ = listener.Close() })
	h.releaseMutex()
	var connections sync.WaitGroup
	for h.ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			h.cancel(err)
			break
		}
		connections.Go(func() { h.serveConnection(connection, handler) })
	}
	h.mutex.Lock()
	h.releaseMutex() // It ends all waits.
	connections.Wait()
	if h.parent.Err() != nil {
		return nil
	}
	return context.Cause(h.ctx)
}

func (h *TCPHost) serveConnection(connection net.Conn, handler Handler) {
	defer connection.Close()
	defer context.AfterFunc(h.ctx, func() { _ = connection.Close() })()
	// A broken connection concerns only its client, which sees it close.
	_ = ServeConnection(connection, func(request []byte) (response []byte, err error) {
		err = h.runTask(func() (err error) {
			response, err = handler(request)
			return err
		})
		return response, err
	})
}

func (h *TCPHost) releaseMutex() {
	h.changed.Broadcast()
	h.mutex.Unlock()
}

func (h *TCPHost) runTask(task func() error) error {
	h.mutex.Lock()
	defer h.releaseMutex()
	err := context.Cause(h.ctx)
	if err == nil {
		err = task()
	}
	if err != nil {
		h.cancel(err)
	}
	return err
}

// Exchange implements Host.
func (h *TCPHost) Exchange(requests []Request) (responses [][]byte, err error) {
	var network Network
	if last := len(h.idleNetworks) - 1; last >= 0 {
		network, h.idleNetworks = h.idleNetworks[last], h.idleNetworks[:last]
	} else if h.dialPeers == nil {
		return nil, errors.New("the server calls another one, but has no addresses of its peers")
	}
	err = h.runUnlocked(func() (err error) {
		if network == nil {
			network, err = h.dialPeers(h.ctx)
		}
		if err == nil {
			responses, err = network.Exchange(requests)
		}
		return err
	})
	if err == nil {
		h.idleNetworks = append(h.idleNetworks, network)
	}
	return responses, err
}

// Now implements Host.
func (h *TCPHost) Now() time.Time { return time.Now() }

// StartTimer implements Host.
func (h *TCPHost) StartTimer(delay time.Duration, task func() error) {
	time.AfterFunc(delay, func() { _ = h.runTask(task) }) // Serve returns the error.
}

// WaitUntil implements Host.
func (h *TCPHost) WaitUntil(condition func() bool) error {
	h.changed.Broadcast()
	for h.ctx.Err() == nil && !condition() {
		h.changed.Wait()
	}
	return context.Cause(h.ctx)
}

// SyncConcurrently implements Host.
func (h *TCPHost) SyncConcurrently(sync func() error) error { return h.runUnlocked(sync) }

func (h *TCPHost) runUnlocked(function func() error) error {
	h.releaseMutex()
	defer h.mutex.Lock()
	return function()
}
