package record

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// Two segments of different ranks conflict if no barrier orders them, and their order can change a result or a file.
// The relaxed graph has only one order of such segments.

// resourceKind is the part of the file system that a resource names.
type resourceKind uint8

const (
	entryResource resourceKind = iota
	listingResource
	// contentResource is changed by a write or truncate and used by a read.
	contentResource
	// truncationResource is changed by a truncate and used by every update of the file.
	truncationResource
	// pageResource is changed by a write that starts in the page, and used by a write that touches it.
	pageResource
)

// resource is something that a segment changes or uses, in one phase.
type resource struct {
	kind   resourceKind
	path   string
	fileID uint64
	page   int64
	phase  int
}

// accessClass is the segments that one call stack makes with the same number of requests, on paths that differ only in numbers.
type accessClass struct {
	name, pathPattern string
	site              Site
	exchangeCount     int
}

// conflict is a segment that changes a resource, and one of another rank that uses it.
type conflict struct {
	changer, user *segment
	// lastChanger and lastUser are the last iterations of their loops on that resource.
	lastChanger, lastUser *segment
	// changerStart and userStart, unless nil, are the first segments of their ranks in the phase that conflict with the other rank.
	changerStart, userStart *segment
	// hasThirdRank is whether another rank has a conflict of the same class with changer or user.
	hasThirdRank bool
	// repetitions are the later conflicts of the same class and ranks, one per other object.
	repetitions []conflict
}

// addRepetition updates c.lastUser and c.hasThirdRank.
// It lists no added conflict if it has other ranks than c, or a segment that c or a repetition has.
func (c *conflict) addRepetition(added conflict) {
	c.hasThirdRank = c.hasThirdRank || added.changer == c.changer && added.user.rank != c.user.rank ||
		added.user == c.user && added.changer.rank != c.changer.rank
	if added.changer == c.changer && added.user.rank == c.user.rank {
		c.lastUser = added.user
	}
	sharesSegment := func(other conflict) bool { return other.changer == added.changer || other.user == added.user }
	if added.changer.rank == c.changer.rank && added.user.rank == c.user.rank &&
		!sharesSegment(*c) && !slices.ContainsFunc(c.repetitions, sharesSegment) {
		c.repetitions = append(c.repetitions, added)
	}
}

// conflictClass is the conflicts of one phase that run the same code.
type conflictClass struct {
	changer, user accessClass
	phase         int
}

var numberPattern = regexp.MustCompile(`[0-9]+`)

func (p *profile) getAccessClass(s *segment) accessClass {
	call := p.getCall(s)
	pattern := numberPattern.ReplaceAllString(s.read.path+call.Path+call.NewPath, "0")
	return accessClass{cmp.Or(call.Name, s.read.name), pattern, p.getSite(s), len(s.exchangeSizes) - s.retryIndex}
}

// listResources returns what s changes and what its result depends on. fileIDs has the files that each name has ever had.
func (p *profile) listResources(s *segment, fileIDs map[string][]uint64) (changed, used []resource) {
	call := p.getCall(s)
	name, names := cmp.Or(call.Name, s.read.name), []string{call.Path, call.NewPath, s.read.path}
	content, truncation := resource{kind: contentResource, fileID: call.FileID}, resource{kind: truncationResource, fileID: call.FileID}
	switch name {
	case "close", "mark", "barrier":
		return nil, nil
	case "write":
		first := resource{kind: pageResource, fileID: call.FileID, page: call.Offset / trace.PageSize}
		for page := first; page.page*trace.PageSize < call.Offset+int64(len(call.Data)); page.page++ {
			used = append(used, page)
		}
		changed, used = []resource{content, first}, append(used, truncation)
	case "create", "truncate":
		if !call.Created {
			changed, used = []resource{content, truncation}, []resource{truncation}
		}
	case "read":
		used = []resource{content}
	case "size", "read_file":
		for _, id := range fileIDs[s.read.path] {
			used = append(used, resource{kind: contentResource, fileID: id})
		}
	case "list_dir":
		used = []resource{{kind: listingResource, path: s.read.path}}
	}
	for _, entryPath := range names {
		if entryPath != "" && slices.Contains([]string{"create", "mkdir", "rmdir", "unlink", "rename"}, name) {
			changed = append(changed, resource{path: entryPath}, resource{kind: listingResource, path: path.Dir(entryPath)})
		}
		for ; len(entryPath) > 1; entryPath = path.Dir(entryPath) {
			used = append(used, resource{path: entryPath})
		}
	}
	return changed, used
}

// indexFileIDs returns the files that have had each path.
func (p *profile) indexFileIDs() map[string][]uint64 {
	fileIDs, isFile := map[string][]uint64{}, map[uint64]bool{}
	for _, call := range p.calls {
		if call.Created || call.Name == "rename" && isFile[call.FileID] {
			name := cmp.Or(call.NewPath, call.Path)
			fileIDs[name], isFile[call.FileID] = append(fileIDs[name], call.FileID), true
		} else if call.Name == "rename" {
			for _, name := range slices.Sorted(maps.Keys(fileIDs)) {
				if suffix, isBelow := strings.CutPrefix(name, call.Path+"/"); isBelow {
					newName := path.Join(call.NewPath, suffix)
					fileIDs[newName] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(fileIDs[newName], fileIDs[name]))))
				}
			}
		}
	}
	return fileIDs
}

// listConflicts returns one conflict of each class that isListed lacks, and adds those classes to it.
func (p *profile) listConflicts(isListed map[conflictClass]bool) (conflicts []conflict) {
	fileIDs, changers, classes := p.indexFileIDs(), map[resource][]*segment{}, make([]accessClass, len(p.segments))
	// lastChangers has the last segment that is equivalent to each element of changers.
	lastChangers := map[resource][]*segment{}
	for _, changer := range p.segments {
		classes[changer.sequence] = p.getAccessClass(changer)
		isEquivalent := func(other *segment) bool {
			return other.rank == changer.rank && classes[other.sequence] == classes[changer.sequence]
		}
		changed, _ := p.listResources(changer, nil)
		for _, key := range changed {
			key.phase = changer.phase
			index := slices.IndexFunc(changers[key], func(other *segment) bool {
				return isEquivalent(other) && (key.kind != pageResource || p.getCall(other).Offset == p.getCall(changer).Offset)
			})
			if index < 0 {
				changers[key], lastChangers[key] = append(changers[key], changer), append(lastChangers[key], changer)
			} else {
				lastChangers[key][index] = changer
			}
		}
	}
	conflictIndexes, ensured := map[conflictClass]int{}, map[rankResource]bool{}
	starts := conflictStarts{}
	for _, user := range p.segments {
		_, used := p.listResources(user, fileIDs)
		for _, key := range p.selectRacingResources(user, used, changers, ensured) {
			for position, changer := range changers[key] {
				if changer.rank == user.rank || key.kind == pageResource && !haveCommonRange(p.getCall(changer), p.getCall(user)) {
					continue
				}
				starts.addConflict(changer, user)
				class, added := conflictClass{classes[changer.sequence], classes[user.sequence], user.phase}, conflict{changer: changer, user: user}
				added.lastChanger, added.lastUser = lastChangers[key][position], user
				if index, isKnown := conflictIndexes[class]; isKnown {
					conflicts[index].addRepetition(added)
				} else if !isListed[class] {
					isListed[class], isListed[conflictClass{class.user, class.changer, class.phase}] = true, true
					conflictIndexes[class], conflicts = len(conflicts), append(conflicts, added)
				}
			}
		}
	}
	for index, current := range conflicts {
		conflicts[index].changerStart = starts[newRankPair(current.changer, current.user)]
		conflicts[index].userStart = starts[newRankPair(current.user, current.changer)]
	}
	return conflicts
}

type rankPair struct{ rank, otherRank, phase int }

func newRankPair(own, other *segment) rankPair { return rankPair{own.rank, other.rank, own.phase} }

// conflictStarts holds the first segment of a rank that conflicts with another rank.
type conflictStarts map[rankPair]*segment

func (c conflictStarts) addConflict(a, b *segment) {
	for _, pair := range [...][2]*segment{{a, b}, {b, a}} {
		if key := newRankPair(pair[0], pair[1]); c[key] == nil || pair[0].sequence < c[key].sequence {
			c[key] = pair[0]
		}
	}
}

type rankResource struct {
	resource
	rank int
}

// selectRacingResources returns the elements of used whose changers can affect user, with its phase. After a rank has attempted a mkdir,
// those of the same entry by other ranks cannot. isEnsured collects such entries, if nothing else changes them or their ancestors.
func (p *profile) selectRacingResources(
	user *segment, used []resource, changers map[resource][]*segment, isEnsured map[rankResource]bool,
) (racing []resource) {
	for _, key := range used {
		if key.phase = user.phase; len(changers[key]) > 0 && !isEnsured[rankResource{key, user.rank}] {
			racing = append(racing, key)
		}
	}
	isOtherCall := func(current *segment) bool { return p.getCall(current).Name != "mkdir" }
	if !isOtherCall(user) && len(racing) == 1 && !slices.ContainsFunc(changers[racing[0]], isOtherCall) {
		isEnsured[rankResource{racing[0], user.rank}] = true
	}
	return racing
}

// hashChangeOrder returns a hash of the version of each resource that each changing call has used. A mkdir starts no version:
// it replaces nothing, so the calls that succeed show its position.
func (p *profile) hashChangeOrder() (hash uint64) {
	changingRanks := map[resource][]int{}
	for _, current := range slices.SortedFunc(slices.Values(p.segments), func(a, b *segment) int {
		return cmp.Compare(p.getCall(a).End, p.getCall(b).End)
	}) {
		changed, used := p.listResources(current, nil)
		if len(changed) == 0 {
			continue
		}
		for _, key := range used {
			if ranks, call := changingRanks[key], p.getCall(current); len(ranks) > 0 { // File IDs depend on the schedule.
				hash += xxh3.Hash(fmt.Appendln(nil, key.kind, call.Path, call.Rank, p.getSite(current), len(ranks), ranks[len(ranks)-1]))
			}
		}
		for _, key := range changed {
			if p.getCall(current).Name != "mkdir" {
				changingRanks[key] = append(changingRanks[key], current.rank)
			}
		}
	}
	return hash
}

func haveCommonRange(a, b *Call) bool {
	return max(a.Offset, b.Offset) < min(a.Offset+int64(len(a.Data)), b.Offset+int64(len(b.Data)))
}
