package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
)

const diskCapacity = 16 << 30

// mountScript mounts a tmpfs on $0, gives it each size that it reads, and answers each with an exit status.
const mountScript = `options=; while read size; do mount -t tmpfs -o "${options}size=$size" tmpfs "$0" 2>/dev/null; echo $?; options=remount,; done`

// Disk is a file system whose writes can fail with ENOSPC. It is a tmpfs in the mount namespace of a
// helper process, so it needs no root and vanishes with this program.
type Disk struct {
	// Path leads through the helper's entry in /proc.
	Path       string
	mountPoint string
	helper     *exec.Cmd
	sizes      io.WriteCloser
	answers    *bufio.Scanner
}

func createDisk(mountPoint string) (*Disk, error) {
	if err := os.Mkdir(mountPoint, 0o700); err != nil {
		return nil, err
	}
	helper := exec.Command("sh", "-c", mountScript, mountPoint)
	helper.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	sizes, inputError := helper.StdinPipe()
	answers, outputError := helper.StdoutPipe()
	if err := errors.Join(inputError, outputError, helper.Start()); err != nil {
		return nil, fmt.Errorf("create a user namespace for the disk %s: %w", mountPoint, err)
	}
	d := &Disk{
		Path:       fmt.Sprintf("/proc/%d/root%s", helper.Process.Pid, mountPoint),
		mountPoint: mountPoint,
		helper:     helper,
		sizes:      sizes,
		answers:    bufio.NewScanner(answers),
	}
	if err := d.Expand(); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// newCommand prepares a process that sees the disk at mountPoint.
func (d *Disk) newCommand(arguments []string) *exec.Cmd {
	return exec.Command(
		"nsenter",
		append([]string{"--user", "--mount", "--preserve-credentials", "--target", strconv.Itoa(d.helper.Process.Pid)}, arguments...)...)
}

func (d *Disk) close() error { return errors.Join(d.sizes.Close(), d.helper.Wait()) }

func (d *Disk) setSize(size int64) error {
	if _, err := fmt.Fprintln(d.sizes, size); err != nil {
		return err
	}
	if !d.answers.Scan() || d.answers.Text() != "0" {
		return fmt.Errorf("mount a tmpfs of %d bytes on %s: exit status %q", size, d.Path, d.answers.Text())
	}
	return nil
}

// Expand undoes Fill.
func (d *Disk) Expand() error { return d.setSize(diskCapacity) }

// Fill shrinks the disk until no block is free.
func (d *Disk) Fill() (err error) {
	// An attempt fails if the node allocates a block between its two steps.
	for range 100 {
		var status syscall.Statfs_t
		if err := syscall.Statfs(d.Path, &status); err != nil {
			return err
		}
		if err = d.setSize(max(int64(status.Blocks-status.Bfree), 1) * status.Bsize); err == nil {
			break
		}
	}
	return err
}

// Wipe removes all files.
func (d *Disk) Wipe() error {
	entries, err := os.ReadDir(d.Path)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.Path, entry.Name())))
	}
	return err
}

// Save copies the files to directory. The node must be paused or dead.
func (d *Disk) Save(directory string) error { return os.CopyFS(directory, os.DirFS(d.Path)) }

// Restore replaces the files with those that Save wrote to directory, and removes it.
func (d *Disk) Restore(directory string) error {
	return errors.Join(d.Wipe(), os.CopyFS(d.Path, os.DirFS(directory)), os.RemoveAll(directory))
}
