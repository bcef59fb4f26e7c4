package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

const (
	minimumRestartDelay = 100 * time.Millisecond
	maximumRestartDelay = 2 * time.Second
	// A process that ran for stableDuration is restarted after the minimum delay.
	stableDuration = 5 * time.Second
	// terminationTimeout is the time between SIGTERM and SIGKILL.
	terminationTimeout = 5 * time.Second
	// maximumLogBytes is the size at which a log is rotated when its process restarts.
	maximumLogBytes = 64 << 20
	logTailBytes    = 1000
)

// process is one child that is restarted whenever it exits.
type process struct {
	name, executable string
	arguments        []string
	logPath, pidPath string
}

// superviseChild runs the process until ctx ends. It passes the cause of each exit to observeExit.
func (p process) superviseChild(ctx context.Context, logger *slog.Logger, observeExit func(error)) {
	for delay := minimumRestartDelay; ; delay = min(2*delay, maximumRestartDelay) {
		startedAt := time.Now()
		err := p.runChild(ctx)
		if ctx.Err() != nil {
			return
		}
		if time.Since(startedAt) > stableDuration {
			delay = minimumRestartDelay
		}
		logger.Warn("child process ended and will be restarted", "name", p.name, "cause", err, "log", p.logPath)
		observeExit(err)
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func (p process) runChild(ctx context.Context) error {
	if info, err := os.Stat(p.logPath); err == nil && info.Size() > maximumLogBytes {
		if err := os.Rename(p.logPath, p.logPath+".old"); err != nil {
			return err
		}
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, p.executable, p.arguments...)
	command.Stdout, command.Stderr = log, log
	// In its own session, the child gets no SIGINT from the terminal, so that the order of
	// the shutdown is the supervisor's.
	// Linux shares the processors between sessions (autogroup), and each sandbox is one. In a common
	// session, all nodes together would get the share of one unit.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = terminationTimeout
	if err := command.Start(); err != nil {
		return err
	}
	pidError := os.WriteFile(p.pidPath+".new", []byte(strconv.Itoa(command.Process.Pid)+"\n"), 0o600)
	if pidError == nil {
		pidError = os.Rename(p.pidPath+".new", p.pidPath)
	}
	err = command.Wait()
	if pidError == nil {
		pidError = os.Remove(p.pidPath)
	}
	return errors.Join(err, pidError)
}

// describeFailure adds the end of the log to the cause of an exit.
func (p process) describeFailure(cause error) error {
	log, _ := os.ReadFile(p.logPath) // The cause is reported even without the log.
	return fmt.Errorf("%s did not start: %w; the end of %s:\n%s", p.name, cause, p.logPath,
		bytes.TrimSpace(log[max(0, len(log)-logTailBytes):]))
}
