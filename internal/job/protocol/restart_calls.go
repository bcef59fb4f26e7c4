package protocol

import "lakemoor.example/crashcut/sdk/trace"

// RestartCalls holds the fields of a scenario's trace with these names. The calls have no Data.
type RestartCalls struct {
	Calls []trace.Call
	Sites []trace.Site
}

// ListRestartCalls runs the scenario of request.Restart after the crash request.Set. It returns no calls if the scenario fails.
func (c *Client) ListRestartCalls(request ReplayRequest) (RestartCalls, error) {
	return callMethod[RestartCalls](c, "ListRestartCalls", request)
}
