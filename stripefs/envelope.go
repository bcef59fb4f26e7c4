package stripefs

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"lakemoor.example/crashcut/sdk/payload"
	"lakemoor.example/crashcut/sdk/wire"
)

// A server from StartRestartableServer takes each request, and returns each response, in an envelope: envelopePrefix,
// the length of a header, the header and the unchanged message. No CBOR message starts with the prefix.
const envelopePrefix = "\xfd"

// stamp orders the events of one server. Boot is its boot verifier, which increases whenever it may have lost changes.
type stamp struct {
	_           struct{} `cbor:",toarray"`
	Boot, Index uint64
}

func (s stamp) isAfter(other stamp) bool {
	return cmp.Or(cmp.Compare(s.Boot, other.Boot), cmp.Compare(s.Index, other.Index)) > 0
}

// bootVerifiers holds one stamp.Boot for each storage server, and the incarnation at incarnationIndex.
type bootVerifiers [ServerCount]uint64

// command selects the handler of an envelope.
type command uint8

const (
	executeCommand command = iota
	acquireFenceCommand
	announceWriteCommand
	confirmSyncCommand
	// The commands of activation.go. A server accepts them while it is inactive.
	getStatusCommand
	flushCommand
	exportBackupCommand
	restoreBackupCommand
	updateBackupCommand
	announceBootsCommand
	activateCommand
	// noteWritersCommand makes the writes that requestEnvelope.Writers have already sent to a storage server late.
	noteWritersCommand
)

type requestEnvelope struct {
	_       struct{} `cbor:",toarray"`
	Command command
	// Incarnation is that of the client's job, or the one for which a server is restored or activated.
	Incarnation uint64
	// Attempt and Step identify the request, so that a server executes it once.
	Attempt *callAttempt
	Step    int
	// MustComplete is whether the attempt has made a change that only its remaining steps make consistent.
	MustComplete bool
	// IsFromHelper is whether the sender does not own the attempt.
	IsFromHelper bool
	Write        *announcedWrite
	// Accesses are the client's requests to storage servers since its last one to a metadata server, which was on File.
	File     ID
	Accesses []chunkAccess
	// Boot, unless 0, is the only boot verifier under which the server may execute the request.
	Boot uint64
	// LastReply is the last responseEnvelope.Stamp that the client has from the server.
	LastReply stamp
	// LockedFiles are the files whose names the attempt has locked, on either metadata server.
	LockedFiles []ID
	// Priority is nil unless the request has repeatedly been late.
	Priority *priorityRequest
	// Writers are the responseEnvelope.Writers of the write, truncate or rename that this request to a storage server belongs to.
	Writers []string
	// Acknowledged is the last change of the server that this client has stored in its backup.
	Acknowledged acknowledgement
	Changes      []changeBatch
	// NeedsActiveServer is whether Changes are from the reply to a request outside an activation.
	NeedsActiveServer bool
	Statuses          []bootStatus
	// Generations is nil except in an activateCommand.
	Generations *generationVector
	// SyncCounts has the last responseEnvelope.SyncCount of each server. It is nil if all are 0, or if the command has no Incarnation.
	SyncCounts *generationVector
	// StartTokens are the client's. VerifiedFor is the responseEnvelope.StartToken of an unknownTokenStatus, or 0.
	StartTokens []uint64
	VerifiedFor uint64
	// CurrentTokens are the start tokens of the metadata servers, in an activateCommand.
	CurrentTokens []uint64

	server  int
	message []byte
	// original is the client's request. Its Pieces continue message unless that has been replaced.
	original wire.Request
	// checkedKeys are the keys of the server's last hasConflict for this request.
	checkedKeys []string
}

// acknowledgement is valid only for the start of the server that has sent the change, because a restored history repeats the stamps.
type acknowledgement struct {
	_          struct{} `cbor:",toarray"`
	Last       stamp
	StartToken uint64
}

// replyStatus says why a server has not executed a request.
type replyStatus uint8

const (
	executedStatus replyStatus = iota
	// handshakeStatus answers a message without an envelope. The reply has a ClientID.
	handshakeStatus
	inactiveStatus
	// resendStatus asks for the same request after the backup has been updated.
	resendStatus
	// attemptEndedStatus answers a step of an attempt whose owner has started a later one.
	attemptEndedStatus
	supersededStatus
	// leaseHeldStatus and leaseExpiredStatus answer an opExtendSize whose hole overlaps an earlier write.
	leaseHeldStatus
	leaseExpiredStatus
	// lateStatus asks for the same request with a later LastReply.
	lateStatus
	// unknownTokenStatus asks for the same request with VerifiedFor.
	unknownTokenStatus
	// missingMessageStatus asks for the same request with its message. See retained_messages.go.
	missingMessageStatus
)

type responseEnvelope struct {
	_      struct{} `cbor:",toarray"`
	Status replyStatus
	Stamp  stamp
	// Errno and Description are the error of the envelope's handler. Those of the request's are in its response.
	Errno       uint32
	Description string
	ClientID    string
	FenceCount  uint64
	Access      *chunkAccess
	// IsAborted is whether a helper has made the step return EAGAIN.
	IsAborted bool
	// Holders have locks on an object of a request that has returned EAGAIN.
	Holders []callAttempt
	// Writers are the clients whose unfinished writes overlap an announced or completed write, the file of a truncate, or a renamed entry.
	Writers []string
	// WriterServers is empty unless a write has raised the size. Writers then covers the whole file, and these are their storage servers.
	WriterServers []int
	// Boots is what a metadata server knows of the storage servers, in the reply to a handshake and at the start of a truncate.
	Boots *bootVerifiers
	// Unacknowledged must reach the server's backup before the client may use the response.
	Unacknowledged *changeBatch
	Changes        []changeBatch
	BootStatus     *bootStatus
	KnownProgress  []map[int]progress
	Incarnation    uint64
	Trims          []chunkAccess
	// SyncCount is the server's own element of bootRecord.SyncCounts.
	SyncCount uint64
	// StartToken is the server's. It is 0 unless the reply has all unacknowledged changes.
	StartToken uint64
	// CurrentTokens are those that the client has to adopt.
	CurrentTokens []uint64

	message []byte
}

// encodeEnvelope leaves capacity for the suffix of appendAddressee.
func encodeEnvelope(header any, message []byte) []byte {
	const spareCapacity = 64
	encoded := encodeValue(header)
	envelope := append(payload.AllocateCapacity(len(encoded)+len(message)+spareCapacity), envelopePrefix...)
	return append(append(binary.AppendUvarint(envelope, uint64(len(encoded))), encoded...), message...)
}

// decodeEnvelope is the inverse of encodeEnvelope. header and message alias envelope.
func decodeEnvelope(envelope []byte, header any) (message []byte, isValid bool) {
	rest, hasPrefix := bytes.CutPrefix(envelope, []byte(envelopePrefix))
	length, width := binary.Uvarint(rest)
	if !hasPrefix || width <= 0 || length > uint64(len(rest)-width) {
		return nil, false
	}
	return rest[width:][length:], wire.DecodeInPlace(rest[width:][:length], header) == nil
}

// encodeValue is wire.Encode for the types of this package, all of whose values have an encoding.
func encodeValue(value any) []byte {
	encoded, err := wire.Encode(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

// decodeMessage returns the zero T for a message of another type. The result aliases message.
func decodeMessage[T request | response](message []byte) *T {
	if value := new(T); wire.DecodeInPlace(message, value) == nil {
		return value
	}
	return new(T)
}

// decodeRequest is decodeMessage for a request that may have Pieces.
func decodeRequest(encoded wire.Request) *request {
	if in := new(request); wire.DecodeRequest(encoded, in) == nil {
		return in
	}
	return new(request)
}
