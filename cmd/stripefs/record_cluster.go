package main

import (
	"cmp"
	"context"
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs/workload"
)

// recordingCluster holds the server processes of the record command. They start with its first job.
type recordingCluster struct {
	servers []record.Server
	// If dataDirectory is empty, the servers use temporaryDirectory.
	dataDirectory, temporaryDirectory string
	processes                         *record.Cluster
}

// recordJob runs job on servers with empty disks.
func (c *recordingCluster) recordJob(ctx context.Context, job record.Job, source trace.Workload) (executions []*record.Trace, err error) {
	if c.processes == nil {
		err = c.startProcesses(ctx)
	} else {
		err = c.processes.ResetServers()
	}
	if err == nil {
		executions, err = workload.RecordOnEndpoints(ctx, c.processes.Endpoints, job, source)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return executions, nil
}

func (c *recordingCluster) startProcesses(ctx context.Context) (err error) {
	parentDirectory, environment := c.dataDirectory, os.Environ()
	if parentDirectory != "" {
		err = os.MkdirAll(parentDirectory, 0o750)
	} else if c.temporaryDirectory, err = os.MkdirTemp("", "stripefs-"); err == nil {
		spreadSubdirectories(c.temporaryDirectory)
		parentDirectory, err = os.MkdirTemp(c.temporaryDirectory, "")
		environment = append(environment, record.TemporaryDiskVariable+"=1")
	}
	if err != nil {
		return err
	}
	c.processes, err = record.StartProcesses(ctx, c.servers, parentDirectory, func(server int, directory string) *exec.Cmd {
		arguments := []string{tracedServerCommand, "--", strconv.Itoa(server), c.servers[server].Model, directory}
		command := exec.CommandContext(ctx, record.ExecutablePath, arguments...)
		command.Args[0], command.Env = os.Args[0], environment
		return command
	})
	return err
}

// spreadSubdirectories makes ext4 give each subdirectory of path its own block group. In a shared one, each creation
// skips all inodes that other recordings have just deleted. A failure only costs time.
func spreadSubdirectories(path string) {
	const topDirectoryFlag = 0x20000 // FS_TOPDIR_FL
	directory, err := os.Open(path)
	if err != nil {
		return
	}
	defer directory.Close()
	if flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDirectoryFlag))
	}
}

func (c *recordingCluster) stopProcesses() error {
	if c.processes != nil {
		c.processes.Stop()
	}
	return os.RemoveAll(c.temporaryDirectory)
}
