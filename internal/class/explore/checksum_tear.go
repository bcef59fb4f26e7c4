package explore

import (
	"strconv"
	"strings"

	"lakemoor.example/crashcut/sdk/trace"
)

// fieldTear is a tear at an offset of a file, after the first headLength bytes of a field.
type fieldTear struct {
	server     int32
	path       string
	offset     int64
	headLength int
}

// occursAtTear is the checksum.TearTest of package verified, whose callers do not say where they have read the field.
// It reports whether writes to one file, or one write and zeros, form field across a sector boundary or an end of a write.
func (x *explorer) occursAtTear(field string) bool {
	recorded := x.table.GetGraph().Trace
	hasHead, hasTail := map[fieldTear]bool{}, map[fieldTear]bool{}
	completesField := func(write *trace.Event, index int) bool {
		for headLength := 1; headLength < len(field); headLength++ {
			tear, head, tail := fieldTear{write.Process, write.Path, write.Offset + int64(index), headLength}, field[:headLength], field[headLength:]
			if string(write.Data[max(0, index-len(head)):index]) == head {
				if hasHead[tear] = true; hasTail[tear] || strings.Trim(tail, "\x00") == "" {
					return true
				}
			}
			if string(write.Data[index:min(len(write.Data), index+len(tail))]) == tail {
				if hasTail[tear] = true; hasHead[tear] || strings.Trim(head, "\x00") == "" {
					return true
				}
			}
		}
		return false
	}
	for _, events := range listWritingEvents(recorded) {
		for eventIndex := range events {
			write := &events[eventIndex]
			if write.Op != trace.Write {
				continue
			}
			sectorSize := x.GetSectorSize(int(write.Process))
			for index := -(write.Offset % sectorSize); index < int64(len(write.Data))+sectorSize; index += sectorSize {
				if completesField(write, min(max(0, int(index)), len(write.Data))) {
					return true
				}
			}
		}
	}
	return false
}

// listWritingEvents returns lists of events that include all writes of the data that a task can read.
func listWritingEvents(recorded *trace.Trace) [][]trace.Event {
	if !recorded.HasMarkerServers {
		return [][]trace.Event{recorded.Setup, recorded.Events}
	}
	var writes []trace.Event
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Name == "write" {
			path := strconv.FormatUint(call.FileID, 16)
			writes = append(writes, trace.Event{Op: trace.Write, Path: path, Offset: call.Offset, Data: call.Data})
		}
	}
	return [][]trace.Event{writes}
}
