package image

import (
	"bytes"
	"cmp"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// AccessKind is what an Access reveals.
type AccessKind uint8

// The access kinds.
const (
	// OutputAccess reads what the program had printed, which is not part of the image.
	OutputAccess AccessKind = iota
	// LookupAccess reveals which inode, if any, has the last name of the path.
	LookupAccess
	ListingAccess
	// StatusAccess reveals the size of a file, and the link count of a file or a directory.
	StatusAccess
	AttributeAccess
	// ContentAccess reveals a range of bytes, and where the file ends if it does so before the end of the range.
	ContentAccess
	// TreeAccess reveals everything at and below the path.
	TreeAccess
	// BytesAccess and LinkCountAccess are a ContentAccess and a StatusAccess to a file, without its size. No observer reports them.
	BytesAccess
	LinkCountAccess
)

// WholeLength is the length of a ContentAccess that reaches the end of any file.
const WholeLength = trace.MaxFileSize

// Access is one observation that a program has made of an image.
type Access struct {
	Kind AccessKind
	// Path starts with a slash and the name of a server, and leads through no symbolic link.
	Path           string
	Offset, Length int64
}

// Dependencies are the nodes that decide the results of some accesses in one (cut, state) pair. The accesses
// have the same results in every pair that has all nodes of In and none of Out. In is in the order of the accesses.
type Dependencies struct{ In, Out []persistence.Node }

// FindDependencies returns the dependencies of accesses to the image of state. It ignores an OutputAccess.
func (b *Builder) FindDependencies(state persistence.Set, accesses []Access) Dependencies {
	if b.setState(state); b.locations == nil {
		b.locations = indexLocations(b.histories)
	}
	f := &dependencyFinder{Builder: b, isAdded: map[location]bool{}, sizeLimits: map[persistence.Inode]int64{}}
	for _, access := range accesses {
		switch {
		case access.Kind == LookupAccess:
			f.addEntry(f.findInode(path.Dir(access.Path)), path.Base(access.Path))
		case access.Kind == TreeAccess && access.Path == "/":
			for server := range b.graph.Trace.Servers {
				f.addAccess(b.graph.GetRoot(server), access)
			}
		default:
			f.addAccess(f.findInode(access.Path), access)
		}
	}
	return f.Dependencies
}

// location is something that effects assign. index is that of an entry, an attribute or a sector in history.initial.
type location struct {
	inode persistence.Inode
	kind  persistence.EffectKind
	index int32
}

// locationIndex finds the assignments that an access depends on.
type locationIndex struct {
	// positions holds the ascending indexes in history.assignments of each location's assignments.
	positions map[location][]int32
	// links holds the entries that can refer to each inode.
	links map[persistence.Inode][]location
	// isGrowing marks the files whose every assignment of the size raises it.
	isGrowing []bool
}

func indexLocations(histories []history) *locationIndex {
	result := &locationIndex{positions: map[location][]int32{}, links: map[persistence.Inode][]location{}}
	for id := range persistence.Inode(len(histories)) {
		size, isGrowing := histories[id].initial.size, true
		for index, entry := range histories[id].initial.entries {
			result.links[entry.value] = append(result.links[entry.value], location{id, persistence.SetEntry, int32(index)})
		}
		for position, a := range histories[id].assignments {
			key := location{id, a.effect.Kind, a.index}
			switch key.kind {
			case persistence.ZeroFrom:
				key.index = 0
			case persistence.SetEntry:
				result.links[a.effect.Child] = append(result.links[a.effect.Child], key)
			case persistence.SetSize:
				size, isGrowing = a.effect.Offset, isGrowing && a.effect.Offset > size
			default:
			}
			result.positions[key] = append(result.positions[key], int32(position))
		}
		result.isGrowing = append(result.isGrowing, isGrowing)
	}
	return result
}

// dependencyFinder collects the dependencies in the current state of a Builder.
type dependencyFinder struct {
	*Builder
	Dependencies
	// isAdded marks the entries and the whole sectors whose values the dependencies decide.
	isAdded map[location]bool
	// sizeLimits holds the value up to which they decide the size of a file.
	sizeLimits map[persistence.Inode]int64
}

// findInode returns the inode at imagePath, or 0 if there is none.
func (f *dependencyFinder) findInode(imagePath string) persistence.Inode {
	names := strings.Split(strings.TrimPrefix(imagePath, "/"), "/")
	server := slices.IndexFunc(f.graph.Trace.Servers, func(server trace.Server) bool { return server.Name == names[0] })
	if server < 0 {
		return 0
	}
	id := f.graph.GetRoot(server)
	for _, name := range names[1:] {
		if id = f.inodes[id].entries.getValue(name); id == 0 {
			break
		}
	}
	return id
}

// addLocation adds the nodes that decide a value, of which areEqual compares two versions. A version is one of the
// assignments of inode at positions, or nil for the initial one.
func (f *dependencyFinder) addLocation(inode persistence.Inode, positions []int32, areEqual func(a, b *assignment) bool) {
	getVersion := func(index int) *assignment {
		if index < 0 {
			return nil
		}
		return &f.histories[inode].assignments[positions[index]]
	}
	current := len(positions) - 1
	for current >= 0 && !f.state.Contains(getVersion(current).node) {
		current--
	}
	for later := current + 1; later < len(positions); later++ {
		if !areEqual(getVersion(current), getVersion(later)) {
			f.Out = append(f.Out, getVersion(later).node)
		}
	}
	// required is the earliest persisted version that only equal ones separate from current.
	required, earlier := current, current
	for ; earlier >= -1 && areEqual(getVersion(current), getVersion(earlier)); earlier-- {
		if earlier < 0 || f.state.Contains(getVersion(earlier).node) {
			required = earlier
		}
	}
	// The earlier changes that required implies are redundant. They let a search try all earlier values at once.
	for index := 0; index <= required; index++ {
		version := getVersion(index)
		if index == required || !areEqual(getVersion(index-1), version) && f.graph.Precedes(version.node, getVersion(required).node) {
			f.In = append(f.In, version.node)
		}
	}
}

func (f *dependencyFinder) addAccess(id persistence.Inode, access Access) {
	if id == 0 {
		return
	}
	initial := &f.histories[id].initial
	switch access.Kind {
	case ListingAccess:
		start := len(f.In)
		for _, entry := range initial.entries {
			f.addEntry(id, entry.key)
		}
		slices.Sort(f.In[start:])
	case StatusAccess:
		f.addSize(id, WholeLength)
		f.addLinkCount(id)
	case AttributeAccess:
		for index := range int32(len(initial.attributes)) {
			f.addAttribute(location{id, persistence.SetAttribute, index})
		}
	case LinkCountAccess:
		f.addLinkCount(id)
	case ContentAccess:
		f.addSize(id, access.Offset+access.Length)
		fallthrough
	case BytesAccess:
		f.addContent(id, access.Offset, access.Offset+access.Length)
	case TreeAccess:
		for _, kind := range []AccessKind{ListingAccess, AttributeAccess, ContentAccess} {
			f.addAccess(id, Access{Kind: kind, Length: WholeLength})
		}
		for _, entry := range f.inodes[id].entries {
			f.addAccess(entry.value, access)
		}
	case OutputAccess, LookupAccess:
	}
}

func (f *dependencyFinder) addEntry(directory persistence.Inode, name string) {
	index, exists := f.histories[directory].initial.entries.findKey(name)
	if key := (location{directory, persistence.SetEntry, int32(index)}); exists && !f.isAdded[key] {
		f.addEntryProperty(key, func(a, b persistence.Inode) bool { return a == b })
		f.isAdded[key] = true
	}
}

// addEntryProperty decides the child of an entry up to areEquivalent.
func (f *dependencyFinder) addEntryProperty(entry location, areEquivalent func(a, b persistence.Inode) bool) {
	getChild := func(version *assignment) persistence.Inode {
		if version == nil {
			return f.histories[entry.inode].initial.entries[entry.index].value
		}
		return version.effect.Child
	}
	if !f.isAdded[entry] {
		f.addLocation(entry.inode, f.locations.positions[entry], func(a, b *assignment) bool { return areEquivalent(getChild(a), getChild(b)) })
	}
}

// addLinkCount decides the subdirectories of a directory, or the names of a file.
func (f *dependencyFinder) addLinkCount(id persistence.Inode) {
	isDirectory := func(other persistence.Inode) bool { return f.histories[other].initial.kind == disk.Directory }
	for index := range int32(len(f.histories[id].initial.entries)) {
		f.addEntryProperty(location{id, persistence.SetEntry, index}, func(a, b persistence.Inode) bool { return isDirectory(a) == isDirectory(b) })
	}
	// A name counts if its directory is reachable.
	for index, reached := 0, []persistence.Inode{id}; index < len(reached) && !isDirectory(id); index++ {
		child := reached[index]
		for _, entry := range f.locations.links[child] {
			f.addEntryProperty(entry, func(a, b persistence.Inode) bool { return (a == child) == (b == child) })
			name := f.histories[entry.inode].initial.entries[entry.index].key
			if f.inodes[entry.inode].entries.getValue(name) == child && !slices.Contains(reached, entry.inode) {
				reached = append(reached, entry.inode)
			}
		}
	}
}

func (f *dependencyFinder) addAttribute(key location) {
	getValue := func(version *assignment) *string {
		if version == nil {
			return f.histories[key.inode].initial.attributes[key.index].value
		}
		return version.attribute
	}
	f.addLocation(key.inode, f.locations.positions[key], func(a, b *assignment) bool {
		first, second := getValue(a), getValue(b)
		return first == second || first != nil && second != nil && *first == *second
	})
}

// addSize decides the minimum of limit and the size of a file.
func (f *dependencyFinder) addSize(id persistence.Inode, limit int64) {
	if limit <= f.sizeLimits[id] {
		return
	}
	getSize := func(version *assignment) int64 {
		if version == nil {
			return min(limit, f.histories[id].initial.size)
		}
		return min(limit, version.effect.Offset)
	}
	positions := f.locations.positions[location{inode: id, kind: persistence.SetSize}]
	if f.locations.isGrowing[id] {
		// Only the versions from the previous limit to this one matter, which keeps a sequence of small reads linear.
		findSize := func(size int64) int {
			index, _ := slices.BinarySearchFunc(positions, size, func(position int32, size int64) int {
				return cmp.Compare(f.histories[id].assignments[position].effect.Offset, size)
			})
			return index
		}
		if end := findSize(limit); end < len(positions) && f.state.Contains(f.histories[id].assignments[positions[end]].node) {
			positions = positions[findSize(f.sizeLimits[id]) : end+1]
		}
	}
	f.addLocation(id, positions, func(a, b *assignment) bool { return getSize(a) == getSize(b) })
	if f.sizeLimits[id] = limit; limit > f.inodes[id].size {
		f.sizeLimits[id] = 2 * WholeLength
	}
}

// addContent decides the bytes of a file from start to end.
func (f *dependencyFinder) addContent(id persistence.Inode, start, end int64) {
	h := &f.histories[id]
	end = min(end, f.inodes[id].size)
	discards := f.locations.positions[location{inode: id, kind: persistence.ZeroFrom}]
	first, _ := h.initial.sectors.findKey(start - start%h.sectorSize)
	for index := int32(first); start < end && int(index) < len(h.initial.sectors) && h.initial.sectors[index].key < end; index++ {
		key, initial := location{id, persistence.SetSector, index}, h.initial.sectors[index]
		positions := f.locations.positions[key]
		for _, position := range discards {
			if h.assignments[position].index <= index {
				insertion, _ := slices.BinarySearch(positions, position)
				positions = slices.Insert(slices.Clip(positions), insertion, position)
			}
		}
		if len(positions) == 0 || f.isAdded[key] {
			continue
		}
		low, high := max(start-initial.key, 0), min(end-initial.key, h.sectorSize)
		getBytes := func(version *assignment) []byte {
			content := initial.value
			if version != nil {
				content = version.sector
			}
			if content == nil {
				return nil
			}
			length := int64(len(content.data))
			return bytes.TrimRight(content.data[min(low, length):min(high, length)], "\x00")
		}
		f.addLocation(id, positions, func(a, b *assignment) bool { return a == b || bytes.Equal(getBytes(a), getBytes(b)) })
		f.isAdded[key] = high-low == h.sectorSize
	}
}
