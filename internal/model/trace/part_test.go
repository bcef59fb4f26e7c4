package trace

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func TestPartOmitsTheDataOfItsSourceAndDecodesWithIt(t *testing.T) {
	data := make([]byte, 2*minimumMappedLength)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	shared, added := data[:len(data)-5000], data[len(data)-5000:]
	history := newTestHistory()
	history.Calls[2].Data = shared
	sourcePath := filepath.Join(t.TempDir(), "source.trace")
	if err := WriteFile(sourcePath, BuildHistoryTrace(history, testDisk)); err != nil {
		t.Fatal(err)
	}
	literals, err := ReadLiterals(sourcePath)
	if err != nil {
		t.Fatal(err)
	}
	var executions []*Trace
	// The last payload begins at the end of the source's section, and continues with new bytes.
	for _, payload := range [][]byte{shared, shared[7:90000], slices.Concat(shared[len(shared)-70000:], added), []byte("short")} {
		history.Calls[2].Data = payload
		executions = append(executions, BuildHistoryTrace(history, testDisk))
	}
	part, err := EncodePart(executions, literals)
	if err != nil || len(part) > len(shared)/10 {
		t.Fatalf("the part has %d bytes (%v), expected far fewer than the %d of its source", len(part), err, len(shared))
	}
	decoded, err := DecodePart(part, literals)
	if err != nil {
		t.Fatal(err)
	}
	actual, actualErr := EncodeExecutions(decoded)
	expected, expectedErr := EncodeExecutions(executions)
	if actualErr != nil || expectedErr != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the decoded executions differ from the encoded ones (%v, %v)", actualErr, expectedErr)
	}
}
