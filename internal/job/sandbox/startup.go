package sandbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
)

// startupVariable has the descriptor on which the init process reports that it handles signals.
const startupVariable = "CRASHCUT_SANDBOX_STARTUP_DESCRIPTOR"

// ErrEndedAtStartup marks an exit status that is not the program's, which has never run.
var ErrEndedAtStartup = errors.New("the sandbox has ended before it started the program")

// RunCommand is command.Run for a caller that interprets the exit status. Until handleTerminationSignals, the Go runtime
// of an init process exits with 2 on a signal, as a program may. The error then wraps ErrEndedAtStartup.
func RunCommand(command *exec.Cmd) error {
	if command.Args[0] != initProgramName {
		return command.Run()
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	command.Env = append(command.Env, fmt.Sprint(startupVariable, "=", syscall.Stderr+1+len(command.ExtraFiles)))
	command.ExtraFiles = append(command.ExtraFiles, writer)
	err = command.Start()
	_ = writer.Close() // This process has written nothing.
	if err != nil {
		return err
	}
	if err = command.Wait(); err != nil {
		if _, readErr := io.ReadFull(reader, make([]byte, 1)); readErr != nil {
			return fmt.Errorf("%w: %w", ErrEndedAtStartup, err)
		}
	}
	return err
}

// reportStartup answers RunCommand, and leaves neither its descriptor nor its variable to the program.
func reportStartup() error {
	value, isSet := os.LookupEnv(startupVariable)
	if !isSet {
		return nil
	}
	descriptor, err := strconv.Atoi(value)
	if err != nil {
		return fmt.Errorf("%s: %w", startupVariable, err)
	}
	_, err = syscall.Write(descriptor, []byte{1})
	return errors.Join(err, syscall.Close(descriptor), os.Unsetenv(startupVariable))
}
