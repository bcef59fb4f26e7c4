// Package client calls the coordinators for developers and workers, and follows the leader through
// failures.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/multiplex"
)

const (
	// DefaultRetryTimeout is the initial value of Client.RetryTimeout.
	DefaultRetryTimeout = 30 * time.Second
	// attemptTimeout bounds the wait for each part of a response, beyond the time that a long poll asks for.
	attemptTimeout = 20 * time.Second
	// leaderResponseTimeout is how long the current coordinator may answer no call before the client asks
	// the others who leads. It exceeds api.HeartbeatInterval, so healthy workers never ask.
	leaderResponseTimeout = 1200 * time.Millisecond
	probeInterval         = 300 * time.Millisecond
	probeTimeout          = 2 * time.Second
	// memberListLifetime is shorter than the replacement of all coordinators, one after another.
	memberListLifetime = 2 * time.Second
	// The delay before a retry grows by retryDelayStep. Its maximum lets a worker announce its units to
	// a new leader long before they are granted again.
	retryDelayStep    = 25 * time.Millisecond
	maximumRetryDelay = 300 * time.Millisecond
)

// Client is safe for concurrent use. Its methods retry until a coordinator gives a definite answer,
// the context ends, or RetryTimeout has passed without a working leader; the last is an api.Unavailable error.
type Client struct {
	// RetryTimeout and JobAttributes, which apply to each submission, may be changed before the first call.
	RetryTimeout  time.Duration
	JobAttributes api.JobAttributes

	httpClient  *http.Client
	revocations *revocationFilter
	session     string

	mutex     sync.Mutex
	addresses []string
	// listedAt is when addresses was last confirmed.
	listedAt time.Time
	route    *route
	probedAt time.Time
	// isProbing has the addresses with a probe in flight.
	isProbing map[string]bool
	// term is the highest term whose leader a probe has named.
	term uint64
}

// route is a period during which calls go to one coordinator.
type route struct {
	address string
	// ctx ends when the route is replaced, which aborts the attempts that a paused or cut-off
	// coordinator would never answer.
	ctx    context.Context
	cancel context.CancelFunc
	// respondedAt is zero until the first answer.
	respondedAt time.Time
}

// New returns a client of the cluster that has a coordinator at one of addresses, which is not empty.
func New(addresses []string, tlsConfig *tls.Config) *Client {
	revocations := newRevocationFilter(api.NewHTTPClient(tlsConfig), slices.Clone(addresses))
	c := &Client{
		RetryTimeout: DefaultRetryTimeout,
		httpClient:   &http.Client{Transport: revocations},
		revocations:  revocations,
		isProbing:    map[string]bool{},
		session:      rand.Text(),
		addresses:    slices.Clone(addresses),
		listedAt:     time.Now(),
	}
	c.setRoute(addresses[0])
	return c
}

// NewForWorker is New for a worker, whose heartbeats keep a multiplexed connection open.
func NewForWorker(addresses []string, tlsConfig *tls.Config) *Client {
	c := New(addresses, tlsConfig)
	unfiltered := c.revocations.unfiltered
	unfiltered.Transport = multiplex.NewTransport(unfiltered.Transport.(*http.Transport))
	return c
}

// WrapTransport replaces the HTTP transport with the result of wrap. It must precede the first call.
func (c *Client) WrapTransport(wrap func(http.RoundTripper) http.RoundTripper) {
	c.revocations.unfiltered.Transport = wrap(c.revocations.unfiltered.Transport)
}

// GetLeader returns the address of the presumed leader.
func (c *Client) GetLeader() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.route.address
}

// Close releases the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// GetCoordinators returns the addresses of the coordinators, as last learned from the cluster.
func (c *Client) GetCoordinators() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.addresses)
}

// setRoute requires c.mutex.
func (c *Client) setRoute(address string) {
	if c.route != nil {
		c.route.cancel()
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.route = &route{address: address, ctx: ctx, cancel: cancel}
}

// callMethod retries method until it has a definite answer. wait is the duration of a long poll.
func callMethod[Request, Response any](
	ctx context.Context,
	c *Client,
	method api.Method[Request, Response],
	request Request,
	wait time.Duration,
) (Response, error) {
	var firstFailureAt time.Time
	var foreignAddresses []string
	var silence atomic.Int64
	// A leader that answers probes may take longer than RetryTimeout for the call.
	silenceTimeout := max(c.RetryTimeout, probeTimeout)
	for attemptCount := 1; ; attemptCount++ {
		c.mutex.Lock()
		current := c.route
		c.mutex.Unlock()

		startedAt := time.Now()
		attemptContext, cancel := context.WithCancelCause(ctx)
		timer := time.AfterFunc(wait+attemptTimeout, func() { cancel(context.DeadlineExceeded) })
		stopAborting := context.AfterFunc(current.ctx, func() { cancel(nil) })
		c.probeWhileUnresponsive(attemptContext, current, func(isUnresponsive bool) {
			// Probes are counted instead of time, so that a pause of this process ends no call.
			if !isUnresponsive {
				silence.Store(0)
			} else if time.Duration(silence.Add(int64(probeInterval))) > silenceTimeout {
				cancel(nil)
			}
		})
		// On a slow link, the probes wait behind a large request or response.
		httpClient := &http.Client{Transport: progressTransport{c.httpClient.Transport, func() { silence.Store(0); timer.Reset(wait + attemptTimeout) }}}
		response, err := method.Call(attemptContext, httpClient, current.address, request)
		stopAborting()
		timer.Stop()
		cancel(nil)

		if err == nil {
			c.mutex.Lock()
			if current.respondedAt = time.Now(); time.Since(c.listedAt) > memberListLifetime {
				c.startProbe(current.address, current)
			}
			c.mutex.Unlock()
			return response, nil
		}
		if ctx.Err() != nil {
			return response, ctx.Err()
		}
		failure := api.ToError(err)
		if isCertificateError(err) {
			foreignAddresses = append(foreignAddresses, current.address)
		}
		// The address of a replaced coordinator may belong to another cluster.
		if errors.Is(err, credentials.ErrExpired) || len(foreignAddresses) > 0 &&
			!slices.ContainsFunc(c.GetCoordinators(), func(address string) bool { return !slices.Contains(foreignAddresses, address) }) {
			return response, api.NewError(api.Forbidden,
				"coordinator %s: the credentials belong to another cluster or have expired: %v", current.address, err)
		}
		if failure.Code != api.Unavailable && failure.Code != api.NotLeader {
			return response, err
		}
		// A long poll that a responsive leader has held ends the previous outage, unless that leader calls itself unavailable.
		// heldDuration excludes the silence before the failure, because a silent connection fails only after a timeout.
		c.mutex.Lock()
		heldDuration := current.respondedAt.Sub(startedAt)
		c.mutex.Unlock()
		wasHeld := heldDuration > leaderResponseTimeout && heldDuration <= wait
		if wasHeld && !api.HasCode(err, api.Unavailable) {
			attemptCount = 1
		}
		if attemptCount == 1 {
			firstFailureAt = time.Now().Add(-time.Duration(silence.Load()))
		}
		if attemptCount > 1 && time.Since(firstFailureAt) > c.RetryTimeout || time.Duration(silence.Load()) > silenceTimeout {
			return response, api.NewError(api.Unavailable, "no coordinator of %v served %s within %s; last error: %v",
				c.GetCoordinators(), method.Name, c.RetryTimeout, err)
		}
		c.leaveRoute(current, failure.Leader)
		select {
		case <-ctx.Done():
		case <-time.After(min(time.Duration(attemptCount-1)*retryDelayStep, maximumRetryDelay)):
		}
	}
}
