//go:build amd64 || arm64

package capture

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// visitInheritedDescriptors calls visit for each descriptor above standard error that has no FD_CLOEXEC.
func visitInheritedDescriptors(visit func(descriptor int) error) error {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0)
		if err != nil || descriptor <= unix.Stderr || flags&unix.FD_CLOEXEC != 0 {
			continue
		}
		if err := visit(descriptor); err != nil {
			return fmt.Errorf("inherited descriptor %d: %w", descriptor, err)
		}
	}
	return err
}

// saveDescriptor adds descriptor to Journal.InheritedFiles if a rerun can open its file in the sandbox.
func (t *tracer) saveDescriptor(descriptor int) error {
	linkPath := fmt.Sprint("/proc/self/fd/", descriptor)
	filePath, linkErr := os.Readlink(linkPath)
	offset, flags, err := ptrace.ReadDescription(os.Getpid(), int32(descriptor))
	status := readStatus(linkPath)
	isSeekable := status.getType() == unix.S_IFREG || status.getType() == unix.S_IFDIR
	isAccessible := flags&unix.O_ACCMODE == unix.O_RDONLY || t.FindRoot(filePath).Server != Untraced
	if isSeekable && isAccessible && readStatus(filePath).getKey() == status.getKey() {
		t.summary.InheritedFiles[descriptor] = InheritedFile{Path: filePath, Flags: int(flags), Offset: offset}
	}
	return errors.Join(linkErr, err)
}

// replaceDescriptor detaches descriptor from the user's open file, which the read-only mounts do not protect. It then
// refers to its entry of j.InheritedFiles in the sandbox, or else to an empty file in memory.
func (j *Journal) replaceDescriptor(descriptor int) (err error) {
	var replacement int
	file, isSaved := j.InheritedFiles[descriptor]
	if isSaved {
		replacement, err = unix.Open(file.Path, file.Flags|unix.O_CLOEXEC, 0)
	} else {
		replacement, err = unix.MemfdCreate("crashcut-descriptor", unix.MFD_CLOEXEC)
	}
	if err != nil {
		return err
	}
	if file.Offset != 0 {
		_, err = unix.Seek(replacement, file.Offset, io.SeekStart)
	}
	return errors.Join(err, unix.Dup3(replacement, descriptor, 0), unix.Close(replacement))
}
