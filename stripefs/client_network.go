package stripefs

import (
	"bytes"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// clientNetwork puts the requests of one Client into envelopes. With servers from StartServer it only forwards them.
type clientNetwork struct {
	*connection
	// isPieceNetwork is whether Exchange takes wire.Request.Pieces.
	isPieceNetwork bool
	// isPeer is whether the client is a server, whose chunk accesses belong to no file.
	isPeer bool
	// fence is zero unless the client holds one, or sharesFence and waits for the counts of rank 0.
	fence       fence
	sharesFence bool
	attemptState
	write *announcedWrite
	// isReading is whether the client is inside readWithSize.
	isReading bool
	// writers is requestEnvelope.Writers.
	writers []string
	// file and accesses become those of the next requestEnvelope to a metadata server.
	file     ID
	accesses []chunkAccess
}

func newClientNetwork(network wire.Network) *clientNetwork {
	_, isPieceNetwork := network.(wire.PieceNetwork)
	return &clientNetwork{connection: &connection{Network: NewMemberNetwork(network)}, isPieceNetwork: isPieceNetwork}
}

func (n *clientNetwork) Exchange(requests []wire.Request) ([][]byte, error) {
	if n.isPlain || len(requests) == 0 {
		return n.Network.Exchange(requests)
	}
	if n.handshakeReply.ClientID == "" {
		if responses, err := n.performHandshake(requests); n.isPlain || err != nil {
			return responses, err
		}
	}
	if err := runSteps(n.takeHelpError, n.acquireFence, n.announceWrite); err != nil {
		return nil, err
	}
	envelopes := make([]requestEnvelope, len(requests))
	for index, current := range requests {
		envelopes[index] = n.newEnvelope(current)
	}
	replies, err := n.sendUnderLease(envelopes)
	if err != nil {
		return nil, err
	}
	responses := make([][]byte, len(replies))
	for index, reply := range replies {
		if reply.Status == supersededStatus {
			return nil, &describedErrno{"another job has taken over " + n.fence.Name, syscall.ECANCELED}
		}
		n.noteReply(decodeRequest(requests[index]), &reply)
		responses[index] = reply.message
		if err := n.sendWriteConflicts(&envelopes[index], &reply); err != nil {
			return nil, err
		}
	}
	return responses, n.confirmSyncs()
}

func (n *clientNetwork) newEnvelope(current wire.Request) requestEnvelope {
	in := decodeRequest(current)
	envelope := requestEnvelope{server: current.Server, message: current.Message, original: current}
	if in.Operation == opBeginTruncate && n.attempt.KeepsSize {
		in.Length = keepSizeLength
		envelope.message = encodeValue(in)
	}
	if in.Operation == opTrimChunk && n.trimBoots != nil {
		envelope.Boot = n.trimBoots[current.Server]
	}
	if in.Operation == opWriteChunk || in.Operation == opTrimChunk {
		envelope.Writers = n.writers
	}
	if current.Server < MetadataServerCount {
		envelope.Write, envelope.Accesses = n.write, n.accesses
		n.file, n.accesses = in.ID, nil
	}
	return envelope
}

func (n *clientNetwork) noteReply(in *request, reply *responseEnvelope) {
	if in.Operation == opWriteIntent || in.Operation == opRemoveDirectory || in.Operation == opBeginTruncate {
		n.mustComplete, n.trimBoots = n.mustComplete || decodeMessage[response](reply.message).Errno == 0, reply.Boots
	}
	if in.Operation == opLockEntry {
		if entry := decodeMessage[response](reply.message).Entry; entry.Kind == disk.File {
			n.lockedFiles = append(n.lockedFiles, entry.ID)
		}
	}
	if in.Operation == opBeginTruncate || isRename(in) {
		n.writers = reply.Writers
	}
	if access := reply.Access; access != nil && !n.isPeer {
		access.JobBoot = n.jobBoots[access.Server]
		n.accesses = append(n.accesses, *access)
	}
}

// barrierHeader is what the ranks of a job tell each other of the cluster's history.
type barrierHeader struct {
	_           struct{} `cbor:",toarray"`
	JobBoots    *bootVerifiers
	StartTokens []uint64
}

// gatherWithJobBoots is record.Rank.AllGather, after which a rank that has made no request yet counts as old as the others,
// and each rank has the start tokens of all.
func (s *Session) gatherWithJobBoots(name string, value []byte) ([][]byte, error) {
	network := s.client.network.(*clientNetwork)
	if network.jobBoots != nil || bytes.HasPrefix(value, []byte(envelopePrefix)) {
		value = encodeEnvelope(&barrierHeader{JobBoots: network.jobBoots, StartTokens: network.startTokens}, value)
	}
	gathered, err := s.rank.AllGather(name, value)
	values := slices.Clone(gathered) // The ranks of one process share gathered.
	var lastHeader []byte
	for rank, message := range gathered {
		// Most ranks send the same header, which has an effect only once.
		if inner, hasLastHeader := bytes.CutPrefix(message, lastHeader); hasLastHeader && lastHeader != nil {
			values[rank] = inner
			continue
		}
		if !bytes.HasPrefix(message, []byte(envelopePrefix)) {
			continue
		}
		var header barrierHeader
		if inner, isEnvelope := decodeEnvelope(message, &header); isEnvelope {
			values[rank] = inner
			lastHeader = message[:len(message)-len(inner)]
			network.lowerJobBoots(header.JobBoots)
			network.addStartTokens(header.StartTokens)
		}
	}
	return values, err
}

// confirmSyncs asks the metadata servers whether the syncs of the last exchange have missed a lost write.
func (n *clientNetwork) confirmSyncs() error {
	first := slices.IndexFunc(n.accesses, func(access chunkAccess) bool { return access.Kind == syncAccess })
	if first < 0 {
		return nil
	}
	envelopes := addressEnvelopes(MetadataServerCount, requestEnvelope{Command: confirmSyncCommand, File: n.file, Accesses: n.accesses[first:]})
	if n.file != 0 {
		envelopes = envelopes[n.file.GetServer():][:1]
	}
	envelopes, n.accesses = n.addCountRecorders(envelopes, n.accesses[first:]), n.accesses[:first:first]
	_, err := n.callServers(envelopes)
	return err
}
