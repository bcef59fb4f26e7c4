package observer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

// shortDirectoryPath is a link to the parent of the working directory. It keeps the paths of sockets in TMPDIR below 108 bytes.
const shortDirectoryPath = "/tmp/.crashcut"

// workspace is the environment that each run of a checker finds unchanged.
type workspace struct {
	// scratchDirectories hold the image, the working directory and the checker.
	scratchDirectories []string
	workDirectory      string
	searchPath         []string
	// script is the text of the checker, or nil for a compiled one.
	script []byte
	// checkerPath is its path, and program its content.
	checkerPath string
	program     []byte
	// getSurroundings must not be called before the first request.
	getSurroundings func() surroundings
}

// enterWorkspace makes workDirectory the working directory, HOME and TMPDIR of this process and of the checker.
func enterWorkspace(checkerPath, imageParent, workDirectory string) (w workspace, err error) {
	scratchDirectory, scratchErr := filepath.EvalSymlinks("/proc/self/cwd")
	if w.workDirectory, err = filepath.EvalSymlinks(workDirectory); err != nil || scratchErr != nil {
		return w, errors.Join(err, scratchErr)
	}
	w.scratchDirectories, w.searchPath = []string{scratchDirectory, imageParent}, filepath.SplitList(os.Getenv("PATH"))
	for _, scriptPath := range []string{checkerPath, checkerPath + SourceSuffix} {
		if content, err := os.ReadFile(scriptPath); err == nil {
			w.program = content
		}
	}
	if w.checkerPath = checkerPath; bytes.HasPrefix(w.program, []byte("#!")) {
		w.script = w.program
	}
	w.getSurroundings = sync.OnceValue(func() surroundings { return readSurroundings(filepath.Dir(checkerPath)) })
	temporaryDirectory := workDirectory
	if sandbox.IsConfined() {
		if err = os.Symlink(filepath.Dir(workDirectory), shortDirectoryPath); errors.Is(err, unix.EROFS) {
			err = nil // The sandbox shows the machine's /tmp.
		} else {
			temporaryDirectory = filepath.Join(shortDirectoryPath, filepath.Base(workDirectory))
		}
	} else if os.Getenv("PYTHONUSERBASE") == "" { // Python finds the user's packages through HOME.
		err = os.Setenv("PYTHONUSERBASE", filepath.Join(os.Getenv("HOME"), ".local"))
	}
	return w, errors.Join(err, os.Chdir(workDirectory),
		os.Setenv("PWD", workDirectory), os.Setenv("HOME", workDirectory), os.Setenv("TMPDIR", temporaryDirectory))
}

// isScratchPath reports whether absolutePath is in a scratch directory, or at or below a path that this run has created.
func (e *execution) isScratchPath(absolutePath string) bool {
	containsPath := func(directory string) bool { return sandbox.IsWithin(absolutePath, directory) }
	return slices.ContainsFunc(e.scratchDirectories, containsPath) || e.createdPaths.containsPath(absolutePath)
}

// isTemporaryPath reports whether absolutePath is one of the system's directories for temporary files, or below a name that
// it lacks. An existing name may be a path of the machine that the sandbox shows.
func isTemporaryPath(absolutePath string) bool {
	for len(absolutePath) > 1 && unix.Access(absolutePath, unix.F_OK) != nil {
		absolutePath = filepath.Dir(absolutePath)
	}
	return absolutePath == "/tmp" || absolutePath == "/dev/shm"
}

// pathSet holds the roots of directory trees.
type pathSet map[string]bool

func (s pathSet) containsPath(absolutePath string) bool {
	for ; len(s) > 0 && len(absolutePath) > 1; absolutePath = filepath.Dir(absolutePath) {
		if s[absolutePath] {
			return true
		}
	}
	return false
}

// recordChange handles a call that creates or modifies a file outside the image.
func (c *call) recordChange(file resolution) {
	if file.missingPath != "" && !c.isTouched {
		c.newPaths = append(c.newPaths, file.absolutePath)
	} else if !slices.Contains(c.newPaths, file.absolutePath) {
		c.hasSideEffect = true
	}
	switch {
	case c.createdPaths.containsPath(file.absolutePath) || sandbox.IsWithin(file.absolutePath, c.imageDirectory):
	case file.missingPath == "":
		// Later forks would see the change to a file of the template.
		c.mustRepeat = c.mustRepeat || c.warmed != nil && c.warmed.createdPaths.containsPath(file.absolutePath)
	case sandbox.IsConfined() || c.isScratchPath(file.absolutePath): // Without a sandbox, other files are the user's.
		c.createdPaths[file.absolutePath] = true
	}
}

// bindSocket handles bind. It sets SO_REUSEADDR on a TCP socket, because the connections of earlier runs may be in TIME_WAIT.
func (c *call) bindSocket() {
	c.useSocketAddress(modifies)
	var processID int
	status, _ := os.ReadFile(ptrace.GetTaskDirectory(c.taskID) + "/status") // The task may have been killed.
	_, status, _ = bytes.Cut(status, []byte("\nTgid:"))
	_, _ = fmt.Sscan(string(status), &processID)
	processDescriptor, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return
	}
	defer unix.Close(processDescriptor)
	socket, err := unix.PidfdGetfd(processDescriptor, int(int32(c.getArgument(0))), 0)
	if err != nil {
		return
	}
	defer unix.Close(socket)
	if protocol, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PROTOCOL); protocol == unix.IPPROTO_TCP {
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // It cannot fail on a socket.
	}
}

// removeCreatedFiles restores the workspace after a run.
func (e *execution) removeCreatedFiles() error {
	err := os.Chmod(e.workDirectory, 0o700)
	if e.isOpaque && (e.warmed == nil || len(e.warmed.createdPaths) == 0) { // Some calls were not interpreted.
		entries, listErr := os.ReadDir(e.workDirectory)
		for _, entry := range entries {
			e.createdPaths[filepath.Join(e.workDirectory, entry.Name())] = true
		}
		err = errors.Join(err, listErr)
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil // restoreWorkDirectory precedes the next run.
	}
	return errors.Join(err, e.createdPaths.removeTrees())
}

func (s pathSet) removeTrees() (err error) {
	for createdPath := range s {
		if _, statusErr := os.Lstat(createdPath); statusErr == nil {
			err = errors.Join(err, sandbox.RemoveTree(createdPath))
		}
	}
	return err
}

// restoreWorkDirectory creates the working directory again if a run has removed or replaced it. It then replaces the
// templates, whose current directory is the former one.
func (s *server) restoreWorkDirectory() (err error) {
	current, currentErr := os.Stat("/proc/self/cwd")
	if named, err := os.Lstat(s.workDirectory); err == nil && currentErr == nil && os.SameFile(current, named) {
		return nil
	}
	if s.warmed != nil {
		err = s.warmed.createdPaths.removeTrees()
	}
	for _, suspended := range []*template{s.launcher, s.widenedLauncher, s.warmed} {
		s.killTemplate(suspended)
	}
	s.launcher, s.widenedLauncher, s.warmed = nil, nil, nil
	err = errors.Join(err, pathSet{s.workDirectory: true}.removeTrees(), os.Mkdir(s.workDirectory, 0o700), os.Chdir(s.workDirectory))
	if err == nil {
		s.launcher, err = s.startLauncher(launcherArgument, s.command, s.log)
	}
	return err
}
