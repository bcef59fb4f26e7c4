package stripefs

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

// maximumDiskErrorCount is the number of times that a client sends a step with MustComplete, before it leaves it to helpers.
const maximumDiskErrorCount = 3

// connection delivers envelopes across restarts of the servers. A client shares it with its siblings.
type connection struct {
	wire.Network
	// isPlain is whether the servers are from StartServer, and take no envelopes. Otherwise handshakeReply is their first reply.
	isPlain        bool
	handshakeReply responseEnvelope
	// jobBoots are those of the earliest handshake of this client, or of one that it has synchronized with at a barrier.
	jobBoots *bootVerifiers
	// startTokens is a set. See start_token.go.
	startTokens []uint64
	// clientCount is the number of client IDs that have been derived from the handshakeReply's.
	clientCount  int
	acknowledged [MetadataServerCount]acknowledgement
	lastReplies  [ServerCount]stamp
	syncCounts   generationVector
}

// performHandshake sends the client's first requests. Plain servers execute them, and the others return a handshakeReply.
func (c *connection) performHandshake(requests []wire.Request) ([][]byte, error) {
	for attempt := range maximumAttempts {
		responses, err := c.resendUntilResponse(requests)
		if err != nil {
			return nil, err
		}
		_, isEnvelope := decodeEnvelope(responses[0], &c.handshakeReply)
		// The handshakeReply lacks a restart that no client has seen. A handshake reaches all servers, so it activates them first.
		member, isMember := c.Network.(*memberNetwork)
		isAfterHandshake := attempt == 0 && isMember && member.clusterID != ""
		if c.isPlain = !isEnvelope; c.handshakeReply.Status != inactiveStatus && !isAfterHandshake {
			c.addStartTokens(c.handshakeReply.CurrentTokens)
			c.lowerJobBoots(c.handshakeReply.Boots)
			c.lastReplies[requests[0].Server] = c.handshakeReply.Stamp
			return responses, nil
		}
		c.handshakeReply = responseEnvelope{}
		if err := c.activateServers(); err != nil {
			return nil, err
		}
	}
	return nil, syscall.ETIMEDOUT
}

func (c *connection) lowerJobBoots(boots *bootVerifiers) {
	if c.jobBoots == nil {
		c.jobBoots = boots
	}
	for server := 0; boots != nil && server < ServerCount; server++ {
		c.jobBoots[server] = min(c.jobBoots[server], boots[server])
	}
}

func isConnectionLost(err error) bool { return errors.Is(err, wire.ErrConnectionLost) }

// resendUntilResponse sends each of requests until it has a response. It waits for a server that is down as long as for a lock.
func (c *connection) resendUntilResponse(requests []wire.Request) (responses [][]byte, err error) {
	responses = make([][]byte, len(requests))
	for attempt, backoff := 0, initialBackoff; attempt < maximumAttempts; attempt, backoff = attempt+1, min(2*backoff, maximumBackoff) {
		var indexes []int
		var unanswered []wire.Request
		for index, response := range responses {
			if len(response) == 0 {
				indexes, unanswered = append(indexes, index), append(unanswered, requests[index])
			}
		}
		var received [][]byte
		received, err = c.Exchange(unanswered)
		for index, response := range received {
			responses[indexes[index]] = response
		}
		if !isConnectionLost(err) {
			break
		}
		c.Sleep(backoff)
	}
	return responses, err
}

// encodeRequests adds the connection's state to envelopes.
func (c *connection) encodeRequests(envelopes []requestEnvelope) []wire.Request {
	requests := make([]wire.Request, len(envelopes))
	for index, envelope := range envelopes {
		if envelope.server < MetadataServerCount {
			envelope.Acknowledged = c.acknowledged[envelope.server]
		}
		envelope.LastReply = c.lastReplies[envelope.server]
		if envelope.Command < getStatusCommand && c.jobBoots != nil {
			envelope.Incarnation = c.jobBoots[incarnationIndex]
			if c.syncCounts != (generationVector{}) {
				envelope.SyncCounts = &c.syncCounts
			}
		}
		envelope.StartTokens = c.startTokens
		requests[index] = wire.Request{Server: envelope.server, Message: encodeEnvelope(&envelope, envelope.message)}
		if bytes.Equal(envelope.message, envelope.original.Message) {
			requests[index].Pieces = envelope.original.Pieces
		}
	}
	return requests
}

// exchangeEnvelopes returns the replies to envelopes, whatever their errors.
func (c *connection) exchangeEnvelopes(envelopes []requestEnvelope) ([]responseEnvelope, error) {
	replies := make([]responseEnvelope, len(envelopes))
	responses, err := c.resendUntilResponse(c.encodeRequests(envelopes))
	for index := 0; err == nil && index < len(replies); index++ {
		var isEnvelope bool
		if replies[index].message, isEnvelope = decodeEnvelope(responses[index], &replies[index]); !isEnvelope {
			err = fmt.Errorf("response of %s: %w", GetServerName(envelopes[index].server), syscall.EPROTO)
		}
		server := envelopes[index].server
		c.lastReplies[server], c.syncCounts[server] = replies[index].Stamp, replies[index].SyncCount
	}
	c.adoptStartTokens(replies)
	return replies, err
}

func (r *responseEnvelope) getError() error {
	if r.Errno == 0 {
		return nil
	}
	return &describedErrno{r.Description, syscall.Errno(r.Errno)}
}

// sendEnvelopes is exchangeEnvelopes, and returns the first error of any reply.
func (c *connection) sendEnvelopes(envelopes []requestEnvelope) ([]responseEnvelope, error) {
	replies, err := c.exchangeEnvelopes(envelopes)
	for index := 0; err == nil && index < len(replies); index++ {
		err = replies[index].getError()
	}
	return replies, err
}

// callServers is sendEnvelopes. It also activates servers, and returns only replies that no restart can undo.
func (c *connection) callServers(envelopes []requestEnvelope) ([]responseEnvelope, error) {
	replies, err := c.exchangeEnvelopes(envelopes)
	for index, maximumLateCount := 0, 0; err == nil && index < len(replies); index++ {
		err = c.settleReply(envelopes[index], &replies[index], &maximumLateCount)
	}
	return replies, err
}

// settleReply resends envelope until reply is final. maximumLateCount is shared by the envelopes of one exchange.
func (c *connection) settleReply(envelope requestEnvelope, reply *responseEnvelope, maximumLateCount *int) error {
	message := envelope.message
	for attempt, errorCount, lateCount := 0, 0, getInitialLateCount(*maximumLateCount); attempt < maximumAttempts; attempt++ {
		isBackedUp, err := c.updateBackup(envelope.server, reply)
		switch {
		case err != nil || !isBackedUp:
		case reply.Errno != 0:
			if errorCount++; !envelope.MustComplete || errorCount == maximumDiskErrorCount {
				return reply.getError()
			}
		case reply.Status == inactiveStatus:
			if attempt > 1 {
				c.Sleep(maximumBackoff)
			}
			err = c.activateServers()
		case reply.Status == lateStatus:
			lateCount++
			envelope.Priority, *maximumLateCount = c.newPriorityRequest(lateCount), max(*maximumLateCount, lateCount)
			if envelope.server >= MetadataServerCount {
				envelope.message = nil // The server has retained it.
			}
		case reply.Status == missingMessageStatus:
			envelope.message = message
		case reply.Status == unknownTokenStatus:
			envelope.VerifiedFor, err = reply.StartToken, c.verifyStartToken()
		case reply.Status != resendStatus:
			return nil
		}
		if err != nil {
			return err
		}
		replies, err := c.exchangeEnvelopes([]requestEnvelope{envelope})
		if err != nil {
			return err
		}
		*reply = replies[0]
	}
	return syscall.ETIMEDOUT
}

// updateBackup returns false if server has restarted, and may have undone changes.
func (c *connection) updateBackup(server int, reply *responseEnvelope) (bool, error) {
	changes := reply.Unacknowledged
	if changes == nil {
		return true, nil
	}
	update := requestEnvelope{server: getBackupServer(server), Command: updateBackupCommand, Changes: []changeBatch{*changes}}
	update.NeedsActiveServer = reply.CurrentTokens != nil
	replies, err := c.callServers([]requestEnvelope{update})
	if err != nil || replies[0].Status == supersededStatus {
		return false, err
	}
	c.acknowledged[server] = acknowledgement{Last: changes.Last, StartToken: reply.StartToken}
	return true, nil
}

// peerHost sends the requests of a server to the other servers as a client does.
type peerHost struct {
	wire.Host
	idleNetworks []*clientNetwork
}

func (h *peerHost) Exchange(requests []wire.Request) ([][]byte, error) {
	network := &clientNetwork{connection: &connection{Network: hostNetwork{h.Host}}, isPeer: true}
	if last := len(h.idleNetworks) - 1; last >= 0 {
		network, h.idleNetworks = h.idleNetworks[last], h.idleNetworks[:last]
	}
	defer func() { h.idleNetworks = append(h.idleNetworks, network) }()
	return network.Exchange(requests)
}

type hostNetwork struct{ wire.Host }

func (n hostNetwork) Sleep(duration time.Duration) {
	hasElapsed := false
	n.StartTimer(duration, func() error { hasElapsed = true; return nil })
	_ = n.WaitUntil(func() bool { return hasElapsed }) // The next Exchange fails too.
}
