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

// listInheritedFiles returns tracer.isInherited.
func listInheritedFiles() (map[FileKey]bool, error) {
	isInherited := map[FileKey]bool{}
	addFile := func(descriptor int) error {
		isInherited[readStatus(fmt.Sprint("/proc/self/fd/", descriptor)).getKey()] = true
		return nil
	}
	return isInherited, errors.Join(addFile(unix.Stdin), addFile(unix.Stderr), visitInheritedDescriptors(addFile))
}

// listInheritedStreams returns the readable pipes and sockets above standard error that the program inherits, with their
// descriptors. A rerun cannot repeat their data.
func listInheritedStreams() map[FileKey]int {
	streams := map[FileKey]int{}
	_ = visitInheritedDescriptors(func(descriptor int) error { // listInheritedFiles reports the same error.
		status := readStatus(fmt.Sprint("/proc/self/fd/", descriptor))
		flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0) // The descriptor is open.
		if flags&unix.O_ACCMODE != unix.O_WRONLY && (status.getType() == unix.S_IFIFO || status.getType() == unix.S_IFSOCK) {
			streams[status.getKey()] = descriptor
		}
		return nil
	})
	return streams
}

// rejectInheritedLink returns an error if descriptor can write to a traced file through an untraced name.
func (t *tracer) rejectInheritedLink(descriptor int) error {
	linkPath := fmt.Sprint("/proc/self/fd/", descriptor)
	filePath, _ := os.Readlink(linkPath) // A closed descriptor has no type.
	flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	status := readStatus(linkPath)
	if status.getType() != unix.S_IFREG || flags&unix.O_ACCMODE == unix.O_RDONLY || t.LocatePath(filePath).Server != Untraced {
		return nil
	}
	return t.findOuterLinkError(filePath, status.getKey())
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
	return errors.Join(linkErr, err, t.rejectInheritedLink(descriptor))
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
