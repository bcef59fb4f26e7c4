package reference

import (
	"bytes"
	"slices"
)

// release is the sectors of an inode that the call at position freed.
type release struct {
	position, inode int
	sectors         []int64
	// truncate is nil if the inode has lost its last name.
	truncate *operation
}

func (s *server) newStaleOperation(number int, sector int64) *operation {
	return &operation{isData: true, inode: number, offset: sector, data: bytes.Repeat([]byte(staleText), s.SectorSize/len(staleText))}
}

// freeSectors follows each call. It frees the allocated sectors that are beyond the end of their file, or in one with no name.
func (s *server) freeSectors() {
	hasName := map[int]bool{}
	for _, directory := range s.live.inodes {
		for _, child := range directory.entries {
			hasName[child] = true
		}
	}
	freed := release{position: len(s.forced)}
	for address, allocation := range s.allocated {
		size := int64(len(s.live.inodes[address.inode].data))
		if !hasName[address.inode] {
			size = 0
		}
		if address.offset < size {
			continue
		}
		delete(s.allocated, address)
		allocation.isFreed, allocation.freedPosition = true, freed.position
		if address.offset-address.offset%pageSize >= size {
			freed.inode, freed.sectors = address.inode, append(freed.sectors, address.offset)
		}
	}
	if len(freed.sectors) > 0 {
		if slices.Sort(freed.sectors); hasName[freed.inode] {
			freed.truncate = s.operations[len(s.operations)-1]
		}
		s.releases = append(s.releases, freed)
	}
}

// isPartOf reports whether the release is durable only if o is.
func (o *operation) isPartOf(freed release) bool {
	if freed.truncate != nil {
		return o == freed.truncate
	}
	clearsOldEntry := len(o.entries) == 2 || len(o.entries) == 1 && o.entries[0].child == noInode && o.replaced == noInode
	return o.replaced == freed.inode || o.inode == freed.inode && clearsOldEntry
}

// addReuses follows the last call. It appends two R for each sector that is free, but not durably, while
// the allocation of another is not forced. events lists the events of the server.
func (s *server) addReuses(events []int32) {
	for _, freed := range s.releases {
		var added []int
		for position := freed.position; position < len(events); position++ {
			forced, _ := s.closeForced(position + 1)
			isDurable, operationCount := true, int32(0)
			var allocatedData []byte
			for index, o := range s.operations {
				if o.position == position {
					operationCount++
				}
				if o.position <= position && forced&(1<<index) == 0 {
					isDurable = isDurable && !o.isPartOf(freed)
					if allocatedData == nil && o.isAllocation && (!o.isFreed || o.freedPosition > position) {
						allocatedData = s.operations[index+1].data
					}
				}
			}
			if isDurable {
				s.forced[position] = append(s.forced[position], added...)
				break
			}
			if allocatedData == nil || added != nil {
				continue
			}
			for _, sector := range freed.sectors {
				stale := s.newStaleOperation(freed.inode, sector)
				for _, o := range []*operation{stale, {isData: true, inode: freed.inode, offset: sector, data: allocatedData, previousPart: stale}} {
					o.reused, o.event, o.position, o.index = &freed, events[position], position, operationCount+int32(len(added))
					added, s.operations = append(added, len(s.operations)), append(s.operations, o)
				}
			}
		}
	}
}

// isVoid reports whether o is an R whose sector the file no longer owns, because the truncate is in set.
func (s *server) isVoid(o *operation, set uint64) bool {
	return o.reused != nil && o.reused.truncate != nil && set&(1<<slices.Index(s.operations, o.reused.truncate)) != 0
}
