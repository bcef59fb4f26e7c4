package protocol

import (
	"lakemoor.example/crashcut/internal/step"
	"lakemoor.example/crashcut/sdk/trace"
)

// A job sets these in the environment of the target's record command. They have the meanings of RecordRequest.PlanPath and
// of recorder.Session.SizeLimit. Past that limit, the command writes a trace for which IsUnrecorded holds.
const (
	PlanPathVariable  = "CRASHCUT_PLAN_PATH"
	SizeLimitVariable = "CRASHCUT_SIZE_LIMIT"
)

// PlanRequest is one unit of the plan that selects the further executions of a script. Only the target decodes its parts.
// The State of the first is the file at RecordRequest.PlanPath, or empty for a plan without races.
type PlanRequest struct {
	step.Request
	Workload trace.Workload
	Servers  []trace.Server
	// OutputPath receives a trace with all executions so far, unless none is new.
	OutputPath string
	// JudgesOnlyRaces means that another plan searches the schedules.
	JudgesOnlyRaces bool
}

// PlanReply is the result of a PlanRequest.
type PlanReply struct {
	step.Reply
	// Coverage is that of the first execution which the job lacks.
	Coverage []trace.ScheduleCoverage
	// StartIndex is that of the first new execution at OutputPath, or 0 if there is none.
	StartIndex int
	// FirstError is the error of the first execution.
	FirstError string
}

// RunPlan needs no opened trace.
func (c *Client) RunPlan(request PlanRequest) (PlanReply, error) {
	return callMethod[PlanReply](c, "RunPlan", request)
}
