package worker

import (
	"bytes"
	"os"
	"testing"
)

func TestMemoryReserveYieldsToUnitsAndRefills(t *testing.T) {
	const size = 2 * reserveHeadroomBytes
	r, err := newMemoryReserve(size)
	if err != nil {
		t.Fatal(err)
	}
	for index, step := range []struct{ addedUnitCount, usedBytes, expectedBytes int }{
		{0, 0, size}, {1, 0, size / 2}, {0, 32 << 20, size/2 - 32<<20}, {1, 2 * size, 0}, {-1, 2 * size, 0}, {-1, 0, size},
	} {
		if step.addedUnitCount != 0 {
			r.addUnits(step.addedUnitCount)
		}
		r.getFreeBytes = func() int { return 4*size - step.usedBytes - r.residentBytes }
		for hasGrown := true; hasGrown; {
			hasGrown, _ = r.adjustSize()
		}
		if touchedBytes := bytes.Count(r.mapping, []byte{1}) * os.Getpagesize(); touchedBytes != step.expectedBytes {
			t.Fatalf("step %d: %d bytes are resident, expected %d", index, touchedBytes, step.expectedBytes)
		}
	}
}
