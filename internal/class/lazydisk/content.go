package lazydisk

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// extent is the bytes [start, end) of a file.
type extent struct{ start, end int64 }

// clipSize returns how many bytes of the extent a file of the given size has.
func (x extent) clipSize(size int64) int64 { return min(max(size, x.start), x.end) - x.start }

// content is the size and the bytes of a file: those of the crashed image, then the tasks' edits.
type content struct {
	sectorSize int64
	initial    *persistence.InodeState
	// sizes is a chain in the graph (every model orders the size changes of an inode). Each element
	// of descents is the index of a size below its predecessor.
	sizes    []assignment[int64]
	descents []int
	// sectors is sorted by offset, rank and node.
	sectors  []sectorWrite
	zeroings []assignment[int64]

	editLog
}

type sectorWrite struct {
	offset int64
	rank   persistence.Node
	assignment[string]
}

// resolver derives the values of extents. It keeps the storage of intermediate results, of which a
// trace has several per sector.
type resolver struct {
	engine          *branch.Engine
	table           *guard.Table
	lengthCases     branch.Cases[int64]
	byteCases       branch.Cases[string]
	lengths         branch.Variable[int64]
	bytes           branch.Variable[string]
	lengthChanges   []assignment[int64]
	byteAssignments []assignment[string]
	latestRead      Read
	readCount       int
}

func (c *content) addEffect(node persistence.Node, effect persistence.Effect) {
	switch effect.Kind {
	case persistence.SetSize:
		if count := len(c.sizes); count > 0 && effect.Offset < c.sizes[count-1].value {
			c.descents = append(c.descents, count)
		}
		c.sizes = append(c.sizes, assignment[int64]{node, effect.Offset})
	case persistence.SetSector:
		c.sectors = append(c.sectors, sectorWrite{effect.Offset, effect.Rank, assignment[string]{node, viewString(effect.Data)}})
	default:
		c.zeroings = append(c.zeroings, assignment[int64]{node, effect.Offset})
	}
}

// longHistoryLength is the number of truncates of a file, or of writes of a sector, above which a value recurs too
// often for its guard to be simplified.
const longHistoryLength = 16

func (c *content) hasLongHistory() bool { return len(c.descents) > longHistoryLength }

// sortSectors follows the last addEffect.
func (c *content) sortSectors() {
	slices.SortFunc(c.sectors, func(a, b sectorWrite) int {
		if a.offset != b.offset {
			return int(a.offset - b.offset)
		}
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.node, b.node))
	})
}

// getInitialBytes returns length bytes of one sector of the initial file, with zeros beyond its end.
func (c *content) getInitialBytes(offset, length int64) string {
	start := offset % c.sectorSize
	return slicePadded(viewString(c.initial.GetSector(offset-start, c.sectorSize)), start, length)
}

// findWrites returns the writes of the sector at offset.
func (c *content) findWrites(offset int64) []sectorWrite {
	first := sort.Search(len(c.sectors), func(index int) bool { return c.sectors[index].offset >= offset })
	end := first
	for end < len(c.sectors) && c.sectors[end].offset == offset {
		end++
	}
	return c.sectors[first:end]
}

// appendLengthChanges appends the size changes that alter how many bytes of x the file has, with that number.
func (c *content) appendLengthChanges(changes []assignment[int64], x extent) []assignment[int64] {
	current, start := x.clipSize(c.initial.Size), 0
	// Between two descents the sizes are sorted, so a binary search skips equal lengths.
	for index := 0; index <= len(c.descents); index++ {
		end := len(c.sizes)
		if index < len(c.descents) {
			end = c.descents[index]
		}
		for start < end {
			if length := x.clipSize(c.sizes[start].value); length != current {
				changes, current = append(changes, assignment[int64]{c.sizes[start].node, length}), length
			}
			if current == x.end-x.start {
				start = end
			}
			start += sort.Search(end-start, func(offset int) bool { return x.clipSize(c.sizes[start+offset].value) != current })
		}
	}
	return changes
}

// resolveLength sets lengthCases to how many bytes of x the crashed image has, after layers.
func (r *resolver) resolveLength(c *content, x extent, layers []*editLayer) {
	r.lengthChanges = c.appendLengthChanges(r.lengthChanges[:0], x)
	r.lengthCases.Clear()
	r.lengthCases.AreSeparated = c.hasLongHistory()
	addAssignments(r.table, &r.lengthCases, x.clipSize(c.initial.Size), r.lengthChanges)
	for layer := range iterateFamilies(r.table, layers, x) {
		if layer.source == nil {
			applyLayer(r.table, &r.lengthCases, &r.lengths, layer, x, editLength)
			continue
		}
		nested := r.newNestedResolver()
		nested.resolveLength(layer.source, x, layer.source.layers)
		applyCopy(r.table, &r.lengthCases, &r.lengths, nested.lengthCases.Build(r.table), layer.getUnion())
	}
}

// resolveStoredBytes sets byteCases to the bytes that the crashed image stores for x, whatever its
// size. x is inside one sector.
func (r *resolver) resolveStoredBytes(c *content, x extent) {
	sectorStart, length := x.start-x.start%c.sectorSize, x.end-x.start
	assignments := r.byteAssignments[:0]
	zeroings := c.zeroings
	addZeroings := func(end persistence.Node) {
		for ; len(zeroings) > 0 && zeroings[0].node < end; zeroings = zeroings[1:] {
			// Zeroing changes nothing before the sector's first data.
			if zeroings[0].value <= sectorStart && (x.start < c.initial.Size || len(assignments) > 0) {
				assignments = append(assignments, assignment[string]{zeroings[0].node, zeros[:length]})
			}
		}
	}
	for _, write := range c.findWrites(sectorStart) {
		addZeroings(write.rank)
		assignments = append(assignments, assignment[string]{write.node, slicePadded(write.value, x.start-sectorStart, length)})
	}
	addZeroings(persistence.MaxNodeCount)
	if len(assignments) > longHistoryLength {
		assignments = r.removeRepetitions(assignments)
	}
	r.byteAssignments = assignments
	r.byteCases.Clear()
	r.byteCases.AreSeparated = c.hasLongHistory() || len(assignments) > longHistoryLength
	addAssignments(r.table, &r.byteCases, c.getInitialBytes(x.start, length), assignments)
}

// removeRepetitions removes each assignment that persists only after one of the same value directly before it.
func (r *resolver) removeRepetitions(assignments []assignment[string]) []assignment[string] {
	kept := assignments[:1]
	for _, a := range assignments[1:] {
		if last := kept[len(kept)-1]; a.value != last.value || !r.table.GetGraph().Precedes(last.node, a.node) {
			kept = append(kept, a)
		}
	}
	return kept
}

// zeros is as long as the largest sector.
var zeros = strings.Repeat("\x00", 4096)

// slicePadded returns length bytes of data from offset, with zeros beyond its end.
func slicePadded(data string, offset, length int64) string {
	switch {
	case offset+length <= int64(len(data)):
		return data[offset : offset+length]
	case offset >= int64(len(data)):
		return zeros[:length]
	}
	return data[offset:] + zeros[:offset+length-int64(len(data))]
}

// resolveBytes returns the result of reading x, which is inside one sector, before the current task.
func (r *resolver) resolveBytes(c *content, x extent) *branch.Variable[string] {
	// Trims only need the length, where they merge before they multiply with the stored bytes.
	trimCount := 0
	for trimCount < len(c.layers) && c.layers[trimCount].isTrimOnly {
		trimCount++
	}
	r.resolveLength(c, x, c.layers[:trimCount])
	lengths := r.lengthCases.BuildInto(r.table, &r.lengths)
	r.resolveStoredBytes(c, x)
	stored, cases := r.byteCases.BuildInto(r.table, &r.bytes), &r.byteCases
	cases.Clear()
	for length, hasLength := range lengths.VisitCases {
		if length == 0 {
			cases.Add("", hasLength)
			continue
		}
		for data, hasData := range stored.VisitCases {
			cases.Add(data[:length], r.table.And(hasLength, hasData))
		}
	}
	for layer := range iterateFamilies(r.table, c.layers[trimCount:], x) {
		if layer.source == nil {
			applyLayer(r.table, cases, &r.bytes, layer, x, editBytes)
		} else {
			applyCopy(r.table, cases, &r.bytes, r.newNestedResolver().getBytes(layer.source, x), layer.getUnion())
		}
	}
	return cases.Build(r.table)
}

// wholeFile is the extent whose length is the size.
var wholeFile = extent{0, 1 << 62}

func (r *resolver) getSize(c *content) int64 {
	r.engine.RecordRead(&c.version)
	c, local := c.getLocalBase()
	if c.size == nil {
		r.resolveLength(c, wholeFile, c.layers)
		c.size = r.lengthCases.Build(r.table)
	}
	return editLength(c.size.Read(r.engine), local, wholeFile)
}

// getBytes returns the cached result of resolveBytes.
func (r *resolver) getBytes(c *content, x extent) *branch.Variable[string] {
	if c.latestBytes == nil || c.latestExtent != x {
		if c.latestExtent, c.latestBytes = x, c.extents[x]; c.latestBytes == nil {
			if c.extents == nil {
				c.extents = map[extent]*branch.Variable[string]{}
			}
			c.latestBytes = r.resolveBytes(c, x)
			c.extents[x] = c.latestBytes
		}
	}
	return c.latestBytes
}

// readExtent returns the bytes of x before the current task. In a long history it decides the length first, so that
// the guard of each version is a few literals, and a read beyond the end resolves no version.
func (r *resolver) readExtent(c *content, x extent) string {
	if !c.hasLongHistory() || !c.hasOnlyTrims() {
		return r.getBytes(c, x).Read(r.engine)
	}
	if c.lengths == nil {
		c.lengths, c.storedBytes = map[extent]*branch.Variable[int64]{}, map[extent]*branch.Variable[string]{}
	}
	if c.lengths[x] == nil {
		r.resolveLength(c, x, c.layers)
		c.lengths[x] = r.lengthCases.Build(r.table)
	}
	if x.end = x.start + c.lengths[x].Read(r.engine); x.end == x.start {
		return ""
	}
	if c.storedBytes[x] == nil {
		r.resolveStoredBytes(c, x)
		c.storedBytes[x] = r.byteCases.Build(r.table)
	}
	return c.storedBytes[x].Read(r.engine)
}

// readAt reads one sector at a time, so that each sector is a separate decision.
func (r *resolver) readAt(c *content, buffer []byte, offset int64) int {
	r.engine.RecordRead(&c.version)
	base, local := c.getLocalBase()
	position, end := offset, offset+int64(len(buffer))
	// The first whole sector tries the last version of the range. After that sector, the rest tries the version that it has shown.
	for attemptCount := 0; position < end; {
		if attemptCount < 2 && position%c.sectorSize == 0 {
			endRank := persistence.Node(persistence.MaxNodeCount)
			if attemptCount > 0 {
				endRank = c.findNextWrite(position-c.sectorSize, r.latestRead.Data)
			}
			attemptCount++
			if length := r.readVersion(c, buffer[position-offset:], position, endRank); length > 0 {
				position, attemptCount = position+int64(length), 2
				continue
			}
		}
		x := extent{position, min(end, position-position%c.sectorSize+c.sectorSize)}
		r.latestRead.Data = editBytes(r.readExtent(base, x), local, x)
		position += int64(copy(buffer[position-offset:], r.latestRead.Data))
		if position < x.end {
			break
		}
	}
	return int(position - offset)
}
