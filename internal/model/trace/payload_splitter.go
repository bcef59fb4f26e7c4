package trace

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/pattern"
)

// payloadSplitter separates the pattern runs of payloads from their literal bytes, once for all executions.
type payloadSplitter struct {
	literals literalStore
	// Executions share the memory of most payloads, so byIdentity finds them without reading them.
	byIdentity map[sliceIdentity]*splitPayload
	// byHash holds the payloads that are not one pattern run.
	byHash map[uint64]*splitPayload
}

type splitPayload struct {
	data     []byte
	segments []segment
}

type sliceIdentity struct {
	firstByte *byte
	length    int
}

func newPayloadSplitter(header Header) *payloadSplitter {
	return &payloadSplitter{
		literals:   literalStore{isSequential: !header.hasSharedLiterals()},
		byIdentity: map[sliceIdentity]*splitPayload{}, byHash: map[uint64]*splitPayload{},
	}
}

// splitPayload returns one result for all equal data that has literal bytes. data must not be empty.
func (s *payloadSplitter) splitPayload(data []byte) *splitPayload {
	identity := sliceIdentity{&data[0], len(data)}
	if s.byIdentity[identity] == nil {
		s.byIdentity[identity] = s.splitNewSlice(data)
	}
	return s.byIdentity[identity]
}

func newRunSegment(run pattern.Run) segment {
	return segment{source: extentSource, counter: run.Counter, offset: run.Skip, length: run.Length}
}

func (s *payloadSplitter) splitNewSlice(data []byte) *splitPayload {
	run, isFound := pattern.FindRun(data)
	if run.Length == len(data) {
		return &splitPayload{data, []segment{newRunSegment(run)}}
	}
	hash := xxh3.Hash(data)
	if known := s.byHash[hash]; known != nil && bytes.Equal(known.data, data) {
		return known
	}
	result := &splitPayload{data: data}
	for ; isFound; run, isFound = pattern.FindRun(data) {
		result.segments = append(s.literals.appendSegments(result.segments, data[:run.Offset]), newRunSegment(run))
		data = data[run.Offset+run.Length:]
	}
	result.segments, s.byHash[hash] = s.literals.appendSegments(result.segments, data), result
	return result
}
