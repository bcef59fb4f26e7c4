package faults

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// CrashImage is the disk of one server at a restart.
type CrashImage struct {
	history *serverHistory
	// executed is the state that loses nothing.
	state, executed persistence.Set
	// IsKill means that only the process ends. The page cache keeps the unsynced changes, which a later crash can lose.
	IsKill bool
}

// BuildDisk returns a new in-memory disk that holds the image.
func (c *CrashImage) BuildDisk() disk.Disk { return c.history.builder.Build(c.state).GetDisks()[0] }

// ListReplacementCalls returns the disk calls that follow a trace.PowerLoss. They remove all files, and then build the image.
func (c *CrashImage) ListReplacementCalls() (calls []trace.Event, err error) {
	builder := c.history.builder
	crashed := builder.Build(c.state)
	for _, event := range slices.Backward(builder.Build(c.executed).AppendSetup(nil, 0, nil)) {
		switch {
		case event.Op == trace.Mkdir:
			calls = append(calls, trace.Event{Op: trace.Rmdir, Path: event.Path})
		case event.Op == trace.Create:
			calls = append(calls, trace.Event{Op: trace.Unlink, Path: event.Path})
		case event.Op == trace.Link:
			calls = append(calls, trace.Event{Op: trace.Unlink, Path: event.NewPath})
		case event.Op == trace.Setxattr && event.Path == "/":
			if _, err := crashed.GetDisks()[0].GetAttribute("/", event.Name); err != nil {
				const format = "a trace cannot hold the loss of the new attribute %q of a disk's root directory; set it on a file"
				return nil, fmt.Errorf(format, event.Name)
			}
		}
	}
	return crashed.AppendSetup(calls, 0, image.NewAllocationTest(c.history.graph, c.state, 0)), nil
}

// DescribeLoss returns the first disk call that the image lacks in whole or in part, and the number of the others.
func (c *CrashImage) DescribeLoss() string {
	var events []int32
	for node := range c.executed.GetNodes() {
		if !c.state.Contains(node) {
			events = append(events, c.history.graph.GetEvent(node))
		}
	}
	first := &c.history.graph.Trace.Events[events[0]]
	description := fmt.Sprintf("%v %s", first.Op, first.Path)
	if count := len(slices.Compact(events)); count > 1 {
		description += fmt.Sprintf(" and %d more", count-1)
	}
	return description
}
