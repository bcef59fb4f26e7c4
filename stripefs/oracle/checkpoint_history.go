package oracle

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/trace"
)

// savedStep holds the calls of all ranks for one step in one directory.
type savedStep struct {
	number int64
	// ranks is indexed by rank.
	ranks []savedData
	// layout and keep are zero unless the library has declared them.
	layout checkpoint.Layout
	keep   int
	// retained holds the earlier steps that keep covers, oldest first.
	retained []*savedStep
	// isPending is whether the library has declared that the return of Save promises nothing.
	isPending bool
	// started and returned are met if the call of any rank has.
	started, returned condition
	// durable is met if the library has promised the step, and superseded if it has promised a later one.
	durable, superseded condition
	// objectIDs holds the files and directories that the library has created or written for the step.
	objectIDs map[uint64]bool
	// abandoned is met if the program has itself begun to move, remove or change a part of the step, or a directory above it.
	abandoned condition
}

// savedData is one rank's call.
type savedData struct {
	call    *trace.Call
	getBlob func() *fsview.Blob
	// isVerbatim is whether the library passed the rank's bytes to one write call unchanged.
	isVerbatim bool
}

// checkpointDirectory holds the steps of one directory, in the order in which they were saved.
type checkpointDirectory struct {
	path  string
	steps []*savedStep
	// anyDurable is met if the library has promised a step.
	anyDurable condition
}

func (h *history) indexCheckpoints() map[string]*checkpointDirectory {
	directories := map[string]*checkpointDirectory{}
	stepsByCall := map[int32]*savedStep{}
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		step := stepsByCall[call.Parent]
		if changesObject(call) {
			h.indexChange(directories, call, step)
		}
		switch {
		case call.Name == "checkpoint":
			if directories[call.Path] == nil {
				directories[call.Path] = &checkpointDirectory{path: call.Path}
			}
			stepsByCall[int32(index)] = directories[call.Path].addCall(call)
		case call.Name == "write" && step != nil:
			saved := &step.ranks[max(call.Rank, 0)]
			saved.isVerbatim = saved.isVerbatim || bytes.Equal(call.Data, saved.call.Data)
		case call.Name == checkpoint.OptionsCall && step != nil:
			step.layout, step.keep = checkpoint.Layout(call.NewPath), int(call.Offset)
		case (call.Name == checkpoint.PendingCall || call.Name == checkpoint.DurableCall) && directories[call.Path] != nil:
			directories[call.Path].addDeclaration(call)
		}
	}
	for _, directory := range directories {
		h.indexSteps(directory)
	}
	return directories
}

func changesObject(call *trace.Call) bool {
	return slices.Contains([]string{"mkdir", "create", "write", "truncate", "rename", "unlink", "rmdir"}, call.Name)
}

// indexChange adds a call of the library to the objectIDs of parent, and one of the program to the steps that it abandons.
func (h *history) indexChange(directories map[string]*checkpointDirectory, call *trace.Call, parent *savedStep) {
	if parent != nil {
		parent.objectIDs[call.FileID] = true
		return
	}
	if call.Parent != trace.None || call.Site != trace.None && strings.HasPrefix(h.trace.Sites[call.Site].Function, "checkpoint.") {
		return // The library completes a pending step.
	}
	isChanged := func(step *savedStep) bool { return step.objectIDs[call.FileID] || step.objectIDs[call.ReplacedID] }
	for _, directory := range directories {
		// The latest step has the manifest that lists the others.
		changesAll := isChanged(directory.steps[len(directory.steps)-1]) ||
			call.Name == "rename" && call.NewPath != call.Path && strings.HasPrefix(directory.path+"/", call.Path+"/")
		for _, step := range directory.steps {
			if changesAll || isChanged(step) {
				step.abandoned.addEvent(call.Begin)
			}
		}
	}
}

func (h *history) indexSteps(directory *checkpointDirectory) {
	for _, step := range slices.Backward(directory.steps) {
		if !step.isPending {
			step.durable = step.returned
		}
		step.started.events, step.durable.events = h.keepEarliest(step.started.events), h.keepEarliest(slices.Clone(step.durable.events))
		step.abandoned.events = h.keepEarliest(step.abandoned.events)
		step.superseded = directory.anyDurable
		directory.anyDurable = h.uniteConditions(step.durable, step.superseded)
	}
	first := 0
	for index, step := range directory.steps {
		// A number that does not increase means that the program has removed the checkpoint.
		if first = max(first, index+1-max(step.keep, 1)); index > 0 && step.number <= directory.steps[index-1].number {
			first = index
		}
		step.retained = directory.steps[first:index]
	}
}

// addEvent makes c also met by event, which is trace.None in the setup.
func (c *condition) addEvent(event int32) {
	if event == trace.None {
		c.isAlwaysMet = true
	} else {
		c.events = append(c.events, event)
	}
}

// addCall adds a rank's call to the step that it belongs to, and returns that step. The call is
// collective, so a rank cannot begin a step before all ranks have begun the previous one.
func (d *checkpointDirectory) addCall(call *trace.Call) *savedStep {
	rank := max(int(call.Rank), 0)
	var step *savedStep
	if len(d.steps) > 0 {
		step = d.steps[len(d.steps)-1]
	}
	if step == nil || step.number != call.Offset || rank < len(step.ranks) && step.ranks[rank].call != nil {
		step = &savedStep{number: call.Offset, objectIDs: map[uint64]bool{}}
		d.steps = append(d.steps, step)
	}
	for len(step.ranks) <= rank {
		step.ranks = append(step.ranks, savedData{})
	}
	// The data of a trace is immutable, so the blob can share its memory.
	step.ranks[rank] = savedData{call: call, getBlob: sync.OnceValue(func() *fsview.Blob { return fsview.NewBlob(viewString(call.Data)) })}
	step.started.addEvent(call.Begin)
	step.returned.addEvent(call.End)
	return step
}

func (d *checkpointDirectory) addDeclaration(call *trace.Call) {
	for _, step := range slices.Backward(d.steps) {
		if step.number != call.Offset {
			continue
		}
		if call.Name == checkpoint.PendingCall {
			step.isPending = true
		} else {
			step.durable.addEvent(call.End)
		}
		return
	}
}
