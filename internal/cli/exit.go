package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// exitStatus is the exit status of the process.
type exitStatus int

const (
	exitPassed     exitStatus = 0
	exitFailed     exitStatus = 1
	exitBadInput   exitStatus = 2
	exitIncomplete exitStatus = 3
	exitRefused    exitStatus = 4
	exitError      exitStatus = 5
)

// exitPrecedence lists the statuses from the weakest to the strongest.
var exitPrecedence = []exitStatus{exitPassed, exitIncomplete, exitFailed, exitError, exitRefused, exitBadInput}

// apiStatuses omits the codes whose status is exitError.
var apiStatuses = map[api.Code]exitStatus{
	api.Invalid: exitBadInput, api.NotFound: exitBadInput, api.Refused: exitRefused,
}

// combineStatuses returns the status that takes precedence.
func combineStatuses(a, b exitStatus) exitStatus {
	if slices.Index(exitPrecedence, a) < slices.Index(exitPrecedence, b) {
		return b
	}
	return a
}

// statusError is an error with its own exit status. Its message is empty if cause is nil.
type statusError struct {
	status exitStatus
	cause  error
}

func (e *statusError) Error() string {
	if e.cause == nil {
		return ""
	}
	return e.cause.Error()
}

func (e *statusError) Unwrap() error { return e.cause }

// withExitStatus returns an error that ends the command with status. If cause is nil, nothing is printed.
func withExitStatus(status exitStatus, cause error) error {
	if status == exitPassed && cause == nil {
		return nil
	}
	return &statusError{status, cause}
}

// getExitStatus classifies err. An error of no known type is bad usage or input.
func getExitStatus(err error) exitStatus {
	if err == nil {
		return exitPassed
	}
	if withStatus, ok := errors.AsType[*statusError](err); ok {
		return withStatus.status
	}
	if apiError, ok := errors.AsType[*api.Error](err); ok {
		return cmp.Or(apiStatuses[apiError.Code], exitError)
	}
	if errors.Is(err, context.Canceled) {
		return exitIncomplete
	}
	return exitBadInput
}

// printError prints nothing for an error that only carries an exit status.
func printError(stderr io.Writer, err error) {
	if message := err.Error(); message != "" {
		fmt.Fprintf(stderr, "crashcut: %s\n", terminal.EscapeLines(message))
	}
}
