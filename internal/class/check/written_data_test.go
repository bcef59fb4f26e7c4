package check

import (
	"math/rand/v2"
	"path/filepath"
	"testing"
	"unsafe"

	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/trace"
)

func TestBlobSharesInterleavedWritesOfOneRank(t *testing.T) {
	const writeLength = minimumSharedLength
	data := make([]byte, 6*writeLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It returns no error.
	recorded := &trace.Trace{Processes: []string{"rank0", "rank1"}}
	for index, position := range []int{0, 3, 1, 4, 2, 5} {
		recorded.Calls = append(recorded.Calls, trace.Call{
			Name: "write", Rank: int32(index % 2), Parent: trace.None, Site: trace.None, Begin: trace.None, End: trace.None,
			Data: data[position*writeLength:][:writeLength],
		})
	}
	path := filepath.Join(t.TempDir(), "test.trace")
	if err := tracefile.WriteFile(path, recorded); err != nil {
		t.Fatal(err)
	}
	decoded, _, err := tracefile.ReadFileWithPatterns(path)
	if err != nil {
		t.Fatal(err)
	}
	store, block := newBlobStore(trace.Indexed{Trace: decoded}), string(data[3*writeLength:])
	if shared := store.getBlob(block).Data; shared != block || unsafe.StringData(shared) != &decoded.Calls[1].Data[0] {
		t.Error("the blob of the writes of rank 1 does not share their memory")
	}
	for _, other := range []string{block + "x", block[:len(block)-1] + string(^block[len(block)-1]&127)} {
		if store.getBlob(other).Data != other {
			t.Error("a blob differs from its data")
		}
	}
}
