package graph

import (
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// CompareSectors implements fsview.SectorComparer, where each change to the sectors covers them completely.
func (r fileReader) CompareSectors(context task.Context, key string, offset int64, expected string) (isEqual, isDecided bool) {
	condition, isKnown := r.comparisons[key]
	if !isKnown {
		sectorSize := r.history.sectorSize
		conditions := make([]guard.Guard, int64(len(expected))/sectorSize)
		for index := range conditions {
			start := int64(index) * sectorSize
			if conditions[index], isDecided = r.compareSector(offset+start, expected[start:][:sectorSize]); !isDecided {
				return false, false
			}
		}
		condition = r.Table.And(conditions...)
		r.comparisons[key] = condition
	}
	return branchOn(context, condition), true
}

// compareSector returns the condition that the sector at offset has the content expected.
func (r fileReader) compareSector(offset int64, expected string) (condition guard.Guard, isDecided bool) {
	run := &sectorRun{}
	if index := r.file.findRun(offset / r.history.sectorSize); index >= 0 {
		run = &r.file.runs[index]
	}
	suffixes, isZero := run.getSuffixes(r.Table), expected == zeroPage[:len(expected)]
	if condition = guard.False; isZero {
		condition = suffixes[0].Not()
	}
	for index, e := range run.extents {
		if e.start > offset || e.end < offset+int64(len(expected)) {
			return guard.False, false
		}
		if e.data == nil && isZero || e.data != nil && string(e.data[offset-e.start:][:len(expected)]) == expected {
			condition = r.Table.Or(condition, r.Table.And(suffixes[index], suffixes[index+1].Not()))
		}
	}
	return condition, true
}
