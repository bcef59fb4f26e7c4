package stripefs

import (
	"maps"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/sdk/wire"
)

// The server's side of the protocol that locking_call.go describes.

const (
	stepPrefix    = "\xfd"
	blockedPrefix = "\xfdblocked"
	// attemptEndedResponse answers a step of an attempt whose owner has started a later one.
	attemptEndedResponse = "\xfdended"
	// restartedResponse answers a step of an attempt with another boot verifier.
	restartedResponse = "\xfdrestarted"
)

// stepRequest wraps Message, which is part of the exchange with the given Index of Attempt.
type stepRequest struct {
	Attempt callAttempt
	Index   int
	Message []byte
}

// blockedResponse wraps Message, which has the errno EAGAIN. Holders have locks on an object of the request.
type blockedResponse struct {
	Message []byte
	Holders []callAttempt
}

// replyCache executes each step of an attempt once.
type replyCache struct {
	handler      wire.Handler
	host         wire.Host
	bootVerifier string
	// attempts holds the last attempt of each client ID, and lockHolders those of them that have lockedIDs.
	attempts, lockHolders map[string]*cachedAttempt
}

type cachedAttempt struct {
	callAttempt
	// responses is keyed by stepRequest.Index. The value is nil while the step runs.
	responses map[int][]byte
	// lockedIDs has the request.ID of each lock that the attempt holds on this server.
	lockedIDs []ID
}

func newReplyCache(handler wire.Handler, host wire.Host, bootVerifier string) *replyCache {
	return &replyCache{handler, host, bootVerifier, map[string]*cachedAttempt{}, map[string]*cachedAttempt{}}
}

func (c *replyCache) handleMessage(message []byte) (reply []byte, err error) {
	if step := decodeWithPrefix[stepRequest](stepPrefix, message); step != nil {
		message = step.Message
		reply, err = c.handleStep(step)
	} else {
		reply, err = c.handler(message)
	}
	if err != nil || len(c.lockHolders) == 0 {
		return reply, err
	}
	in, out := decodeExchange(message, reply)
	if out == nil || syscall.Errno(out.Errno) != syscall.EAGAIN {
		return reply, nil
	}
	blocked := blockedResponse{Message: reply}
	for _, clientID := range slices.Sorted(maps.Keys(c.lockHolders)) {
		holder := c.lockHolders[clientID]
		if slices.Contains(holder.lockedIDs, in.ID) || slices.Contains(holder.lockedIDs, in.NewID) {
			blocked.Holders = append(blocked.Holders, holder.callAttempt)
		}
	}
	return encodeWithPrefix(blockedPrefix, blocked)
}

func (c *replyCache) handleStep(step *stepRequest) ([]byte, error) {
	id := step.Attempt.ID
	attempt := c.attempts[id.ClientID]
	switch {
	case !slices.Contains(step.Attempt.BootVerifiers[:], c.bootVerifier):
		return []byte(restartedResponse), nil
	case attempt == nil || attempt.ID.Sequence < id.Sequence:
		attempt = &cachedAttempt{callAttempt: step.Attempt, responses: map[int][]byte{}}
		c.attempts[id.ClientID] = attempt
	case attempt.ID.Sequence > id.Sequence:
		return []byte(attemptEndedResponse), nil
	}
	if _, hasStarted := attempt.responses[step.Index]; hasStarted {
		err := c.host.WaitUntil(func() bool { return attempt.responses[step.Index] != nil })
		return attempt.responses[step.Index], err
	}
	attempt.responses[step.Index] = nil
	reply, err := c.handler(step.Message)
	attempt.responses[step.Index] = reply
	if in, out := decodeExchange(step.Message, reply); out != nil && out.Errno == 0 {
		c.updateLocks(attempt, in)
	}
	return reply, err
}

// updateLocks follows a successful request of attempt.
func (c *replyCache) updateLocks(attempt *cachedAttempt, in *request) {
	switch in.Operation {
	case opLockEntry, opLockMoves, opBeginTruncate:
		attempt.lockedIDs = append(attempt.lockedIDs, in.ID)
		c.lockHolders[attempt.ID.ClientID] = attempt
	case opUnlockEntry, opUnlockMoves, opEndTruncate:
		if index := slices.Index(attempt.lockedIDs, in.ID); index >= 0 {
			attempt.lockedIDs = slices.Delete(attempt.lockedIDs, index, index+1)
		}
		if len(attempt.lockedIDs) == 0 {
			delete(c.lockHolders, attempt.ID.ClientID)
		}
	}
}

// decodeExchange returns the request in message, which may be fenced, and its response. Both are nil for other messages.
func decodeExchange(message, reply []byte) (*request, *response) {
	if fenced := decodeWithPrefix[fencedRequest](fencePrefix, message); fenced != nil {
		message = fenced.Message
	}
	if write := decodeWithPrefix[writeRequest](writePrefix, message); write != nil {
		message = write.Message
	}
	in, out := decodeWithPrefix[request]("", message), decodeWithPrefix[response]("", reply)
	if in == nil || out == nil {
		return nil, nil
	}
	return in, out
}
