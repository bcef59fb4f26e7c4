package stripefs

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

// A field that a build has added to response can be a result or a statistic. It is a result if it changes what the build's client
// returns, which resultProbe tests without servers.

// maximumProbeRequests ends a client that retries on the responses of a resultProbe.
const maximumProbeRequests = 2048

// HasSameResult implements record.Job.HasSameResult.
func HasSameResult(message wire.Request, earlierReply, laterReply []byte, repeatRequest func() []byte) bool {
	var in request
	var earlier, later response
	if errors.Join(wire.Decode(message.Message, &in), wire.Decode(earlierReply, &earlier), wire.Decode(laterReply, &later)) != nil {
		return bytes.Equal(earlierReply, laterReply)
	}
	for _, out := range []*response{&earlier, &later} {
		switch in.Operation {
		case opReadChunk: // The client fills a short result with zeros.
			out.Data = append([]byte{}, bytes.TrimRight(out.Data, "\x00")...)
		case opGetSize:
			out.Size = max(out.Size, in.Offset)
		}
	}
	if isSame := reflect.DeepEqual(earlier, later); isSame || !reflect.DeepEqual(replaceResults(earlier, later), earlier) {
		return isSame
	}
	unchanged, changed := runResultProbe(in.Operation, earlier, earlier), runResultProbe(in.Operation, earlier, later)
	if unchanged.hasSentOperation {
		return slices.Equal(unchanged.results, changed.results)
	}
	// Without the client, only a field that changes with no request in between is known to be a statistic.
	repeated := *decodeMessage[response](repeatRequest())
	return !hasStableChange(reflect.ValueOf(earlier), reflect.ValueOf(later), reflect.ValueOf(repeated))
}

// hasStableChange reports whether later, or one of its members or elements, differs from earlier and equals repeated.
func hasStableChange(earlier, later, repeated reflect.Value) bool {
	if reflect.DeepEqual(later.Interface(), repeated.Interface()) {
		return !reflect.DeepEqual(later.Interface(), earlier.Interface())
	}
	switch later.Kind() {
	case reflect.Struct:
		for index := range later.NumField() {
			if later.Type().Field(index).IsExported() && hasStableChange(earlier.Field(index), later.Field(index), repeated.Field(index)) {
				return true
			}
		}
	case reflect.Slice, reflect.Array:
		if later.Type().Elem().Kind() != reflect.Struct || later.Len() != repeated.Len() {
			return false
		}
		for index := range later.Len() {
			if earlier.Len() != later.Len() || hasStableChange(earlier.Index(index), later.Index(index), repeated.Index(index)) {
				return true
			}
		}
	}
	return false
}

// replaceResults returns out with those fields of source that are results in every build.
func replaceResults(out, source response) response {
	out.Errno, out.Entry, out.Replaced, out.Created = source.Errno, source.Entry, source.Replaced, source.Created
	out.Size, out.Generation, out.Data, out.Names, out.Garbage = source.Size, source.Generation, source.Data, source.Names, source.Garbage
	return out
}

// resultProbe is the network of a client that reads one directory and one file.
type resultProbe struct {
	// reply has the added fields of the responses to operation, and otherReply those of all others. With usesReply, reply is the
	// whole response to operation.
	operation         operation
	reply, otherReply response
	usesReply         bool
	// The directory and the file are different in each round, so that results show whether the client has used a cache.
	round, requestCount int
	hasSentOperation    bool
	results             []string
}

// runResultProbe makes each kind of read on a client of its own, and all on one more client, whose cache they can share.
func runResultProbe(op operation, earlier, later response) (probe *resultProbe) {
	probe = &resultProbe{operation: op, otherReply: earlier}
	defer func() {
		if value := recover(); value != nil { // The responses can violate the assumptions of a changed client.
			probe.hasSentOperation = false
		}
	}()
	reads := []probeRead{
		func(c *Client) (any, error) { return c.LookupPath("/directory/file") },
		func(c *Client) (any, error) { return c.ListPath("/directory") },
		func(c *Client) (any, error) { return c.Lookup(RootID, probeName) },
		func(c *Client) (any, error) { return c.List(RootID) },
		func(c *Client) (any, error) { return c.Open("/directory/" + probeFileName) },
		func(c *Client) (any, error) { return c.GetSize(probe.getEntry(probeFileName)) },
		func(c *Client) (any, error) { return c.ReadAll(probe.getEntry(probeFileName), 0, StripeAlignment) },
	}
	for _, selected := range append(slices.Collect(slices.Chunk(reads, 1)), reads) {
		for _, probe.usesReply = range []bool{false, true} {
			probe.runReads(selected, []response{earlier, earlier, later, later})
		}
	}
	probe.hasSentOperation = probe.hasSentOperation && probe.requestCount <= maximumProbeRequests
	return probe
}

type probeRead func(*Client) (any, error)

// runReads makes reads on a new client, in one round for each of replies.
func (p *resultProbe) runReads(reads []probeRead, replies []response) {
	client := NewClient(p)
	for p.round, p.reply = range replies {
		for _, read := range reads {
			p.results = append(p.results, fmt.Sprint(read(client)))
		}
	}
}

// The lookup of probeName gets resultProbe.reply, and that of probeFileName the same file in each round.
const probeName, probeFileName = "audited", "data"

func (p *resultProbe) getEntry(name string) Entry {
	switch name {
	case "directory":
		return Entry{ID: RootID + idsPerSequenceNumber, Kind: disk.Directory}
	case probeFileName:
		return Entry{ID: RootID + 2*idsPerSequenceNumber, Kind: disk.File, Layout: GetDefaultLayout()}
	}
	return Entry{ID: RootID + ID(3+p.round)*idsPerSequenceNumber, Kind: disk.File, Layout: GetDefaultLayout()}
}

func (p *resultProbe) Sleep(time.Duration) {}

func (p *resultProbe) Exchange(requests []wire.Request) (replies [][]byte, err error) {
	if p.requestCount += len(requests); p.requestCount > maximumProbeRequests {
		return nil, fmt.Errorf("the client has sent more than %d requests", maximumProbeRequests)
	}
	for _, message := range requests {
		in, text := decodeMessage[request](message.Message), fmt.Sprint("round", p.round)
		out := p.otherReply
		if in.Operation == p.operation {
			out = p.reply
		}
		out = replaceResults(out, response{Entry: p.getEntry(in.Name), Size: StripeAlignment - int64(p.round), Data: []byte(text), Names: []string{text}})
		isOnPath := in.Operation == opLookup && in.Name != probeName || in.Operation == opList && in.ID != RootID
		if in.Operation == p.operation && !isOnPath && p.usesReply {
			out, p.hasSentOperation = p.reply, true
		}
		replies = append(replies, encodeValue(&out))
	}
	return replies, nil
}
