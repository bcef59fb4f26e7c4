package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// init takes over a process that NewCommand started. As an init function it runs before most other
// packages are initialized, and in test binaries too.
func init() {
	if len(os.Args) < 3 || os.Args[0] != initProgramName || os.Getpid() != 1 {
		return
	}
	handleTerminationSignals()
	if err := reportStartup(); err != nil {
		exitWithError(err)
	}
	// Capabilities and Landlock rules belong to a thread, and a child inherits those of the forking one.
	runtime.LockOSThread()
	status, err := runInit(os.Args[1], os.Args[2:])
	if err != nil {
		exitWithError(err)
	}
	syscall.Exit(status)
}

// handleTerminationSignals makes the process exit with 128 plus the signal's number. The Go runtime cannot kill PID 1
// with a signal, and would exit with 2, which looks like a result of the program.
func handleTerminationSignals() {
	signals := make(chan os.Signal, 1)
	for _, number := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP} {
		if !signal.Ignored(number) {
			signal.Notify(signals, number)
		}
	}
	go func() { syscall.Exit(128 + int((<-signals).(syscall.Signal))) }()
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "sandbox:", err)
	syscall.Exit(ExitAborted)
}

// runInit starts the program and returns its exit status.
func runInit(encodedPolicy string, arguments []string) (int, error) {
	var rules policy
	if err := json.Unmarshal([]byte(encodedPolicy), &rules); err != nil {
		return 0, err
	}
	userID, groupID, buildFileSystem := unprivilegedID, unprivilegedID, enterFileSystem
	if rules.Replica != nil {
		userID, groupID, buildFileSystem = rules.UserID, rules.GroupID, enterReplica
	} else {
		syscall.Umask(0o022) // That of the machine must not affect a verdict.
	}
	for _, setting := range [][2]string{
		{"uid_map", fmt.Sprintf("%d %d 1", userID, rules.UserID)},
		{"setgroups", "deny"},
		{"gid_map", fmt.Sprintf("%d %d 1", groupID, rules.GroupID)},
		// When the machine runs out of memory, the kernel kills submitted code before the worker.
		{"oom_score_adj", "1000"},
	} {
		if err := os.WriteFile("/proc/self/"+setting[0], []byte(setting[1]), 0); err != nil {
			return 0, err
		}
	}
	if err := detachTerminal(); err != nil {
		return 0, fmt.Errorf("detach the controlling terminal: %w", err)
	}
	if err := enableLoopback(); err != nil {
		return 0, fmt.Errorf("enable the loopback interface: %w", err)
	}
	if err := buildFileSystem(rules); err != nil {
		return 0, err
	}
	if err := detachInheritedFiles(rules.InheritedFiles); err != nil {
		return 0, fmt.Errorf("detach the inherited files: %w", err)
	}
	server := programServer{rules: rules}
	if err := server.detachSources(); err != nil {
		return 0, err
	}
	if err := dropPrivileges(rules); err != nil {
		return 0, err
	}
	if rules.ScratchBytes < math.MaxInt64 {
		go func() { exitWithError(monitorScratchDirectory(rules.ScratchDirectory, rules.Limits)) }()
	}
	if len(rules.SourceDirectories) > 0 {
		return 0, server.servePrograms()
	}
	attributes := &syscall.ProcAttr{Env: listProgramVariables(), Files: []uintptr{0, 1, 2}}
	programID, err := syscall.ForkExec(resolveProgram(arguments[0]), arguments, attributes)
	if err != nil {
		return 0, fmt.Errorf("execute %s: %w", arguments[0], err)
	}
	go func() { exitWithError(monitorMemory(rules.MemoryBytes)) }()
	return waitForProgram(programID)
}

// waitForProgram reaps orphans until the program exits.
func waitForProgram(programID int) (int, error) {
	for {
		var status syscall.WaitStatus
		processID, err := syscall.Wait4(-1, &status, 0, nil)
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return 0, fmt.Errorf("wait for the program: %w", err)
		case processID == programID && status.Signaled():
			return 128 + int(status.Signal()), nil
		case processID == programID:
			return status.ExitStatus(), nil
		}
	}
}

// detachTerminal keeps the program from injecting input into the user's terminal.
func detachTerminal() error {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil //nolint:nilerr // The process has no controlling terminal.
	}
	return errors.Join(unix.IoctlSetInt(terminal, unix.TIOCNOTTY, 0), unix.Close(terminal))
}

// enableLoopback lets the processes of one sandbox connect to each other.
func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq("lo")
	if err == nil {
		request.SetUint16(unix.IFF_UP)
		err = unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
	}
	return errors.Join(err, unix.Close(socket))
}
