package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// programLink leads to the descriptor of a Reusable's program, and so names its process.
const programLink = "/dev/target"

// programServer is the init process of a Reusable. It receives requests on its standard input.
type programServer struct {
	rules policy
	// sources holds a descriptor of a read-only, detached mount of each source directory.
	sources []int
	// programID is 0 while no process of a program exists.
	programID int
	usage     Usage
}

func formatSourceMountPoint(index int) string { return fmt.Sprint("/dev/source", index) }

// servePrograms returns when the socket is closed.
func (s *programServer) servePrograms() error {
	initialLimits, lastCheck := readResourceLimits(), time.Now()
	message, rights := make([]byte, maximumMessageLength), make([]byte, unix.CmsgSpace(3*4))
	for {
		timeout := -1
		if s.programID != 0 {
			timeout = int(memoryPollInterval.Milliseconds())
		}
		if _, err := unix.Poll([]unix.PollFd{{Fd: 0, Events: unix.POLLIN}}, timeout); err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		s.reapProcesses(false)
		if s.programID == 0 {
			lastCheck = time.Now()
		} else if time.Since(lastCheck) >= memoryPollInterval {
			if _, err := measureMemory(s.rules.MemoryBytes); err != nil {
				return err
			}
			lastCheck = time.Now()
		}
		length, rightsLength, _, _, err := unix.Recvmsg(0, message, rights, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
		switch {
		case errors.Is(err, unix.EAGAIN):
			continue
		case err != nil || length == 0:
			return err
		}
		if err := s.handleRequest(message[:length], rights[:rightsLength], initialLimits); err != nil {
			return err
		}
	}
}

func (s *programServer) handleRequest(message, rights []byte, initialLimits resourceLimits) (err error) {
	var request initRequest
	if err := json.Unmarshal(message, &request); err != nil {
		return err
	}
	switch {
	case request.Program != nil:
		if err := s.startProgram(*request.Program, rights); err != nil {
			return fmt.Errorf("execute %s: %w", request.Program.Path, err)
		}
		return nil
	case request.StopsProgram:
		// These are all that a program without capabilities can change of this process, and the next would inherit them.
		if s.reapProcesses(true); readResourceLimits() != initialLimits {
			return errors.New("the program has changed the resource limits of the init process")
		}
	default:
		if s.usage.MemoryBytes, err = measureMemory(s.rules.MemoryBytes); err != nil {
			return err
		}
	}
	usage := s.usage
	if s.programID != 0 {
		usage.CPUTime += getCPUTime(s.programID)
	}
	reply, err := json.Marshal(usage)
	if err == nil {
		_, err = unix.Write(0, reply)
	}
	return err
}

type resourceLimits [unix.RLIMIT_RTTIME + 1]unix.Rlimit

func readResourceLimits() (limits resourceLimits) {
	for resource := range limits {
		_ = unix.Getrlimit(resource, &limits[resource]) // Every kernel with user namespaces has all of them.
	}
	return limits
}

// detachSources leaves the mounts of the source directories reachable only through s.sources.
func (s *programServer) detachSources() error {
	for index := range s.rules.SourceDirectories {
		descriptor, err := unix.Open(formatSourceMountPoint(index), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err := errors.Join(err, unix.Unmount(formatSourceMountPoint(index), unix.MNT_DETACH)); err != nil {
			return fmt.Errorf("detach the mount of %s: %w", s.rules.SourceDirectories[index], err)
		}
		s.sources = append(s.sources, descriptor)
	}
	return nil
}

// openSource opens a regular file through the read-only mount of its directory.
func (s *programServer) openSource(path string) (*os.File, error) {
	if path == "" || path == OwnProgramPath {
		return os.Open(os.DevNull)
	}
	index := findParent(s.rules.SourceDirectories, path)
	relativePath, _ := filepath.Rel(s.rules.SourceDirectories[index], path) // findParent has computed it.
	descriptor, err := unix.Openat(s.sources[index], relativePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// startProgram leaks descriptors after an error, which ends the process.
func (s *programServer) startProgram(program Program, rights []byte) error {
	messages, err := unix.ParseSocketControlMessage(rights)
	if err != nil || len(messages) != 1 {
		return errors.Join(err, errors.New("the request has no standard streams"))
	}
	streams, streamsErr := unix.ParseUnixRights(&messages[0])
	executable, executableErr := s.openSource(program.Path)
	input, inputErr := s.openSource(program.InputPath)
	if err := errors.Join(streamsErr, executableErr, inputErr); err != nil {
		return err
	}
	// The sources are closed before execve, which could otherwise reach them through the path of an interpreter.
	files := slices.Repeat([]uintptr{^uintptr(0)}, max(slices.Max(s.sources)+1, 5))
	copy(files, []uintptr{uintptr(streams[0]), uintptr(streams[1]), uintptr(streams[2]), executable.Fd(), input.Fd()})
	path := programLink
	if program.Path == OwnProgramPath {
		path = resolveProgram(OwnProgramPath)
	}
	s.usage = Usage{}
	s.programID, err = syscall.ForkExec(path, append([]string{program.Path}, program.Arguments...), &syscall.ProcAttr{
		Env: os.Environ(), Files: files, Sys: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWIPC, Setpgid: true},
	})
	return errors.Join(err, executable.Close(), input.Close(), unix.Close(streams[0]), unix.Close(streams[1]), unix.Close(streams[2]))
}

// reapProcesses reaps the processes that have ended. If isStopping, or once the program has ended, it kills and reaps all.
func (s *programServer) reapProcesses(isStopping bool) {
	for s.programID != 0 {
		options := syscall.WALL | syscall.WNOHANG
		if isStopping {
			options, _ = syscall.WALL, syscall.Kill(-1, syscall.SIGKILL) // All other processes of this PID namespace, if any.
		}
		var status syscall.WaitStatus
		var used syscall.Rusage
		processID, err := syscall.Wait4(-1, &status, options, &used)
		switch s.usage.CPUTime += time.Duration(used.Utime.Nano() + used.Stime.Nano()); {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			s.programID = 0
		case processID == 0:
			return
		case processID == s.programID && status.Signaled():
			s.usage.Exit, isStopping = "signal: "+status.Signal().String(), true
		case processID == s.programID:
			s.usage.Exit, isStopping = fmt.Sprint("exit status ", status.ExitStatus()), true
		}
	}
}
