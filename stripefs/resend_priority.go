package stripefs

import (
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
)

// No send of a request is exempt from the check of late_request.go, so a stream of conflicts could starve a live client.
// After a few lateStatus replies it therefore asks for priority: with its next lateStatus the server suspends the requests that can
// make the resend late, until it arrives or the priority expires. The resend is checked too, so the expiry affects only speed.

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
	// keys are those of conflictTracker.conflictStamps that can make the resend late.
	keys []string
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

// getInitialLateCount makes the first resend to a server ask for the longest priority that another server of the same exchange has granted.
// That was the one requested after maximumLateCount-1 replies, and the first resend follows one reply.
func getInitialLateCount(maximumLateCount int) int {
	if maximumLateCount <= lateCountBeforePriority {
		return 0
	}
	return maximumLateCount - 2
}

// listPossibleConflicts returns the keys that envelope can pass to noteConflicts.
func (s *restartableServer) listPossibleConflicts(envelope *requestEnvelope) []string {
	switch {
	case envelope.Command == acquireFenceCommand:
		return []string{getFenceKey(envelope.message)}
	case envelope.Command == updateBackupCommand && s.backup != nil && len(envelope.Changes) == 1:
		return s.listRemoteConflicts(envelope.Changes[0])
	case envelope.Command != executeCommand || !s.isMetadataServer():
		return envelope.Writers
	}
	in := decodeMessage[request](envelope.message)
	keys, entry := listChangedPaths(in), in.Entry
	if in.Operation == opRename { // An entry without an image cannot change yet.
		entry, _ = ParseEntry(s.images.groups[noGroup][getEntryPath(in.ID, in.Name)].Attributes[entryAttribute])
	}
	switch {
	case !isRename(in):
		return keys
	case entry.Kind == disk.Directory:
		return append(keys, directoryRenameKey)
	default:
		return append(keys, getFileRenameKey(entry.ID))
	}
}

// waitForPriorityHolder precedes each request. The resend or the expiry ends the current grant. A request waits for that if it can make
// the resend late, or if it asks for the next grant. The latter also waits for the other suspended requests, so they wait for one grant.
func (s *restartableServer) waitForPriorityHolder(envelope *requestEnvelope) error {
	if envelope.Priority == nil {
		s.suspendedCount++
		defer func() { s.suspendedCount-- }()
	}
	canProceed := func() bool { return envelope.Priority == nil || s.suspendedCount == 0 }
	for s.priority != nil || !canProceed() {
		grant := s.priority
		if grant == nil {
			if err := s.host.WaitUntil(func() bool { return s.priority != nil || canProceed() }); err != nil {
				return err
			}
			continue
		}
		remaining := grant.expiry.Sub(s.host.Now())
		if remaining <= 0 {
			s.priority = nil
			continue
		}
		if envelope.Priority != nil && envelope.Priority.ClientID == grant.clientID {
			s.priority = nil
			break
		}
		isChecked := func(key string) bool { return slices.Contains(grant.keys, key) }
		if envelope.Priority == nil && !slices.ContainsFunc(s.listPossibleConflicts(envelope), isChecked) {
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
		expiry := s.host.Now().Add(min(request.Duration, maximumPriorityDuration))
		s.priority = &priorityGrant{clientID: request.ClientID, expiry: expiry, keys: envelope.checkedKeys}
		reply.Unacknowledged = nil
	}
}
