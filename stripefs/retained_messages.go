package stripefs

import (
	"bytes"
	"slices"
	"time"
)

// A storage server retains the message of a late write, and the client resends only the header of its envelope. That resend is
// checked for conflicts like any other. If the server has dropped the message, the client sends it again, so the limits affect only speed.

// maximumRetainedSize bounds the bytes of all retained messages of a server, which include those of dead clients.
const maximumRetainedSize = 2 * maximumWriteSize

type retainedMessage struct {
	attempt attemptID
	step    int
	message []byte
	expiry  time.Time
}

// executeOrRetain is executeOnce for a storage server. An envelope without a message refers to the retained one of its step.
func (s *restartableServer) executeOrRetain(envelope *requestEnvelope, reply *responseEnvelope) error {
	retained := s.takeRetainedMessage(envelope)
	if len(envelope.message) == 0 {
		if envelope.message = retained; retained == nil {
			reply.Status = missingMessageStatus
			return nil
		}
	}
	err := s.executeOnce(envelope, reply)
	if reply.Status == lateStatus {
		if retained == nil {
			retained = bytes.Clone(envelope.message) // The transport may reuse its buffer.
		}
		s.retainMessage(envelope, retained)
	}
	return err
}

// takeRetainedMessage removes the message of the step of envelope, and returns it or nil. It also drops all expired messages.
func (s *restartableServer) takeRetainedMessage(envelope *requestEnvelope) (message []byte) {
	s.retainedMessages = slices.DeleteFunc(s.retainedMessages, func(retained retainedMessage) bool {
		if retained.attempt == envelope.Attempt.ID && retained.step == envelope.Step {
			message = retained.message
			return true
		}
		return s.host.Now().After(retained.expiry)
	})
	return message
}

// retainMessage drops the oldest messages beyond maximumRetainedSize.
func (s *restartableServer) retainMessage(envelope *requestEnvelope, message []byte) {
	firstIndex, totalSize := len(s.retainedMessages), int64(len(message))
	for ; firstIndex > 0; firstIndex-- {
		if totalSize += int64(len(s.retainedMessages[firstIndex-1].message)); totalSize > maximumRetainedSize {
			break
		}
	}
	retained := retainedMessage{attempt: envelope.Attempt.ID, step: envelope.Step, message: message, expiry: s.host.Now().Add(maximumPriorityDuration)}
	s.retainedMessages = append(slices.Delete(s.retainedMessages, 0, firstIndex), retained)
}
