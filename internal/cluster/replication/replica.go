package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TickInterval is the real duration of a tick. A process that was paused sees one tick, not many.
	TickInterval = 25 * time.Millisecond

	inputQueueLength    = 4096
	envelopeQueueLength = 256
	// An attempt to send may take sendTimeout, plus its size at minimumBandwidth bytes per second.
	sendTimeout      = 2 * time.Second
	minimumBandwidth = 2 << 20
	// Each timeout of a large transmission halves the bandwidth that the next one is allowed, up to maximumHalvingCount times.
	maximumHalvingCount = 6
	// maximumSendSize is the size in bytes beyond which no further envelope joins a transmission.
	maximumSendSize = 4 << 20
)

// LargeSendSize is the size in bytes from which a transmission must not delay the calls of a Transport that follow it.
const LargeSendSize = 32 << 10

// ErrStopped is returned by a Replica whose Run has ended.
var ErrStopped = errors.New("this coordinator is shutting down")

// Transport passes envelopes to Replica.Deliver at address, and returns its result.
type Transport func(ctx context.Context, address string, envelopes []Envelope) (*Envelope, error)

// Replica runs a Node on one goroutine. It is safe for concurrent use.
type Replica struct {
	node      *Node
	transport Transport
	inputs    chan func() error
	stopped   chan struct{}
	status    atomic.Pointer[Status]
}

// NewReplica returns a replica that makes progress while Run is running.
func NewReplica(config Config, transport Transport) (*Replica, error) {
	node, err := NewNode(config)
	if err != nil {
		return nil, err
	}
	r := &Replica{node: node, transport: transport, inputs: make(chan func() error, inputQueueLength), stopped: make(chan struct{})}
	r.status.Store(new(node.GetStatus()))
	return r, nil
}

// GetStatus returns a recent view of the group.
func (r *Replica) GetStatus() Status { return *r.status.Load() }

// Propose returns the result of StateMachine.Apply for command, once it is durable on a quorum.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	return r.awaitResult(ctx, func(finish func(any, error)) { r.node.Propose(command, finish) })
}

// Synchronize returns when the state machine has every command that was committed before the call.
func (r *Replica) Synchronize(ctx context.Context) error {
	_, err := r.awaitResult(ctx, func(finish func(any, error)) { r.node.Read(func(err error) { finish(nil, err) }) })
	return err
}

// CaptureSnapshot returns the state machine as far as this replica has applied the log. It needs no quorum.
func (r *Replica) CaptureSnapshot(ctx context.Context) (Snapshot, error) {
	var position Position
	var encode func() ([]byte, error)
	_, err := r.awaitResult(ctx, func(finish func(any, error)) {
		position, encode = r.node.applied, r.node.config.StateMachine.Capture()
		finish(nil, nil)
	})
	if err != nil {
		return Snapshot{}, err
	}
	data, err := encode()
	return Snapshot{Position: position, Data: data}, err
}

// TransferLeadership is Node.TransferLeadership.
func (r *Replica) TransferLeadership(ctx context.Context, slot int) error {
	return r.enqueueInput(ctx, func() error { r.node.TransferLeadership(slot); return nil })
}

// Deliver queues envelopes from another replica, and returns the result of Node.AnswerNonMember. It waits for the node only if
// the sender is not a member.
func (r *Replica) Deliver(ctx context.Context, envelopes []Envelope) (*Envelope, error) {
	err := r.enqueueInput(ctx, func() error {
		for _, envelope := range envelopes {
			if err := r.node.Receive(envelope); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || len(envelopes) == 0 || r.GetStatus().hasSender(envelopes[0]) {
		return nil, err
	}
	result, err := r.awaitResult(ctx, func(finish func(any, error)) { finish(r.node.AnswerNonMember(envelopes[0]), nil) })
	answer, _ := result.(*Envelope)
	return answer, err
}

func (r *Replica) enqueueInput(ctx context.Context, input func() error) error {
	select {
	case r.inputs <- input:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.stopped:
		return ErrStopped
	}
}

// awaitResult runs begin on the node's goroutine, and waits until it or a later step calls finish.
func (r *Replica) awaitResult(ctx context.Context, begin func(finish func(any, error))) (any, error) {
	var result any
	finished := make(chan error, 1)
	err := r.enqueueInput(ctx, func() error {
		begin(func(value any, err error) { result = value; finished <- err })
		return nil
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-r.stopped:
		return nil, ErrStopped
	}
}

// Run returns nil when ctx ends, or the error that stopped the node.
func (r *Replica) Run(ctx context.Context) error {
	var background sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer background.Wait()
	defer cancel()
	defer close(r.stopped)

	links := make([]link, len(r.node.members))
	for slot := range links {
		for _, queue := range []*sendQueue{&links[slot].ordered, &links[slot].bypass} {
			queue.envelopes = make(chan Envelope, envelopeQueueLength)
			background.Go(func() { r.sendEnvelopes(ctx, &links[slot], queue) })
		}
	}
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	// snapshots is nil unless one is being written.
	var snapshots chan Snapshot
	for {
		envelopes, err := r.node.Flush()
		if err != nil {
			return err
		}
		r.status.Store(new(r.node.GetStatus()))
		for _, envelope := range envelopes {
			destination := &links[envelope.To]
			if destination.ordered.largeSendStart.Load() != nil {
				r.node.postponeAppendRetry(envelope.To) // The responses to the bypass must not make Raft send those entries again.
			}
			select {
			case destination.selectQueue(&envelope).envelopes <- envelope:
			default:
				r.node.ReportDelivery(envelope, false)
			}
		}
		if snapshots == nil {
			snapshots = r.startSnapshot(&background)
		}

		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			r.node.Tick()
			for slot := range links {
				links[slot].countTick(r.node.log.hardState.Term)
			}
		case snapshot := <-snapshots:
			snapshots = nil
			err = r.node.FinishSnapshot(snapshot)
		case input := <-r.inputs:
			err = input()
		}
		// Group commit: all that arrived during the previous write shares the next one.
		for remaining := len(r.inputs); remaining > 0 && err == nil; remaining-- {
			err = (<-r.inputs)()
		}
		if err != nil {
			return err
		}
	}
}

// startSnapshot returns nil if no snapshot is due. After a failure the channel yields the zero
// Snapshot, and the log keeps its entries until the next attempt.
func (r *Replica) startSnapshot(background *sync.WaitGroup) chan Snapshot {
	write := r.node.BeginSnapshot()
	if write == nil {
		return nil
	}
	snapshots := make(chan Snapshot, 1)
	background.Go(func() {
		snapshot, err := write()
		if err != nil {
			r.node.config.Logger.Error("cannot write a snapshot", "error", err)
			snapshot = Snapshot{}
		}
		snapshots <- snapshot
	})
	return snapshots
}

// sendEnvelopes transmits the envelopes of queue in order, several at a time.
func (r *Replica) sendEnvelopes(ctx context.Context, destination *link, queue *sendQueue) {
	for halvingCount := 0; ; {
		var batch []Envelope
		size := 0
		for len(batch) == 0 || len(queue.envelopes) > 0 && size < maximumSendSize {
			select {
			case <-ctx.Done():
				return
			case envelope := <-queue.envelopes:
				batch = append(batch, envelope)
				for _, message := range envelope.Messages {
					size += len(message)
				}
			}
		}
		last := batch[len(batch)-1]
		sendContext, cancel := context.WithCancel(ctx)
		timeout := sendTimeout + time.Duration(size/(minimumBandwidth>>halvingCount))*time.Second
		go destination.cancelAfterTimeout(sendContext, timeout, cancel)
		if size >= LargeSendSize {
			queue.largeSendStart.Store(new(time.Now()))
		}
		answer, err := r.transport(sendContext, last.Members[last.To].Address, batch)
		queue.largeSendStart.Store(nil)
		if size >= LargeSendSize && sendContext.Err() != nil {
			halvingCount = min(halvingCount+1, maximumHalvingCount)
		} else if size >= LargeSendSize && err == nil {
			halvingCount = max(halvingCount-1, 0)
		}
		cancel()
		isDelivered := err == nil
		if isDelivered {
			queue.deliveryCount.Add(1)
		}
		// An error of enqueueInput means that the replica has stopped.
		if isDelivered && answer != nil {
			_ = r.enqueueInput(ctx, func() error { return r.node.ReceiveAnswer(answer) })
		}
		for _, envelope := range batch {
			if !isDelivered || envelope.HasSnapshot {
				_ = r.enqueueInput(ctx, func() error { r.node.ReportDelivery(envelope, isDelivered); return nil })
			}
		}
	}
}
