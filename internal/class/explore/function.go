package explore

import (
	"errors"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// scope is the state of the exploration of one function: a task, a query or a ForEach index.
type scope struct {
	source string
	kind   taskrules.FunctionKind
	// siblingCount is the number of functions with which this one shares the run budget.
	siblingCount int
	// checksRepeat makes the first run execute twice, to expose hidden state.
	checksRepeat bool
	// inlinesElements makes EvaluateElement part of the function. hasMergedElement means that it was not.
	inlinesElements, hasMergedElement bool
	// onSuccess, if set, is called after each run that returns nil.
	onSuccess func(runIndex int)
	// onDiskCall, if set, is called before each disk call.
	onDiskCall func(disk.Call)
	// template, if set, records the decisions of each run.
	template *indexTemplate

	// isOutermost marks a task, and an index of a ForEach that a task calls directly.
	isOutermost bool

	runIndex, callCount int
	// effectDepths has, for each effect of the current run, the number of decisions before it.
	effectDepths []int
	window       runWindow
	// isCancelled ends the exploration after the current run, because its results will be dropped.
	isCancelled bool
	budgetUsage
}

// abort carries a panic or a limit out of a query, whose caller may not handle it as an error.
type abort struct{ error }

// exploreFunction runs function on every path, and calls onError for each that ends in an error
// and for those that the budget leaves unexplored.
func (x *explorer) exploreFunction(initial scope, function func() error, onError func(runIndex int, path branch.Path, err error)) {
	if x.exceedsQuota(0) {
		x.skipFunction(onError)
		return
	}
	outer := x.scope
	x.scope = initial
	defer x.rules.LeaveFunction(x.rules.EnterFunction(initial.kind))
	var err error
	run := func() {
		x.scope.source, x.scope.callCount, x.scope.sourceDepth, x.scope.widest = initial.source, 0, 0, sourceSpan{}
		x.scope.effectDepths = x.scope.effectDepths[:0]
		if initial.kind == taskrules.Task {
			x.queries.writeCount = 0
		}
		x.enforceWorkLimit()
		err = callProtected(function)
	}
	keepRun := func() {
		if err != nil {
			onError(x.scope.runIndex, x.engine.GetPath(), err)
			if limit, isLimit := errors.AsType[*task.LimitError](err); isLimit && (limit.EndsPhase || x.options.EndsPhaseAtLimit) && x.mode == classMode {
				x.phaseLimit, x.scope.isCancelled, x.scope.checksRepeat = limit, true, false
			}
		} else if initial.onSuccess != nil {
			initial.onSuccess(x.scope.runIndex)
		}
		x.finishRun(run)
		x.scope.runIndex++
	}
	x.scope.runLimit = x.getDepthFirstShare()
	x.engine.ExplorePaths(run, func() {
		if keepRun(); x.scope.isCancelled {
			x.engine.AbandonPaths(0)
			return
		}
		if x.exceedsQuota(0) {
			x.abandonFunction()
			return
		}
		if x.mayDefer() {
			x.splitPaths(run, onError)
		}
		x.chargeRun(run)
	})
	if len(x.scope.abandoned) > 0 && !x.scope.isCancelled {
		searched := guard.False
		if x.mode == classMode && !x.options.SkipsLossSearch {
			searched = (&lossSearch{explorer: x, run: run, keepRun: keepRun, getError: func() error { return err }}).searchAbandonedPaths()
		}
		for _, part := range x.scope.abandoned {
			if remaining := x.table.And(part.paths, searched.Not()); remaining != guard.False {
				onError(x.scope.runIndex, branch.Path{remaining}, part.limitError)
			}
		}
	}
	x.scope = outer
}

// discardRun drops the writes of the run that has just ended.
func (x *explorer) discardRun() {
	x.result.RunCount++
	x.cost++
	if x.scope.kind == taskrules.Task {
		x.engine.EndRun(0, guard.False)
	}
}

// finishRun keeps the writes of the run that has just ended, and repeats it if the scope asks for that.
func (x *explorer) finishRun(run func()) {
	x.result.RunCount++
	x.cost++
	x.programDigest = x.programDigest*0x100000001b3 ^ x.engine.GetDigest()
	if x.scope.kind == taskrules.Task && x.engine.HasWrites() {
		path := guard.False // The task runs again for its writes.
		if !x.task.assigned.isLoop() {
			path = x.engine.GetPathGuard()
		}
		x.engine.EndRun(x.scope.runIndex, path)
	}
	// A concrete image cannot take back writes, so JudgeImage repeats whole programs instead.
	if x.mode == imageMode {
		return
	}
	if !x.isRepeatingPhase() && x.sampler.countRun() {
		x.sampler.addSample(x.table.And(x.condition, x.engine.GetPathGuard()))
	}
	if x.scope.checksRepeat && x.scope.runIndex == 0 {
		x.engine.RepeatRun(run)
		if x.scope.kind == taskrules.Task {
			x.engine.EndRun(0, guard.False)
		}
	}
}

func callProtected(function func() error) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case workExhaustion:
			panic(value)
		case abort:
			err = value
		default:
			err = abort{&taskrules.PanicError{Value: value}}
		}
	}()
	return function()
}

func (a abort) Unwrap() error { return a.error }

func (x *explorer) newLimit(reason, source string) abort {
	if source == "" {
		source = x.getPhaseSource()
	}
	return abort{&task.LimitError{Reason: reason, Source: source}}
}

// shortenPath keeps the package directory and the file name, which do not depend on the build.
func shortenPath(file string) string {
	return strings.TrimPrefix(file, path.Dir(path.Dir(file))+"/")
}

// observeCall charges a disk call, and adds it to what a re-execution must repeat.
func (x *explorer) observeCall(server int, call disk.Call) {
	if call.IsWrite {
		x.rules.CheckDiskWrite()
		x.beginWrite()
	}
	if x.scope.onDiskCall != nil {
		x.scope.onDiskCall(call)
	}
	seed := uint64(call.Offset)<<24 ^ uint64(call.Length)<<12 ^ uint64(server)<<4 ^ uint64(len(call.Method))
	x.engine.RecordCall(xxh3.HashString(call.Path) + seed + 3*xxh3.HashString(call.Argument))
	x.chargedWork += diskCallWork
	x.scope.work += 1 + int64(call.Length/pageSize)
	if x.scope.callCount++; x.scope.callCount > taskrules.MaximumDiskCalls {
		panic(x.newLimit(taskrules.DiskCallLimitReason, x.scope.source))
	}
}
