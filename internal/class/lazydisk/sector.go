package lazydisk

import (
	"slices"
	"sort"
	"strings"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Read is the arguments and the result of one call of ReadAt.
type Read struct {
	Disk           *Disk
	Path           string
	Offset, Length int64
	// Data is the result from the last sector.
	Data string
	Err  error
}

// IsWholeSector reports whether r asks for exactly one sector.
func (r *Read) IsWholeSector() bool { return r.Length == r.Disk.sectorSize && r.Offset%r.Length == 0 }

// GetLatestRead returns the latest call of ReadAt on any disk, and the number of all such calls.
func (d *Disk) GetLatestRead() (latest *Read, readCount int) { return &d.latestRead, d.readCount }

// FindOnlyFile returns the inode that path names wherever it names one, and the guards on which that depends. It decides
// nothing, ignores the writes of the current run, and returns nil if there is no single such inode.
func (d *Disk) FindOnlyFile(path string) (file *Inode, conditions []guard.Guard) {
	file = d.root
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		entry, childCount := file.entries.fields[name], 0
		if entry == nil {
			return nil, nil
		}
		for child, condition := range entry.getRegister(d.table).Committed.VisitCases {
			if conditions = append(conditions, condition); child != nil {
				file, childCount = child, childCount+1
			}
		}
		if childCount != 1 {
			return nil, nil
		}
	}
	return file, conditions
}

// maximumHistoryLength bounds SectorHistory.Nodes. Comparing two histories takes quadratic time.
const maximumHistoryLength = 24

// SectorHistory determines the result of reading one whole sector of a file. For two histories of one file with equal
// shapes, the index of the result in Values is the same function of their Nodes.
type SectorHistory struct {
	// Nodes are the writes of the sector, and then the size changes that add or remove it.
	Nodes []persistence.Node
	// Values are the results that a read can have. They are distinct.
	Values []string
	// shape holds the initial value, the value and the earlier zeroings of each write, the zeroings that apply, and the trims.
	shape []int
}

// HasShapeOf reports whether h and other differ only in their nodes and values.
func (h *SectorHistory) HasShapeOf(other *SectorHistory) bool {
	return len(h.Nodes) == len(other.Nodes) && slices.Equal(h.shape, other.shape)
}

// DescribeSector sets history to that of the sector at offset. It returns false if a read can end inside the sector, if the
// history is long, or if a task has done more to the file than trim it.
func (i *Inode) DescribeSector(offset int64, history *SectorHistory) bool {
	c := &i.content
	x := extent{offset, offset + c.sectorSize}
	initialLength := x.clipSize(c.initial.Size)
	history.Nodes, history.shape = history.Nodes[:0], history.shape[:0]
	history.Values = append(history.Values[:0], "", zeros[:c.sectorSize])
	history.addValue(c.getInitialBytes(offset, initialLength))
	for _, write := range c.findWrites(offset) {
		if len(history.Nodes) == maximumHistoryLength {
			return false
		}
		history.addValue(slicePadded(write.value, 0, c.sectorSize))
		history.Nodes = append(history.Nodes, write.node)
		earlierCount := sort.Search(len(c.zeroings), func(index int) bool { return c.zeroings[index].node >= write.rank })
		history.shape = append(history.shape, earlierCount)
	}
	zeroingCount := 0
	for _, zeroing := range c.zeroings {
		if zeroing.value <= offset {
			zeroingCount++
		}
	}
	history.shape = append(history.shape, zeroingCount)
	var buffer [4]assignment[int64]
	for _, change := range c.appendLengthChanges(buffer[:0], x) {
		if change.value != 0 && change.value != c.sectorSize || len(history.Nodes) == maximumHistoryLength {
			return false
		}
		history.Nodes = append(history.Nodes, change.node)
	}
	for _, layer := range c.layers {
		first, end := layer.findTrims(x)
		if !layer.isTrimOnly || first != end {
			return false
		}
		history.shape = append(history.shape, first)
	}
	return initialLength == 0 || initialLength == c.sectorSize
}

func (h *SectorHistory) addValue(value string) {
	index := slices.Index(h.Values, value)
	if index < 0 {
		index, h.Values = len(h.Values), append(h.Values, value)
	}
	h.shape = append(h.shape, index)
}

// AppendSharedConditions appends the guards, other than those of its own nodes, on which the sector at offset depends. They
// are equal for all histories of one shape.
func (i *Inode) AppendSharedConditions(table *guard.Table, conditions []guard.Guard, offset int64) []guard.Guard {
	c := &i.content
	for _, zeroing := range c.zeroings {
		if zeroing.value <= offset {
			conditions = append(conditions, table.NewLiteral(zeroing.node))
		}
	}
	for _, layer := range c.layers {
		first, _ := layer.findTrims(extent{offset, offset + c.sectorSize})
		conditions = append(conditions, layer.unions[first])
	}
	return conditions
}
