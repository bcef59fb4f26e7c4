package delta

import (
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"
)

func TestPatchWithHugeStreamsIsRefusedInLittleMemory(t *testing.T) {
	compressed := slices.Repeat(streamEncoder.EncodeAll(make([]byte, 1<<20), nil), 100)
	encoded := slices.Repeat(append(binary.AppendUvarint(nil, uint64(len(compressed))), compressed...), 6)
	base := NewBase(make([]byte, 4096))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := base.ApplyPatch(io.Discard, encoded)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrInvalid) || allocatedBytes > 32<<20 {
		t.Errorf("ApplyPatch returned %v and allocated %d bytes, expected ErrInvalid within 32 MiB", err, allocatedBytes)
	}
}
