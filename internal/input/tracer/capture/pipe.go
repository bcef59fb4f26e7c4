//go:build amd64 || arm64

package capture

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// canWritePipe reports whether the task of c has a descriptor for writing to pipe.
func (c *call) canWritePipe(pipe FileKey) bool {
	entries, _ := os.ReadDir(ptrace.GetTaskDirectory(c.task.id) + "/fd") // A killed task has no descriptors.
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // The kernel has formatted it.
		if readStatus(ptrace.GetDescriptorPath(c.task.id, int32(descriptor))).getKey() != pipe {
			continue
		}
		if _, flags, err := ptrace.ReadDescription(c.task.id, int32(descriptor)); err == nil && flags&unix.O_ACCMODE != unix.O_RDONLY {
			return true
		}
	}
	return false
}

// peekPipe returns the content of the pipe at pipePath without consuming it. An empty pipe gives EAGAIN.
func peekPipe(pipePath string) ([]byte, error) {
	source, err := unix.Open(pipePath, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(source)
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	reader := os.NewFile(uintptr(ends[0]), "pipe")
	defer reader.Close()
	defer unix.Close(ends[1])
	capacity, err := unix.FcntlInt(uintptr(source), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, capacity)
	}
	if err != nil {
		return nil, fmt.Errorf("make a pipe of %d bytes: %w", capacity, err)
	}
	length, err := unix.Tee(source, ends[1], capacity, unix.SPLICE_F_NONBLOCK)
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = io.ReadFull(reader, data)
	return data, err
}
