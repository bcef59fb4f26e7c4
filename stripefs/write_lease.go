package stripefs

import (
	"syscall"
	"time"

	"lakemoor.example/crashcut/sdk/wire"
)

// A writer that dies between its data and its size leaves bytes beyond the size, which the hole of a later write must
// not show. So a client of servers from StartMember first announces each write to the file's metadata server. A write
// extends the size over another announced one only after that writer has sent a later request, which makes the two
// concurrent, or after its lease has expired and the bytes beyond the size have been discarded. A discard is a truncate
// to the current size, so a writer that was only slow repeats its write: the lease affects only speed.

const (
	writeLeaseDuration = 2 * time.Second

	writePrefix = "\xfc"
	// leaseHeldResponse and leaseExpiredResponse answer an opExtendSize whose hole overlaps an earlier write.
	leaseHeldResponse, leaseExpiredResponse = "\xfcheld", "\xfcexpired"
)

// announcedWrite is a write of the bytes from Start to End. It is zero outside a write.
type announcedWrite struct {
	// ClientID is empty before the announcement.
	ClientID     string
	File         Entry
	Start, End   int64
	HasDiscarded bool
}

// writeRequest wraps Message, which is a request of Write to its metadata server. Without one it is the announcement.
type writeRequest struct {
	Write   announcedWrite
	Message []byte
}

// beginWrite makes the client's requests part of a write, until endCall of the result.
func (c *Client) beginWrite(file Entry, offset int64, length int) *memberNetwork {
	network, _ := c.network.(*memberNetwork)
	if network == nil || network.attempt.Call.Kind != 0 {
		return nil
	}
	network.write = announcedWrite{File: file, Start: offset, End: offset + int64(length)}
	return network
}

// discardBeyondSize trims the chunks of file to its size.
func (n *memberNetwork) discardBeyondSize(file Entry) error {
	sibling := n.newSibling()
	sibling.attempt.KeepsSize = true
	return (&Client{network: sibling}).Truncate(file, MaximumFileSize)
}

// keepSizeLength as the Length of an opBeginTruncate replaces its Offset by the current size.
const keepSizeLength = -1

// setKeepSize sets keepSizeLength in message, if that is an opBeginTruncate.
func setKeepSize(message []byte) ([]byte, error) {
	in := decodeWithPrefix[request]("", message)
	if in == nil || in.Operation != opBeginTruncate {
		return message, nil
	}
	in.Length = keepSizeLength
	return wire.Encode(in)
}

// exchangeForWrite sends requests of the write in progress.
func (n *memberNetwork) exchangeForWrite(requests []wire.Request) ([][]byte, error) {
	if n.write.ClientID == "" {
		n.write.ClientID = n.getClientID()
		if _, err := n.sendWriteRequest(nil); err != nil {
			return nil, err
		}
	}
	if len(requests) != 1 || requests[0].Server != n.write.File.ID.GetServer() {
		return n.exchangeFenced(requests)
	}
	for backoff := initialBackoff; ; backoff = min(2*backoff, maximumBackoff) {
		responses, err := n.sendWriteRequest(requests[0].Message)
		if err != nil {
			return nil, err
		}
		switch string(responses[0]) {
		case leaseHeldResponse:
			n.Network.Sleep(backoff)
		case leaseExpiredResponse:
			if err := n.discardBeyondSize(n.write.File); err != nil {
				return nil, err
			}
			n.write.HasDiscarded = true
		default:
			return responses, nil
		}
	}
}

func (n *memberNetwork) sendWriteRequest(message []byte) ([][]byte, error) {
	wrapped, err := encodeWithPrefix(writePrefix, writeRequest{n.write, message})
	if err != nil {
		return nil, err
	}
	return n.exchangeFenced([]wire.Request{{Server: n.write.File.ID.GetServer(), Message: wrapped}})
}

// writeLeases holds the announced writes of a metadata server that have not set their size.
type writeLeases struct {
	handler wire.Handler
	host    wire.Host
	files   map[ID]map[writeKey]*writeLease
	// requestCount is the logical clock of writeLease.
	requestCount uint64
}

// writeKey has the range, so that the lease of a failed write outlives its client's next write.
type writeKey struct {
	clientID   string
	start, end int64
}

type writeLease struct {
	announcementIndex, lastRequestIndex uint64
	expiry                              time.Time
}

func (l *writeLeases) handleMessage(message []byte) ([]byte, error) {
	wrapped := decodeWithPrefix[writeRequest](writePrefix, message)
	if wrapped == nil {
		return l.handler(message)
	}
	write := &wrapped.Write
	file, key := write.File.ID, writeKey{write.ClientID, write.Start, write.End}
	if lease := l.renewLease(file, key); len(wrapped.Message) == 0 {
		lease.announcementIndex = l.requestCount
		return []byte(writePrefix), nil
	}
	if !write.HasDiscarded && len(l.files[file]) > 1 {
		if refusal, err := l.checkHole(file, key); refusal != nil || err != nil {
			return refusal, err
		}
	}
	reply, err := l.handler(wrapped.Message)
	if in, out := decodeExchange(wrapped.Message, reply); out != nil && endsWrite(in, out) {
		if delete(l.files[file], key); len(l.files[file]) == 0 {
			delete(l.files, file)
		}
	}
	return reply, err
}

func endsWrite(in *request, out *response) bool {
	hasSetSize := in.Operation == opExtendSize && out.Errno == 0 && out.Generation <= in.Generation
	return hasSetSize || syscall.Errno(out.Errno) == syscall.ESTALE
}

func (l *writeLeases) renewLease(file ID, key writeKey) *writeLease {
	if l.files[file] == nil {
		l.files[file] = map[writeKey]*writeLease{}
	}
	if l.files[file][key] == nil {
		l.files[file][key] = new(writeLease)
	}
	l.requestCount++
	lease := l.files[file][key]
	lease.lastRequestIndex, lease.expiry = l.requestCount, l.host.Now().Add(writeLeaseDuration)
	return lease
}

// checkHole returns nil if the write with the given key may extend the size.
func (l *writeLeases) checkHole(file ID, key writeKey) (refusal []byte, err error) {
	message, err := wire.Encode(&request{Operation: opGetSize, ID: file})
	if err == nil {
		message, err = l.handler(message)
	}
	out := decodeWithPrefix[response]("", message)
	if err != nil || out == nil || out.Errno != 0 {
		return nil, err
	}
	for otherKey, other := range l.files[file] {
		overlapsHole := max(otherKey.start, out.Size) < min(otherKey.end, key.start)
		if !overlapsHole || other.lastRequestIndex > l.files[file][key].announcementIndex {
			continue
		}
		if l.host.Now().Before(other.expiry) {
			return []byte(leaseHeldResponse), nil
		}
		refusal = []byte(leaseExpiredResponse)
	}
	return refusal, nil
}
