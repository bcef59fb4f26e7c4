// Package trace reads, writes and validates the traces that package sdk/trace defines.
package trace

import "lakemoor.example/crashcut/sdk/trace"

//nolint:revive // Package sdk/trace documents these types.
type (
	Indexed    = trace.Indexed
	Op         = trace.Op
	Server     = trace.Server
	Site       = trace.Site
	Event      = trace.Event
	Call       = trace.Call
	Workload   = trace.Workload
	Trace      = trace.Trace
	EventError = trace.EventError
	Order      = trace.Order
)

// The constants of package sdk/trace.
const (
	MaxExecutionCount = trace.MaxExecutionCount
	Create            = trace.Create
	Mkdir             = trace.Mkdir
	Link              = trace.Link
	Unlink            = trace.Unlink
	Rmdir             = trace.Rmdir
	Rename            = trace.Rename
	Write             = trace.Write
	Setxattr          = trace.Setxattr
	Truncate          = trace.Truncate
	Fsync             = trace.Fsync
	Fdatasync         = trace.Fdatasync
	Syncfs            = trace.Syncfs
	Send              = trace.Send
	Receive           = trace.Receive
	Mark              = trace.Mark
	CallBegin         = trace.CallBegin
	CallEnd           = trace.CallEnd
	Symlink           = trace.Symlink
	None              = trace.None
	PageSize          = trace.PageSize
	MinSectorSize     = trace.MinSectorSize
	MaxProcessCount   = trace.MaxProcessCount
	MaxEventCount     = trace.MaxEventCount
	MaxFileSize       = trace.MaxFileSize
	MaxPayloadBytes   = trace.MaxPayloadBytes
	DefaultModel      = trace.DefaultModel
)

// MaxStoredExecutionCount is that of package sdk/trace.
const MaxStoredExecutionCount = trace.MaxStoredExecutionCount

// BuildOrder is that of package sdk/trace.
func BuildOrder(t *Trace) (*Order, error) { return trace.BuildOrder(t) }

// MatchMessages is that of package sdk/trace.
func MatchMessages(events []Event) ([]int32, error) { return trace.MatchMessages(events) }

// EncodeCallers is that of package sdk/trace.
func EncodeCallers(callers []Site) string { return trace.EncodeCallers(callers) }
