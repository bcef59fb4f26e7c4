package strace

import (
	"bytes"
	"slices"
	"strings"
)

// A forwarder, such as an MPI launcher, prints what other processes write to it. If the marks were its own, each line
// would follow all lines that the forwarder had read, and all that their writers had done. A history therefore holds a
// forwarded line at the write that it came from.

// outputTracker attributes the output of forwarders to its sources, by content.
type outputTracker struct {
	// sources holds the streams that have had fragments.
	sources       []*stream
	fragmentCount int
	// tagCall is the last call of a forwarder if it has printed only the start of a line that has no source.
	tagCall *call
	// outputs holds the part of the command's standard output that comes from each call.
	outputs map[*call][]byte
}

// fragment is the part of one line that one call has written, without carriage returns.
type fragment struct {
	call *call
	text []byte
	// number gives the order in which forwarders have read the fragments.
	number int
}

func (p *process) isForwarder() bool { return p.isLauncher || p.program == "tee" }

func removeCarriageReturns(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r"), nil) }

// addSources registers the writes to a standard output among the next length bytes of s, which forwarder reads.
func (o *outputTracker) addSources(forwarder *process, s *stream, length int64) {
	for index := 0; index < len(s.unread) && length > 0; index++ {
		c := s.unread[index].call
		s.unread[index].call, length = nil, length-s.unread[index].length
		if c == nil || c.thread.process.isForwarder() || !strings.HasPrefix(c.name, "write") || c.getDescriptor(0).number != 1 {
			continue
		}
		if hasWaitedForMore := slices.Clone(s.unread[index].clock).mergeClock(forwarder.startClock); hasWaitedForMore {
			continue
		}
		if !slices.Contains(o.sources, s) {
			o.sources = append(o.sources, s)
		}
		for line := range bytes.Lines(removeCarriageReturns(c.getWrittenBytes())) {
			o.fragmentCount++
			s.fragments = append(s.fragments, fragment{c, line, o.fragmentCount})
		}
	}
}

// attributeOutput divides data, which the forwarder's call c prints, among its sources. The rest stays with c.
func (o *outputTracker) attributeOutput(c *call, data []byte) {
	for line := range bytes.Lines(data) {
		writer, tagCall := c, o.tagCall
		o.tagCall = nil
		switch source, length := o.findSource(removeCarriageReturns(line)); {
		case source != nil:
			writer = source.removeFragments(length)
			o.outputs[writer] = append(o.outputs[writer], o.outputs[tagCall]...)
			delete(o.outputs, tagCall)
		case bytes.HasSuffix(line, []byte("\n")):
			// The line may be a pending fragment in another format, which a later line must not be attributed to.
			for _, s := range o.sources {
				s.fragments = nil
			}
		case len(line) == len(data):
			o.tagCall = c
		}
		o.outputs[writer] = append(o.outputs[writer], line...)
	}
}

// findSource returns the stream whose next length bytes the printed text holds, or nil. text may be the start of a
// pending line, or a whole one after a tag such as the rank. The oldest match counts.
func (o *outputTracker) findSource(text []byte) (source *stream, length int) {
	pending := slices.DeleteFunc(slices.Clone(o.sources), func(s *stream) bool { return len(s.fragments) == 0 || len(text) == 0 })
	slices.SortFunc(pending, func(a, b *stream) int { return a.fragments[0].number - b.fragments[0].number })
	for _, s := range pending {
		var line []byte
		for index := 0; index < len(s.fragments) && !bytes.HasSuffix(line, []byte("\n")); index++ {
			line = append(line, s.fragments[index].text...)
		}
		if bytes.HasPrefix(line, text) {
			return s, len(text)
		}
		if source == nil && bytes.HasSuffix(text, line) {
			source, length = s, len(line)
		}
	}
	return source, length
}

// removeFragments removes length bytes from the fragments of s, and returns the call that wrote the last one.
func (s *stream) removeFragments(length int) (writer *call) {
	for length > 0 {
		first := &s.fragments[0]
		count := min(length, len(first.text))
		writer, first.text, length = first.call, first.text[count:], length-count
		if len(first.text) == 0 {
			s.fragments = s.fragments[1:]
		}
	}
	return writer
}
