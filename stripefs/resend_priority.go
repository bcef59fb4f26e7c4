package stripefs

import "time"

// No send of a request is exempt from the check of late_request.go, so a stream of conflicts could starve a live client.
// After a few lateStatus replies it therefore asks for priority: with its next lateStatus the server suspends all other clients,
// until the resend arrives or the priority expires. The resend is checked too, so the expiry affects only speed.

const (
	// lateCountBeforePriority is the number of lateStatus replies after which a client asks for priority.
	lateCountBeforePriority = 3
	// The duration doubles with each lateStatus, so that it exceeds the round trip of a slow client. A resend within the duration is not
	// late, so the duration stays below twice that round trip. The maximum is the time for which a client waits for a server that is down.
	initialPriorityDuration, maximumPriorityDuration = 10 * time.Millisecond, 10 * time.Minute
)

type priorityRequest struct {
	_        struct{} `cbor:",toarray"`
	ClientID string
	Duration time.Duration
}

type priorityGrant struct {
	clientID string
	expiry   time.Time
	hasTimer bool
}

// newPriorityRequest returns the requestEnvelope.Priority of the send that follows lateCount lateStatus replies.
func (c *connection) newPriorityRequest(lateCount int) *priorityRequest {
	if lateCount < lateCountBeforePriority {
		return nil
	}
	duration := initialPriorityDuration
	for count := lateCountBeforePriority; count < lateCount && duration < maximumPriorityDuration; count++ {
		duration = min(2*duration, maximumPriorityDuration)
	}
	return &priorityRequest{ClientID: c.handshakeReply.ClientID, Duration: duration}
}

// waitForPriorityHolder precedes each request. It ends the current grant, and first waits for that unless envelope is the resend.
func (s *restartableServer) waitForPriorityHolder(envelope *requestEnvelope) error {
	for s.priority != nil {
		grant := s.priority
		remaining := grant.expiry.Sub(s.host.Now())
		if remaining <= 0 || envelope.Priority != nil && envelope.Priority.ClientID == grant.clientID {
			s.priority = nil
			break
		}
		if !grant.hasTimer {
			grant.hasTimer = true
			s.host.StartTimer(remaining, func() error {
				if s.priority == grant {
					s.priority = nil
				}
				return nil
			})
		}
		if err := s.host.WaitUntil(func() bool { return s.priority != grant }); err != nil {
			return err
		}
	}
	return nil
}

// grantPriority follows each request. The client resends before it calls another server, so two holders cannot wait for each other.
func (s *restartableServer) grantPriority(envelope *requestEnvelope, reply *responseEnvelope) {
	if request := envelope.Priority; request != nil && reply.Status == lateStatus {
		s.priority = &priorityGrant{clientID: request.ClientID, expiry: s.host.Now().Add(min(request.Duration, maximumPriorityDuration))}
		reply.Unacknowledged = nil
	}
}
