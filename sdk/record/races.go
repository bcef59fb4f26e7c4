package record

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"lakemoor.example/crashcut/sdk/trace"
)

// neighborSearchLength limits the search for a conflicting segment of another rank, in each direction.
const neighborSearchLength = 256

// race runs the segment inner completely before one exchange of the conflicting segment outer, and after its earlier ones.
type race struct {
	outer, inner  *segment
	exchangeIndex int
	// isSplit lets the first half of the exchange's requests precede inner too.
	isSplit bool
	// isLate starts outer only when no other rank can run, and then continues its rank alone, so that none overwrites
	// the result of the race.
	isLate      bool
	class       raceClass
	description string
}

// relation says how the objects of two calls are related. A lower value is a closer conflict.
type relation uint8

const (
	sameRange relation = iota
	sameObject
	innerIsParent
	outerIsParent
	sameParent
	// untracedRead relates a change to reads that are no call, and so name no object.
	untracedRead
)

// raceClass is the races that run the same code of the storage system in the same order.
type raceClass struct {
	outerName, innerName string
	relation             relation
	// remainingCount counts distinct exchanges from the end, because the depth of a path changes only the first ones.
	remainingCount int
	isSplit        bool
	// hasMove is whether one of the calls is a rename across directories.
	hasMove bool
}

// objectKey is a file or directory in one phase, by ID or by path, as the object of a call or as its parent.
type objectKey struct {
	phase    int
	id       uint64
	path     string
	isParent bool
}

// getCall returns the zero Call for untraced reads.
func (p *profile) getCall(s *segment) *Call {
	if s.call == trace.None {
		return &Call{}
	}
	return &p.calls[s.call]
}

func (p *profile) listObjects(s *segment) (keys []objectKey) {
	if s.call == trace.None {
		return []objectKey{{phase: s.phase}}
	}
	call := p.getCall(s)
	for index, id := range []uint64{call.FileID, call.ReplacedID, call.DirectoryID, call.NewDirectoryID} {
		if id != 0 {
			keys = append(keys, objectKey{phase: s.phase, id: id, isParent: index >= 2})
		}
	}
	for _, name := range []string{call.Path, call.NewPath} {
		for isParent := false; len(name) > 1; name, isParent = path.Dir(name), true {
			keys = append(keys, objectKey{phase: s.phase, path: name, isParent: isParent})
		}
	}
	return keys
}

func haveCommonRange(a, b *Call) bool {
	return max(a.Offset, b.Offset) < min(a.Offset+int64(len(a.Data)), b.Offset+int64(len(b.Data)))
}

// segmentIndex holds, for each object, one list of segments per call name, in the order of the execution.
type segmentIndex map[objectKey][][]*segment

func (p *profile) indexSegments() segmentIndex {
	index := segmentIndex{}
	for _, current := range p.segments {
		for _, key := range p.listObjects(current) {
			position := slices.IndexFunc(index[key], func(list []*segment) bool { return p.getCall(list[0]).Name == p.getCall(current).Name })
			if position < 0 {
				position, index[key] = len(index[key]), append(index[key], nil)
			}
			index[key][position] = append(index[key][position], current)
		}
	}
	return index
}

// findNeighbor returns the element of list that is closest to outer, belongs to another rank and does not
// commute with outer for lack of a disk call. It returns nil if there is none.
func findNeighbor(list []*segment, outer *segment) *segment {
	center, _ := slices.BinarySearchFunc(list, outer, func(a, b *segment) int { return cmp.Compare(a.sequence, b.sequence) })
	for distance := range min(len(list), neighborSearchLength) {
		for _, index := range [...]int{center + distance, center - distance - 1} {
			if index >= 0 && index < len(list) && list[index].rank != outer.rank && (outer.usesDisk || list[index].usesDisk) {
				return list[index]
			}
		}
	}
	return nil
}

// visitConflicts calls visit for the nearest conflicting segments of outer, with the closest relation of each.
func (p *profile) visitConflicts(index segmentIndex, outer *segment, visit func(inner *segment, related relation)) {
	var visited []*segment
	visitKey := func(key objectKey, related relation) {
		for _, list := range index[key] {
			inner := findNeighbor(list, outer)
			if inner == nil || slices.Contains(visited, inner) {
				continue
			}
			visited = append(visited, inner)
			if related == sameObject && haveCommonRange(p.getCall(outer), p.getCall(inner)) {
				visit(inner, sameRange)
			} else {
				visit(inner, related)
			}
		}
	}
	keys := p.listObjects(outer)
	for _, related := range []relation{sameObject, innerIsParent, outerIsParent, sameParent} {
		for _, key := range keys {
			if key.isParent == (related == innerIsParent || related == sameParent) && (related != sameParent || key.id != 0) {
				key.isParent = related == outerIsParent || related == sameParent
				visitKey(key, related)
			}
		}
	}
	visitKey(objectKey{phase: outer.phase}, untracedRead)
}

// listDistinctExchanges returns the indexes of kinds, without those whose kind and preceding kind recur together later.
// The iterations of a loop in the client, as over the files that it deletes, are one class of races.
func listDistinctExchanges(kinds []uint64) (indexes []int) {
	isListed := map[[2]uint64]bool{}
	for index, kind := range slices.Backward(kinds) {
		if pair := [2]uint64{kinds[max(index-1, 0)], kind}; index == 0 || !isListed[pair] {
			isListed[pair], indexes = true, append(indexes, index)
		}
	}
	slices.Reverse(indexes)
	return indexes
}

// listRaces returns the races of each class. Closer conflicts, later exchanges and rarer classes come first.
func (p *profile) listRaces() (lists [][]race) {
	index, races := p.indexSegments(), map[raceClass][]race{}
	var classes []raceClass
	addRace := func(class raceClass, added race) {
		class.hasMove = isRenameAcrossDirectories(*p.getCall(added.outer)) || isRenameAcrossDirectories(*p.getCall(added.inner))
		added.class = class
		if races[class] = append(races[class], added); len(races[class]) == 1 {
			classes = append(classes, class)
		}
	}
	for _, outer := range p.segments {
		if outer.call == trace.None {
			continue
		}
		distinctIndexes := listDistinctExchanges(outer.exchangeKinds[outer.retryIndex:])
		p.visitConflicts(index, outer, func(inner *segment, related relation) {
			sizes, exchangeIndexes := outer.exchangeSizes[outer.retryIndex:], distinctIndexes
			if related == untracedRead {
				sizes, exchangeIndexes = []int{1}, []int{0}
			}
			for position, exchangeIndex := range exchangeIndexes {
				class := raceClass{p.getCall(outer).Name, p.getCall(inner).Name, related, len(exchangeIndexes) - position, false, false}
				addRace(class, race{outer: outer, inner: inner, exchangeIndex: exchangeIndex})
				if class.isSplit = sizes[exchangeIndex] > 1; class.isSplit {
					addRace(class, race{outer: outer, inner: inner, exchangeIndex: exchangeIndex, isSplit: true})
				}
			}
		})
	}
	slices.SortStableFunc(classes, func(a, b raceClass) int {
		return cmp.Or(cmp.Compare(max(a.relation, outerIsParent), max(b.relation, outerIsParent)),
			cmp.Compare(a.remainingCount, b.remainingCount), cmp.Compare(len(races[a]), len(races[b])))
	})
	for _, class := range classes {
		lists = append(lists, races[class])
	}
	return lists
}

// listLateRaces returns a late variant of each of classes in which a call interrupts one that sets the same name, size or bytes.
// It interrupts the call that reaches furthest, whose size no concurrent call can explain.
func (p *profile) listLateRaces(classes [][]race) (late [][]race) {
	isChange := func(name string) bool {
		return slices.Contains([]string{"create", "write", "truncate", "mkdir", "rmdir", "rename", "unlink"}, name)
	}
	getEnd := func(s *segment) int64 { return p.getCall(s).Offset + int64(len(p.getCall(s).Data)) }
	for _, races := range classes {
		variant := slices.MaxFunc(races, func(a, b race) int { return cmp.Compare(getEnd(a.outer), getEnd(b.outer)) })
		class := variant.class
		commutes := class.relation > sameObject || !isChange(class.outerName) || !isChange(class.innerName) ||
			class.relation != sameRange && class.outerName == "write" && class.innerName == "write"
		if variant.isLate = true; !commutes && variant.exchangeIndex > 0 {
			late = append(late, []race{variant})
		}
	}
	return late
}

// interferesWith reports whether two races must both end one phase, or share a rank at overlapping times, so that each
// could wait for the other.
func (a race) interferesWith(b race) bool {
	if a.isLate && b.isLate && a.outer.phase == b.outer.phase {
		return true
	}
	sharesRank := a.outer.rank == b.outer.rank || a.outer.rank == b.inner.rank || a.inner.rank == b.outer.rank || a.inner.rank == b.inner.rank
	return sharesRank && min(a.outer.sequence, a.inner.sequence) <= max(b.outer.sequence, b.inner.sequence) &&
		min(b.outer.sequence, b.inner.sequence) <= max(a.outer.sequence, a.inner.sequence)
}

// packRaces selects one race from as many classes as fit into one execution, and returns the other classes.
func packRaces(classes [][]race) (packed []race, remaining [][]race) {
	for _, races := range classes {
		index := slices.IndexFunc(races, func(candidate race) bool { return !slices.ContainsFunc(packed, candidate.interferesWith) })
		if index < 0 {
			remaining = append(remaining, races)
		} else {
			packed = append(packed, races[index])
		}
	}
	return packed, remaining
}

func (p *profile) describeRace(described race) string {
	describeSegment := func(s *segment) string {
		if s.call == trace.None {
			return fmt.Sprintf("a read of rank %d", s.rank)
		}
		call := p.getCall(s)
		return fmt.Sprintf("rank %d's %s of %s (%s:%d)", s.rank, call.Name, call.Path, p.sites[call.Site].File, p.sites[call.Site].Line)
	}
	position := "between two requests of"
	if described.exchangeIndex == 0 && !described.isSplit {
		position = "directly before"
	}
	return describeSegment(described.inner) + " runs " + position + " " + describeSegment(described.outer)
}
