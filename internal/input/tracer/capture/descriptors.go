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
		file := InheritedFile{Path: filePath, Flags: int(flags), Offset: offset}
		file.Original, file.IsDuplicate = t.findOriginalDescriptor(descriptor, file)
		t.summary.InheritedFiles[descriptor] = file
	}
	return errors.Join(linkErr, err, t.rejectInheritedLink(descriptor))
}

// findOriginalDescriptor returns the first saved descriptor that shares the open file description of descriptor, which has file.
func (t *tracer) findOriginalDescriptor(descriptor int, file InheritedFile) (original int, isFound bool) {
	const kcmpFile = 0
	processID := uintptr(os.Getpid())
	for other, otherFile := range t.summary.InheritedFiles {
		if otherFile != file {
			continue
		}
		order, _, errno := unix.Syscall6(unix.SYS_KCMP, processID, processID, kcmpFile, uintptr(descriptor), uintptr(other), 0)
		if errno != 0 {
			t.summary.JournalError = fmt.Sprintf("the descriptors %d and %d may share an offset: kcmp: %v", other, descriptor, errno)
		} else if order == 0 {
			return other, true
		}
	}
	return 0, false
}

// replaceDescriptors calls replaceDescriptor in the order of saveDescriptor, so that each original precedes its duplicates.
// A standard stream that is not saved is already private.
func (j *Journal) replaceDescriptors() error {
	for _, descriptor := range []int{unix.Stdin, unix.Stderr} {
		if _, isSaved := j.InheritedFiles[descriptor]; !isSaved {
			continue
		}
		if err := j.replaceDescriptor(descriptor); err != nil {
			return fmt.Errorf("inherited descriptor %d: %w", descriptor, err)
		}
	}
	return visitInheritedDescriptors(j.replaceDescriptor)
}

// replaceDescriptor detaches descriptor from the user's open file, which the read-only mounts do not protect. It then
// refers to its entry of j.InheritedFiles in the sandbox, or else to an empty file in memory.
func (j *Journal) replaceDescriptor(descriptor int) (err error) {
	var replacement int
	file, isSaved := j.InheritedFiles[descriptor]
	if file.IsDuplicate {
		return unix.Dup3(file.Original, descriptor, 0)
	}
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
