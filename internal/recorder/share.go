package recorder

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/pattern"
)

// sampleLength is the number of bytes at each end of a payload that its payloadKey depends on. Shorter payloads are not shared.
const sampleLength = 128

type payloadKey struct {
	length int
	hash   uint64
}

// payloadPool holds one copy of each distinct payload. The executions of a job write nearly the same data, so
// sharing it keeps their memory near that of one. A nil pool shares nothing.
type payloadPool map[payloadKey][][]byte

// maxCandidateCount bounds the payloads with one payloadKey.
const maxCandidateCount = 64

// addPayloads adds the payloads of the first execution.
func (p payloadPool) addPayloads(t *Trace) {
	for index := range t.Calls {
		p.sharePayload(t.Calls[index].Data, false)
	}
	var finder trace.SliceFinder
	for _, events := range [][]trace.Event{t.Setup, t.Events} {
		for index := range events {
			if _, isInCall := finder.FindInCall(t, events[index].Call, events[index].Data); !isInCall {
				p.sharePayload(events[index].Data, false)
			}
		}
	}
}

// sharePayload returns an immutable slice that equals data. It retains data itself unless isMutable.
func (p payloadPool) sharePayload(data []byte, isMutable bool) []byte {
	var key payloadKey
	isShared := p != nil && len(data) >= sampleLength
	if isShared {
		key = payloadKey{len(data), xxh3.HashSeed(data[:sampleLength], xxh3.Hash(data[len(data)-sampleLength:]))}
		for _, candidate := range p[key] {
			if bytes.Equal(candidate, data) {
				return candidate
			}
		}
	}
	if isMutable {
		data = pattern.CloneBytes(data)
	}
	if isShared && len(p[key]) < maxCandidateCount {
		p[key] = append(p[key], data)
	}
	return data
}

// DeclareCallData implements instrument.RecordedRank.
func (t *tracedRank) DeclareCallData(data []byte, offset int64) {
	call := &t.recorder.trace.Calls[t.getCurrentCall()]
	call.Data, call.Offset = t.recorder.payloads.sharePayload(data, false), offset
	if call.Parent == trace.None {
		t.recorder.declaredBytes += len(data)
	}
}

// retainPayload returns an immutable slice that equals the data of a server's write, from its call if possible.
func (b *traceBuilder) retainPayload(server, call int32, data []byte) []byte {
	if offset, isFound := b.finders[server].FindInCall(&b.trace, call, data); isFound {
		return b.trace.Calls[call].Data[offset:][:len(data):len(data)]
	}
	return b.payloads.sharePayload(data, true)
}
