package stripefs

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// A client can pause or die while it holds a lock. A client that waits for that lock then ends the holder's
// attempt, as in a lock-free algorithm:
//
//   - The requests of an attempt are a function of its lockingCall and of the earlier responses.
//   - Each restartable server executes each step of an attempt once, and answers repetitions from a reply cache.
//
// So any number of clients can run one attempt at any speeds, and all get the same result. No result depends on a timeout.
//
// An attempt that has changed nothing is aborted: a step that would take a lock or make the first change returns EAGAIN if a helper
// sends it first. The call of a dead client would otherwise act on names that it has not locked, at any later time.
// So does the step of a move that would replace a file, after which the attempt removes its intent.

// maximumHelpDelay bounds callAttempt.HelpDelay.
const maximumHelpDelay = time.Minute

type lockingCallKind uint8

const (
	rmdirKind lockingCallKind = iota + 1
	renameKind
	truncateKind
)

// lockingCall holds the arguments of a call that takes locks.
type lockingCall struct {
	_             struct{} `cbor:",toarray"`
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
	_        struct{} `cbor:",toarray"`
	ClientID string
	Sequence uint64
}

// callAttempt is one iteration of Client.retryWhileLocked, with all that determines its requests.
type callAttempt struct {
	_    struct{} `cbor:",toarray"`
	ID   attemptID
	Call lockingCall
	// KeepsSize turns a truncate into one to the current size.
	KeepsSize bool
	Fence     fence
	// HelpDelay is how long a client waits for the attempt's locks before it helps. It grows with each abort of the call,
	// so that helpers cannot abort every attempt of a slow client.
	HelpDelay time.Duration
}

// attemptState is the client's side of the protocol.
type attemptState struct {
	// attempt is in progress if its Call.Kind is not 0, and stepCount is the number of its exchanges.
	attempt   callAttempt
	stepCount int
	// mustComplete is requestEnvelope.MustComplete, and trimBoots has the requestEnvelope.Boot of each trim.
	mustComplete bool
	trimBoots    *bootVerifiers
	// lockedFiles is requestEnvelope.LockedFiles.
	lockedFiles []ID
	// attemptError, unless nil, is the result of all further exchanges of the attempt.
	attemptError error
	// isHelper is whether attempt belongs to another client.
	isHelper bool
	// holders have blocked a request since the last Sleep. waitDurations has the time slept for each of those before it.
	holders       []callAttempt
	waitDurations map[attemptID]time.Duration
	// helpDelay is the HelpDelay of the next attempt.
	helpDelay time.Duration
	// helpError is the result of the next exchange.
	helpError error
}

var errAttemptEnded = errors.New("the attempt has ended")

// beginLockingCall makes the client's requests steps of call, until endCall of the result.
func (c *Client) beginLockingCall(call lockingCall) *clientNetwork {
	network, _ := c.network.(*clientNetwork)
	if network != nil && !network.isHelper {
		network.attempt.Call, network.stepCount, network.helpDelay = call, 0, 0
	}
	return network
}

// endCall ends a locking call or a write. n is nil for a local client.
func (n *clientNetwork) endCall() {
	if n != nil && !n.isHelper {
		n.attempt.Call, n.attemptError, n.trimBoots, n.write = lockingCall{}, nil, nil, nil
	}
}

func (n *clientNetwork) getClientID() string {
	if n.attempt.ID.ClientID == "" {
		n.clientCount++
		n.attempt.ID.ClientID = fmt.Sprint(n.handshakeReply.ClientID, ".", n.clientCount)
	}
	return n.attempt.ID.ClientID
}

// sendStep sends envelopes as the next step of the attempt in progress, or as an attempt of their own.
func (n *clientNetwork) sendStep(envelopes []requestEnvelope) ([]responseEnvelope, error) {
	if n.attemptError != nil {
		return nil, n.attemptError
	}
	if !n.isHelper && (n.stepCount == 0 || n.attempt.Call.Kind == 0) {
		n.attempt.ID = attemptID{ClientID: n.getClientID(), Sequence: n.attempt.ID.Sequence + 1}
		n.attempt.Fence, n.stepCount, n.mustComplete = n.fence, 0, false
		n.attempt.HelpDelay, n.lockedFiles = n.helpDelay, nil
	}
	n.stepCount++
	for index := range envelopes {
		envelopes[index].Attempt, envelopes[index].Step, envelopes[index].MustComplete = &n.attempt, n.stepCount, n.mustComplete
		envelopes[index].IsFromHelper, envelopes[index].LockedFiles = n.isHelper, n.lockedFiles
	}
	replies, err := n.callServers(envelopes)
	if err == nil && slices.ContainsFunc(replies, func(reply responseEnvelope) bool { return reply.Status == attemptEndedStatus }) {
		err = errAttemptEnded
	}
	if err != nil && n.attempt.Call.Kind != 0 {
		// The step may have run, so this client cannot know the next one. Under a new ID it leaves the attempt to helpers.
		n.attemptError, n.attempt.ID = err, attemptID{}
	}
	for _, reply := range replies {
		n.holders = append(n.holders, reply.Holders...)
		if reply.IsAborted {
			n.helpDelay = min(4*max(n.helpDelay, initialBackoff), maximumHelpDelay)
		}
	}
	return replies, err
}

func (n *clientNetwork) takeHelpError() (err error) {
	err, n.helpError = n.helpError, nil
	return err
}

// Sleep separates two attempts. It ends those of other clients that have blocked the last two, and for at least their HelpDelay.
func (n *clientNetwork) Sleep(duration time.Duration) {
	if n.isHelper {
		n.attemptError = errAttemptEnded
		return
	}
	waitDurations := map[attemptID]time.Duration{}
	for _, holder := range n.holders {
		waited, hasWaited := n.waitDurations[holder.ID]
		if waitDurations[holder.ID] = waited + duration; hasWaited && waited >= holder.HelpDelay && n.helpError == nil {
			n.helpError = n.completeAttempt(holder)
		}
	}
	n.stepCount, n.holders, n.waitDurations = 0, nil, waitDurations
	n.Network.Sleep(duration)
}

// completeAttempt returns an error if a server is unreachable, or its disk keeps failing.
func (n *clientNetwork) completeAttempt(attempt callAttempt) error {
	helper := &clientNetwork{connection: n.connection, fence: attempt.Fence}
	helper.attempt, helper.isHelper = attempt, true
	_ = attempt.Call.runCall(&Client{network: helper}) // The result concerns only the owner.
	if err := helper.attemptError; err != nil && !errors.Is(err, errAttemptEnded) {
		return fmt.Errorf("complete the call that holds the lock: %w", err)
	}
	return nil
}
