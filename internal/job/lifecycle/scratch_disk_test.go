package lifecycle

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
)

func TestScratchDiskReadsEqualThoseOfItsDirectory(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	cached, random := &scratchDisk{Disk: directory}, rand.New(rand.NewPCG(1, 0))
	for step := range 3000 {
		path, offset, length := []string{"/a", "/a", "/b"}[random.IntN(3)], random.Int64N(2*readAheadLength), random.IntN(5000)
		readRange := func(source disk.Disk) string {
			buffer := make([]byte, length)
			count, err := source.ReadAt(path, buffer, offset)
			return fmt.Sprint(err) + string(buffer[:count])
		}
		readRange(cached)
		_ = []func() error{ // A failed change is a case too.
			func() error { return cached.Create(path) },
			func() error { return cached.Unlink(path) },
			func() error { return cached.Rename("/b", "/a") },
			func() error { return cached.Truncate(path, random.Int64N(3*readAheadLength)) },
			func() error { return cached.Trim(path, offset+1) },
			func() error { return cached.WriteAt(path, bytes.Repeat([]byte{byte(step)}, length), offset) },
			func() error { offset += random.Int64N(readAheadLength); return nil },
		}[random.IntN(7)]()
		if readRange(cached) != readRange(directory) {
			t.Fatalf("step %d: the %d bytes at offset %d of %s differ", step, length, offset, path)
		}
	}
}
