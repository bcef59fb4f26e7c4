package trace

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"lakemoor.example/crashcut/sdk/pattern"
)

// A payload is the data of a call or of a Write event. It is stored as a list of segments, each a
// slice of one of three sources.
type segmentSource uint8

const (
	// literalSource is the literal section.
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

// codeSegments codes the offset of a literal segment as its difference from *literalEnd, the end of the previous one.
func codeSegments(c coder, segments *[]segment, literalEnd *int) {
	codeList(c, segments, segmentSize, func(element, _ *segment) {
		codeIntegers(c, &element.source)
		codeIntegers(c, &element.index)
		if element.source != literalSource {
			codeIntegers(c, &element.offset, &element.length)
			return
		}
		codeDelta(c, &element.offset, *literalEnd)
		codeIntegers(c, &element.length)
		*literalEnd = element.offset + element.length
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

type payloadEncoder struct {
	segments [][]segment
	// assembledIndexes holds the first payload of each content that has several segments, and copiedBytes their total size.
	assembledIndexes map[*splitPayload]int
	copiedBytes      int
}

// encodePayloads writes the extents and the segments of all payloads.
func encodePayloads(w *writer, t *Trace, splitter *payloadSplitter) error {
	if !splitter.literals.isSequential {
		splitCallsByRank(t, splitter)
	}
	encoder, finder := payloadEncoder{assembledIndexes: map[*splitPayload]int{}}, SliceFinder{}
	for payload, call := range getPayloads(t) {
		var segments []segment
		if offset, isFound := finder.FindInCall(t, call, *payload); isFound {
			segments = []segment{{source: payloadSource, index: int(call), offset: offset, length: len(*payload)}}
		} else if len(*payload) > 0 {
			segments = encoder.listSegments(splitter.splitPayload(*payload))
		}
		if len(segments) > MaxEventCount {
			return fmt.Errorf("a payload of %d segments exceeds the limit of %d", len(segments), MaxEventCount)
		}
		encoder.segments = append(encoder.segments, segments)
	}
	extents := encoder.mergeExtents()
	byteCount := splitter.literals.length + encoder.copiedBytes
	for _, element := range extents {
		byteCount += element.length
	}
	if byteCount > MaxPayloadBytes || len(extents) > MaxEventCount {
		const format = "%d bytes of data in %d patterns exceed the limits of %d and %d"
		return fmt.Errorf(format, byteCount, len(extents), int64(MaxPayloadBytes), MaxEventCount)
	}
	codeExtents(w, &extents)
	literalEnd := 0
	for index := range encoder.segments {
		codeSegments(w, &encoder.segments[index], &literalEnd)
	}
	return nil
}

// splitCallsByRank stores the literal bytes of each rank consecutively, so that data which it writes in pieces stays whole.
func splitCallsByRank(t *Trace, splitter *payloadSplitter) {
	var calls []*Call
	for index := range t.Calls {
		if call := &t.Calls[index]; len(call.Data) > 0 && call.Parent == None {
			calls = append(calls, call)
		}
	}
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Rank, b.Rank) })
	for _, call := range calls {
		splitter.splitPayload(call.Data)
	}
}

// listSegments returns the segments of the next payload. A reader assembles each content only once.
func (e *payloadEncoder) listSegments(payload *splitPayload) []segment {
	if index, exists := e.assembledIndexes[payload]; exists {
		return []segment{{source: payloadSource, index: index, length: len(payload.data)}}
	}
	if len(payload.segments) > 1 {
		e.assembledIndexes[payload] = len(e.segments)
		e.copiedBytes += len(payload.data)
	}
	return slices.Clone(payload.segments)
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
