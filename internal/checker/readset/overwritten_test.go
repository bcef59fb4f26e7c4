//go:build amd64

package readset

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestBytesThatTheCheckerHasOverwrittenAreNoDependency(t *testing.T) {
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: repeatSectors('o', 3)}}
	events := []trace.Event{{Op: trace.Write, Path: "/f", Data: repeatSectors('n', 3)}}
	const overwrite = "dd if=/dev/zero of=f conv=notrunc status=none bs=4096 "
	const python = "/usr/bin/python3 -S -c 'import os; f = os.open(\"f\", os.O_RDWR"
	for command, sectorCount := range map[string]int{
		overwrite + "count=2; cat f":                                                                        1,
		"truncate -s 4096 f; truncate -s 12288 f; cat f":                                                    1,
		"exec " + python + "); os.pwrite(f, bytes(8192), 0); print(os.read(f, 12288))'":                     1,
		"exec " + python + "); os.write(f, bytes(8191)); print(os.pread(f, 12288, 0))'":                     2,
		"exec " + python + "); print(os.pread(f, 1, 0)); os.write(f, bytes(12288)); os.pread(f, 12288, 0)'": 1,
		"exec " + python + "|os.O_APPEND); os.pwrite(f, bytes(8192), 0); print(os.pread(f, 12288, 0))'":     3,
	} {
		g := buildGraph(t, "unordered", formatDigestChecker(command), setup, events)
		search := runSearch(t, g, 0)
		// Each combination of the sectors that remain is a class, and so is the crash before the write.
		if compareWithEveryImage(t, g, search); len(search.Runs) != 1<<sectorCount+1 {
			t.Errorf("%s: %d runs, expected %d", command, len(search.Runs), 1<<sectorCount+1)
		}
	}
}
