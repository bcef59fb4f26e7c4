package stripefs

import "syscall"

// The restore of all directories sets back every counter, so none tells a client of the abandoned history from a current one.
// Therefore each start of a server from StartProcess has a random token, and the tables of a metadata server hold those of its starts.
// A client sends the last one that it has received, and that both metadata servers hold. Only a restore or Recover removes it there.
//
// A storage server has no such tables. It learns the current tokens in its activation. For any other it answers
// unknownTokenStatus with its own token, which the client sends back after a metadata server has accepted the client's.

// startTokenIndex is the element of bootVerifiers that holds a client's token.
const startTokenIndex = 1

var errAbandonedHistory = &describedErrno{
	"the cluster has been restored or recovered since this job's last call, and may have lost the job's changes; start the job again",
	syscall.ESHUTDOWN,
}

// hasKnownToken is true for the token 0, which is that of all clients in a recording.
func (s *restartableServer) hasKnownToken(envelope *requestEnvelope) bool {
	isKnown := envelope.StartToken == 0 || s.startTokens.groups[noGroup][envelope.StartToken]
	if !isKnown && s.backup != nil {
		_, isKnown = s.startTokens.readValue(s.backup, noGroup, envelope.StartToken)
	}
	return isKnown
}

// learnStartTokens precedes each request to a storage server.
func (s *restartableServer) learnStartTokens(envelope *requestEnvelope) {
	if s.isMetadataServer() || s.startToken == 0 {
		return
	}
	if envelope.VerifiedFor == s.startToken {
		s.startTokens.setValue(noGroup, envelope.StartToken, true)
	}
	for _, token := range envelope.CurrentTokens {
		s.startTokens.setValue(noGroup, token, true)
	}
}

// adoptStartToken takes the reply to a request that server has accepted, after the update of its backup.
func (c *connection) adoptStartToken(server int, reply *responseEnvelope) {
	if server < MetadataServerCount && reply.StartToken != 0 && c.jobBoots != nil {
		c.jobBoots[startTokenIndex] = reply.StartToken
	}
}

// verifyStartToken returns errAbandonedHistory if metadata0 does not know the client's token.
func (c *connection) verifyStartToken() error {
	_, err := c.callServers([]requestEnvelope{{Command: confirmSyncCommand}})
	return err
}
