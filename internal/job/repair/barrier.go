package repair

import (
	"slices"

	"lakemoor.example/crashcut/internal/input/sourcetext"
)

// proposeBarriers returns the barriers that could make early wait for pending, a call of another rank in the same epoch.
func (t *timeline) proposeBarriers(pending, early *scriptCall) (alternatives Requirement) {
	if t.getEpoch(pending.getStart()) != t.getEpoch(early.getStart()) || t.precedesOwnCopy(early, pending) {
		return nil
	}
	// The stacks agree from run down to the frame in which the two ranks are at different lines.
	pendingDepth, earlyDepth := len(pending.frames)-1, len(early.frames)-1
	for pendingDepth > 0 && earlyDepth > 0 && pending.frames[pendingDepth].Site == early.frames[earlyDepth].Site {
		pendingDepth, earlyDepth = pendingDepth-1, earlyDepth-1
	}
	code := early.frames[earlyDepth].GetReceiver() + ".barrier()"
	pendingPath, earlyPath := pending.frames[pendingDepth].Statements, early.frames[earlyDepth].Statements
	if len(pendingPath) == 0 || len(earlyPath) == 0 {
		return nil
	}
	level := 0
	for level < min(len(pendingPath), len(earlyPath))-1 && pendingPath[level] == earlyPath[level] {
		level++
	}
	beforeEarly := earlyPath[level].InsertBefore(code)
	if level > 0 {
		branches := earlyPath[level-1].ListBranches()
		holdsEarly := func(branch []sourcetext.Statement) bool { return slices.Contains(branch, earlyPath[level]) }
		if others := slices.DeleteFunc(branches, holdsEarly); slices.Contains(slices.Concat(others...), pendingPath[level]) {
			// The ranks take different branches, so each branch needs its own call.
			return alternatives.addChange(append(insertAtEnds(others, code), beforeEarly)...)
		}
	}
	// A condition must see what the barrier waits for. An election before it would also keep its winner in the ranks' states.
	if source := earlyPath[level].FindConditionSource(); source != pendingPath[level] {
		alternatives = alternatives.addChange(source.InsertBefore(code))
	}
	alternatives = alternatives.addChange(beforeEarly)
	// The branch of pending may follow that of early, or leave the block before it.
	if ends := insertAtEnds(pendingPath[level].ListBranches(), code); len(ends) > 0 {
		if level+1 < len(earlyPath) && len(earlyPath[level].ListBranches()) > 0 {
			alternatives = alternatives.addChange(append(slices.Clone(ends), earlyPath[level+1].InsertBefore(code))...)
		}
		alternatives = alternatives.addChange(append(ends, beforeEarly)...)
	}
	return alternatives
}

// insertAtEnds returns an insertion of code at the end of each block, or before its final jump.
func insertAtEnds(blocks [][]sourcetext.Statement, code string) (insertions []sourcetext.Insertion) {
	for _, block := range blocks {
		insertion, isValid := block[len(block)-1].InsertAfter(code)
		if !isValid {
			insertion = block[len(block)-1].InsertBefore(code)
		}
		insertions = append(insertions, insertion)
	}
	return insertions
}

// precedesOwnCopy reports whether the rank of early makes its own copy of pending, which is the call at the same
// site and in the same iteration, no sooner than early. The ranks then need each other's calls, and no barrier orders them.
// An iteration after that of early does not count: a witness can lack all later calls of a rank, although early needs only one.
func (t *timeline) precedesOwnCopy(early, pending *scriptCall) bool {
	getIteration := func(call *scriptCall) int {
		return slices.Index(listCallsThrough(t.calls[call.Rank], call, len(call.frames)-1), call)
	}
	iteration, copies := min(getIteration(pending), getIteration(early)), listCallsThrough(t.calls[early.Rank], pending, len(pending.frames)-1)
	return iteration < len(copies) && copies[iteration].index >= early.index
}
