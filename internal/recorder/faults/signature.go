package faults

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// ComputeSignature returns a hash that is equal for two executions of one job that differ only in the description of their fault.
func (e *Execution) ComputeSignature() xxh3.Uint128 {
	var encoded []byte
	appendFields := func(path, newPath, name string, data []byte, numbers ...int64) {
		for _, text := range []string{path, newPath, name} {
			encoded = append(append(encoded, text...), 0)
		}
		for _, number := range append(numbers, int64(xxh3.Hash(data))) {
			encoded = binary.AppendVarint(encoded, number)
		}
	}
	for _, event := range e.Trace.Events {
		if event.IsFaultMark(trace.DiskError, trace.ServerKill, trace.PowerLoss) {
			event.Data = nil
		}
		appendFields(event.Path, event.NewPath, event.Name, event.Data, int64(event.Op), int64(event.Process), int64(event.Message),
			int64(event.Call), int64(event.ConcurrentCount), event.Offset, event.Length)
	}
	for _, call := range e.Trace.Calls {
		appendFields(call.Path, call.NewPath, call.Name, call.Data, call.Offset,
			int64(call.FileID), int64(call.DirectoryID), int64(call.NewDirectoryID), int64(call.ReplacedID))
	}
	return xxh3.Hash128(encoded)
}
