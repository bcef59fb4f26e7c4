package trace

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

func newRandomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func writeExecutions(t *testing.T, executions ...*Trace) (path string, content []byte) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "data.trace")
	writeErr := WriteFile(path, executions...)
	content, err := os.ReadFile(path)
	if err := errors.Join(writeErr, err); err != nil {
		t.Fatal(err)
	}
	return path, content
}

func TestRealDataIsStoredOnceForAllExecutionsAndAlignments(t *testing.T) {
	data := newRandomBytes(1, 4<<20)
	executions := []*Trace{
		newWriteTrace([][]byte{data, slices.Concat(data[:1_000_001], []byte("inserted"), data[1_000_001:])}),
		newWriteTrace(slices.Collect(slices.Chunk(slices.Clone(data[3:]), 47_001))),
		newWriteTrace([][]byte{[]byte("other"), slices.Clone(data)}),
	}
	path, content := writeExecutions(t, executions...)
	if len(content) > len(data)*11/10 {
		t.Errorf("%d bytes of data take %d bytes", len(data), len(content))
	}
	for index, expected := range executions {
		if actual, err := ReadFile(GetExecutionPath(path, index)); err != nil || !hasEqualContent(actual, expected) {
			t.Errorf("execution %d differs: %v", index, err)
		}
		extracted, extractionErr := ExtractExecution(content, index)
		if actual, err := Decode(extracted); err != nil || !hasEqualContent(actual, expected) {
			t.Errorf("the extracted execution %d differs: %v", index, errors.Join(extractionErr, err))
		}
	}
	if _, err := ReadFile(GetExecutionPath(path, len(executions))); err == nil || !strings.Contains(err.Error(), "does not exist") {
		t.Errorf("a missing execution gave the error %v", err)
	}
}

func TestRandomCopiesRoundTrip(t *testing.T) {
	const sourceLength = 300_000
	random := rand.New(rand.NewPCG(2, 0))
	sources := [][]byte{newRandomBytes(1, sourceLength), make([]byte, sourceLength), bytes.Repeat([]byte("abc"), sourceLength/3)}
	for range 100 {
		payloads := make([][]byte, 8)
		for index := range payloads {
			for range 1 + random.IntN(4) {
				source := sources[random.IntN(len(sources))][random.IntN(sourceLength/2):]
				payloads[index] = append(payloads[index], source[:1+random.IntN(sourceLength/2)>>random.IntN(8)]...)
			}
		}
		original := newWriteTrace(payloads)
		if decoded, err := Decode(encodeTrace(t, original)); err != nil || !hasEqualContent(decoded, original) {
			t.Fatalf("the decoded trace differs: %v", err)
		}
	}
}

func TestDamagedMappedSectionIsRejected(t *testing.T) {
	path, content := writeExecutions(t, newWriteTrace([][]byte{newRandomBytes(1, minimumMappedLength)}))
	if _, err := Decode(content[:len(content)-1]); err == nil || !strings.Contains(err.Error(), "truncated") {
		t.Errorf("a truncated file gave the error %v", err)
	}
	content[len(content)-1] ^= 1
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadHeader(path); !errors.Is(err, errDataChecksum) {
		t.Errorf("a flipped bit gave the error %v", err)
	}
}

func TestMappingLastsAsLongAsAnyPayload(t *testing.T) {
	data := newRandomBytes(1, minimumMappedLength)
	path, _ := writeExecutions(t, newWriteTrace([][]byte{data}))
	isMapped := func() bool {
		runtime.GC()
		time.Sleep(time.Millisecond)
		mappings, _ := os.ReadFile("/proc/self/maps")
		return bytes.Contains(mappings, []byte(path))
	}
	decoded, err := ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	tail := decoded.Events[0].Data[len(data)-10:]
	if !isMapped() || !bytes.HasSuffix(data, tail) {
		t.Fatal("a reachable payload does not map the file")
	}
	for deadline := time.Now().Add(time.Minute); isMapped(); {
		if time.Now().After(deadline) {
			t.Fatal("the file is still mapped")
		}
	}
}
