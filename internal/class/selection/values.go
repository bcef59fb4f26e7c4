package selection

import (
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// attributeKey is an extended attribute of a local file between two barriers.
type attributeKey struct {
	phase, process int32
	path, name     string
}

// valueHasher has the hash of each payload by its address, because executions share the memory of most.
type valueHasher map[payloadAddress][16]byte

type payloadAddress struct {
	firstByte *byte
	length    int
}

func (h valueHasher) hashPayload(data []byte, seed uint64) uint64 {
	address := payloadAddress{unsafe.SliceData(data), len(data)}
	hash, isKnown := h[address]
	if !isKnown {
		hash = xxh3.Hash128(data).Bytes()
		h[address] = hash
	}
	return xxh3.HashSeed(hash[:], seed)
}

// hashWrittenValues returns a hash of what the write and truncate calls of t leave on the servers: the bytes of each call, and the last
// value of each attribute before each barrier. It names no server or local file, so it is equal for all orders of calls that commute.
// A different hash may be a lost update, which a later call can remove from the final disks.
func (h valueHasher) hashWrittenValues(t *trace.Trace) (hash uint64) {
	phases, callCounts := make([]int32, len(t.Processes)), make([]uint64, len(t.Processes))
	attributes := map[attributeKey]uint64{}
	for index := range t.Events {
		event := &t.Events[index]
		if event.Call == trace.None {
			continue
		}
		switch call := &t.Calls[event.Call]; {
		case event.Op == trace.CallBegin:
			if callCounts[call.Rank]++; call.Name == "barrier" {
				phases[call.Rank]++
			}
		case call.Name != "write" && call.Name != "truncate":
		case event.Op == trace.Write:
			hash += h.hashPayload(event.Data, uint64(call.Rank)<<56^callCounts[call.Rank]<<36^uint64(event.Offset))
		case event.Op == trace.Setxattr:
			phase := phases[call.Rank]
			attributes[attributeKey{phase, event.Process, event.Path, event.Name}] = xxh3.HashSeed(event.Data, uint64(phase))
		}
	}
	for _, value := range attributes {
		hash += value
	}
	return hash
}
