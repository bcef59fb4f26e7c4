package step

import (
	"errors"
	"fmt"
)

// FailureCode classifies a Failure, so that no caller parses its message. Its values are stored in the ledger.
type FailureCode uint8

const (
	// InvalidInput is the code of a mistake in a script, a trace or a target, and of any error that is no Failure.
	InvalidInput FailureCode = iota
	// Disagreement means that two runs which must agree do not: an audit has failed, or submitted code is not deterministic.
	// A repetition without the error refutes nothing, so the failure ends its job at once.
	Disagreement
)

// Failure is an error of a step that depends on its input, and not on the machine.
type Failure struct {
	Message string
	Code    FailureCode
}

func (f *Failure) Error() string { return f.Message }

// NewDisagreement returns a *Failure with the code Disagreement, and a message as from fmt.Sprintf.
func NewDisagreement(format string, arguments ...any) error {
	return &Failure{Message: fmt.Sprintf(format, arguments...), Code: Disagreement}
}

// GetFailureCode returns the code of the first *Failure that err wraps.
func GetFailureCode(err error) FailureCode {
	if failure, isFailure := errors.AsType[*Failure](err); isFailure {
		return failure.Code
	}
	return InvalidInput
}

// NewFailure returns a failure with the whole message of err, and with its code.
func NewFailure(err error) *Failure { return &Failure{Message: err.Error(), Code: GetFailureCode(err)} }
