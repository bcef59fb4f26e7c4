package branch

import "slices"

// Version tracks the writes to one piece of mutable state, so that a result that was computed from it
// can be cached until it changes. Its zero value is ready for use, and it must not be copied.
type Version struct {
	// changeEpoch is versionLog.epoch after the latest commit that wrote the state.
	changeEpoch int32
	// readIndex is its latest index in versionLog.reads; it may be stale.
	readIndex      int32
	isWrittenByRun bool
}

// ReadSet is the state that a computation has read, on any of its paths. nil is the empty set.
type ReadSet struct {
	versions []*Version
	// subsets holds the large sets that it includes. Copying them would take quadratic time for a chain of dependent results.
	subsets []*ReadSet
	// unwrittenSerial is the latest versionLog.writeSerial at which the current run had written no element.
	unwrittenSerial int64
	// collectionSerial is versionLog.collectionSerial when the set was last appended to versionLog.subsets.
	collectionSerial int64
	// epoch is the latest versionLog.epoch at which no element had changed since the computation.
	epoch int32
}

// maxCopiedVersionCount is the length of the largest ReadSet that RecordReadSet copies.
const maxCopiedVersionCount = 64

type versionLog struct {
	// epoch counts the commits that wrote anything.
	epoch                     int32
	runVersions, taskVersions []*Version
	// reads[firstRead:] belongs to the innermost of collectionDepth calls of CollectReads.
	reads                      []*Version
	firstRead, collectionDepth int
	// subsets is like reads, for the sets that are not copied.
	subsets []*ReadSet
	// writeSerial counts the elements that were added to runVersions, and collectionSerial changes whenever
	// the innermost call of CollectReads does, or subsets is truncated.
	writeSerial, collectionSerial int64
	// latestSet is usually equal to the next, because consecutive sectors read the same entries and file.
	latestSet *ReadSet
}

// RecordRead adds version to the result of the enclosing CollectReads, if there is one.
func (l *versionLog) RecordRead(version *Version) {
	if index := int(version.readIndex); l.collectionDepth > 0 && (index < l.firstRead || index >= len(l.reads) || l.reads[index] != version) {
		version.readIndex, l.reads = int32(len(l.reads)), append(l.reads, version)
	}
}

// RecordReadSet is RecordRead for each element of set. It accompanies each use of a cached result.
func (l *versionLog) RecordReadSet(set *ReadSet) {
	switch {
	case set == nil || l.collectionDepth == 0:
	case len(set.versions) > maxCopiedVersionCount || len(set.subsets) > 0:
		if set.collectionSerial != l.collectionSerial {
			set.collectionSerial, l.subsets = l.collectionSerial, append(l.subsets, set)
		}
	default:
		for _, version := range set.versions {
			l.RecordRead(version)
		}
	}
}

// RecordWrite marks version as written by the current run.
func (l *versionLog) RecordWrite(version *Version) {
	if !version.isWrittenByRun {
		version.isWrittenByRun, l.runVersions = true, append(l.runVersions, version)
		l.writeSerial++
	}
}

// CollectReads calls compute, which must not panic, and returns what it read. The reads do not count
// for an enclosing call until they are passed to RecordReadSet.
func (l *versionLog) CollectReads(compute func()) *ReadSet {
	outerFirst, firstSubset := l.firstRead, len(l.subsets)
	l.firstRead = len(l.reads)
	l.collectionDepth++
	l.collectionSerial++
	compute()
	// Nested calls overwrite readIndex, and so leave duplicates. Recording all reads again removes them.
	recorded := l.reads[l.firstRead:]
	l.reads = l.reads[:l.firstRead]
	for _, version := range recorded {
		l.RecordRead(version)
	}
	recordedSets := l.subsets[firstSubset:]
	l.subsets = l.subsets[:firstSubset]
	l.collectionSerial++
	for _, set := range recordedSets {
		l.RecordReadSet(set)
	}
	versions, subsets := l.reads[l.firstRead:], l.subsets[firstSubset:]
	if set := l.latestSet; set == nil || set.epoch != l.epoch || !slices.Equal(set.versions, versions) || !slices.Equal(set.subsets, subsets) {
		l.latestSet = &ReadSet{versions: slices.Clone(versions), subsets: slices.Clone(subsets), epoch: l.epoch}
	}
	l.subsets = l.subsets[:firstSubset]
	l.collectionSerial++
	l.collectionDepth--
	l.reads, l.firstRead = l.reads[:l.firstRead], outerFirst
	return l.latestSet
}

// IsStale reports whether a task has committed a write to set since it was collected.
func (l *versionLog) IsStale(set *ReadSet) bool {
	if set == nil || set.epoch == l.epoch {
		return false
	}
	if slices.ContainsFunc(set.versions, func(version *Version) bool { return version.changeEpoch > set.epoch }) ||
		slices.ContainsFunc(set.subsets, l.IsStale) {
		return true
	}
	set.epoch = l.epoch
	return false
}

// HasWrittenAny reports whether the current run has written an element of set.
func (l *versionLog) HasWrittenAny(set *ReadSet) bool {
	if set == nil || len(l.runVersions) == 0 || set.unwrittenSerial == l.writeSerial {
		return false
	}
	if slices.ContainsFunc(set.versions, func(version *Version) bool { return version.isWrittenByRun }) ||
		slices.ContainsFunc(set.subsets, l.HasWrittenAny) {
		return true
	}
	set.unwrittenSerial = l.writeSerial
	return false
}

func (l *versionLog) endRunVersions() {
	for _, version := range l.runVersions {
		version.isWrittenByRun = false
	}
	l.taskVersions, l.runVersions = append(l.taskVersions, l.runVersions...), l.runVersions[:0]
}

func (l *versionLog) commitVersions() {
	if len(l.taskVersions) > 0 {
		l.epoch++
	}
	for _, version := range l.taskVersions {
		version.changeEpoch = l.epoch
	}
	l.taskVersions = l.taskVersions[:0]
}
