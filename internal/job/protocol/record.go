package protocol

import "lakemoor.example/crashcut/sdk/trace"

// RecordRequest asks for the executions of a script on servers in the target's process.
type RecordRequest struct {
	Workload trace.Workload
	Servers  []trace.Server
	// OutputPath receives the trace file.
	OutputPath string
	// MayDefer lets the target write only a first execution, and leave the others to SelectExecutions.
	// MustDefer asks for that even if the selection is cheap.
	MayDefer, MustDefer bool
}

// RecordWorkload needs no opened trace. An error of the script is a *TargetError.
func (c *Client) RecordWorkload(request RecordRequest) error {
	_, err := callMethod[bool](c, "RecordWorkload", request)
	return err
}
