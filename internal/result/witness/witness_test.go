package witness

import (
	"bytes"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/result/report"
)

var sampleTrace = []byte("opaque trace bytes\n\x00\xff\n")

func newSampleWitness() Witness {
	return Witness{
		Name: "données d'été",
		Spec: job.Spec{Trace: digest.HashBytes(sampleTrace), Target: digest.HashBytes([]byte("target")), Options: job.Options{Contract: "strict"}},
		Finding: report.Finding{
			ID: "0123456789ab", Layer: "application", Title: "rename persists before write",
			FailedStates:   report.NewCount(new(big.Int).Lsh(big.NewInt(1), 100)),
			Files:          []string{"/run/part\n0"},
			CrashedServers: []string{"storage4"},
			Orderings: []report.Ordering{{
				Kind:   report.Order,
				First:  report.Operation{Call: "write", Source: "restart.star:9", Event: 4},
				Second: report.Operation{Call: "rename", Source: "restart.star:11", Event: 9},
			}},
			Crash: &report.Crash{Cut: []int32{3, 0, 7}, Lost: []report.LostRange{{Event: 4, First: 1, Count: 2}}},
		},
	}
}

func encodeSample(t testing.TB) []byte {
	var encoded bytes.Buffer
	if err := Encode(&encoded, newSampleWitness(), bytes.NewReader(sampleTrace)); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func decodeBytes(data []byte) (Witness, error) {
	return Decode(bytes.NewReader(data), int64(len(data)), io.Discard)
}

func requireSample(t *testing.T, path string) {
	t.Helper()
	tracePath := filepath.Join(t.TempDir(), "extracted.trace")
	actual, err := ReadFile(path, tracePath)
	if err != nil {
		t.Fatal(err)
	}
	if expected := newSampleWitness(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("ReadFile = %+v, expected %+v", actual, expected)
	}
	if extracted, err := os.ReadFile(tracePath); err != nil || !bytes.Equal(extracted, sampleTrace) {
		t.Errorf("extracted trace = %q, %v, expected %q", extracted, err, sampleTrace)
	}
}

func TestFileRoundTrip(t *testing.T) {
	directory := t.TempDir()
	tracePath, path := filepath.Join(directory, "a.trace"), filepath.Join(directory, GetFileName("../a", "id"))
	if filepath.Dir(path) != directory {
		t.Fatalf("path %s is outside the directory", path)
	}
	if err := os.WriteFile(tracePath, sampleTrace, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(path, newSampleWitness(), tracePath); err != nil {
		t.Fatal(err)
	}
	requireSample(t, path)
}

// The golden file is never regenerated: every later build must read it.
func TestVersion1StaysReadable(t *testing.T) { requireSample(t, "testdata/version1.witness") }

func TestEveryTruncationAndCorruptionIsRejected(t *testing.T) {
	encoded := encodeSample(t)
	for index := range encoded {
		if _, err := decodeBytes(encoded[:index]); err == nil {
			t.Errorf("the prefix of %d bytes was accepted", index)
		}
		corrupt := bytes.Clone(encoded)
		corrupt[index] ^= 1
		if _, err := decodeBytes(corrupt); err == nil {
			t.Errorf("a flipped bit in byte %d was accepted", index)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	encoded := encodeSample(t)
	for expected, data := range map[string][]byte{
		"not a witness file":    []byte("def run(io, rank):\n"),
		`version "2" is not`:    bytes.Replace(encoded, []byte("witness 1"), []byte("witness 2"), 1),
		"truncated or corrupt":  encoded[:len(encoded)-1],
		"crash is missing":      appendChecksum([]byte(magic + "1\n{}\n")),
		"embedded trace has ha": appendChecksum(encoded[:len(encoded)-int(checksumSize)-1]),
	} {
		if _, err := decodeBytes(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestEncodeRejectsAnotherTrace(t *testing.T) {
	if err := Encode(io.Discard, newSampleWitness(), strings.NewReader("other")); err == nil {
		t.Error("a trace with another hash was embedded")
	}
}

func appendChecksum(body []byte) []byte {
	checksum := digest.HashBytes(body)
	return append(bytes.Clone(body), checksum[:]...)
}

// FuzzDecode adds a valid checksum, so that mutations reach the parser.
func FuzzDecode(f *testing.F) {
	encoded := encodeSample(f)
	f.Add(encoded[:len(encoded)-int(checksumSize)])
	f.Add([]byte(magic + "1\n{}\n"))
	f.Fuzz(func(t *testing.T, body []byte) {
		data := appendChecksum(body)
		var traceFile, reencoded bytes.Buffer
		witness, err := Decode(bytes.NewReader(data), int64(len(data)), &traceFile)
		if err != nil {
			return
		}
		if err := Encode(&reencoded, witness, &traceFile); err != nil {
			t.Fatalf("an accepted witness cannot be encoded: %v", err)
		}
		if _, err := decodeBytes(reencoded.Bytes()); err != nil {
			t.Fatalf("a re-encoded witness is rejected: %v", err)
		}
	})
}
