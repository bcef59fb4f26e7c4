package collision

import (
	"math/bits"
	"slices"
)

// historyScanLimit bounds the sectors that findHistoryRuns visits if it scans all of them at each time.
const historyScanLimit = 1 << 27

// historyRunLimit is the number of runs through a change, over all times, up to which each that cancels counts. findRuns accepts as many.
const historyRunLimit = 2 * distanceLimit * distanceLimit

// runVersion is a run of sectors whose differences have cancelled at some time.
type runVersion struct {
	// sectors are the differing ones, and variants is parallel to it.
	sectors, variants []int
}

// findHistoryRuns is findRuns for the content at each time, and for the runs with a sector that has just changed. A record is complete
// only at some of those times, which unaligned writes hide from the principal versions.
//
// Beyond historyScanLimit, it scans the neighborhood of the changes, and everything whenever the writes return to an earlier offset.
func (s *collisionSearch) findHistoryRuns() {
	// Otherwise a record has only two versions, and a base version has the other one.
	if !slices.ContainsFunc(s.differences, func(differences []uint32) bool { return len(differences) > 2 }) {
		return
	}
	var times [][]Change
	for rest := s.sectors.history; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count].Time == rest[0].Time {
			count++
		}
		times, rest = append(times, rest[:count]), rest[count:]
	}
	sectorCount := len(s.differences)
	scan := historyScan{collisionSearch: s, variants: make([]int, sectorCount), changeTimes: make([]int, sectorCount)}
	scan.hasFewRuns = float64(len(times))*float64(sectorCount)*float64(sectorCount)/4 <= historyRunLimit
	scan.slots = make([]paritySlot, 4<<bits.Len(uint(sectorCount)))
	scan.current = make([]uint32, sectorCount)
	for sector, differences := range s.differences {
		scan.current[sector] = differences[0]
	}
	radius, lastFullScan := max(distanceLimit, historyScanLimit/max(1, 2*len(times))), 0
	for index, changes := range times {
		first, last := sectorCount, -1
		for _, change := range changes {
			if sector := change.Piece; sector < sectorCount {
				scan.setVariant(sector, change.Value, index+1)
				first, last = min(first, sector), max(last, sector)
			}
		}
		endsPass := index+1 == len(times) || times[index+1][0].Piece+radius < changes[0].Piece
		if endsPass && radius < sectorCount {
			scan.scanRange(0, sectorCount, lastFullScan, index+1)
			lastFullScan = index + 1
		} else if last >= 0 {
			scan.scanRange(max(0, first-radius), min(sectorCount, last+1+radius), index, index+1)
		}
	}
}

// historyScan holds the content at one time. Times count from 1.
type historyScan struct {
	*collisionSearch
	// current has the difference of each sector, which is 0 for unknownVariant, and changeTimes the time of its last change.
	current               []uint32
	variants, changeTimes []int
	// slots is a hash table with linear probing from the parity of a prefix to its latest end. A map would take ten times as long.
	slots []paritySlot
	// isAdded holds the first sector, the end and a hash of the variants of each element of runVersions.
	isAdded map[[3]int]bool
	// hasFewRuns means that the history is within historyRunLimit.
	hasFewRuns bool
}

// paritySlot is empty unless time is that of the running scan.
type paritySlot struct {
	parity    uint32
	time, end int32
}

func (s *historyScan) setVariant(sector, variant, time int) {
	s.variants[sector], s.current[sector], s.changeTimes[sector] = variant, 0, time
	if variant != unknownVariant {
		s.current[sector] = s.differences[sector][variant]
	}
}

// replaceEnd stores end for parity, and returns the earlier one or -1.
func (s *historyScan) replaceEnd(parity uint32, end, time int) int {
	const multiplier = 0x9e3779b97f4a7c15 // Structured data can have parities with equal low bits.
	for index := int(uint64(parity) * multiplier >> 33); ; index++ {
		slot := &s.slots[index&(len(s.slots)-1)]
		if earlier := *slot; int(earlier.time) != time {
			*slot = paritySlot{parity, int32(time), int32(end)}
			return -1
		} else if earlier.parity == parity {
			slot.end = int32(end)
			return int(earlier.end)
		}
	}
}

// scanRange tests the runs between the sectors first and end that have a change after the time since.
func (s *historyScan) scanRange(first, end, since, time int) {
	var parity uint32
	s.replaceEnd(0, first, time)
	lastChanged := -1
	for sector := first; sector < end; sector++ {
		if s.changeTimes[sector] > since {
			lastChanged = sector
		}
		if difference := s.current[sector]; difference != 0 {
			parity ^= difference
			if start := s.replaceEnd(parity, sector+1, time); start >= 0 && start <= lastChanged {
				s.addRun(start, sector+1, s.changeTimes[sector] == time)
			}
		}
	}
}

// addRun adds a cancelling run unless it is put down to chance. The short ones that end with a change are as few as those of findRuns.
// So are those with the sectors of an earlier collision, which is another version of the same record.
func (s *historyScan) addRun(start, end int, endsWithChange bool) {
	var run runVersion
	hash := 0
	for sector := start; sector < end; sector++ {
		if s.current[sector] != 0 {
			run.sectors, run.variants = append(run.sectors, sector), append(run.variants, s.variants[sector])
			hash = hash*1_000_003 + int(s.current[sector])
		}
	}
	key := [3]int{run.sectors[0], end, hash}
	isAmongFew := s.hasFewRuns || endsWithChange && len(run.sectors) <= distanceLimit
	hasSameSectors := func(sectors []int) bool { return slices.Equal(sectors, run.sectors) }
	if s.isAdded[key] || !isAmongFew && !slices.ContainsFunc(s.collisions, hasSameSectors) && !s.isRecord(run, start) {
		return
	}
	if s.isAdded == nil {
		s.isAdded = map[[3]int]bool{}
	}
	s.isAdded[key], s.runVersions = true, append(s.runVersions, run)
	s.addCollision(run.sectors...)
}
