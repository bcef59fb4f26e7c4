//go:build amd64 || arm64

package capture

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
)

// currentPosition is the offset of a transfer at the file position.
const currentPosition = -1

// dataSource writes the first length bytes of the data of a call to destination, which keeps its own errors.
type dataSource func(destination io.Writer, length int64)

func (s dataSource) readData(length int64) []byte {
	var data bytes.Buffer
	s(&data, length)
	return data.Bytes()
}

func (c *call) readBuffers(length int64) []byte { return dataSource(c.copyBuffers).readData(length) }

// copyBuffers is the dataSource of the buffer or the I/O vector in the second argument.
func (c *call) copyBuffers(destination io.Writer, length int64) {
	if !strings.Contains(c.name, "v") {
		c.copyMemory(destination, c.getArgument(1), uint64(length))
		return
	}
	for index := uint64(0); index < min(c.getArgument(2), maxVectorLength) && length > 0; index++ {
		address := c.getArgument(1) + index*unix.SizeofIovec
		partLength := min(c.readWord(address+8), uint64(length))
		c.copyMemory(destination, c.readWord(address), partLength)
		length -= int64(partLength)
	}
}

func (c *call) copyMemory(destination io.Writer, address, length uint64) {
	for offset := uint64(0); offset < length; offset += bufferSize {
		chunk := c.buffer[:min(length-offset, bufferSize)]
		filled, err := ptrace.FillBuffer(c.task.id, address+offset, chunk)
		c.checkAccess(err)
		clear(chunk[len(filled):])
		_, _ = destination.Write(chunk)
	}
}

// maxVectorLength is UIO_MAXIOV.
const maxVectorLength = 1024

func decodeRead(c *call) {
	if decodeDescriptorRead(c); !c.RecordsInput && len(c.inheritedStreams) == 0 {
		return
	}
	if key := readStatus(ptrace.GetDescriptorPath(c.task.id, int32(c.getArgument(0)))).getKey(); c.RecordsInput && key == c.input {
		c.handleResult = func(length int64) { c.summary.Input = append(c.summary.Input, c.readBuffers(length)...) }
	} else if descriptor, isStream := c.inheritedStreams[key]; isStream {
		c.handleResult = func(length int64) {
			if length > 0 {
				c.summary.JournalError = fmt.Sprintf("it reads from the pipe or socket that it inherits as descriptor %d", descriptor)
			}
		}
	}
}

func decodeWrite(offsetIndex, flagsIndex int) func(*call) {
	return func(c *call) {
		offset := int64(currentPosition)
		if offsetIndex != noArgument {
			offset = int64(c.getArgument(offsetIndex))
		}
		c.declareWrite(c.getArgument(0), offset, c.getArgument(flagsIndex), c.copyBuffers)
	}
}

// declareWrite handles any call that writes to descriptor. flags are those of pwritev2.
func (c *call) declareWrite(descriptor uint64, offset int64, flags uint64, source dataSource) {
	target := c.findDescriptor(descriptor)
	if !target.isTraced() {
		c.declareOutput(target, source.readData)
		return
	}
	if target.getType() == unix.S_IFIFO {
		return // Its creation is refused, and the write may wait for a step.
	}
	position, statusFlags, err := ptrace.ReadDescription(c.task.id, int32(descriptor))
	if err != nil {
		return // Another thread has closed the descriptor.
	}
	// On Linux, O_APPEND overrides the offset of pwrite too.
	if statusFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0 || flags&unix.RWF_APPEND != 0 {
		offset = target.Size
	} else if offset == currentPosition {
		offset = position
	}
	lastOp := trace.Write
	if statusFlags&unix.O_SYNC == unix.O_SYNC || flags&unix.RWF_SYNC != 0 {
		lastOp = trace.Fsync
	} else if statusFlags&unix.O_DSYNC != 0 || flags&unix.RWF_DSYNC != 0 {
		lastOp = trace.Fdatasync
	}
	c.declareStep(lastOp, target, func(length int64) {
		if length == 0 {
			return
		}
		source(c.dataWriter, length)
		c.addFileEvent(target, trace.Event{Op: trace.Write, Offset: offset, Length: length})
		if lastOp.IsSync() {
			c.addFileEvent(target, trace.Event{Op: lastOp, Offset: offset, Length: length})
		}
	})
}

// readOffset returns the offset that an argument points to, or currentPosition for a null pointer.
func (c *call) readOffset(index int) int64 {
	if c.getArgument(index) == 0 {
		return currentPosition
	}
	return int64(c.readWord(c.getArgument(index)))
}

// decodeCopy returns the decoder of a call that copies between two descriptors. Its parameters are argument indexes.
func decodeCopy(sourceIndex, sourceOffsetIndex, destinationIndex, destinationOffsetIndex int) func(*call) {
	return func(c *call) {
		descriptor, offset := int32(c.getArgument(sourceIndex)), c.readOffset(sourceOffsetIndex)
		sourcePath := ptrace.GetDescriptorPath(c.task.id, descriptor)
		if offset == currentPosition {
			offset, _, _ = ptrace.ReadDescription(c.task.id, descriptor) // The task's call fails likewise.
		}
		writeSource := func(destination io.Writer, length int64) error {
			source, err := os.Open(sourcePath)
			if err == nil {
				defer source.Close()
				_, err = io.CopyN(destination, io.NewSectionReader(source, offset, length), length)
			}
			return err
		}
		copyData := func(destination io.Writer, length int64) {
			if err := writeSource(destination, length); err != nil {
				c.rejectCall("read the copied data: %v", err)
			}
		}
		c.declareRead(argument{sourceIndex, noArgument, false})
		c.declareWrite(c.getArgument(destinationIndex), c.readOffset(destinationOffsetIndex), 0, copyData)
		source := readStatus(sourcePath)
		_, isRecordedInput := c.inheritedStreams[source.getKey()]
		isRecordedInput = isRecordedInput || c.RecordsInput && source.getKey() == c.input
		if source.getType() == unix.S_IFREG || c.handleResult == nil && !isRecordedInput {
			return
		}
		// A program that has moved data from its origin into a pipe of its own would lose it on an error.
		if source.getType() == unix.S_IFIFO && !isRecordedInput && c.canWritePipe(source.getKey()) {
			if data, err := peekPipe(sourcePath); !errors.Is(err, unix.EAGAIN) {
				writeSource = func(destination io.Writer, length int64) error {
					_, copyErr := io.CopyN(destination, bytes.NewReader(data), length)
					return cmp.Or(err, copyErr)
				}
				if c.name == "splice" { // Another task can append to the pipe before the call executes.
					c.spliceLength = min(c.getArgument(spliceLengthIndex), uint64(len(data)))
				}
				return
			}
		}
		// The data of a stream cannot be read twice. EINVAL makes the program fall back to read and write.
		c.step, c.handleResult = Step{}, nil
		c.denyCall(unix.EINVAL)
	}
}

// spliceLengthIndex is the index of the length argument of splice.
const spliceLengthIndex = 4

// setSpliceLength gives the task of c the registers, with length as that argument.
func (c *call) setSpliceLength(registers unix.PtraceRegs, length uint64) {
	*ptrace.GetArgumentRegister(&registers, spliceLengthIndex) = length
	c.checkAccess(unix.PtraceSetRegs(c.task.id, &registers))
}

// declareFileEvent makes c a step that records event, if target is traced.
func (c *call) declareFileEvent(target operand, event trace.Event) {
	if target.isTraced() {
		c.declareStep(event.Op, target, func(int64) { c.addFileEvent(target, event) })
	}
}

func decodeTruncate(a argument) func(*call) {
	return func(c *call) {
		target := c.findOperand(a)
		c.prepareInodeChange(target)
		c.rejectOuterLink(target)
		c.declareFileEvent(target, trace.Event{Op: trace.Truncate, Offset: int64(c.getArgument(1))})
	}
}

// decodeFallocate handles fallocate, whose only visible effect is on the size.
func decodeFallocate(c *call) {
	target, end := c.findOperand(firstDescriptor), int64(c.getArgument(2)+c.getArgument(3))
	switch mode := uint32(c.getArgument(1)); {
	case mode&unix.FALLOC_FL_PUNCH_HOLE != 0:
		c.rejectChange("FALLOC_FL_PUNCH_HOLE", target)
	case mode&^unix.FALLOC_FL_KEEP_SIZE != 0:
		c.rejectChange(fmt.Sprintf("the mode %#x", mode), target)
	case mode == 0 && end > target.Size:
		c.declareFileEvent(target, trace.Event{Op: trace.Truncate, Offset: end})
	case mode == 0 && target.isTraced():
		c.declareStep(trace.Truncate, target, nil)
	}
}

func decodeSetxattr(a argument) func(*call) {
	return func(c *call) {
		target, name := c.findOperand(a), c.readString(1)
		if c.prepareInodeChange(target); IsUserAttribute(name) {
			data := c.readMemory(c.getArgument(2), int(min(c.getArgument(3), disk.MaxAttributeLength)))
			c.declareFileEvent(target, trace.Event{Op: trace.Setxattr, Name: name, Data: data})
		} else if !IsPermissionAttribute(name) {
			c.rejectChange("the attribute "+name, target)
		}
	}
}

// decodeUnmodelledAttribute returns the decoder of a call that removes an attribute, or sets it through a structure.
func decodeUnmodelledAttribute(a argument, nameIndex int) func(*call) {
	return func(c *call) {
		target := c.findOperand(a)
		c.prepareInodeChange(target)
		if name := c.readString(nameIndex); !IsPermissionAttribute(name) {
			c.rejectChange("this change of the attribute "+name, target)
		}
	}
}

// decodeIoctl makes a traced directory lack reflinks, as ext4 does. A program such as cp then copies the data.
func decodeIoctl(c *call) {
	if request := uint32(c.getArgument(1)); (request == unix.FICLONE || request == unix.FICLONERANGE) && c.findOperand(firstDescriptor).isTraced() {
		c.denyCall(unix.EOPNOTSUPP)
	}
}

func decodeAsynchronousIO(c *call) {
	c.handleResult = func(int64) { c.rejectCall("asynchronous I/O is not modelled; configure the program to use write") }
}

func decodeClose(descriptorIndex int) func(*call) {
	return func(c *call) {
		if target := c.findDescriptor(c.getArgument(descriptorIndex)); target.isTraced() {
			c.addRecord(CloseRecord, target.getKey(), trace.Event{})
		}
	}
}
