package record

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/trace"
)

// payloadPool holds one copy of each distinct payload, by its hash. The executions of a job write
// nearly the same data, so sharing it keeps their memory near that of one.
type payloadPool map[xxh3.Uint128][]byte

func (p payloadPool) sharePayloads(t *Trace) {
	for index := range t.Calls {
		p.sharePayload(&t.Calls[index].Data)
	}
	for index := range t.Setup {
		p.sharePayload(&t.Setup[index].Data)
	}
	for index := range t.Events {
		p.sharePayload(&t.Events[index].Data)
	}
}

func (p payloadPool) sharePayload(data *[]byte) {
	if len(*data) == 0 {
		return
	}
	hash := xxh3.Hash128(*data)
	if p[hash] == nil {
		p[hash] = *data
	}
	*data = p[hash]
}

// clonePayload returns an immutable slice that equals data.
func (p payloadPool) clonePayload(data []byte) []byte {
	if len(p) > 0 {
		if pooled := p[xxh3.Hash128(data)]; pooled != nil {
			return pooled
		}
	}
	return bytes.Clone(data)
}

// DeclareCallData passes the Data and Offset of the innermost call of rank ahead of EndCall. It is optional: it
// lets the disk writes of the call share the memory of data, which must never change.
func DeclareCallData(rank Rank, data []byte, offset int64) {
	if traced, isTraced := rank.(*tracedRank); isTraced {
		call := &traced.recorder.trace.Calls[traced.getCurrentCall()]
		call.Data, call.Offset = data, offset
	}
}

// sliceCallData returns a slice of the call's data that equals event.Data, or else an immutable event.Data.
func (b *traceBuilder) sliceCallData(server, call int32, event *diskEvent) []byte {
	for int(server) >= len(b.finders) {
		b.finders = append(b.finders, trace.SliceFinder{})
	}
	payload := event.Data
	offset, isFound := b.finders[server].FindInCall(&b.trace, call, payload)
	if !isFound {
		if event.aliasesRequest {
			return bytes.Clone(payload)
		}
		return payload
	}
	return b.trace.Calls[call].Data[offset:][:len(payload):len(payload)]
}
