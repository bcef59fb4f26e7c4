package oracle

import (
	"bytes"
	"cmp"
	"maps"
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
	// retained holds the earlier steps that keep or declaredNumbers cover, oldest first.
	retained        []*savedStep
	declaredNumbers []int64
	// isPending is whether the library has declared that the return of Save promises nothing.
	isPending bool
	// started and returned are met if the call of any rank has.
	started, returned condition
	// reusesNumber delays started until the first change of a file. Before that, number still denotes an earlier step.
	reusesNumber bool
	// durable is met if the library has promised the step, and superseded if it has promised a later one.
	durable, superseded condition
	// objectIDs holds the files and directories that the library has created or written for the step.
	objectIDs map[uint64]bool
	// abandoned is met if the program has itself begun to move, remove or change a part of the step, or a directory above it.
	abandoned condition
	// isMoved is whether the step was saved under another path, and a rename has brought it here. It is never promised.
	isMoved bool
	// isImported means that the step stands for all up to number, which the program has brought here file by file.
	isImported bool
}

// savedData is one rank's call.
type savedData struct {
	call    *trace.Call
	getBlob func() *fsview.Blob
	// isVerbatim is whether the library passed the rank's bytes unchanged to one write call, or to adjacent ones in ascending order.
	isVerbatim bool
	// prefixLengths has, for the end of each run of such writes, the number of leading bytes that the run has stored.
	prefixLengths map[filePosition]int
}

type filePosition struct {
	fileID uint64
	offset int64
}

// addWrite updates isVerbatim with a write of the library.
func (s *savedData) addWrite(write *trace.Call) {
	for _, start := range []int{0, s.prefixLengths[filePosition{write.FileID, write.Offset}]} {
		if s.isVerbatim || !bytes.HasPrefix(s.call.Data[start:], write.Data) {
			continue
		}
		if s.prefixLengths == nil {
			s.prefixLengths = map[filePosition]int{}
		}
		s.prefixLengths[filePosition{write.FileID, write.Offset + int64(len(write.Data))}] = start + len(write.Data)
		s.isVerbatim = start+len(write.Data) == len(s.call.Data)
	}
}

// checkpointDirectory holds the steps of one directory, in the order in which they were saved.
type checkpointDirectory struct {
	path  string
	steps []*savedStep
	// movedOutCount is the number of leading steps that the renames indexed so far have moved to another path.
	movedOutCount int
	// anyDurable is met if the library has promised a step.
	anyDurable condition
}

func (h *history) indexCheckpoints() map[string]*checkpointDirectory {
	return h.indexCheckpointsAfter(func(string) *trace.Call { return nil })
}

// indexCheckpointsAfter takes a function that returns the call which has put steps without a Save into a directory, or nil.
func (h *history) indexCheckpointsAfter(findImport func(directory string) *trace.Call) map[string]*checkpointDirectory {
	directories := map[string]*checkpointDirectory{}
	stepsByCall := map[int32]*savedStep{}
	programPlacements := map[uint64]*trace.Call{} // By file ID.
	for index := range h.trace.Calls {
		call := &h.trace.Calls[index]
		step := stepsByCall[call.Parent]
		if step != nil {
			stepsByCall[int32(index)] = step // The library may group its calls with TraceCall.
		}
		if changesObject(call) {
			h.indexChange(directories, call, step)
		}
		switch {
		case (call.Created || call.Name == "rename") && !h.isLibraryCall(call):
			programPlacements[call.FileID] = call
		case call.Name == "rename" && step != nil && programPlacements[call.ReplacedID] != nil:
			directories[h.findSave(call).Path].addImportedSteps(step, programPlacements[call.ReplacedID])
		case call.Name == "checkpoint":
			if directories[call.Path] == nil {
				directories[call.Path] = &checkpointDirectory{path: call.Path}
			}
			step = directories[call.Path].addCall(call, h.faults.mayHaveFailed(call))
			if stepsByCall[int32(index)] = step; len(directories[call.Path].steps) == 1 && findImport(call.Path) != nil {
				directories[call.Path].addImportedSteps(step, findImport(call.Path))
			}
		case call.Name == "write" && step != nil:
			step.ranks[max(call.Rank, 0)].addWrite(call)
		case call.Name == checkpoint.OptionsCall && step != nil:
			step.layout, step.keep = checkpoint.Layout(call.NewPath), int(call.Offset)
		case call.Name == checkpoint.RetainedCall && step != nil:
			step.declaredNumbers = append(step.declaredNumbers, call.Offset)
		case (call.Name == checkpoint.PendingCall || call.Name == checkpoint.DurableCall) && directories[call.Path] != nil:
			directories[call.Path].addDeclaration(call)
		}
	}
	maps.DeleteFunc(directories, func(_ string, directory *checkpointDirectory) bool {
		return !slices.ContainsFunc(directory.steps, func(step *savedStep) bool { return !step.isMoved })
	})
	for _, directory := range directories {
		h.indexSteps(directory)
	}
	return directories
}

// findSave returns the Save in which call is made, or nil.
func (h *history) findSave(call *trace.Call) *trace.Call {
	for call.Parent != trace.None {
		if call = &h.trace.Calls[call.Parent]; call.Name == "checkpoint" {
			return call
		}
	}
	return nil
}

func changesObject(call *trace.Call) bool {
	return slices.Contains([]string{"mkdir", "create", "write", "truncate", "rename", "unlink", "rmdir"}, call.Name)
}

func (h *history) isLibraryCall(call *trace.Call) bool {
	if call.Parent != trace.None || call.Site == trace.None {
		return call.Parent != trace.None
	}
	function := h.trace.Sites[call.Site].Function
	return strings.HasPrefix(function, "checkpoint.") || strings.HasPrefix(function, "stripefs.")
}

// addImportedSteps precedes next, whose Save replaces a file that the program has placed. That manifest can list any earlier step.
func (d *checkpointDirectory) addImportedSteps(next *savedStep, placement *trace.Call) {
	imported := &savedStep{number: next.number - 1, ranks: next.ranks, isPending: true, isMoved: true, isImported: true}
	imported.started.addEvent(placement.Begin)
	imported.abandoned.addEvent(placement.Begin)
	d.steps = slices.Insert(d.steps, slices.Index(d.steps, next), imported)
}

func (s *savedStep) hasNumber(number int64) bool {
	return number == s.number || s.isImported && number < s.number
}

// indexChange adds a call of the library to the objectIDs of parent, and one of the program to the steps that it abandons.
func (h *history) indexChange(directories map[string]*checkpointDirectory, call *trace.Call, parent *savedStep) {
	if parent != nil {
		parent.objectIDs[call.FileID] = true
		if parent.reusesNumber {
			parent.started.addEvent(call.Begin)
		}
		return
	}
	if h.isLibraryCall(call) {
		return // The library completes a pending step.
	}
	isChanged := func(step *savedStep) bool { return step.objectIDs[call.FileID] || step.objectIDs[call.ReplacedID] }
	for _, directory := range slices.Collect(maps.Values(directories)) {
		steps := directory.listStoredSteps()
		if len(steps) == 0 {
			continue
		}
		isMoved := call.Name == "rename" && call.NewPath != call.Path && strings.HasPrefix(directory.path+"/", call.Path+"/")
		// The latest step has the manifest that lists the others.
		changesAll := isMoved || isChanged(steps[len(steps)-1])
		for _, step := range steps {
			if changesAll || isChanged(step) {
				step.abandoned.addEvent(call.Begin)
			}
		}
		if isMoved {
			newPath := call.NewPath + directory.path[len(call.Path):]
			if directories[newPath] == nil {
				directories[newPath] = &checkpointDirectory{path: newPath}
			}
			directories[newPath].addMovedSteps(steps, call)
			directory.movedOutCount += len(steps)
		}
	}
}

// listStoredSteps omits the last step while it has no file: some ranks have entered Save, and wait for the others.
func (d *checkpointDirectory) listStoredSteps() []*savedStep {
	if count := len(d.steps); count > 0 && len(d.steps[count-1].objectIDs) == 0 {
		return d.steps[d.movedOutCount : count-1]
	}
	return d.steps[d.movedOutCount:]
}

// addMovedSteps adds the steps that rename brings to d, which the library may list from then on.
func (d *checkpointDirectory) addMovedSteps(steps []*savedStep, rename *trace.Call) {
	for _, step := range steps {
		moved := &savedStep{number: step.number, ranks: step.ranks, layout: step.layout, objectIDs: step.objectIDs, isMoved: true}
		moved.started.addEvent(rename.Begin)
		moved.abandoned.addEvent(rename.Begin)
		d.steps = slices.Insert(d.steps, d.movedOutCount+len(d.listStoredSteps()), moved)
	}
}

func (h *history) indexSteps(directory *checkpointDirectory) {
	for _, step := range slices.Backward(directory.steps) {
		for rank := range step.ranks { // A fault may have ended a rank before its call.
			step.ranks[rank].call = cmp.Or(step.ranks[rank].call, step.ranks[len(step.ranks)-1].call)
		}
		if !step.isPending {
			step.durable = step.returned
		}
		step.started.events, step.durable.events = h.order.KeepEarliest(step.started.events), h.order.KeepEarliest(slices.Clone(step.durable.events))
		step.abandoned.events = h.order.KeepEarliest(step.abandoned.events)
		step.superseded = directory.anyDurable
		directory.anyDurable = h.uniteConditions(step.durable, step.superseded)
	}
	var listed []*savedStep
	stepsByNumber := map[int64]*savedStep{}
	for _, step := range directory.steps {
		if last := len(listed) - 1; last >= 0 && step.number == listed[last].number && listed[last].hasFailed() {
			listed = slices.Clip(listed[last].retained) // A retry succeeds only if the failed Save has not been committed.
		} else if last >= 0 && step.number <= listed[last].number {
			listed = nil // The program has removed the checkpoint.
		}
		listed = listed[max(0, len(listed)+1-max(step.keep, 1)):]
		step.retained, stepsByNumber[step.number] = slices.Clip(listed), step
		listed = append(listed, step)
		for _, number := range step.declaredNumbers {
			if declared := stepsByNumber[number]; declared != nil {
				step.retained = append([]*savedStep{declared}, step.retained...)
			}
		}
	}
}

// hasFailed reports whether the Save of s has succeeded on no rank.
func (s *savedStep) hasFailed() bool { return !s.isMoved && !s.returned.isPossible() }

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
func (d *checkpointDirectory) addCall(call *trace.Call, hasFailed bool) *savedStep {
	rank := max(int(call.Rank), 0)
	var step *savedStep
	if len(d.steps) > 0 {
		step = d.steps[len(d.steps)-1]
	}
	if step == nil || step.isMoved || step.number != call.Offset || step.returned.isAlwaysMet && call.Begin != trace.None ||
		rank < len(step.ranks) && step.ranks[rank].call != nil {
		step = &savedStep{number: call.Offset, objectIDs: map[uint64]bool{}}
		step.reusesNumber = slices.ContainsFunc(d.steps, func(earlier *savedStep) bool { return earlier.number == call.Offset })
		d.steps = append(d.steps, step)
	}
	for len(step.ranks) <= rank {
		step.ranks = append(step.ranks, savedData{getBlob: func() *fsview.Blob { return fsview.NewBlob("") }})
	}
	// The data of a trace is immutable, so the blob can share its memory.
	step.ranks[rank] = savedData{call: call, getBlob: sync.OnceValue(func() *fsview.Blob { return fsview.NewBlob(viewString(call.Data)) })}
	if !step.reusesNumber {
		step.started.addEvent(call.Begin)
	}
	if !hasFailed {
		step.returned.addEvent(call.End)
	}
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
