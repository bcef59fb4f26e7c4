package secondcrash

import (
	"slices"

	"lakemoor.example/crashcut/internal/contract/change"
	"lakemoor.example/crashcut/sdk/trace"
)

// history is what a second crash depends on of setup and run.
type history struct {
	sectorSize int64
	guarantees trace.Guarantees
	// writtenEnds holds the result of changelog.Crash.ListWrittenEnds, and creationDirectories the directory in which
	// a file was created. Their keys are values of trace.Call.FileID.
	writtenEnds         map[uint64][]int64
	creationDirectories map[uint64]uint64
	truncateOrders      map[uint64]change.TruncateOrder
}

func newHistory(recorded *trace.Trace) *history {
	h := &history{sectorSize: trace.PageSize, writtenEnds: map[uint64][]int64{}, creationDirectories: map[uint64]uint64{}}
	h.guarantees, h.truncateOrders = recorded.System.Guarantees, map[uint64]change.TruncateOrder{}
	for _, server := range recorded.Servers {
		h.sectorSize = min(h.sectorSize, int64(server.SectorSize))
	}
	for index := range recorded.Calls {
		call := &recorded.Calls[index]
		if call.Created {
			h.creationDirectories[call.FileID] = call.DirectoryID
			h.truncateOrders[call.FileID] = change.NewTruncateOrder(call, h.guarantees)
		}
		if call.Name != "write" && call.Name != "truncate" {
			continue
		}
		ends, end := h.writtenEnds[call.FileID], call.Offset+int64(len(call.Data))
		if call.Begin == trace.None && len(call.Data) > 0 { // A write of the setup is durable.
			start := call.Offset - call.Offset%h.sectorSize
			ends = slices.DeleteFunc(ends, func(earlier int64) bool { return start <= earlier && earlier <= end })
		}
		h.writtenEnds[call.FileID] = append(ends, end)
	}
	for id, ends := range h.writtenEnds {
		slices.Sort(ends)
		h.writtenEnds[id] = slices.Compact(ends)
	}
	return h
}
