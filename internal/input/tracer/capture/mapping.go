//go:build amd64 || arm64

package capture

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
)

// A store to a shared mapping makes no system call. Before each step, the tracer therefore records the pages that have
// changed as writes.

// mappedFile is a traced file that a process can change through a mapping.
type mappedFile struct {
	file *os.File
	// template is the record of a write, without its range.
	template Record
	// start and end are multiples of the page size, and enclose all writable mappings.
	start, end int64
	// hashes holds the recorded content of the pages by their offsets. A page of zeros has the hash 0.
	hashes map[int64]uint64
}

// unknownHash makes the next comparison record a page.
const unknownHash = 1

func decodeMmap(c *call) {
	flags := c.getArgument(3)
	if flags&unix.MAP_ANONYMOUS != 0 {
		return
	}
	if c.getArgument(2)&unix.PROT_WRITE == 0 || flags&unix.MAP_SHARED == 0 {
		c.declareRead(argument{4, noArgument, false}) // Its hold delays the loads from the mapping.
	}
	if flags&unix.MAP_SHARED == 0 {
		return
	}
	part := mappedRange{target: c.findDescriptor(c.getArgument(4)), offset: int64(c.getArgument(5)), length: int64(c.getArgument(1))}
	c.hasSharedMapping = c.hasSharedMapping || part.target.isTraced()
	if part.target.isTraced() && c.getArgument(2)&unix.PROT_WRITE != 0 {
		c.handleResult = func(int64) { c.watchRange(part, ptrace.GetDescriptorPath(c.task.id, int32(c.getArgument(4)))) }
	}
}

func decodeMprotect(c *call) {
	if c.hasSharedMapping && c.getArgument(2)&unix.PROT_WRITE != 0 {
		c.handleResult = func(int64) {
			for _, part := range c.listMappedRanges() {
				c.watchRange(part, part.target.absolutePath)
			}
		}
	}
}

// decodeRemap handles mremap and remap_file_pages, which can map any other part of a file.
func decodeRemap(c *call) {
	if len(c.mappedFiles) == 0 {
		return
	}
	for _, part := range c.listMappedRanges() {
		if c.findMappedFile(part.target.getKey()) != nil {
			c.watchRange(mappedRange{target: part.target, length: trace.MaxFileSize}, "")
		}
	}
}

func (t *tracer) findMappedFile(key FileKey) *mappedFile {
	for _, m := range t.mappedFiles {
		if m.template.File == key {
			return m
		}
	}
	return nil
}

// watchRange makes recordStores compare part. It opens a file that is not in c.mappedFiles at filePath.
func (c *call) watchRange(part mappedRange, filePath string) {
	m := c.findMappedFile(part.target.getKey())
	if m == nil {
		file, err := os.Open(filePath)
		if err != nil {
			c.rejectCall("read the mapped file: %v", err)
			return
		}
		template := c.newRecord(EventRecord, part.target.getKey(), trace.Event{Op: trace.Write, Process: part.target.Server})
		m = &mappedFile{file: file, template: template, start: part.offset, end: part.offset, hashes: map[int64]uint64{}}
		c.mappedFiles, c.summary.HasWritableMapping = append(c.mappedFiles, m), true
	}
	pageMask := int64(os.Getpagesize() - 1)
	start, end := min(m.start, part.offset), max(m.end, (part.offset+part.length+pageMask)&^pageMask)
	c.updateHashes(m, start, m.start, func(int64, []byte) {})
	c.updateHashes(m, m.end, end, func(int64, []byte) {})
	m.start, m.end = start, end
}

// updateHashes calls visitChange for each page of m from start to end that differs from m.hashes.
func (t *tracer) updateHashes(m *mappedFile, start, end int64, visitChange func(offset int64, page []byte)) {
	for offset, err := start, error(nil); offset < end && err == nil; {
		var length int
		if length, err = m.file.ReadAt(t.buffer[:min(end-offset, bufferSize)], offset); err != nil && !errors.Is(err, io.EOF) {
			t.setError("read a mapped file: %v", err)
		}
		for page := range slices.Chunk(t.buffer[:length], trace.PageSize) {
			var hash uint64
			if data := image.TrimZeros(page); len(data) > 0 {
				hash = xxh3.Hash(data)
			}
			if m.hashes[offset] != hash {
				m.hashes[offset] = hash
				visitChange(offset, page)
			}
			offset += trace.PageSize
		}
	}
}

// invalidatePages applies the event of a system call to the hashes of the file with key, if that is mapped.
func (t *tracer) invalidatePages(key FileKey, event trace.Event) {
	m := t.findMappedFile(key)
	if m == nil || event.Op != trace.Write && event.Op != trace.Truncate {
		return
	}
	if event.Op == trace.Truncate {
		maps.DeleteFunc(m.hashes, func(offset int64, _ uint64) bool { return offset >= event.Offset })
	}
	for offset := event.Offset &^ (trace.PageSize - 1); offset < event.Offset+event.Length; offset += trace.PageSize {
		m.hashes[offset] = unknownHash
	}
}

// recordStores writes a record for each run of changed pages, and forgets the files that no process maps any more.
// No step may be active.
func (t *tracer) recordStores() {
	if len(t.mappedFiles) == 0 {
		return
	}
	isMapped := t.listMappedInodes()
	t.mappedFiles = slices.DeleteFunc(t.mappedFiles, func(m *mappedFile) bool {
		var records []Record
		t.updateHashes(m, m.start, m.end, func(offset int64, page []byte) {
			if last := len(records) - 1; last < 0 || records[last].Event.Offset+records[last].Event.Length != offset {
				records = append(records, m.template)
				records[last+1].Event.Offset = offset
			}
			records[len(records)-1].Event.Length += int64(len(page))
			_, _ = t.dataWriter.Write(page) // Flush returns the first error.
		})
		for _, record := range records {
			t.writeRecord(record)
		}
		return !isMapped[m.template.File.Inode] && m.file.Close() == nil
	})
}

// listMappedInodes returns the inode numbers in the mappings of all processes.
func (t *tracer) listMappedInodes() map[uint64]bool {
	isMapped, isListed := map[uint64]bool{}, map[*process]bool{}
	for id, current := range t.tasks {
		if isListed[current.process] {
			continue
		}
		mappings, _ := readMappings(id) // The task may have ended.
		for _, mapping := range mappings {
			isMapped[mapping.Inode], isListed[current.process] = true, true
		}
	}
	return isMapped
}

func readMappings(taskID int) ([]*procfs.ProcMap, error) {
	information, err := procfs.NewProc(taskID)
	if err != nil {
		return nil, err
	}
	return information.ProcMaps()
}

// mappedRange is a part of a shared mapping of a traced file.
type mappedRange struct {
	target         operand
	offset, length int64
	// isFileWritable is whether the mapped descriptor was open for writing.
	isFileWritable bool
}

func (c *call) listMappings() []*procfs.ProcMap {
	mappings, err := readMappings(c.task.id)
	c.checkAccess(err)
	return mappings
}

// listMappedRanges returns the ranges within the address and the length in the first two arguments.
func (c *call) listMappedRanges() (ranges []mappedRange) {
	if !c.hasSharedMapping {
		return nil
	}
	const pageMask = trace.PageSize - 1
	for _, mapping := range c.listMappings() {
		start := max(mapping.StartAddr, uintptr(c.getArgument(0)))
		end := min(mapping.EndAddr, uintptr(c.getArgument(0)+c.getArgument(1)+pageMask)&^pageMask)
		if start >= end || !mapping.Perms.Shared {
			continue
		}
		linkPath := fmt.Sprintf("%s/map_files/%x-%x", ptrace.GetTaskDirectory(c.task.id), mapping.StartAddr, mapping.EndAddr)
		filePath, _ := os.Readlink(linkPath) // Another thread may have removed the mapping.
		filePath = strings.TrimSuffix(filePath, deletedSuffix)
		target := operand{c.LocatePath(filePath), fileStatus{Ino: mapping.Inode}, filePath}
		if target.isTraced() {
			target.Dev = readStatus(c.Roots[target.Server]).Dev // On btrfs, that of the mapping differs.
			offset, isFileWritable := mapping.Offset+int64(start-mapping.StartAddr), readLinkStatus(linkPath).Mode&0o200 != 0
			ranges = append(ranges, mappedRange{target, offset, int64(end - start), isFileWritable})
		}
	}
	return ranges
}
