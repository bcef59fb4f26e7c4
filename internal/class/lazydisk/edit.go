package lazydisk

import (
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
)

// edit changes a file without reading it. A trim limits the size to offset. Any other edit writes
// data, which may be empty, at offset, and extends the file to its end.
type edit struct {
	isTrim bool
	offset int64
	data   string
	// source, unless nil, replaces the whole file. Only the first edit of a run has one, and none in a layer.
	source *content
}

func (e edit) coversExtent(x extent) bool {
	return e.offset <= x.start && e.offset+int64(len(e.data)) >= x.end
}

// editLength returns how many bytes of x a file has after edits, given how many it had before.
func editLength(length int64, edits []edit, x extent) int64 {
	for _, e := range edits {
		if e.isTrim {
			length = min(length, x.clipSize(e.offset))
		} else {
			length = max(length, x.clipSize(e.offset+int64(len(e.data))))
		}
	}
	return length
}

// editBytes returns the bytes of x after edits, given those before. x is inside one sector.
func editBytes(data string, edits []edit, x extent) string {
	for index, e := range edits {
		if e.coversExtent(x) {
			data = e.data[x.start-e.offset : x.end-e.offset]
			continue
		}
		data = slicePadded(data, 0, editLength(int64(len(data)), edits[index:index+1], x))
		if from, to := x.clipSize(e.offset), x.clipSize(e.offset+int64(len(e.data))); from < to {
			data = data[:from] + e.data[x.start+from-e.offset:x.start+to-e.offset] + data[to:]
		}
	}
	return data
}

// editGroup is the edits that a task makes to a file where condition holds.
type editGroup struct {
	edits     []edit
	condition guard.Guard
}

// editLayer is all that one task does to a file. Its groups have disjoint conditions.
type editLayer struct {
	groups []editGroup
	// source, unless nil, replaces the file where the only one of unions holds. The layer then has no groups.
	source *content
	// unions[i] is the union of the conditions of groups[:i].
	unions []guard.Guard
	// isTrimOnly means that each group is one trim. The groups are then sorted by offset.
	isTrimOnly bool
	// written contains all edits. It is wholeFile if one is a trim.
	written extent
	// continuesFamily means that the layer has one group, whose condition implies that of the previous layer.
	continuesFamily bool
}

// findTrims returns the range of the groups of a layer with isTrimOnly that end the file inside x.
func (l *editLayer) findTrims(x extent) (first, end int) {
	first = sort.Search(len(l.groups), func(index int) bool { return l.groups[index].edits[0].offset > x.start })
	return first, sort.Search(len(l.groups), func(index int) bool { return l.groups[index].edits[0].offset >= x.end })
}

// applyLayer replaces cases, the value of x before layer, by its value after layer, given the effect
// of edits on it. It overwrites before.
func applyLayer[T comparable](
	table *guard.Table, cases *branch.Cases[T], before *branch.Variable[T], layer *editLayer, x extent, applyEdits func(T, []edit, extent) T,
) {
	groups, edited := layer.groups, layer.getUnion()
	if layer.isTrimOnly {
		// Recovery can trim a file to thousands of sizes. All those before x act alike, and those after it not at all.
		first, end := layer.findTrims(x)
		if end == 0 {
			return
		}
		var buffer [4]editGroup
		groups, edited = append(append(buffer[:0], editGroup{groups[0].edits, layer.unions[first]}), groups[first:end]...), layer.unions[end]
	}
	cases.BuildInto(table, before)
	cases.Clear()
	// results has one row per value, with one element per group.
	var buffer [16]T
	results := buffer[:0]
	for value := range before.VisitCases {
		for _, group := range groups {
			results = append(results, applyEdits(value, group.edits, x))
		}
	}
	// A group is blind if its result does not depend on the value.
	ignoresValue := make([]bool, len(groups))
	for index, result := range results {
		group := index % len(groups)
		ignoresValue[group] = index == group || ignoresValue[group] && result == results[group]
	}
	row := results
	for value, hasValue := range before.VisitCases {
		isChanged := slices.ContainsFunc(row[:len(groups)], func(result T) bool { return result != value })
		if isChanged {
			cases.Add(value, table.And(hasValue, edited.Not()))
		} else {
			cases.Add(value, hasValue)
		}
		for index, group := range slices.Backward(groups) {
			if ignoresValue[index] && len(row) == len(results) {
				cases.Add(row[index], group.condition)
			} else if !ignoresValue[index] && isChanged {
				cases.Add(row[index], table.And(hasValue, group.condition))
			}
		}
		row = row[len(groups):]
	}
}

// editLog is the branch.Location of a file's content.
type editLog struct {
	version  branch.Version
	layers   []*editLayer
	snapshot *content
	// size and extents cache what the layers give.
	size    *branch.Variable[int64]
	extents map[extent]*branch.Variable[string]
	// lengths and storedBytes replace extents in a long history.
	lengths      map[extent]*branch.Variable[int64]
	storedBytes  map[extent]*branch.Variable[string]
	storedRanges map[rangeVersion]*storedRange
	// latestBytes is nil or the element of extents for latestExtent, which the next run usually reads again.
	latestExtent extent
	latestBytes  *branch.Variable[string]

	// local is the current run's edits. pending holds the task's finished runs, keyed as in sequences.
	local     []edit
	pending   branch.Cases[xxh3.Uint128]
	sequences map[xxh3.Uint128][]edit
}

func (l *editLog) addEdits(engine *branch.Engine, edits ...edit) {
	if len(l.local) == 0 {
		engine.RegisterWrite(l, &l.version)
	}
	l.local = append(l.local, edits...)
}

// EndRun implements branch.Location.
func (l *editLog) EndRun(runIndex int, path guard.Guard) {
	edits := l.local
	if l.local = nil; path == guard.False {
		return
	}
	var key xxh3.Uint128
	for _, e := range edits {
		data, offset := xxh3.HashString128(e.data), uint64(e.offset)
		if e.isTrim {
			offset = ^offset
		}
		words := [...]uint64{key.Hi, key.Lo, data.Hi, data.Lo, offset, uint64(uintptr(unsafe.Pointer(e.source)))}
		key = xxh3.Hash128(unsafe.Slice((*byte)(unsafe.Pointer(&words)), unsafe.Sizeof(words)))
	}
	if l.sequences == nil {
		l.sequences = map[xxh3.Uint128][]edit{}
	}
	l.sequences[key] = edits
	l.pending.AddAt(runIndex, key, path)
}

// Commit implements branch.Location.
func (l *editLog) Commit(table *guard.Table, condition guard.Guard) {
	keys, guards := l.pending.Merge(table)
	sequences := l.sequences
	l.pending, l.sequences = branch.Cases[xxh3.Uint128]{}, nil
	if len(keys) == 0 {
		return
	}
	l.size, l.extents, l.lengths, l.storedRanges, l.latestBytes, l.snapshot = nil, nil, nil, nil, nil, nil
	layer := &editLayer{isTrimOnly: true, written: extent{wholeFile.end, 0}, unions: []guard.Guard{guard.False}}
	for index, key := range keys {
		layer.groups = append(layer.groups, editGroup{sequences[key], guards[index]})
	}
	if layer.groups = l.addCopyLayers(table, condition, layer.groups); len(layer.groups) == 0 {
		return
	}
	for _, group := range layer.groups {
		edits := group.edits
		layer.isTrimOnly = layer.isTrimOnly && len(edits) == 1 && edits[0].isTrim
		for _, e := range edits {
			layer.written = extent{min(layer.written.start, e.offset), max(layer.written.end, e.offset+int64(len(e.data)))}
			if e.isTrim {
				layer.written = wholeFile
			}
		}
	}
	slices.SortStableFunc(layer.groups, func(a, b editGroup) int { return cmp.Compare(a.edits[0].offset, b.edits[0].offset) })
	union := guard.False
	for index := range layer.groups {
		group := &layer.groups[index]
		union = table.Union(union, group.condition)
		group.condition = table.FoldAtoms(condition, group.condition)
		layer.unions = append(layer.unions, table.FoldAtoms(condition, union))
	}
	l.addLayer(table, layer)
}
