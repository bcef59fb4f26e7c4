package recorder

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"syscall"

	"lakemoor.example/crashcut/internal/base/heap"
)

// A frame starts with the length of its message and the processor of its sender, as two uint32.
const frameHeaderLength = 8

// socketBufferSize lets most steps take one system call at each end.
const socketBufferSize = 32 << 10

// stepSocket is one end of the connection between the recorder and a server process. Its descriptor is blocking,
// because the runtime's poller would double the system calls.
type stepSocket struct {
	file   *os.File
	reader *bufio.Reader
	writer *bufio.Writer
	header [frameHeaderLength]byte
}

func newStepSocket(descriptor int) *stepSocket {
	file := os.NewFile(uintptr(descriptor), "socket")
	return &stepSocket{file: file, reader: bufio.NewReaderSize(file, socketBufferSize), writer: bufio.NewWriterSize(file, socketBufferSize)}
}

// newSocketPair returns both ends of a new connection.
func newSocketPair() (parent *stepSocket, child *os.File, err error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	return newStepSocket(descriptors[0]), os.NewFile(uintptr(descriptors[1]), "child"), nil
}

func (s *stepSocket) sendFrame(message []byte, processor int) error {
	binary.LittleEndian.PutUint32(s.header[:], uint32(len(message)))
	binary.LittleEndian.PutUint32(s.header[4:], uint32(processor))
	_, _ = s.writer.Write(s.header[:]) // Flush returns the first error.
	_, _ = s.writer.Write(message)
	return s.writer.Flush()
}

// receiveFrame returns io.EOF if the peer has closed the connection between two frames.
func (s *stepSocket) receiveFrame() (message []byte, processor int, err error) {
	if _, err := io.ReadFull(s.reader, s.header[:]); err != nil {
		return nil, 0, err
	}
	message = heap.AllocateUninitialized(int(binary.LittleEndian.Uint32(s.header[:])))
	if _, err = io.ReadFull(s.reader, message); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return message, int(int32(binary.LittleEndian.Uint32(s.header[4:]))), err
}
