package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Code classifies an Error.
type Code string

// The error codes.
const (
	Invalid     Code = "invalid"      // The request is malformed.
	NotFound    Code = "not_found"    // A job, batch or node does not exist.
	Forbidden   Code = "forbidden"    // The credential is revoked or lacks the role.
	Refused     Code = "refused"      // Admission control rejected the work; see RetryAfter.
	MissingBlob Code = "missing_blob" // A named blob must be uploaded first.
	NotLeader   Code = "not_leader"   // Another coordinator must be asked; see Leader.
	Unavailable Code = "unavailable"  // The outcome is unknown, and a retry is safe.
)

var httpStatuses = map[Code]int{
	Invalid:     http.StatusBadRequest,
	NotFound:    http.StatusNotFound,
	Forbidden:   http.StatusForbidden,
	Refused:     http.StatusTooManyRequests,
	MissingBlob: http.StatusFailedDependency,
	NotLeader:   http.StatusMisdirectedRequest,
	Unavailable: http.StatusServiceUnavailable,
}

// Error is a failure that a coordinator reports to its caller.
type Error struct {
	Code       Code          `json:"code"`
	Message    string        `json:"message"`
	RetryAfter time.Duration `json:"retry_after,omitempty"`
	// Leader is the address of the presumed leader, if one is known.
	Leader string `json:"leader,omitempty"`
}

// NewError formats an Error.
func NewError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string {
	if e.RetryAfter > 0 {
		return fmt.Sprintf("%s; retry in %s", e.Message, e.RetryAfter)
	}
	return e.Message
}

// ToError returns the Error in the chain of err. Any other error becomes Unavailable.
func ToError(err error) *Error {
	if apiError, found := errors.AsType[*Error](err); found {
		return apiError
	}
	return &Error{Code: Unavailable, Message: err.Error()}
}

// HasCode reports whether the chain of err has an Error with the given code.
func HasCode(err error, code Code) bool {
	apiError, found := errors.AsType[*Error](err)
	return found && apiError.Code == code
}
