package strace

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// mapping is a shared mapping at the addresses [start, end).
type mapping struct {
	start, end int64
	// description and offset are the traced file and the position of start in it, or else region is set.
	description *openDescription
	offset      int64
	region      *sharedRegion
	isWritable  bool
	// state is that of the mapped file, traced or not, or nil.
	state *fileState
}

// sharedRegion is memory that processes share. strace does not see what they exchange through it, so
// each is ordered after all that a process with write access has done before, as threads are.
type sharedRegion struct {
	clock clock
	// hasOrderedCalls is whether the region has advanced the clock of a process.
	hasOrderedCalls bool
	// isFilePointer is whether a name of the region matches filePointerPattern. It then orders nothing.
	isFilePointer bool
	// processes holds all that have ever mapped the region.
	processes []*process
}

func (p *process) addMapping(added mapping) {
	p.mappings = append(p.mappings, added)
	if s := added.state; s != nil && !slices.Contains(s.mappers, p) {
		s.mappers = append(s.mappers, p)
	}
	if r := added.region; r != nil {
		r.hasOrderedCalls = p.clock.mergeClock(r.clock) || r.hasOrderedCalls
		if !slices.Contains(r.processes, p) {
			r.processes = append(r.processes, p)
		}
	}
}

// propagateClock merges the clock of p into those of all processes that it can reach through shared memory.
func (p *process) propagateClock() {
	for _, own := range p.mappings {
		if !own.isWritable || own.region.isFilePointer || !own.region.clock.mergeClock(p.clock) {
			continue
		}
		for _, other := range own.region.processes {
			isMapped := slices.ContainsFunc(other.mappings, func(candidate mapping) bool { return candidate.region == own.region })
			if isMapped && other.clock.mergeClock(p.clock) {
				own.region.hasOrderedCalls = true
				other.propagateClock()
			}
		}
	}
}

// splitMappings splits the mappings at start and end, and returns those between. The result aliases the tail of p.mappings.
func (p *process) splitMappings(start, end int64) []mapping {
	var outside, inside []mapping
	for _, whole := range p.mappings {
		addPart := func(list *[]mapping, partStart, partEnd int64) {
			if part := whole; partStart < partEnd {
				part.start, part.end, part.offset = partStart, partEnd, whole.offset+partStart-whole.start
				*list = append(*list, part)
			}
		}
		addPart(&outside, whole.start, min(whole.end, start))
		addPart(&inside, max(whole.start, start), min(whole.end, end))
		addPart(&outside, max(whole.start, end), whole.end)
	}
	p.mappings = slices.Concat(outside, inside)
	return p.mappings[len(outside):]
}

// removeMappings unmaps [start, end), and returns what was there.
func (p *process) removeMappings(start, end int64) []mapping {
	removed := p.splitMappings(start, end)
	p.mappings = slices.Clip(p.mappings[:len(p.mappings)-len(removed)])
	return removed
}

// getPageRange returns the whole pages that length bytes at start occupy.
func getPageRange(start, length int64) (int64, int64) {
	return start, start + (length+trace.PageSize-1)/trace.PageSize*trace.PageSize
}

func (c *call) getAddressRange() (start, end int64) {
	if c.getArgument(0) == "NULL" {
		return 0, 0
	}
	return getPageRange(c.getInteger(0), c.getInteger(1))
}

func (m *model) findRegion(name string) *sharedRegion {
	if m.regions[name] == nil {
		m.regions[name] = &sharedRegion{clock: m.timeline.newClock(), isFilePointer: filePointerPattern.MatchString(name)}
	}
	return m.regions[name]
}

// mapFile models mmap.
func (m *model) mapFile(t *thread, c *call) {
	added := mapping{isWritable: c.hasFlag(2, "PROT_WRITE")}
	added.start, added.end = getPageRange(c.getResult(), c.getInteger(1))
	t.process.removeMappings(added.start, added.end)
	if c.hasFlag(3, "MAP_PRIVATE") {
		return
	}
	switch d := c.getDescriptor(4); {
	case c.hasFlag(3, "MAP_ANONYMOUS") || d.target == "/dev/zero":
		added.region = m.findRegion(fmt.Sprint("anonymous mapping ", c.entryLine))
	case m.locatePath(d.target).server == untraced:
		added.region, added.state, added.offset = m.findRegion(m.getOriginalPath(d.target)), m.findFileState(d), c.getInteger(5)
		added.state.observeRange(t, added.offset, added.offset+c.getInteger(1))
	case added.isWritable:
		c.rejectChange("a shared writable mapping", d.target)
		return
	default:
		added.description, added.state, added.offset = m.findDescription(c, d), m.findFileState(d), c.getInteger(5)
		if added.description != nil {
			added.description.file.observeWrites(t, added.offset, added.offset+c.getInteger(1))
		}
	}
	t.process.addMapping(added)
}

// attachSegment models shmat. The size of the segment is not known, and does not matter.
func (m *model) attachSegment(t *thread, c *call) {
	start, end := getPageRange(c.getResult(), 1)
	region := m.findRegion("System V segment " + c.getArgument(0))
	t.process.addMapping(mapping{start: start, end: end, region: region, isWritable: !c.hasFlag(2, "SHM_RDONLY")})
}

func (m *model) detachSegment(t *thread, c *call) {
	t.process.removeMappings(getPageRange(c.getInteger(0), 1))
}

func (m *model) unmapFile(t *thread, c *call) { t.process.removeMappings(c.getAddressRange()) }

// remapFile models mremap, whose old range lies in one mapping.
func (m *model) remapFile(t *thread, c *call) {
	removed := t.process.removeMappings(c.getAddressRange())
	start, end := getPageRange(c.getResult(), c.getInteger(2))
	if t.process.removeMappings(start, end); len(removed) > 0 {
		removed[0].start, removed[0].end = start, end
		t.process.addMapping(removed[0])
	}
}

// protectMapping models mprotect.
func (m *model) protectMapping(t *thread, c *call) {
	if !c.hasFlag(2, "PROT_WRITE") {
		return
	}
	changed := t.process.splitMappings(c.getAddressRange())
	for index, part := range changed {
		if part.description != nil {
			c.rejectChange("a shared writable mapping", m.getAbsolutePath(part.description.file))
		} else {
			changed[index].isWritable = true
		}
	}
}

// syncMapping models msync. Linux syncs only a shared mapping of a descriptor that is open for writing.
func (m *model) syncMapping(t *thread, c *call) {
	for _, part := range t.process.splitMappings(c.getAddressRange()) {
		if c.hasFlag(2, "MS_SYNC") && part.description != nil && part.description.isWritable {
			m.addFileEvent(t, c, part.description.file, trace.Event{Op: trace.Fdatasync, Offset: part.offset, Length: part.end - part.start})
		}
	}
}
