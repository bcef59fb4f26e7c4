package trace

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
)

var update = flag.Bool("update", false, "write the golden trace of the current format version if it is missing")

const goldenPath = "testdata/version1.trace"

// newSampleTrace returns a trace that uses every field and every type of segment.
func newSampleTrace() *Trace {
	data := pattern.Generate("sample", 20000)
	mixed := slices.Concat([]byte("header"), data[3:5000], []byte("trailer"))
	text := slices.Concat(bytes.Repeat([]byte("text"), 999), bytes.Repeat([]byte("more"), 1001))
	t := &Trace{
		Servers:   []Server{{Name: "meta0", Model: "ext4-journal", SectorSize: 512}, {Name: "storage é", Model: "posix", SectorSize: 4096}},
		Processes: []string{"meta0", "storage é", "rank0"},
		Sites:     []Site{{Function: "run", File: "sample.star", Line: 7, Callers: ""}, {Function: "main.write", File: "server.go", Line: 120, Callers: ""}},
		Calls: []Call{
			{Name: "create", Parent: None, Begin: None, End: None, Path: "/f", FileID: 1 << 63, DirectoryID: 1, Created: true},
			{Name: "checkpoint", Rank: 3, Parent: None, Site: 1, End: 14, Offset: 5, Data: data},
			{Name: "write", Parent: 1, Site: None, Begin: 1, End: 13, NewPath: "/g", Offset: 100, Data: text, NewDirectoryID: 7, ReplacedID: 9},
		},
		Setup: []Event{{Op: Create, Process: 1, Path: "/a"}, {Op: Write, Process: 1, Path: "/a", Data: mixed}},
		Events: []Event{
			{Op: CallBegin, Process: 2, Call: 1},
			{Op: Send, Process: 2, Message: 77, Call: None, Site: None},
			{Op: Receive, Process: 1, Message: 77},
			{Op: Write, Process: 1, Path: "/a", Offset: 1 << 33, Call: 1, Site: 1, Data: data[4091:8187]},
			{Op: Write, Process: 1, Path: "/a", Call: 2, Data: text[3996:]},
			{Op: Write, Process: 1, Path: "/a", Data: slices.Clone(mixed)},
			{Op: Write, Process: 1, Path: "/a", Data: data[11:9001]},
			{Op: Write, Process: 1, Path: "/a"},
			{Op: Rename, Process: 1, Path: "/a", NewPath: "/b"},
			{Op: Unlink, Process: 1, Path: "/b", Handle: 4},
			{Op: Fsync, Process: 1, Path: "/b", Handle: 4, ConcurrentCount: 2},
			{Op: Setxattr, Path: "/", Name: "user.x", Data: []byte{0, 255}},
			{Op: Symlink, Path: "/link", Name: "../target"},
			{Op: Mark, Process: 2, Name: "saved"},
			{Op: CallEnd, Process: 2, Call: 1},
		},
		Target:   strings.Repeat("ab", 32),
		Workload: Workload{Main: "sample.star", Seed: 1<<64 - 1, Files: map[string][]byte{"sample.star": []byte("ranks = 1"), "library.star": []byte("x = 1")}},
		Checker:  []byte("#!/bin/sh\n"),
	}
	return t
}

func encodeTrace(t testing.TB, original *Trace) []byte {
	t.Helper()
	content, err := Encode(original)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func TestGoldenVersion1IsReadable(t *testing.T) {
	if _, err := os.Stat(goldenPath); *update && err != nil {
		if err := WriteFile(goldenPath, newSampleTrace()); err != nil {
			t.Fatal(err)
		}
	}
	expected := newSampleTrace()
	expected.IsVersion1 = true
	if decoded, err := ReadFile(goldenPath); err != nil || !hasEqualContent(decoded, expected) {
		t.Errorf("the golden trace differs from the sample: %v", err)
	}
}

func TestFileRoundTrips(t *testing.T) {
	original, path := newSampleTrace(), filepath.Join(t.TempDir(), "sample é.trace")
	if err := WriteFile(path, original); err != nil {
		t.Fatal(err)
	}
	decoded, err := ReadFile(path)
	if err != nil || !hasEqualContent(decoded, original) {
		t.Fatalf("the decoded trace differs: %v", err)
	}
	if !bytes.Equal(encodeTrace(t, decoded), encodeTrace(t, original)) {
		t.Error("equal traces have different encodings")
	}
	if header, err := ReadHeader(path); header != (Header{Target: original.Target, HasChecker: true, ExecutionCount: 1, EventCount: 15, CallCount: 3, IsVersion1: false}) {
		t.Errorf("the header is %+v (%v)", header, err)
	}
	if &decoded.Events[6].Data[0] != &decoded.Calls[1].Data[11] || &decoded.Events[4].Data[0] != &decoded.Calls[2].Data[3996] || &decoded.Events[5].Data[0] != &decoded.Setup[1].Data[0] {
		t.Error("overlapping payloads do not share memory")
	}
	withoutData, err := ReadFileWithoutData(path)
	for payload := range getPayloads(original) {
		*payload = append([]byte(nil), make([]byte, len(*payload))...)
	}
	if err != nil || !reflect.DeepEqual(withoutData, original) {
		t.Errorf("ReadFileWithoutData changed more than the content of payloads: %v", err)
	}
}

func newWriteTrace(payloads [][]byte) *Trace {
	t := &Trace{Servers: []Server{{Name: "s", Model: DefaultModel, SectorSize: PageSize}}, Processes: []string{"s"}, Setup: []Event{{Op: Create, Path: "/a", Call: None, Site: None}}}
	for _, payload := range payloads {
		t.Events = append(t.Events, Event{Op: Write, Path: "/a", Call: None, Site: None, Data: payload})
	}
	return t
}

func TestRandomPayloadsRoundTrip(t *testing.T) {
	// The second stream wraps around the end of the counter.
	random, wrapping := rand.New(rand.NewPCG(1, 0)), make([]byte, 2000)
	pattern.Fill(wrapping, 1<<64-100)
	sources := [][]byte{pattern.Generate("a", 2000), wrapping, make([]byte, 2000), bytes.Repeat([]byte("literal "), 250)}
	for range 500 {
		payloads := make([][]byte, 1+random.IntN(8))
		for index := range payloads {
			for range random.IntN(4) {
				start := random.IntN(1500)
				payloads[index] = append(payloads[index], sources[random.IntN(len(sources))][start:start+random.IntN(500)]...)
			}
		}
		original := newWriteTrace(payloads)
		if decoded, err := Decode(encodeTrace(t, original)); err != nil || !hasEqualContent(decoded, original) {
			t.Fatalf("the decoded trace differs: %v", err)
		}
	}
}

func TestPatternsTakeNoSpace(t *testing.T) {
	original := newWriteTrace(slices.Collect(slices.Chunk(pattern.Generate("large", 4<<20), 47_001)))
	if size := len(encodeTrace(t, original)); size > 1000 {
		t.Errorf("4 MiB of pattern data take %d bytes", size)
	}
}

func TestDamagedFilesAreRejected(t *testing.T) {
	content, path := encodeTrace(t, newSampleTrace()), filepath.Join(t.TempDir(), "damaged.trace")
	for index := range content {
		if _, err := Decode(content[:index]); err == nil || !strings.Contains(err.Error(), "truncated") {
			t.Fatalf("the first %d bytes gave the error %v", index, err)
		}
		flipped := slices.Clone(content)
		flipped[index] ^= 1 << (index % 8)
		if _, err := openContent(flipped); err == nil || index >= len(magic) && !strings.Contains(err.Error(), "corrupt") {
			t.Fatalf("a flipped bit in byte %d gave the error %v", index, err)
		}
	}
	if err := os.WriteFile(path, []byte(`{"format": "crashcut-trace"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFile(path); err == nil || !strings.HasPrefix(err.Error(), path+": not a trace file") {
		t.Errorf("the error is %v, expected the path and the cause", err)
	}
}

func TestDecodeEnforcesPayloadLimit(t *testing.T) {
	content := encodeTrace(t, newWriteTrace([][]byte{pattern.Generate("large", 1<<20)}))
	for _, needsData := range []bool{true, false} {
		if _, err := decodeTrace(content, needsData, 1<<19); err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
			t.Errorf("the error is %v, expected one about the limit", err)
		}
	}
}

func TestEncodeRejectsIndexesOutOfRange(t *testing.T) {
	for expected, corruptTrace := range map[string]func(*Trace){
		"event 0: process index 3": func(t *Trace) { t.Events[0].Process = 3 },
		"event 1: call index 3":    func(t *Trace) { t.Events[1].Call = 3 },
		"setup event 0: site":      func(t *Trace) { t.Setup[0].Site = -2 },
		"call 1: parent index 1":   func(t *Trace) { t.Calls[1].Parent = 1 },
		"call 2: end index 15":     func(t *Trace) { t.Calls[2].End = 15 },
		"event 2: op 99":           func(t *Trace) { t.Events[2].Op = 99 },
	} {
		invalid := newSampleTrace()
		corruptTrace(invalid)
		if _, err := Encode(invalid); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

// FuzzDecode mutates the uncompressed sections and seals them again, so that inputs pass the checksum.
func FuzzDecode(f *testing.F) {
	sample := newSampleTrace()
	var records writer
	splitter := newPayloadSplitter(getHeader(sample))
	if err := encodeRecords(&records, sample, splitter); err != nil {
		f.Fatal(err)
	}
	f.Add(records.data, slices.Concat(splitter.literals.pieces...))
	f.Fuzz(func(t *testing.T, records, literals []byte) {
		const payloadLimit = 1 << 20
		_, _ = section{len(literals), records}.decompressFrame(payloadLimit)
		c := container{header: getHeader(sample), executions: []storedExecution{{records: compressSection(records)}}}
		c.literals.section = compressSection(literals)
		pieces, err := c.encodeFile(nil)
		if err != nil {
			t.Fatal(err)
		}
		content := slices.Concat(pieces...)
		withoutData, withoutDataErr := decodeTrace(content, false, payloadLimit)
		decoded, err := decodeTrace(content, true, payloadLimit)
		if err != nil {
			return
		}
		if withoutDataErr != nil || len(withoutData.Events) != len(decoded.Events) {
			t.Fatalf("decoding without data failed: %v", withoutDataErr)
		}
		if again, err := Decode(encodeTrace(t, decoded)); err != nil || !hasEqualContent(again, decoded) {
			t.Fatalf("an accepted trace does not round-trip: %v", err)
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	original := newWriteTrace(slices.Collect(slices.Chunk(pattern.Generate("large", 256<<20), 47_008)))
	content := encodeTrace(b, original)
	b.Run("Encode", func(b *testing.B) {
		for b.Loop() {
			encodeTrace(b, original)
		}
		b.ReportMetric(float64(len(content)), "file-bytes")
	})
	b.Run("Decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := Decode(content); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// hasEqualContent compares every field that a file stores.
func hasEqualContent(a, b *Trace) bool {
	first, second := *a, *b
	return reflect.DeepEqual(first, second)
}
