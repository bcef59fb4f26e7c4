package graph

import (
	"lakemoor.example/crashcut/internal/class/guard"
	rules "lakemoor.example/crashcut/internal/contract/change"
	"lakemoor.example/crashcut/sdk/task"
)

// CompareSectors implements fsview.SectorComparer.
func (r fileReader) CompareSectors(context task.Context, key string, offset int64, expected string) (isEqual, _ bool) {
	condition, isKnown := r.comparisons[key]
	if !isKnown {
		var conditions []guard.Guard
		for start, end := range rules.SplitSectors(offset, offset+int64(len(expected)), r.history.sectorSize) {
			s := r.getSector(start)
			bounds := listBounds(s.extents, start, end)
			for index, first := range bounds[:len(bounds)-1] {
				conditions = append(conditions, r.compareRange(s, first, expected[first-offset:bounds[index+1]-offset]))
			}
		}
		condition = r.Table.And(conditions...)
		r.comparisons[key] = condition
	}
	return branchOn(context, condition), true
}

// compareRange returns the condition that s has expected at offset. No extent may start or end inside that range.
func (r fileReader) compareRange(s *sector, offset int64, expected string) guard.Guard {
	part, isZero := s.buildPart(r.Table, offset, offset+int64(len(expected))), expected == zeroPage[:len(expected)]
	var matches []guard.Guard
	for index, e := range part.extents {
		if e.data == nil && isZero || e.data != nil && string(e.data[offset-e.start:][:len(expected)]) == expected {
			matches = append(matches, r.Table.And(part.suffixes[index], part.suffixes[index+1].Not()))
		}
	}
	if isLost := s.buildTailLoss(r.Table, offset); isZero {
		return r.Table.Or(append(matches, part.suffixes[0].Not(), isLost)...)
	} else if isLost != guard.False {
		return r.Table.And(r.Table.Or(matches...), isLost.Not())
	}
	return r.Table.Or(matches...)
}
