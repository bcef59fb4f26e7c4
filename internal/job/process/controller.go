package process

import (
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// commandController controls a direct child.
type commandController struct {
	command *exec.Cmd
	// directory, unless empty, is removed after the process.
	directory string
}

// StartCommand starts a command that has a context, outside any pool. The caller must call Release or Stop.
func StartCommand(command *exec.Cmd) (*Process, error) {
	return commandController{command: command}.startCommand()
}

func (c commandController) startCommand() (*Process, error) {
	// A child uses one core. Go would first start, and then stop, a processor for each of the others.
	c.command.Env = append(c.command.Environ(), "GOMAXPROCS=1")
	return startProcess(func(stdin, stdout, stderr *os.File) (controller, error) {
		c.command.Stdin, c.command.Stdout, c.command.Stderr = stdin, stdout, stderr
		return c, runWithTimerSlack(c.command.Start)
	})
}

func (c commandController) measure() sandbox.Usage {
	return sandbox.MeasureProcess(c.command.Process.Pid)
}

func (c commandController) kill() { _ = c.command.Cancel() } // It may have ended.

func (c commandController) stop() (sandbox.Usage, string) {
	defer time.AfterFunc(exitTimeout, c.kill).Stop()
	_ = c.command.Wait() // The exit status stays in ProcessState.
	if c.directory != "" {
		_ = sandbox.RemoveTree(c.directory) // What remains is removed with the scratch root.
	}
	state := c.command.ProcessState
	return sandbox.Usage{CPUTime: state.UserTime() + state.SystemTime(), Exit: state.String()}, ""
}

// sandboxController controls the program of a sandbox, and then returns the sandbox to its pool.
type sandboxController struct {
	pool     *Pool
	sandbox  *sandbox.Reusable
	isKilled atomic.Bool
}

func (c *sandboxController) measure() sandbox.Usage {
	defer time.AfterFunc(sandboxTimeout, c.kill).Stop()
	usage, err := c.sandbox.MeasureProgram()
	if err != nil {
		usage.Exit = err.Error()
	}
	return usage
}

func (c *sandboxController) kill() {
	c.isKilled.Store(true)
	c.sandbox.Kill()
}

func (c *sandboxController) stop() (usage sandbox.Usage, message string) {
	timer := time.AfterFunc(sandboxTimeout, c.kill)
	usage, err := c.sandbox.StopProgram()
	switch isInTime := timer.Stop(); {
	case err != nil:
		usage.Exit, message = c.sandbox.Close()
	case isInTime && !c.isKilled.Load() && c.sandbox.ResetDirectory():
		c.pool.keepSandbox(c.sandbox)
	default:
		c.sandbox.Close()
	}
	return usage, message
}
