package web

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// Blobs gives access to the traces of jobs.
type Blobs interface {
	// GetBlobPath returns a local file that holds the blob.
	GetBlobPath(ctx context.Context, hash digest.Hash) (string, error)
}

// timeline is what the page needs of a trace. The findings of one trace share it; the page applies
// each one's cut and lost operations. Rows are arrays, which halves the size of a report.
type timeline struct {
	// Lanes has the names of the processes. The first ServerCount have a disk.
	Lanes       []string `json:"lanes"`
	ServerCount int      `json:"server_count"`
	// Events has one row per event: lane, operation, matching send, client call, number of
	// micro-operations, arguments, source line. Operations, arguments and source lines index Strings.
	Events [][7]int32 `json:"events"`
	// Calls has one row per client call: first event, last event, parent call, name, arguments, source line.
	Calls   [][6]int32 `json:"calls"`
	Strings []string   `json:"strings"`

	stringIndexes map[string]int32
}

// traceLocation identifies the trace whose events a finding's crash indexes.
type traceLocation struct {
	blob      digest.Hash
	execution int
}

// locateTrace requires that finding has a crash.
func locateTrace(current api.Job, finding report.Finding) traceLocation {
	if finding.Workload != nil {
		return traceLocation{blob: finding.Workload.Trace}
	}
	return traceLocation{blob: current.Spec.Trace, execution: finding.Crash.Execution}
}

func loadTimeline(ctx context.Context, blobs Blobs, location traceLocation) (*timeline, error) {
	path, err := blobs.GetBlobPath(ctx, location.blob)
	if err != nil {
		return nil, err
	}
	recorded, err := trace.ReadExecution(path, location.execution)
	if err != nil {
		return nil, err
	}
	graph, err := persistence.Build(recorded)
	if err != nil {
		return nil, err
	}
	return newTimeline(graph), nil
}

func newTimeline(graph *persistence.Graph) *timeline {
	recorded := graph.Trace
	t := &timeline{Lanes: recorded.Processes, ServerCount: len(recorded.Servers), stringIndexes: map[string]int32{}}
	addSource := func(site int32) int32 {
		if site == trace.None {
			return t.addString("")
		}
		return t.addString(fmt.Sprintf("%s:%d", recorded.Sites[site].File, recorded.Sites[site].Line))
	}
	for index, event := range recorded.Events {
		first, end := graph.GetPersistNodes(int32(index))
		name := event.Op.String()
		if event.Op == trace.CallBegin || event.Op == trace.CallEnd {
			name = "call"
		}
		arguments := formatArguments(name, event.Path, event.NewPath, event.Offset, len(event.Data))
		if event.Name != "" {
			arguments += " " + event.Name
		}
		t.Events = append(t.Events, [7]int32{
			event.Process, t.addString(name), graph.Order.GetSend(int32(index)), event.Call,
			int32(end - first), t.addString(arguments), addSource(event.Site),
		})
	}
	for _, call := range recorded.Calls {
		t.Calls = append(t.Calls, [6]int32{
			call.Begin, call.End, call.Parent, t.addString(call.Name),
			t.addString(formatArguments(call.Name, call.Path, call.NewPath, call.Offset, len(call.Data))), addSource(call.Site),
		})
	}
	return t
}

func formatArguments(name, path, newPath string, offset int64, length int) string {
	switch {
	case name == "write":
		return fmt.Sprintf("%s, %d bytes at %d", path, length, offset)
	case name == "truncate":
		return fmt.Sprintf("%s to %d bytes", path, offset)
	case newPath != "":
		return path + " → " + newPath
	}
	return path
}

func (t *timeline) addString(text string) int32 {
	index, exists := t.stringIndexes[text]
	if !exists {
		index = int32(len(t.Strings))
		t.stringIndexes[text], t.Strings = index, append(t.Strings, text)
	}
	return index
}
