package trace

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/pattern"
)

// A payload is the data of a call or of a Write event. It is stored as a list of segments, each a
// slice of one of three sources.
type segmentSource uint8

const (
	// literalSource is the next unused bytes of the literal section.
	literalSource segmentSource = iota
	// extentSource is an extent: a range of the pattern stream, which overlapping runs share.
	extentSource
	// payloadSource is an earlier payload.
	payloadSource
)

type segment struct {
	source segmentSource
	// index selects the extent or payload, and offset the first byte in it.
	index, offset, length int
	// counter is the first word of a pattern run, until mergeExtents has set index.
	counter uint64
}

type extent struct {
	counter uint64
	length  int
}

// The smallest encoded sizes, one byte per field.
const extentSize, segmentSize = 2, 4

func codeExtents(c coder, extents *[]extent) {
	codeList(c, extents, extentSize, func(element, _ *extent) {
		codeIntegers(c, &element.counter)
		codeIntegers(c, &element.length)
	})
}

func codeSegments(c coder, segments *[]segment) {
	codeList(c, segments, segmentSize, func(element, _ *segment) {
		codeIntegers(c, &element.source)
		codeIntegers(c, &element.index, &element.offset, &element.length)
	})
}

// getPayloads yields each payload with the index of the call that probably contains it, or None.
// The payload of call i is the i-th.
func getPayloads(t *Trace) iter.Seq2[*[]byte, int32] {
	return func(yield func(*[]byte, int32) bool) {
		for index := range t.Calls {
			if !yield(&t.Calls[index].Data, t.Calls[index].Parent) {
				return
			}
		}
		for _, events := range [][]Event{t.Setup, t.Events} {
			for index := range events {
				if event := &events[index]; event.Op == Write && !yield(&event.Data, event.Call) {
					return
				}
			}
		}
	}
}

// runCache holds the results of pattern.FindRun by the identity of its argument, because the executions of a
// workload share the memory of their payloads.
type runCache map[sliceIdentity]pattern.Run

type sliceIdentity struct {
	firstByte *byte
	length    int
}

// findRun is pattern.FindRun.
func (c runCache) findRun(data []byte) (run pattern.Run, isFound bool) {
	if len(data) < PageSize { // A lookup would cost as much.
		return pattern.FindRun(data)
	}
	identity := sliceIdentity{&data[0], len(data)}
	run, isCached := c[identity]
	if !isCached {
		run, _ = pattern.FindRun(data)
		c[identity] = run
	}
	return run, run.Length > 0
}

type payloadEncoder struct {
	runs     runCache
	payloads [][]byte
	segments [][]segment
	// indexByHash finds payloads that are stored with literal bytes.
	indexByHash map[uint64]int
	literals    []byte
	// copiedBytes is the size of the payloads that a decoder has to concatenate.
	copiedBytes int
}

// encodePayloads writes the extents and the segments of all payloads, and returns the literal section.
func encodePayloads(w *writer, t *Trace, runs runCache) ([]byte, error) {
	encoder := payloadEncoder{runs: runs, indexByHash: map[uint64]int{}}
	for payload, call := range getPayloads(t) {
		var segments []segment
		if offset, isFound := FindInCall(t, call, *payload, 0); isFound {
			segments = []segment{{source: payloadSource, index: int(call), offset: offset, length: len(*payload)}}
		} else {
			segments = encoder.splitPayload(*payload)
		}
		if len(segments) > MaxEventCount {
			return nil, fmt.Errorf("a payload of %d segments exceeds the limit of %d", len(segments), MaxEventCount)
		}
		encoder.payloads, encoder.segments = append(encoder.payloads, *payload), append(encoder.segments, segments)
	}
	extents := encoder.mergeExtents()
	byteCount := len(encoder.literals) + encoder.copiedBytes
	for _, element := range extents {
		byteCount += element.length
	}
	if byteCount > MaxPayloadBytes || len(extents) > MaxEventCount {
		return nil, fmt.Errorf("%d bytes of data in %d patterns exceed the limits of %d and %d", byteCount, len(extents), int64(MaxPayloadBytes), MaxEventCount)
	}
	codeExtents(w, &extents)
	for index := range encoder.segments {
		codeSegments(w, &encoder.segments[index])
	}
	return encoder.literals, nil
}

// FindInCall returns the offset, at least start, of payload in the data of a call. A striped write is split at page
// boundaries of the file, so only those offsets and start are candidates.
func FindInCall(t *Trace, callIndex int32, payload []byte, start int) (offset int, isFound bool) {
	const probeLength, maxComparisons = 32, 8
	if callIndex == None || len(payload) < probeLength {
		return 0, false
	}
	call, comparisonCount := &t.Calls[callIndex], 0
	for offset = start; offset+len(payload) <= len(call.Data) && comparisonCount < maxComparisons; {
		if bytes.HasPrefix(call.Data[offset:], payload[:probeLength]) {
			if bytes.HasPrefix(call.Data[offset:], payload) {
				return offset, true
			}
			comparisonCount++
		}
		offset += PageSize - int((call.Offset+int64(offset))&(PageSize-1))
	}
	return 0, false
}

// splitPayload separates the pattern runs of payload from its literal bytes.
func (e *payloadEncoder) splitPayload(payload []byte) (segments []segment) {
	literalCount := len(e.literals)
	for rest := payload; len(rest) > 0; {
		run, isFound := e.runs.findRun(rest)
		if !isFound {
			run.Offset = len(rest)
		}
		if run.Offset > 0 {
			e.literals = append(e.literals, rest[:run.Offset]...)
			segments = append(segments, segment{source: literalSource, length: run.Offset})
		}
		if isFound {
			segments = append(segments, segment{source: extentSource, counter: run.Counter, offset: run.Skip, length: run.Length})
		}
		rest = rest[run.Offset+run.Length:]
	}
	if len(e.literals) > literalCount {
		hash := xxh3.Hash(payload)
		if index, exists := e.indexByHash[hash]; exists && bytes.Equal(e.payloads[index], payload) {
			e.literals = e.literals[:literalCount]
			return []segment{{source: payloadSource, index: index, length: len(payload)}}
		}
		e.indexByHash[hash] = len(e.payloads)
	}
	if len(segments) > 1 {
		e.copiedBytes += len(payload)
	}
	return segments
}

// mergeExtents returns the union of all pattern runs, and makes their segments refer to it.
func (e *payloadEncoder) mergeExtents() (extents []extent) {
	var runs []*segment
	for _, segments := range e.segments {
		for index := range segments {
			if segments[index].source == extentSource {
				runs = append(runs, &segments[index])
			}
		}
	}
	slices.SortFunc(runs, func(a, b *segment) int { return cmp.Compare(a.counter, b.counter) })
	var last *extent
	for _, run := range runs {
		if last == nil || run.counter-last.counter > uint64(last.length/pattern.WordSize) {
			extents = append(extents, extent{counter: run.counter})
			last = &extents[len(extents)-1]
		}
		run.index = len(extents) - 1
		run.offset += int(run.counter-last.counter) * pattern.WordSize
		last.length = max(last.length, run.offset+run.length)
	}
	return extents
}
