package main

import (
	"bytes"
	"fmt"
	"log"
	"time"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs"
)

const (
	generatedLength = 256 << 20
	passCount       = 8
)

type diskList []disk.Disk

func (d diskList) GetDisk(server int) disk.Disk { return d[server] }

// printUnitCosts times the operations that no exploration can avoid, without any engine. The files of
// the trace at path must keep their names and their first content, and should exceed the processor's cache.
func printUnitCosts(path string) {
	start := getProcessTime()
	pattern.GetStream(0, generatedLength)
	fmt.Printf("generate %.2f s per GiB, ", (getProcessTime()-start).Seconds()*(1<<30/generatedLength))

	graph, err := persistence.ReadGraph(path)
	exitOnError(err)
	everything := graph.NewSet()
	for node := range persistence.Node(graph.GetNodeCount()) {
		everything.Add(node)
	}
	disks := diskList(image.NewBuilder(graph).Build(everything).GetDisks())
	fmt.Printf("stored sector %v, absent sector %v\n", timeSectorReads(graph.Trace, disks, 0), timeSectorReads(graph.Trace, disks, 1<<32))
}

// timeSectorReads returns the time to read and compare one written sector through a new client and
// server. A shift moves the reads beyond the end of each file.
func timeSectorReads(t *trace.Trace, disks diskList, shift int64) time.Duration {
	page, zeros, count := make([]byte, trace.PageSize), make([]byte, trace.PageSize), 0
	start := getProcessTime()
	for range passCount {
		for _, call := range t.Calls {
			if call.Name != "write" {
				continue
			}
			file, err := stripefs.NewLocalClient(disks).LookupPath(call.Path)
			exitOnError(err)
			for offset := 0; offset+len(page) <= len(call.Data); offset, count = offset+len(page), count+1 {
				exitOnError(stripefs.NewLocalClient(disks).ReadSparse(file, page, shift+call.Offset+int64(offset)))
				expected := zeros
				if shift == 0 {
					expected = call.Data[offset:][:len(page)]
				}
				if !bytes.Equal(page, expected) {
					log.Fatalf("%s does not hold the write at offset %d", call.Path, call.Offset)
				}
			}
		}
	}
	return (getProcessTime() - start) / time.Duration(max(1, count))
}
