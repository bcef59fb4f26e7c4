//go:build amd64 || arm64

package capture

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/base/ptrace"
)

// installLibrary returns the path of a file with the content library, or "" if that is empty. The file is in this process's
// memory, so it loads whatever the name and the mount options of TMPDIR.
func installLibrary(library []byte) (string, error) {
	if len(library) == 0 {
		return "", nil
	}
	descriptor, err := unix.MemfdCreate("crashcut-library", unix.MFD_CLOEXEC)
	if err == nil {
		_, err = unix.Write(descriptor, library)
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor), err
}

// listPreloadVariables returns the variables that must override those of environment to load libraryPath, unless that is "".
func listPreloadVariables(environment []string, libraryPath string) []string {
	values := map[string]string{}
	for _, variable := range environment {
		name, value, _ := strings.Cut(variable, "=")
		values[name] = value
	}
	if libraryPath == "" || strings.Contains(values["LD_PRELOAD"], libraryPath) {
		return nil
	}
	return []string{
		"LD_PRELOAD=" + values["LD_PRELOAD"] + ":" + libraryPath, "ASAN_OPTIONS=verify_asan_link_order=0:" + values["ASAN_OPTIONS"],
	}
}

// restoreLibrary adds t.libraryPath to the environment of a descendant of an MPI launcher, if a job script has replaced
// LD_PRELOAD. current is stopped at the end of an execve.
func (t *tracer) restoreLibrary(current *task) {
	launcher := current.process.parent
	for launcher != nil && !launcherPattern.MatchString(launcher.program) {
		launcher = launcher.parent
	}
	if t.libraryPath == "" || launcher == nil {
		return
	}
	environment := strings.Split(readTaskFile(current.id, "environ"), "\x00")
	if variables := listPreloadVariables(environment, t.libraryPath); variables != nil {
		if err := setInitialVariables(current.id, variables); err != nil && !errors.Is(err, unix.ESRCH) {
			t.setError("set LD_PRELOAD for %s: %v", current.process.program, err)
		}
	}
}

// setInitialVariables overrides variables for a task that has not run its first instruction. Its stack then holds argc, the
// arguments, the environment and the auxiliary vector. A changed copy of those goes below them.
func setInitialVariables(taskID int, variables []string) error {
	const wordSize, stackAlignment = 8, 16
	var registers unix.PtraceRegs
	err := unix.PtraceGetRegs(taskID, &registers)
	stackPointer := getStackPointer(&registers)
	address := *stackPointer
	readWord := func() uint64 {
		var word [wordSize]byte
		data, readErr := ptrace.ReadMemory(taskID, address, wordSize)
		copy(word[:], data)
		address, err = address+wordSize, errors.Join(err, readErr)
		return binary.NativeEndian.Uint64(word[:])
	}
	words := []uint64{readWord()}
	for range words[0] + 1 {
		words = append(words, readWord())
	}
	for pointer := readWord(); pointer != 0; pointer = readWord() {
		text, _ := ptrace.ReadString(taskID, pointer) // A variable that is too long stays, and the later one overrides it.
		name, _, _ := strings.Cut(text, "=")
		if !slices.ContainsFunc(variables, func(variable string) bool { return strings.HasPrefix(variable, name+"=") }) {
			words = append(words, pointer)
		}
	}
	for _, variable := range variables {
		*stackPointer -= uint64(len(variable) + 1)
		words, err = append(words, *stackPointer), errors.Join(err, ptrace.WriteMemory(taskID, *stackPointer, []byte(variable+"\x00")))
	}
	words = append(words, 0)
	for key := readWord(); key != 0; key = readWord() {
		words = append(words, key, readWord())
	}
	data, encodeErr := binary.Append(nil, binary.NativeEndian, append(words, 0, 0))
	*stackPointer = (*stackPointer - uint64(len(data))) &^ (stackAlignment - 1)
	return errors.Join(err, encodeErr, ptrace.WriteMemory(taskID, *stackPointer, data), unix.PtraceSetRegs(taskID, &registers))
}

// handleLibraryNotice interprets the paths that the sources in preload/ and sitecustomize.py try to remove.
func (c *call) handleLibraryNotice(absolutePath string) {
	if address, isStack := strings.CutPrefix(absolutePath, "/crashcut/python-stack/"); isStack {
		c.task.pythonStack, _ = strconv.ParseUint(address, 10, 64) // An invalid number leaves the task without one.
	}
	switch p := c.task.process; absolutePath {
	case "/crashcut/barrier": // This precedes and follows a barrier of all ranks.
		c.summary.IsBarrierCaller[p.name] = c.task.name == p.name && (p.barrierPhase == 0 || c.summary.IsBarrierCaller[p.name])
		p.barrierPhase++
	case "/crashcut/initialized":
		c.summary.HasRelaxedRank = true
	case "/crashcut/shared-file":
		c.summary.HasSharedMPIFile = true
	}
}
