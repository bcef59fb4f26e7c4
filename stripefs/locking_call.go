package stripefs

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

// A client can pause or die while it holds a lock. A client that waits for that lock then completes the holder's
// attempt, as in a lock-free algorithm:
//
//   - The requests of an attempt are a function of its lockingCall and of the earlier responses.
//   - Each server from StartMember executes each step of an attempt once, and answers repetitions from a reply cache.
//
// So any number of clients can run one attempt at any speeds, and all get the same result. No timeout is involved.

type lockingCallKind uint8

const (
	rmdirKind lockingCallKind = iota + 1
	renameKind
	truncateKind
)

// lockingCall holds the arguments of a call that takes locks.
type lockingCall struct {
	Kind          lockingCallKind
	Path, NewPath string
	File          Entry
	Size          int64
}

func (l lockingCall) runCall(client *Client) (err error) {
	switch l.Kind {
	case rmdirKind:
		_, err = client.Rmdir(l.Path)
	case renameKind:
		_, err = client.Rename(l.Path, l.NewPath)
	case truncateKind:
		err = client.Truncate(l.File, l.Size)
	}
	return err
}

// attemptID orders the attempts of one client. A client starts an attempt only after its previous one has ended.
type attemptID struct {
	ClientID string
	Sequence uint64
}

// callAttempt is one iteration of Client.retryWhileLocked, with all that determines its requests.
type callAttempt struct {
	ID   attemptID
	Call lockingCall
	// KeepsSize turns a truncate into one to the current size.
	KeepsSize bool
	// FenceName and FenceToken are those of the owner's fence at the start of the attempt, if HasFence is set.
	HasFence   bool
	FenceName  string
	FenceToken fenceToken
	// BootVerifiers are those of the owner's handshake. A server with another one has lost its reply cache.
	BootVerifiers [ServerCount]string
}

// attemptState is the client's side of the protocol.
type attemptState struct {
	// attempt is in progress if its Call.Kind is not 0, and stepCount is the number of its exchanges.
	attempt   callAttempt
	stepCount int
	// attemptError, unless nil, is the result of all further exchanges of the attempt.
	attemptError error
	// isHelper is whether attempt belongs to another client.
	isHelper bool
	// holders have blocked a request since the last Sleep, and previousHolders before it.
	holders, previousHolders []callAttempt
	// helpError is the result of the next exchange.
	helpError error
}

var errAttemptEnded = errors.New("the attempt has ended")

// beginLockingCall makes the client's requests steps of call, until endCall of the result.
func (c *Client) beginLockingCall(call lockingCall) *memberNetwork {
	network, _ := c.network.(*memberNetwork)
	if network != nil && !network.isHelper {
		network.attempt.Call, network.stepCount = call, 0
	}
	return network
}

// endCall ends a locking call or a write. n is nil for a local client.
func (n *memberNetwork) endCall() {
	if n != nil && !n.isHelper {
		n.attempt.Call, n.attemptError, n.write = lockingCall{}, nil, announcedWrite{}
	}
}

func (n *memberNetwork) getClientID() string {
	if n.attempt.ID.ClientID == "" {
		n.attempt.ID.ClientID = rand.Text()
	}
	return n.attempt.ID.ClientID
}

func (n *memberNetwork) beginAttempt() {
	id := attemptID{n.getClientID(), n.attempt.ID.Sequence + 1}
	n.attempt = callAttempt{ID: id, Call: n.attempt.Call, KeepsSize: n.attempt.KeepsSize, BootVerifiers: n.bootVerifiers}
	if n.fence != nil {
		n.attempt.HasFence, n.attempt.FenceName, n.attempt.FenceToken = true, n.fence.name, n.fence.token
	}
}

// exchangeSteps sends requests as the next step of the attempt in progress, if there is one.
func (n *memberNetwork) exchangeSteps(requests []wire.Request) ([][]byte, error) {
	if n.attempt.Call.Kind == 0 {
		return n.exchangeWithMembers(requests)
	}
	if n.attemptError != nil {
		return nil, n.attemptError
	}
	if n.stepCount++; n.stepCount == 1 && !n.isHelper {
		n.beginAttempt()
	}
	responses, err := n.sendStep(requests)
	if err != nil {
		// The step may have run, so this client cannot know the next one. Under a new ID it leaves the attempt to helpers.
		n.attemptError, n.attempt.ID = err, attemptID{}
	}
	return responses, err
}

func (n *memberNetwork) sendStep(requests []wire.Request) (responses [][]byte, err error) {
	for index, request := range requests {
		step := stepRequest{n.attempt, n.stepCount, request.Message}
		if n.attempt.KeepsSize {
			if step.Message, err = setKeepSize(step.Message); err != nil {
				return nil, err
			}
		}
		if requests[index].Message, err = encodeWithPrefix(stepPrefix, step); err != nil {
			return nil, err
		}
	}
	responses, err = n.exchangeWithMembers(requests)
	for index, response := range responses {
		switch string(response) {
		case attemptEndedResponse:
			return nil, errAttemptEnded
		case restartedResponse:
			return nil, fmt.Errorf("%s has restarted during a call with a lock; %s",
				GetServerName(requests[index].Server), recoveryAdvice)
		}
	}
	return responses, err
}

// unwrapBlocked replaces each blockedResponse by its Message, and keeps its holders for Sleep.
func (n *memberNetwork) unwrapBlocked(responses [][]byte) {
	for index, message := range responses {
		if blocked := decodeWithPrefix[blockedResponse](blockedPrefix, message); blocked != nil {
			responses[index], n.holders = blocked.Message, blocked.Holders
		}
	}
}

// Sleep separates two attempts. It completes those of other clients that have blocked the last two.
func (n *memberNetwork) Sleep(duration time.Duration) {
	if n.isHelper {
		n.attemptError = errAttemptEnded
		return
	}
	for _, holder := range n.holders {
		if slices.Contains(n.previousHolders, holder) && n.helpError == nil {
			n.helpError = n.completeAttempt(holder)
		}
	}
	n.stepCount, n.holders, n.previousHolders = 0, nil, n.holders
	n.Network.Sleep(duration)
}

// newSibling returns a network with the connections and the handshake of n, and no call in progress.
func (n *memberNetwork) newSibling() *memberNetwork {
	return &memberNetwork{Network: n.Network, clusterID: n.clusterID, bootVerifiers: n.bootVerifiers}
}

// completeAttempt returns an error if a server is unreachable or has restarted.
func (n *memberNetwork) completeAttempt(attempt callAttempt) error {
	helper := n.newSibling()
	helper.attempt, helper.isHelper = attempt, true
	if attempt.HasFence {
		helper.fence = &fence{attempt.FenceName, attempt.FenceToken}
	}
	_ = attempt.Call.runCall(&Client{network: helper}) // The result concerns only the owner.
	if err := helper.attemptError; err != nil && !errors.Is(err, errAttemptEnded) {
		return fmt.Errorf("complete the call that holds the lock: %w", err)
	}
	return nil
}

// encodeWithPrefix returns a message of the member protocol. No CBOR message starts with one of its prefixes.
func encodeWithPrefix(prefix string, value any) ([]byte, error) {
	body, err := wire.Encode(value)
	return append([]byte(prefix), body...), err
}

// decodeWithPrefix is the inverse of encodeWithPrefix. It returns nil for any other message.
func decodeWithPrefix[T any](prefix string, message []byte) *T {
	if body, hasPrefix := bytes.CutPrefix(message, []byte(prefix)); hasPrefix {
		if value := new(T); wire.Decode(body, value) == nil {
			return value
		}
	}
	return nil
}
