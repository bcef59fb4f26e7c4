package sandbox

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Neither mounts nor Landlock restrict a file that is already open, and chmod reaches it through /proc. This file keeps
// submitted code from the descriptors and the executable that a sandbox would inherit.

// ownProgramMountPoint shows the running program on a read-only mount.
const ownProgramMountPoint = "/dev/exe"

// descriptorIdentity tells an inherited descriptor from an element of exec.Cmd.ExtraFiles with its number.
type descriptorIdentity struct {
	Number        int
	Device, Inode uint64
}

func identifyDescriptor(number int) descriptorIdentity {
	var status unix.Stat_t
	_ = unix.Fstat(number, &status) // A closed descriptor has zeros.
	return descriptorIdentity{number, status.Dev, status.Ino}
}

// listInheritedFiles returns the descriptors above the standard streams that each child of this process gets.
func listInheritedFiles() (files []descriptorIdentity) {
	entries, _ := os.ReadDir("/proc/self/fd") // No sandbox starts without /proc.
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(number), unix.F_GETFD, 0); number > 2 && err == nil && flags&unix.FD_CLOEXEC == 0 {
			files = append(files, identifyDescriptor(number))
		}
	}
	return files
}

// detachInheritedFiles runs in the new file system. It also moves a standard stream on /dev/null to the read-only mount of that.
func detachInheritedFiles(inherited []descriptorIdentity) (err error) {
	for _, file := range inherited {
		if identifyDescriptor(file.Number) == file {
			unix.CloseOnExec(file.Number)
		}
	}
	null, err := unix.Open(os.DevNull, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	for stream, expected := 0, identifyDescriptor(null); stream <= 2; stream++ {
		if expected.Number = stream; identifyDescriptor(stream) == expected {
			err = errors.Join(err, unix.Dup3(null, stream, 0))
		}
	}
	return errors.Join(err, unix.Close(null))
}

// listOwnProgramMount returns no mount if the program has been replaced at path. A change of its file then affects nobody.
func listOwnProgramMount(path string) []bindMount {
	running, runningError := os.Stat(OwnProgramPath)
	if installed, err := os.Stat(path); errors.Join(err, runningError) != nil || !os.SameFile(running, installed) {
		return nil
	}
	return []bindMount{{path: ownProgramMountPoint, source: path, flags: readOnlyFlags}}
}

// resolveProgram returns the path by which the init process executes the program at path.
func resolveProgram(path string) string {
	if path == OwnProgramPath && listOwnProgramMount(ownProgramMountPoint) != nil {
		return ownProgramMountPoint
	}
	return path
}
