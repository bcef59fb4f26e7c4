package lazy

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"
	"go.starlark.net/starlark"
)

// recordedCall is a change or a sync of restart that is the latest one in some states.
type recordedCall struct {
	// selector holds the conjuncts of the selector of the call.
	selector    []condition
	description starlark.String
	// latest is the description of the latest call in each state, up to this one.
	latest value
}

func hasConjunctPrefix(conjuncts, prefix []condition) bool {
	return len(prefix) <= len(conjuncts) && slices.Equal(conjuncts[:len(prefix)], prefix)
}

// getLatestCall returns the last element of r.calls, or a call without a description that all states have made.
func (r *restartState) getLatestCall() recordedCall {
	if len(r.calls) == 0 {
		return recordedCall{latest: starlark.String("")}
	}
	return r.calls[len(r.calls)-1]
}

// describeCallStack returns the positions of the calls in progress, innermost first.
func (e *evaluator) describeCallStack() string {
	description := e.position.String()
	for current := e.frame; current.caller != nil; current = current.caller {
		description += " " + current.callPosition.String()
	}
	return description
}

// recordCall follows a successful call that changes or syncs the file system. It compares selectors to omit the predecessors that
// another call always follows. The classes of those are empty, which the solver would have to prove over the files of all ranks.
func (e *evaluator) recordCall(name, path string, isChange bool) value {
	r, selector := e.restart, e.selector.conditions
	if e.admitPath(path, isChange); isChange {
		e.interruptRestart()
	}
	if !r.ListsChanges {
		return starlark.None
	}
	current := starlark.String(e.describeCallStack() + stackTerminator + name + strings.Join(strings.FieldsFunc(path, unicode.IsDigit), ""))
	predecessors := r.precedingCall.latest
	if hasConjunctPrefix(selector, r.precedingCall.selector) {
		predecessors = r.precedingCall.description
	}
	for _, previous := range listCases(predecessors) {
		// A sync has a key too: the path that skips one may differ from the others only in the predecessor of the next sync.
		if isAfter := e.applyFacts(previous.condition); isAfter != never && (isChange || previous.value != value(starlark.String(""))) {
			e.spawnTask(string(previous.value.(starlark.String)+"\x00"+current), isAfter)
		}
	}
	for len(r.calls) > 0 && hasConjunctPrefix(r.calls[len(r.calls)-1].selector, selector) {
		r.calls = r.calls[:len(r.calls)-1]
	}
	latest := e.selectValue(e.getSelector(), current, r.getLatestCall().latest)
	r.calls = append(r.calls, recordedCall{slices.Clone(selector), current, latest})
	return starlark.None
}

// argumentKeyLimit is the number of distinct arguments of one call stack that get a key. A counter has one value per step.
const argumentKeyLimit = 64

// recordArguments precedes a write of data. Only stock data is told apart: a copy of a file has a value for each set of lost sectors.
func (e *evaluator) recordArguments(offset int64, data value) {
	r := e.restart
	if !r.ListsChanges || !r.ListsArguments {
		return
	}
	content, _, _ := asString(data)
	stack, hash := e.describeCallStack(), xxh3.HashStringSeed(content, uint64(offset))
	if known := r.argumentHashes[stack]; !slices.Contains(known, hash) {
		if len(known) == argumentKeyLimit {
			return
		}
		r.argumentHashes[stack] = append(known, hash)
	}
	e.spawnTask(fmt.Sprint("arguments\x00", stack, " ", hash), always)
}

// stackTerminator follows the call stack in the description of a call.
const stackTerminator = "\x01"

// FormatStackKey returns a key that recordCall never spawns, and for which ListChangeStacks returns stack.
func FormatStackKey(stack string) string { return "\x00" + stack + stackTerminator }

// ListChangeStacks returns the distinct call stacks of the changes among keys, sorted.
func ListChangeStacks(keys []string) (stacks []string) {
	for _, key := range keys {
		_, current, _ := strings.Cut(key, "\x00")
		if stack, name, isCall := strings.Cut(current, stackTerminator); isCall && !strings.HasPrefix(name, "fsync") {
			stacks = append(stacks, stack)
		}
	}
	slices.Sort(stacks)
	return slices.Compact(stacks)
}

// runUntilInterruption calls restart if there is an InterruptedStack. interruptRestart returns from it.
func (e *evaluator) runUntilInterruption(restart func() value) {
	if e.restart.InterruptedStack == "" {
		return
	}
	caller, position := e.frame, e.position
	e.restart.interruptionTarget = new(junction)
	result := e.joinFlows(e.restart.interruptionTarget, func() value {
		requireFlow(restart())
		return starlark.None
	})
	e.frame, e.position, e.restart.interruptionTarget = caller, position, nil
	requireFlow(result)
}

// interruptRestart follows a change. It does not return if that ends the restart.
func (e *evaluator) interruptRestart() {
	if r := e.restart; r.interruptionTarget != nil && e.describeCallStack() == r.InterruptedStack {
		for e.frame.caller != nil {
			e.frame = e.frame.caller
		}
		e.jumpTo(r.interruptionTarget, starlark.None)
		panic(endOfFlow{})
	}
}
