package trace

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/trace"
)

// ComputeSignature returns a hash that is equal for two executions of one job whose crashes give the same disks after the same
// client calls. It covers the calls, the disk calls and their order, but neither the messages that make this order nor the
// description of the fault.
func ComputeSignature(t trace.Indexed) xxh3.Uint128 {
	// The last history has the order in which the calls and the marks were recorded, which an oracle may use.
	histories, counts := make([][]byte, len(t.Processes)+1), make([]int64, len(t.Processes))
	// positions[1+event] counts the events of its process that the hash covers, up to event.
	positions := make([]int64, 1+len(t.Events))
	// ConcurrentCount includes messages, and only messages tell the order among processes that are not indexed.
	hasPartialClocks := t.Order.GetIndexedCount() < len(t.Processes)
	coversMessages := hasPartialClocks || slices.ContainsFunc(t.Events, func(event trace.Event) bool { return event.ConcurrentCount > 0 })
	for index, event := range t.Events {
		isMessage := event.Op == trace.Send || event.Op == trace.Receive
		if positions[1+index] = counts[event.Process]; isMessage && !coversMessages {
			continue
		}
		if event.IsFaultMark(trace.DiskError, trace.ServerKill, trace.PowerLoss, trace.RankKill) {
			event.Data = nil
		}
		history := appendEvent(histories[event.Process], &event)
		if send := t.Order.GetSend(int32(index)); send != trace.None && hasPartialClocks {
			history = binary.AppendVarint(binary.AppendVarint(history, int64(t.Events[send].Process)), positions[1+send])
		}
		for process, last := range t.Order.GetIndexedClock(int32(index)) {
			if int32(process) != event.Process {
				history = binary.AppendVarint(history, positions[1+last])
			}
		}
		counts[event.Process]++
		if histories[event.Process], positions[1+index] = history, counts[event.Process]; !isMessage && !event.Op.IsDiskCall() {
			histories[len(counts)] = binary.AppendVarint(histories[len(counts)], int64(event.Process))
		}
	}
	var encoded []byte
	for _, event := range t.Setup {
		encoded = appendFields(encoded, []string{event.Path, event.NewPath, event.Name}, event.Data, int64(event.Op), int64(event.Process), event.Offset)
	}
	for _, history := range histories {
		encoded = append(binary.AppendVarint(encoded, int64(len(history))), history...)
	}
	return xxh3.Hash128(appendCalls(encoded, t.Calls))
}

func appendEvent(encoded []byte, event *trace.Event) []byte {
	return appendFields(encoded, []string{event.Path, event.NewPath, event.Name}, event.Data,
		int64(event.Op), int64(event.Call), int64(event.ConcurrentCount), int64(event.Handle), event.Offset, event.Length)
}

func appendCalls(encoded []byte, calls []trace.Call) []byte {
	for _, call := range calls {
		encoded = appendFields(encoded, []string{call.Path, call.NewPath, call.Name}, call.Data, call.Offset, int64(call.Parent),
			int64(call.FileID), int64(call.DirectoryID), int64(call.NewDirectoryID), int64(call.ReplacedID))
		encoded = strconv.AppendBool(encoded, call.Created)
	}
	return encoded
}

func appendFields(encoded []byte, texts []string, data []byte, numbers ...int64) []byte {
	for _, text := range texts {
		encoded = append(append(encoded, text...), 0)
	}
	for _, number := range numbers {
		encoded = binary.AppendVarint(encoded, number)
	}
	return binary.LittleEndian.AppendUint64(encoded, pattern.HashBytes(data).Lo)
}
