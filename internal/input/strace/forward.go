package strace

import (
	"bytes"
	"slices"
	"strings"
)

// A forwarder prints what other processes write to it: an MPI launcher, or any process that follows a read with a write
// of as many bytes, as tee does. If the marks were its own, each line would follow all lines that the forwarder had happened
// to read, and all that their writers had done. A trace therefore holds a forwarded line at the write that it came from.

// relayState decides whether a write of a process forwards its last read.
type relayState struct {
	// lastRead has read writes from stream. It is nil once the process has printed, or waited for anything else.
	lastRead *call
	stream   *stream
	writes   []streamWrite
	// waitClock is what the process has waited for apart from stream. readClock includes stream, but not what only poll has shown.
	waitClock, readClock clock
	// filter is nil unless the process is a filter.
	filter *filterRun
}

// outputTracker attributes the output of forwarders to its sources, by content.
type outputTracker struct {
	// sources holds the streams that have had fragments.
	sources       []*stream
	fragmentCount int
	// printedLines holds what forwarders and filters have printed, in order, each with its source or else its own call.
	printedLines []fragment
	// endsWithTag is whether the last call of a forwarder has printed only the start of a line that has no source.
	endsWithTag bool
	// outputs holds the part of the command's standard output that comes from each call.
	outputs map[*call][]byte
	// filters have reached the ends of their streams, in this order.
	filters []*filterRun
}

// writtenLine identifies a line among the bytes that a call has written.
type writtenLine struct {
	call      *call
	lineIndex int
}

// fragment is the part of one line that one call has written, without carriage returns.
type fragment struct {
	writtenLine
	text []byte
	// number gives the order in which forwarders have read the fragments.
	number int
}

// mergesErrors reports whether the standard error of t is a duplicate of its standard output.
func (t *thread) mergesErrors() bool {
	return t.descriptors[1].description == t.descriptors[2].description
}

// isOutputWrite reports whether c writes to the standard output of t, or to a standard error that leads there.
func (t *thread) isOutputWrite(c *call) bool {
	number := c.getDescriptor(0).number
	return strings.HasPrefix(c.name, "write") && (number == 1 || number == 2 && (t.mergesErrors() || t.process.mpiJob.mergesErrors))
}

func removeCarriageReturns(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r"), nil) }

// observeRead models the start of a read of length bytes from s by p.
func (o *outputTracker) observeRead(p *process, c *call, s *stream, length int64) {
	r := &p.relay
	if r.stream != s && !p.isLauncher {
		r.waitClock = r.readClock
	}
	r.lastRead, r.stream, r.writes = c, s, nil
	for index := 0; index < len(s.unread) && length > 0; index++ {
		r.writes = append(r.writes, s.unread[index])
		s.unread[index].call, length = nil, length-s.unread[index].length
	}
	if p.isLauncher {
		o.addSources(r)
	} else if p.isFilter {
		o.observeFilterRead(r, c.getResult())
	}
}

// observeReturn updates r after c, which has moved the clock of its process from previous to current.
func (r *relayState) observeReturn(c *call, previous, current clock) {
	// In a history, a sync has moved the clock when it began.
	if slices.Equal(previous, current) && (!handlers[c.name].isSync || slices.Equal(r.readClock, current)) ||
		strings.Contains(c.name, "poll") || strings.Contains(c.name, "select") {
		return
	}
	if r.readClock = slices.Clone(current); r.lastRead != c && !c.isOutput {
		r.filter = nil
	}
	if r.lastRead != c && !c.isForwarding && !c.thread.process.isLauncher {
		r.lastRead, r.waitClock = nil, r.readClock
	}
}

// observeWrite sets c.isForwarding for a write to the standard output of p.
func (o *outputTracker) observeWrite(p *process, c *call) {
	r := &p.relay
	c.isForwarding = p.isLauncher
	changesLines := p.isFilter && p.program != "cat" && p.program != "tee"
	if !p.isLauncher && !changesLines && r.lastRead != nil && r.lastRead.getResult() == c.getResult() {
		c.isForwarding = true
		o.addSources(r)
	}
	if r.lastRead = nil; r.filter != nil {
		r.filter.prints = append(r.filter.prints, filterPrint{c, len(r.filter.readEnds) - 1})
	}
}

// addSources registers the writes to a standard output among those of the last read.
func (o *outputTracker) addSources(r *relayState) {
	for _, write := range r.writes {
		c, s := write.call, r.stream
		if c == nil || c.isForwarding || !c.isOutput || slices.Clone(write.clock).mergeClock(r.waitClock) {
			continue
		}
		if !slices.Contains(o.sources, s) {
			o.sources = append(o.sources, s)
		}
		for lineIndex, line := range slices.Collect(bytes.Lines(removeCarriageReturns(c.getWrittenBytes()))) {
			o.fragmentCount++
			s.fragments = append(s.fragments, fragment{writtenLine{c, lineIndex}, line, o.fragmentCount})
		}
	}
}

// attributeOutput divides data, which the forwarder's call c prints, among its sources. The rest stays with c.
func (o *outputTracker) attributeOutput(c *call, data []byte) {
	for lineIndex, line := range slices.Collect(bytes.Lines(data)) {
		origin, followsTag := writtenLine{c, lineIndex}, o.endsWithTag
		o.endsWithTag = false
		switch source, length := o.findSource(removeCarriageReturns(line)); {
		case source != nil:
			if origin = source.removeFragments(length); followsTag {
				o.printedLines[len(o.printedLines)-1].writtenLine = origin
			}
		case bytes.HasSuffix(line, []byte("\n")):
			// The line may be a pending fragment in another format, which a later line must not be attributed to.
			for _, s := range o.sources {
				s.fragments = nil
			}
		case len(line) == len(data):
			o.endsWithTag = true
		}
		o.printedLines = append(o.printedLines, fragment{writtenLine: origin, text: line})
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

// removeFragments removes length bytes from the fragments of s, and returns the line of the last one.
func (s *stream) removeFragments(length int) (origin writtenLine) {
	for length > 0 {
		first := &s.fragments[0]
		count := min(length, len(first.text))
		origin, first.text, length = first.writtenLine, first.text[count:], length-count
		if len(first.text) == 0 {
			s.fragments = s.fragments[1:]
		}
	}
	return origin
}
