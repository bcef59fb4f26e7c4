package stripefs

import (
	"slices"
	"syscall"
)

// The restore of all directories sets back every counter, so none tells a client of the abandoned history from a current one.
// Therefore each start of a server from StartProcess has a random token, and the tables of a metadata server hold those of its starts.
// Both metadata servers hold a token before its server is active. Only a restore or Recover removes it there.
//
// A client sends the tokens that it has received from active metadata servers, or from other ranks at a barrier. A server refuses it
// unless it holds all of them. A change needs both servers to be active, so its client has the current token of each.
//
// A storage server has no such tables. It learns the current tokens in its activation. For any other it answers
// unknownTokenStatus with its own token, which the client sends back after a metadata server has accepted the client's.

var errAbandonedHistory = &describedErrno{
	"the cluster has been restored or recovered since this job's last call, and may have lost the job's changes; start the job again",
	syscall.ESHUTDOWN,
}

// hasKnownToken checks each of envelope.StartTokens. The clients of a recording have none.
func (s *restartableServer) hasKnownToken(envelope *requestEnvelope) bool {
	return !slices.ContainsFunc(envelope.StartTokens, func(token uint64) bool {
		isKnown := s.startTokens.groups[noGroup][token]
		if !isKnown && s.backup != nil {
			_, isKnown = s.startTokens.readValue(s.backup, noGroup, token)
		}
		return !isKnown
	})
}

// learnStartTokens precedes each request to a storage server.
func (s *restartableServer) learnStartTokens(envelope *requestEnvelope) {
	if s.isMetadataServer() || s.startToken == 0 {
		return
	}
	tokens := envelope.CurrentTokens
	if envelope.VerifiedFor == s.startToken {
		tokens = envelope.StartTokens
	}
	for _, token := range tokens {
		s.startTokens.setValue(noGroup, token, true)
	}
}

// learnBackupToken takes the rows that an update has added to the backup.
func (s *restartableServer) learnBackupToken(rows []row) {
	for _, change := range rows {
		if key, isToken := s.startTokens.decodeKey(change); isToken {
			s.backupToken = key.Key
		}
	}
}

// listCurrentTokens returns responseEnvelope.CurrentTokens. Tables that hold the result also hold all earlier tokens of both servers.
func (s *restartableServer) listCurrentTokens() []uint64 {
	switch {
	case !s.isMetadataServer() || !s.isActive || s.startToken == 0:
		return nil
	case s.backupToken == 0:
		return []uint64{s.startToken}
	default:
		return []uint64{s.startToken, s.backupToken}
	}
}

// adoptStartTokens takes the replies of one exchange. The tokens of a server that has accepted the client's replace those.
func (c *connection) adoptStartTokens(replies []responseEnvelope) {
	if slices.ContainsFunc(replies, func(reply responseEnvelope) bool { return reply.CurrentTokens != nil && reply.Errno == 0 }) {
		c.startTokens = nil
	}
	for _, reply := range replies {
		c.addStartTokens(reply.CurrentTokens)
	}
}

func (c *connection) addStartTokens(tokens []uint64) {
	for _, token := range tokens {
		if !slices.Contains(c.startTokens, token) {
			c.startTokens = append(c.startTokens, token)
		}
	}
}

// verifyStartToken returns errAbandonedHistory if metadata0 does not know one of the client's tokens.
func (c *connection) verifyStartToken() error {
	_, err := c.callServers([]requestEnvelope{{Command: confirmSyncCommand}})
	return err
}
