package protocol

import "lakemoor.example/crashcut/sdk/trace"

// RecordRequest asks for the executions of a script on servers in the target's process.
type RecordRequest struct {
	Workload trace.Workload
	Servers  []trace.Server
	// OutputPath receives the trace file.
	OutputPath string
	// PlanPath, unless empty, lets the target leave the search of schedules and the races to RunPlan. IsDeferred then holds for
	// the first execution, and PlanPath receives the initial state of the races, if there are any.
	PlanPath string
}

// RecordWorkload needs no opened trace. An error of the script is a *TargetError.
func (c *Client) RecordWorkload(request RecordRequest) error {
	_, err := callMethod[bool](c, "RecordWorkload", request)
	return err
}
