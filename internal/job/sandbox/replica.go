package sandbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sys/unix"
)

// Replica describes a sandbox in which the user's own program runs again. It has the user's IDs and sees all files of
// the machine, but can change only private copies. A read-only mount does not protect sockets and FIFOs, so the
// command must keep the program from using those. It needs Linux 5.12.
type Replica struct {
	// Overlays are the directories whose changes go to memory. Each follows its ancestors.
	Overlays []string
	// Copies maps a directory to the one that is mounted in its place.
	Copies map[string]string
}

// ListDirectories returns the writable directories of r, each after its ancestors.
func (r Replica) ListDirectories() []string {
	return slices.Concat(r.Overlays, slices.Sorted(maps.Keys(r.Copies)))
}

// NewReplicaCommand prepares a copy of the running program to run in replica. It can also write to scratchDirectory.
func NewReplicaCommand(ctx context.Context, replica Replica, scratchDirectory string, arguments ...string) *exec.Cmd {
	rules := policy{ScratchDirectory: scratchDirectory, Replica: &replica}
	rules.MemoryBytes, rules.ScratchBytes = math.MaxInt64, math.MaxInt64
	command := newInitCommand(ctx, rules, nil, OwnProgramPath, arguments...)
	// An overlay accesses its work directory, which has mode 0, with the capabilities of the process that has mounted it.
	command.SysProcAttr.AmbientCaps = append(command.SysProcAttr.AmbientCaps, unix.CAP_DAC_OVERRIDE)
	return command
}

// enterReplica makes all mounts read-only and hides their devices. It then attaches the writable directories.
func enterReplica(rules policy) error {
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	paths := slices.Concat(rules.Replica.ListDirectories(), devicePaths, []string{rules.ScratchDirectory})
	trees := make([]int, len(paths))
	for index, source := range paths {
		var err error
		if index < len(rules.Replica.Overlays) {
			source, err = mountOverlay(source, fmt.Sprint(rules.ScratchDirectory, "/overlay", index))
		} else if copyPath, isCopied := rules.Replica.Copies[source]; isCopied {
			source = copyPath
		}
		if err == nil {
			trees[index], err = unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		}
		if err != nil {
			return fmt.Errorf("make a private copy of %s: %w", paths[index], err)
		}
	}
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOSUID}
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &attributes); err != nil {
		return fmt.Errorf("make the mounts read-only: %w", err)
	}
	for index, path := range paths {
		err := unix.MoveMount(trees[index], "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
		if err = errors.Join(err, unix.Close(trees[index])); err != nil {
			return fmt.Errorf("mount %s: %w", path, err)
		}
	}
	if err := errors.Join(
		unix.Mount("proc", "/proc", "proc", readOnlyFlags|unix.MS_NOEXEC, ""),
		unix.Mount("devpts", "/dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, "ptmxmode=666"),
		unix.Mount("/dev/pts/ptmx", "/dev/ptmx", "", unix.MS_BIND, ""),
	); err != nil {
		return fmt.Errorf("mount /proc and /dev/pts: %w", err)
	}
	return os.Chdir(rules.ScratchDirectory)
}

// mountOverlay returns the mount point of an overlay of lowerDirectory. Its layers are in a tmpfs at layerDirectory.
func mountOverlay(lowerDirectory, layerDirectory string) (string, error) {
	lower, err := os.Open(lowerDirectory) // The path of a descriptor needs no escapes in the mount options.
	if err != nil {
		return "", err
	}
	defer lower.Close()
	info, err := lower.Stat()
	if err == nil {
		err = os.Mkdir(layerDirectory, 0o700)
	}
	if err == nil {
		err = errors.Join(unix.Mount("tmpfs", layerDirectory, "tmpfs", writableFlags, ""), os.Chdir(layerDirectory))
	}
	if err != nil {
		return "", err
	}
	options := fmt.Sprint("userxattr,upperdir=upper,workdir=work,lowerdir=/proc/self/fd/", lower.Fd())
	return layerDirectory + "/merged", errors.Join(
		os.Mkdir("upper", 0o700), os.Chmod("upper", info.Mode()), os.Mkdir("work", 0o700), os.Mkdir("merged", 0o700),
		unix.Mount("overlay", "merged", "overlay", writableFlags, options))
}
