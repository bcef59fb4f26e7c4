package strace

import (
	"cmp"
	"fmt"
	"math"
	"path"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/input/fileformat"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// recording describes one run of a command.
type recording struct {
	// roots holds the real absolute path of each server's directory.
	roots      []string
	exclusions exclusions
	// setup builds the directories as they were at startTime.
	setup            []trace.Event
	startTime        time.Time
	workingDirectory string
	// outputTarget is the descriptor target of the command's standard output.
	outputTarget string
	// input describes its standard input at startTime, if that is a file.
	input *openDescription
	// coverage says which waits the run could not verify.
	coverage []sdktrace.ScheduleCoverage

	// formats and outputs, which is outputTracker.outputs, are known from the second pass over the log on. sources caches findSource.
	outputs map[*call][]byte
	formats map[trace.Inode]*fileformat.Format
	sources map[frame]trace.Site
	// history, if not nil, receives the calls instead of the timeline.
	history *historyBuilder
}

// model replays the system calls of a log and derives the events of a trace.
type model struct {
	*disks
	timeline   *timeline
	sites      []trace.Site
	eventCount int
	// line is the current line of the log, and err the first error of a call.
	line int
	err  error
	// pendingCalls have begun and have not taken effect.
	pendingCalls []*call
	// isOptionalCreation is the result of findOptionalCreations, and isBufferingProbe that of findBufferingProbes.
	isOptionalCreation, isBufferingProbe map[*call]bool
	// nameChangeLines holds the line of the latest change to each absolute path.
	nameChangeLines map[string]int
	// nameRaces and contradictedPaths are the results of addNameRaces and verifyWrittenFile. By lastRemovalLine, all removals
	// and renames that have begun have returned.
	nameRaces         []nameRace
	contradictedPaths []string
	lastRemovalLine   int

	threads map[int]*thread
	// unnamedThreads may have been created by calls with unknownResult, so their IDs are not known.
	unnamedThreads []*thread

	sockets  *socketPeers
	streams  map[string]*stream
	channels map[any]clock
	// regions is indexed by the original path of a file, or a description of other memory.
	regions map[string]*sharedRegion
	// originalPaths, fifos and untracedLinks back getOriginalPath, isFIFO and readLink.
	originalPaths, untracedLinks map[string]string
	fifos                        map[string]bool
	// untracedFiles is indexed by the current paths of the files that the log has shown.
	untracedFiles map[string]*fileState
	// hardLinks is indexed by fileState.linkKey.
	hardLinks map[[2]uint64][]*fileState
	forwarded outputTracker
}

// logTime is a point in the log. rank orders the points of one line.
type logTime struct{ line, rank int }

func (t logTime) compareTime(other logTime) int {
	return cmp.Or(cmp.Compare(t.line, other.line), cmp.Compare(t.rank, other.rank))
}

// modelCalls returns the model after all calls of the recording.
func (r *recording) modelCalls(calls []*call) (*model, error) {
	m, err := r.applyCalls(calls)
	if err != nil {
		return nil, err
	}
	r.formats, r.outputs = m.detectFormats(), m.forwarded.outputs
	if hasChanged, err := m.reorderWrites(); err != nil || !hasChanged && len(r.formats)+len(r.outputs) == 0 {
		return m, err
	}
	return r.applyCalls(calls)
}

// applyCalls models calls in the order of their effectTime.
func (r *recording) applyCalls(calls []*call) (*model, error) {
	initialDisks, err := newDisks(r)
	m := &model{
		disks: initialDisks, timeline: newTimeline(len(r.roots) + 1), nameChangeLines: map[string]int{},
		sockets: newSocketPeers(calls), streams: map[string]*stream{}, channels: map[any]clock{}, regions: map[string]*sharedRegion{},
		originalPaths: map[string]string{}, untracedLinks: map[string]string{}, fifos: map[string]bool{},
		isOptionalCreation: findOptionalCreations(calls), isBufferingProbe: findBufferingProbes(calls),
		untracedFiles: map[string]*fileState{}, hardLinks: map[[2]uint64][]*fileState{}, forwarded: outputTracker{outputs: map[*call][]byte{}},
	}
	if err != nil || len(calls) == 0 {
		return m, err
	}
	if r.history != nil {
		m.timeline = &timeline{clocks: make([]clock, maxRankCount)}
	}
	const entryRank = math.MinInt
	type step struct {
		time logTime
		call *call
	}
	steps := make([]step, 0, 2*len(calls))
	for _, c := range calls {
		steps = append(steps, step{logTime{c.entryLine, entryRank}, c}, step{c.effectTime, c})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return a.time.compareTime(b.time) })
	m.threads = map[int]*thread{steps[0].call.pid: m.newFirstThread(r.workingDirectory)}
	for _, s := range steps {
		if m.line = s.time.line; s.time.rank == entryRank {
			m.beginCall(s.call)
		} else {
			m.finishCall(s.call)
		}
		if m.err != nil {
			return nil, m.err
		}
	}
	m.forwarded.attributeFilteredOutput(r.outputTarget)
	return m, nil
}

// beginCall applies what others can observe of c before it returns.
func (m *model) beginCall(c *call) {
	t, h := m.findThread(c.pid), handlers[c.name]
	if t == nil {
		if c.name != exitCall { // Otherwise the process made no traced call.
			m.err = fmt.Errorf("process %d calls %s, but no traced call created it; PID namespaces are not supported", c.pid, c.name)
		}
		return
	}
	c.thread, c.sentStream = t, nil
	m.captureDescriptions(t, c)
	if h.names != nil {
		c.names = h.names(m, t, c)
		m.beginNameChange(t, c.names)
	}
	if h.enter != nil && c.errno == "" {
		h.enter(m, t, c)
	}
	if h.isSync && m.history != nil {
		m.history.beginSync(m, c)
	}
	if m.verifyWrittenFile(c); c.names.removed != "" {
		m.lastRemovalLine = max(m.lastRemovalLine, c.exitLine)
	}
	m.pendingCalls = append(m.pendingCalls, c)
	m.matchRenamedOpens()
	m.recordError(c)
}

// finishCall applies the effect of c, unless it is not pending any more.
func (m *model) finishCall(c *call) {
	index := slices.Index(m.pendingCalls, c)
	if index < 0 {
		return
	}
	m.pendingCalls = slices.Delete(m.pendingCalls, index, index+1)
	t, h := c.thread, handlers[c.name]
	if m.outputs == nil {
		eventOrder := m.timeline.getEventOrder(t.process.clock)
		defer t.process.relay.observeReturn(c, slices.Clone(eventOrder), eventOrder)
	}
	if h.names != nil {
		m.applyPrecedingNameCalls(c)
		m.addNameRaces(c)
		if m.isOptionalCreation[c] {
			m.addPossibleCreator(t, c.names.existing[0])
		}
		// Only the outermost os.makedirs can report EEXIST to the program.
		if c.names.isObservation && (t.makedirsDepth > 0 && c.errno == "" || t.makedirsDepth > 1 && c.errno == "EEXIST") {
			for directory := c.names.existing[0]; len(directory) > 1; directory = path.Dir(directory) {
				m.addPossibleCreator(t, directory)
			}
		}
		m.acquireNames(t, c.names)
	}
	eventCount := m.eventCount
	switch {
	case h.isSync && m.history != nil:
		m.history.finishSync(c)
	case c.errno == "" && h.exit != nil:
		h.exit(m, t, c)
	case c.errno != "" && h.fail != nil:
		h.fail(m, t, c)
	}
	if m.eventCount > eventCount {
		m.releaseNames(t, c.names)
	}
	t.process.propagateClock()
	m.recordError(c)
}

func (m *model) recordError(c *call) {
	if c.err != nil && m.err == nil {
		m.err = fmt.Errorf("%s by %s: %w", c.name, c.thread.process.program, c.err)
	}
}

// addEvent records an event that t caused with c. f is its operand, if it has one.
func (m *model) addEvent(t *thread, c *call, f *file, event trace.Event) {
	m.eventCount++
	site := m.describeSite(c, f, event)
	if m.history != nil {
		m.history.addEvent(m, c, f, event, site)
		return
	}
	index := slices.Index(m.sites, site)
	if index < 0 {
		index, m.sites = len(m.sites), append(m.sites, site)
	}
	event.Call, event.Site = trace.None, int32(index)
	m.timeline.addEvent(timelineEntry{event: event, entryLine: c.entryLine, exitLine: m.line}, t.process.clock)
}

// observeServer orders what t does next after all that server has executed. A history has no such order.
func (m *model) observeServer(t *thread, server int32) {
	t.process.clock.mergeClock(m.timeline.clocks[server])
}
