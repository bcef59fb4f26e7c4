package observer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/image"
)

// The order of a real listing depends on the file system and on the images that it held before. It would decide
// the order of the checker's reads, and so the course of the search. The observer therefore sorts listings.

// listingKey identifies an open directory. directory is nil outside the image.
type listingKey struct {
	owner      *process
	descriptor int32
	directory  *input
}

// listDirectory handles getdents64.
func (c *call) listDirectory() {
	key := listingKey{c.owner, int32(c.getArgument(0)), c.findDescriptorInput(0)}
	directoryPath, _ := os.Readlink(ptrace.GetDescriptorPath(c.taskID, key.descriptor)) // The call fails for an invalid descriptor.
	if key.directory == nil && !c.isScratchPath(directoryPath) && !isTemporaryPath(directoryPath) {
		return
	}
	c.addAccess(key.directory, image.Access{Kind: image.ListingAccess})
	if c.getPosition() == 0 {
		c.listings[key] = c.readSortedRecords(ptrace.GetDescriptorPath(c.taskID, key.descriptor), c.listUserRecords(directoryPath))
	}
	if c.listings[key] != nil {
		c.handleReturn = func(registers *unix.PtraceRegs) error { return c.returnRecords(key, registers) }
	}
}

// readSortedRecords returns records and the directory records at directoryPath by name, with the visible inode numbers, or nil on an error.
func (i *inputs) readSortedRecords(directoryPath string, records [][]byte) [][]byte {
	const lengthOffset, nameOffset = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Name)
	descriptor, err := unix.Open(directoryPath, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil {
		return nil
	}
	for length := 1; length > 0; {
		buffer := make([]byte, 1<<14)
		if length, err = unix.Getdents(descriptor, buffer); err != nil {
			return nil
		}
		for buffer = buffer[:length]; len(buffer) > 0; {
			if entry := i.byInode[inodeKey{status.Dev, binary.NativeEndian.Uint64(buffer)}]; entry != nil && !entry.isOutput {
				binary.NativeEndian.PutUint64(buffer, entry.inodeNumber)
			}
			recordLength := binary.NativeEndian.Uint16(buffer[lengthOffset:])
			records, buffer = append(records, buffer[:recordLength]), buffer[recordLength:]
		}
	}
	slices.SortFunc(records, func(a, b []byte) int { return bytes.Compare(a[nameOffset:], b[nameOffset:]) })
	return records
}

// returnRecords replaces the result of a getdents64 that has succeeded with the next sorted records.
func (c *call) returnRecords(key listingKey, registers *unix.PtraceRegs) error {
	if int64(registers.Rax) < 0 {
		return nil
	}
	var data []byte
	records := c.listings[key]
	for ; len(records) > 0 && len(data)+len(records[0]) <= int(uint32(c.getArgument(2))); records = records[1:] {
		data = append(data, records[0]...)
	}
	c.listings[key], registers.Rax = records, uint64(len(data))
	return errors.Join(ptrace.WriteMemory(c.taskID, c.getArgument(1), data), unix.PtraceSetRegs(c.taskID, registers))
}
