package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/cluster/api"
)

// leaveRoute replaces the route that failed with one to leader, or else to the next coordinator.
func (c *Client) leaveRoute(failed *route, leader string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.route != failed {
		return
	}
	if leader == "" {
		leader = c.addresses[(slices.Index(c.addresses, failed.address)+1)%len(c.addresses)]
	}
	if leader != failed.address {
		c.setRoute(leader)
	}
}

// probeWhileUnresponsive probes for another leader whenever current has been unresponsive, until attempt ends.
// It calls observe once per probeInterval.
func (c *Client) probeWhileUnresponsive(attempt context.Context, current *route, observe func(isUnresponsive bool)) {
	time.AfterFunc(probeInterval, func() {
		if attempt.Err() != nil {
			return
		}
		c.mutex.Lock()
		isUnresponsive := time.Since(current.respondedAt) > leaderResponseTimeout
		if isUnresponsive && time.Since(c.probedAt) >= probeInterval {
			c.probedAt = time.Now()
			for _, address := range c.addresses {
				c.startProbe(address, current)
			}
		}
		c.mutex.Unlock()
		observe(isUnresponsive)
		c.probeWhileUnresponsive(attempt, current, observe)
	})
}

// FindLeader opens a connection to the leader, if the first coordinator knows it. The first call reports a failure.
func (c *Client) FindLeader() {
	var probed *route
	for range 2 {
		c.mutex.Lock()
		current := c.route
		c.mutex.Unlock()
		if current != probed {
			c.probeCoordinator(current.address, current)
		}
		probed = current
	}
}

// startProbe requires c.mutex.
func (c *Client) startProbe(address string, current *route) {
	if !c.isProbing[address] {
		c.isProbing[address] = true
		go c.probeCoordinator(address, current)
	}
}

// probeCoordinator asks the coordinator at address who leads, and follows its answer unless that is
// older than an earlier one.
func (c *Client) probeCoordinator(address string, current *route) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	leader, err := api.GetLeader.Call(ctx, c.httpClient, address, api.Empty{})
	c.revocations.addKeys(leader.Revoked)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.isProbing, address)
	if err != nil || leader.Address == "" || leader.Term < c.term || c.route != current {
		return
	}
	c.term = leader.Term
	c.setAddresses(leader.Coordinators)
	switch {
	case leader.Address != current.address:
		c.setRoute(leader.Address)
	case address == current.address:
		current.respondedAt = time.Now()
	}
}

// setAddresses requires c.mutex.
func (c *Client) setAddresses(addresses []string) {
	if len(addresses) > 0 {
		c.addresses, c.listedAt = slices.Clone(addresses), time.Now()
	}
}

func isCertificateError(err error) bool {
	_, found := errors.AsType[*tls.CertificateVerificationError](err)
	return found
}
