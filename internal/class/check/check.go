// Package check runs the function check of a script on a recovered file system, as an oracle phase.
package check

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.starlark.net/starlark"

	"lakemoor.example/crashcut/internal/class/lazy"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

const (
	// DamageCheckFailed is the task.Failure.Damage of every error in a check. It is part of finding IDs.
	DamageCheckFailed = "check failed"

	phaseName = "oracle-check"
	// nanosecondsPerCost is the unit of run.cost.
	nanosecondsPerCost = 1000
)

// The key of a task is its kind, a hash that completes its key in Check.tasks and, for a callback of
// for_each_name, the name.
const (
	invocationTask  = "i"
	expectationTask = "e"
	// interpretedPrefix precedes the key of an invocation that has to run in the stock interpreter.
	interpretedPrefix = "s"
	taskKeyLength     = len(invocationTask) + fsview.HashLength
)

// Check is the check of one trace. It is safe for concurrent use. No result of a task depends on its
// mutable fields, which memoize pure functions and record misuse.
type Check struct {
	loaded        *script.Script
	fileSystem    fsview.FileSystem
	functionNames map[*starlark.Function]string
	marks         map[string]mark
	blobs         *blobStore
	program       *lazy.Program
	hasRestart    bool
	// isSetupOnly is whether the trace is the further execution without calls that stands for unrecorded schedules.
	isSetupOnly bool
	// loop is nil, or replaces the function check.
	loop *loopTasks
	// sliced is nil, or can replace it.
	sliced *slicedLoop
	// accumulatingFunctions is the result of findAccumulatingFunctions.
	accumulatingFunctions map[string]bool
	// mutatingFunctions memoizes mayMutateItem.
	mutatingFunctions sync.Map
	// tasks maps the first taskKeyLength bytes of a task key to an invocation or an expectation.
	tasks sync.Map
	usage usageLog
	// restartLoop is the result of divideRestart.
	restartLoop *loopTasks
	// getOwners returns the table for a RankGroup.
	getOwners func() *ownership.Table
	// interpreterCost is the sum of run.cost over all calls of runTask.
	interpreterCost atomic.Int64
}

// New returns the check of loaded. The marks of recorded answer io.reached.
func New(loaded *script.Script, recorded trace.Indexed, fileSystem fsview.FileSystem) *Check {
	loop := divideLoop(loaded)
	var sliced *slicedLoop
	if loop != nil {
		loaded = addModule(loaded, loop.module)
	} else if sliced = sliceLastLoop(loaded); sliced != nil {
		loaded = addModule(loaded, sliced.module)
	}
	restartLoop := divideRestart(loaded, len(recorded.Processes)-len(recorded.Servers))
	if restartLoop != nil {
		loaded = addModule(loaded, restartLoop.module)
	}
	c := &Check{
		loop: loop, sliced: sliced, restartLoop: restartLoop,
		loaded: loaded, fileSystem: fileSystem, functionNames: indexGlobalFunctions(loaded),
		accumulatingFunctions: findAccumulatingFunctions(loaded),
		marks:                 indexMarks(recorded.Trace), blobs: newBlobStore(recorded), program: lazy.NewProgram(loaded, eagerLimit),
	}
	// Real servers may lack a state of the contract graph. A verdict there is a suspect, and an error once an execution has it.
	_, c.program.FailsOnVerdict = fileSystem.(interface{ IsContractGraph() })
	c.usage.misspelled, c.usage.unmarked = map[string]error{}, map[string]error{}
	c.usage.exemptions, c.usage.findExemption = map[string]labelExemption{}, c.newSpellingTest(recorded.Trace)
	c.isSetupOnly = recorded.Execution.Index > 0 && len(recorded.Events) == 0
	c.getOwners = sync.OnceValue(func() *ownership.Table { return ownership.NewTable(recorded.Trace) })
	c.AddComputedSums(recorded.Checksums)
	return c
}

// AddComputedSums adds the checksums of a further trace on which the phases run.
func (c *Check) AddComputedSums(checksums []trace.Checksum) { c.program.AddComputedSums(checksums) }

// addModule returns a copy of loaded with module.
func addModule(loaded *script.Script, module script.Module) *script.Script {
	loaded = new(*loaded)
	loaded.Modules = slices.Insert(slices.Clone(loaded.Modules), 0, module)
	return loaded
}

// GetPhases returns the oracle phase of the check, or none if the script does not define one.
func (c *Check) GetPhases() []task.Phase {
	function := c.loaded.GetFunction(script.CheckName)
	if function == nil {
		return nil
	}
	key, _ := c.addInvocation(invocation{function: function}) // Only an item can be invalid.
	keys := []string{key}
	c.tasks.Store(sequentialKey, invocation{function: function, isSequential: true})
	if c.loop != nil {
		keys = nil
		for _, items := range c.loop.items {
			key, _ = c.addInvocation(invocation{function: c.loop.function, item: items}) // divideLoop has validated them.
			keys = append(keys, key)
		}
	}
	return []task.Phase{{
		Name: phaseName, Layer: task.Application, IsIndependent: true, Keys: keys, Run: c.runTask, Validate: c.usage.validateUsage,
		RunReference: c.runReference, FallbackPrefix: interpretedPrefix, ExportTask: c.exportTask, ImportTask: c.importTask,
		HashFiles: c.hashFiles, CheckMixedFiles: c.checkMixedFiles,
	}}
}

func (c *Check) runTask(context task.Context, key string) error {
	interpreted := &run{Check: c}
	err := c.runTaskWith(interpreted, context, key)
	task.ChargeWork(context, interpreted.cost*nanosecondsPerCost)
	c.interpreterCost.Add(interpreted.cost)
	return err
}

// GetInterpreterWork returns the nanoseconds that the tasks have charged for the stock interpreter, from a count of operations.
func (c *Check) GetInterpreterWork() int64 { return c.interpreterCost.Load() * nanosecondsPerCost }

// runTaskWith runs a task, and uses interpreted if that needs the stock interpreter.
func (c *Check) runTaskWith(interpreted *run, context task.Context, key string) error {
	view := c.newView(context)
	key, isInterpreted := strings.CutPrefix(key, interpretedPrefix)
	stored, _ := c.tasks.Load(key[:taskKeyLength])
	if expected, isExpectation := stored.(expectation); isExpectation {
		return expected.compareFile(view)
	}
	call := stored.(invocation)
	if call.depth == 0 && c.hasRestart && hasRestartFailed(context) {
		return nil
	}
	var arguments starlark.Tuple
	if call.item != nil {
		arguments = starlark.Tuple{copyPlainData(call.item)}
	} else if name := key[taskKeyLength:]; name != "" {
		arguments = starlark.Tuple{starlark.String(name)}
	}
	if !isInterpreted && task.HasLazyDisks(context) {
		c.evaluateLazily(view, key, call, arguments)
		return nil
	}
	interpreted.view, interpreted.depth, interpreted.isSequential = view, call.depth, call.isSequential
	return interpreted.settleError(interpreted.callFunction(call.function, arguments))
}

// expectation is a call of io.expect. It runs as a task, so that it is explored once for all branches
// that reach it. The verdict is the same as if it ended its caller.
type expectation struct {
	source, path string
	offset       int64
	expected     *fsview.Blob
}

// addExpectation returns the key of the task that runs e.
func (c *Check) addExpectation(e expectation) string {
	key := expectationTask + fsview.HashString(fmt.Sprintf("%s%d %s\x00%s", e.expected.Hash, e.offset, e.source, e.path))
	c.tasks.LoadOrStore(key, e)
	return key
}

func (e expectation) compareFile(view fsview.View) error {
	view.Context.SetSource(e.source)
	mismatch, err := view.CompareData(e.path, e.offset, e.expected)
	if _, isLimit := errors.AsType[*task.LimitError](err); isLimit || err == nil && mismatch == "" {
		return err
	}
	if err != nil {
		mismatch = fmt.Sprintf("the error %q", err)
	}
	description := fmt.Sprintf("%s at offset %d", fsview.DescribeData(e.expected.Data), e.offset)
	failure := view.NewMismatchFailure(DamageCheckFailed, e.path, e.offset, e.expected, description, mismatch)
	failure.Message = e.source + ": " + failure.Message
	return failure
}
