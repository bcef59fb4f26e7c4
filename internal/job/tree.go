package job

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// RootPath is the path of a job's first unit. The path of any other unit extends that of its parent.
const RootPath = ""

// detachedFixPath is the path of a unit of FixKind that runs beside the tally. No join waits for it.
const detachedFixPath = "/fix"

// Tree holds the units of a job that have no result yet. Together with the job's summary it covers the job exactly once.
type Tree struct {
	// Pending maps a path to a unit that can run.
	Pending map[string]Unit `json:"pending,omitempty"`
	// Joins maps the path of a finished unit to its Result.Join, while that waits.
	Joins map[string]waitingJoin `json:"joins,omitempty"`
	// FinalJoin becomes pending when no other unit is.
	FinalJoin *Unit `json:"join,omitempty"`
	// HasFixUnit is whether the unit of FixKind has been added.
	HasFixUnit bool `json:"has_fix_unit,omitempty"`
	// FixInputs holds the finished joins with Unit.IsFixInput until then, sorted by payload. It is replaced on each change.
	FixInputs []Unit `json:"fix_inputs,omitempty"`
	// PostponedError is the least Error of the results with KeepsOtherUnits. No FinalJoin runs after one.
	PostponedError string `json:"postponed_error,omitempty"`
}

// waitingJoin is replaced on each change, so that a clone of its tree stays intact.
type waitingJoin struct {
	Unit Unit `json:"unit"`
	// InputCount is the number of pending units and waiting joins whose nearest join this is.
	InputCount int `json:"input_count"`
	// FinalJoin is that of the nested job, if Unit.Nested is not nil.
	FinalJoin *Unit `json:"final_join,omitempty"`
	// IsCancelled means that an input has ended a nested job with an error.
	IsCancelled bool `json:"is_cancelled,omitempty"`
}

// NewTree returns the tree of a job that has not started.
func NewTree() Tree { return Tree{Pending: map[string]Unit{RootPath: {}}} }

// Clone returns a tree that later changes of t do not affect.
func (t *Tree) Clone() Tree {
	clone := *t
	clone.Pending, clone.Joins = maps.Clone(t.Pending), maps.Clone(t.Joins)
	return clone
}

// ListUnits returns the pending and the waiting units.
func (t *Tree) ListUnits() []Unit {
	units := slices.AppendSeq(append(t.FinalJoin.listGroups(), t.FixInputs...), maps.Values(t.Pending))
	for _, join := range t.Joins {
		units = append(append(units, join.Unit), join.FinalJoin.listGroups()...)
	}
	return units
}

// findJoin returns the path of the nearest proper ancestor of path that has a waiting join, or one with a nested job if needsNested.
func (t *Tree) findJoin(path string, needsNested bool) (joinPath string, isFound bool) {
	for len(t.Joins) > 0 && path != RootPath && path != detachedFixPath {
		path = path[:strings.LastIndexByte(path, '/')]
		if join, exists := t.Joins[path]; exists && (!needsNested || join.Unit.Nested != nil) {
			return path, true
		}
	}
	return "", false
}

func (t *Tree) modifyJoin(path string, modify func(*waitingJoin)) {
	join := t.Joins[path]
	modify(&join)
	t.Joins[path] = join
}

// replaceUnit is CompleteUnit for a result without Subtrees.
func (t *Tree) replaceUnit(path string, result Result) (addedPaths []string) {
	delete(t.Pending, path)
	addedPaths = t.addChildren(path, result.Children)
	joinPath, hasJoin := t.findJoin(path, false)
	if result.Join != nil {
		if t.Joins == nil {
			t.Joins = map[string]waitingJoin{}
		}
		t.Joins[path], joinPath, hasJoin = waitingJoin{Unit: *result.Join, InputCount: 1}, path, true
	}
	if hasJoin && result.FinalJoin == nil {
		t.modifyJoin(joinPath, func(join *waitingJoin) { join.Unit.Blobs = slices.Concat(join.Unit.Blobs, result.Outputs) })
	} else if nestedPath, isNested := t.findJoin(path, true); isNested {
		t.modifyJoin(nestedPath, func(join *waitingJoin) { join.FinalJoin = join.FinalJoin.addFinalInputs(result) })
	} else {
		t.FinalJoin = t.FinalJoin.addFinalInputs(result)
	}
	for isCancelled := result.Error != ""; hasJoin; joinPath, hasJoin = t.findJoin(joinPath, false) {
		join := t.Joins[joinPath]
		isCancelled = isCancelled || join.IsCancelled
		if join.InputCount+len(addedPaths) == 1 && !isCancelled {
			addedPaths, join.FinalJoin = t.addChildren(path, sortInputs(join.FinalJoin.listGroups()...)), nil
		}
		if join.InputCount += len(addedPaths) - 1; join.InputCount > 0 {
			join.IsCancelled = isCancelled
			t.Joins[joinPath] = join
			return addedPaths
		}
		delete(t.Joins, joinPath)
		if join.Unit.IsFixInput {
			t.addFixInput(join.Unit)
			isCancelled = false
		} else if !isCancelled || join.Unit.Nested != nil {
			t.Pending[joinPath+"/j"] = sortInputs(join.Unit)[0]
			return []string{joinPath + "/j"}
		}
	}
	if len(t.Pending) == 0 && t.PostponedError == "" {
		addedPaths, t.FinalJoin = t.addChildren(path, sortInputs(t.FinalJoin.listGroups()...)), nil
	}
	return addedPaths
}

func (t *Tree) addChildren(path string, children []Unit) (paths []string) {
	for index, child := range children {
		paths = append(paths, path+"/"+strconv.Itoa(index))
		t.Pending[paths[index]] = child
	}
	return paths
}

// sortInputs makes joins independent of the order in which their inputs have finished.
func sortInputs(joins ...Unit) []Unit {
	for index, join := range joins {
		joins[index].Blobs = slices.SortedFunc(slices.Values(join.Blobs), func(a, b digest.Hash) int { return bytes.Compare(a[:], b[:]) })
	}
	return joins
}

// addFinalInputs returns the waiting final join u, which may be nil, with the FinalJoin and the Outputs of result.
func (u *Unit) addFinalInputs(result Result) *Unit {
	joins := u.listGroups()
	index, exists := slices.BinarySearchFunc(joins, result.Group, func(join Unit, group int) int { return cmp.Compare(join.Group, group) })
	if !exists {
		if result.FinalJoin == nil {
			return u
		}
		joins = slices.Insert(joins, index, *result.FinalJoin)
	}
	joins[index].Group, joins[index].Blobs = result.Group, slices.Concat(joins[index].Blobs, result.Outputs)
	joins[0].OtherGroups = append([]Unit(nil), joins[1:]...)
	return &joins[0]
}

// listGroups returns a new list of the joins that a waiting final join stands for, or none if it is nil.
func (u *Unit) listGroups() []Unit {
	if u == nil {
		return nil
	}
	joins := append([]Unit{*u}, u.OtherGroups...)
	joins[0].OtherGroups = nil
	return joins
}

// Transition is the effect of one result on its job.
type Transition struct {
	// AddedPaths has the units that become pending. A final status has none.
	AddedPaths []string
	Status     report.Status
	// Error is the cause of the status report.Error.
	Error     string
	ErrorCode step.FailureCode
}

// ApplyResult is CompleteUnit that also adds result to summary, or to the nested job that path is in.
func (t *Tree) ApplyResult(summary *report.Summary, path string, result Result) Transition {
	if nestedPath, isNested := t.findJoin(path, true); isNested {
		summary.Statistics, result.Summary.Statistics = summary.Statistics.Add(result.Summary.Statistics), report.Statistics{}
		t.modifyJoin(nestedPath, func(join *waitingJoin) { join.Unit.Nested = join.Unit.Nested.addResult(result) })
		if result.Error != "" {
			result = Result{Error: result.Error}
		}
	} else {
		summary.Merge(result.Summary)
		summary.ReplaceAdvice(result.Advice)
		if result.Error != "" && !result.KeepsOtherUnits {
			return Transition{Status: report.Error, Error: result.Error, ErrorCode: result.ErrorCode}
		} else if result.Error != "" {
			// The fix unit may have started before the error of a unit that only counts, so only another error prevents it.
			t.HasFixUnit = t.HasFixUnit || !t.Pending[path].OnlyCounts
			t.PostponedError, result = cmp.Or(min(t.PostponedError, result.Error), result.Error), Result{Error: result.Error}
		}
	}
	addedPaths := t.CompleteUnit(path, result)
	if t.needsFixUnit(summary.Findings) {
		fixPath := detachedFixPath
		if len(t.Pending) == 0 {
			fixPath = path + "/0" // Logs of ledger version 2 name this path.
		}
		t.Pending[fixPath], t.HasFixUnit, addedPaths = t.takeFixUnit(summary.Findings), true, append(addedPaths, fixPath)
	}
	if len(t.Pending) > 0 {
		return Transition{AddedPaths: addedPaths, Status: report.Running}
	}
	if failure := (NestedJob{Summary: *summary, Error: t.PostponedError}).GetFailure(); failure.Message != "" {
		return Transition{Status: report.Error, Error: failure.Message, ErrorCode: failure.Code}
	}
	return Transition{Status: report.Complete}
}

// GetStatusAfterFailure returns the final status and its cause, for a job of which a unit keeps failing with failure.
func (t *Tree) GetStatusAfterFailure(failure string) (_ report.Status, cause string) {
	if t.PostponedError != "" {
		return report.Error, t.PostponedError
	}
	return report.Incomplete, failure
}
