package explore

import (
	"cmp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/audit"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// memoizedRunLimit is the number of runs that a prober keeps for one task or query.
	memoizedRunLimit = 4
	// The amounts of work that take one unit of audit.Cost.
	evaluatorStepsPerCost, bytesPerCost = 128, 16 << 10
)

// prober is the task.Context in which task.Phase.RunReference runs on one pair. It takes the results of elements from the
// exploration, and calls every other query function itself. A task or query runs again only if one of its inputs has changed.
type prober struct {
	*explorer
	evaluator *guard.Evaluator
	guide     branch.Guide
	// roots are the tasks with which this exploration has started the phase. deferredClasses has, by key, where parts evaluate a task.
	roots           []pendingTask
	deferredClasses map[string][]guard.Guard
	// pairIndex counts the calls of probePair.
	pairIndex int
	// runs holds the latest used run of each function first.
	runs map[queryKey][]*memoizedRun
	// current is the run of the innermost function.
	current *memoizedRun
}

// memoizedRun is the result of a function for all pairs that satisfy its conditions and those of its queries.
type memoizedRun struct {
	conditions []guard.Guard
	queries    []*memoizedRun
	// isValid is whether the run is that of the pair with the index testedPairIndex.
	testedPairIndex int
	isValid         bool

	value  any
	err    error
	spawns []string
}

func newProber(x *explorer) prober {
	return prober{explorer: x, evaluator: x.table.NewEvaluator(), runs: map[queryKey][]*memoizedRun{}}
}

func (p *prober) getCost() audit.Cost { return p.cost + p.evaluator.StepCount/evaluatorStepsPerCost }

// indexTasks sets roots and deferredClasses. assigned are the tasks of the current phase in Options.Part.
func (p *prober) indexTasks(assigned []pendingTask) {
	p.roots, p.deferredClasses = slices.Clone(assigned), map[string][]guard.Guard{}
	for _, key := range p.listOwnedKeys() {
		p.roots = append(p.roots, pendingTask{key: key})
	}
	for _, item := range p.deferred {
		if item.task != nil && item.task.PhaseIndex == p.rules.PhaseIndex {
			key := strings.TrimPrefix(cmp.Or(item.replacedKey, item.task.Key), p.getPhase().FallbackPrefix)
			p.deferredClasses[key] = append(p.deferredClasses[key], item.class)
		}
	}
	p.roots = slices.DeleteFunc(p.roots, func(root pendingTask) bool {
		return p.isFallback(root.key) || slices.Contains(p.deferredClasses[root.key], root.condition)
	})
}

// probePair reports whether a task of the current phase fails on pair, and whether one exceeds a limit.
func (p *prober) probePair() (hasFailure, hasLimit bool) {
	p.pairIndex++
	isVisited := map[string]bool{}
	var keys []string
	for _, root := range p.roots {
		if p.evaluator.EvaluateFormula(root.condition) {
			keys = append(keys, root.key)
		}
	}
	for ; len(keys) > 0 && !hasFailure; keys = keys[1:] {
		key := keys[0]
		if isVisited[key] || slices.ContainsFunc(p.deferredClasses[key], p.evaluator.EvaluateFormula) {
			continue
		}
		isVisited[key] = true
		run := p.probeTask(key)
		if run.err != nil {
			leaf := p.describeError(run.err)
			hasFailure, hasLimit = leaf.Failure != nil, hasLimit || leaf.Limit != nil
		}
		keys = append(keys, run.spawns...)
	}
	return hasFailure, hasLimit
}

// probeTask returns the run of a task of the current phase on the current pair.
func (p *prober) probeTask(key string) *memoizedRun {
	p.scope, p.current = scope{}, new(memoizedRun)
	return p.runMemoized(queryKey{taskQuery, key}, taskrules.Task, func() (any, error) {
		cost, err := p.getPhase().RunReference(p, key)
		p.cost += cost
		return nil, err
	})
}

func (p *prober) isValidRun(run *memoizedRun) bool {
	if run.testedPairIndex != p.pairIndex {
		run.testedPairIndex = p.pairIndex
		run.isValid = !slices.ContainsFunc(run.queries, func(query *memoizedRun) bool { return !p.isValidRun(query) }) &&
			!slices.ContainsFunc(run.conditions, func(condition guard.Guard) bool { return !p.evaluator.EvaluateFormula(condition) })
	}
	return run.isValid
}

// runMemoized returns the run of function on the current pair, and makes it an input of the calling function.
func (p *prober) runMemoized(key queryKey, kind taskrules.FunctionKind, function func() (any, error)) *memoizedRun {
	p.cost++
	runs := p.runs[key]
	index := slices.IndexFunc(runs, p.isValidRun)
	if index < 0 {
		index = min(len(runs), memoizedRunLimit-1)
		runs = append(runs[:index], p.recordRun(kind, function))
		p.runs[key] = runs
	}
	runs[0], runs[index] = runs[index], runs[0]
	p.current.queries = append(p.current.queries, runs[0])
	return runs[0]
}

func (p *prober) recordRun(kind taskrules.FunctionKind, function func() (any, error)) *memoizedRun {
	defer p.rules.LeaveFunction(p.rules.EnterFunction(kind))
	caller, run := p.current, &memoizedRun{testedPairIndex: p.pairIndex, isValid: true}
	p.current = run
	// The caller's path would hide the decisions that it has made already.
	p.engine.RunWithoutAssumptions(func() {
		p.engine.RunGuidedPath(&p.guide, p.findAlternative, true, func() {
			run.err = callProtected(func() (err error) {
				run.value, err = function()
				return err
			})
		}, func() {})
	})
	p.current = caller
	return run
}

// findAlternative returns the index of the guard that the current pair satisfies, and records it as an input.
func (p *prober) findAlternative(guards []guard.Guard) int {
	p.cost++
	index := slices.IndexFunc(guards, p.evaluator.EvaluateFormula)
	p.current.conditions = append(p.current.conditions, guards[max(0, index)])
	return index
}

// probeQuery returns the result of a query function on the current pair.
func probeQuery[T comparable](p *prober, key queryKey, function func() (T, error)) (T, error) {
	if key.key == "" {
		defer p.rules.LeaveFunction(p.rules.EnterFunction(taskrules.Query))
		return function()
	}
	run := p.runMemoized(key, taskrules.CachedQuery, func() (any, error) { return function() })
	value, _ := run.value.(T)
	return queryResult[T]{value, run.err}.unpackResult()
}

func (p *prober) Evaluate(key string, function func(task.Context) (string, error)) (string, error) {
	text, err := probeQuery(p, queryKey{textQuery, key}, func() (string, error) { return function(p) })
	p.cost += int64(len(text) / bytesPerCost) // The caller compares or hashes it.
	return text, err
}

func (p *prober) IsAtLeast(key string, function func(task.Context) (int64, error), threshold int64) (bool, error) {
	value, err := probeQuery(p, queryKey{thresholdQuery, key}, func() (int64, error) { return function(p) })
	return err == nil && value >= threshold, err
}

func (p *prober) HoldsForAll(key string, count int, predicate func(task.Context, int) (bool, error)) (bool, error) {
	return probeQuery(p, queryKey{predicateQuery, key}, func() (bool, error) {
		return p.explorer.HoldsForAll("", count, func(_ task.Context, index int) (bool, error) { return predicate(p, index) })
	})
}

func (p *prober) AreAllEqual(key string, count int, getPair func(int) (task.Element, string)) (bool, error) {
	return p.HoldsForAll(key, count, func(_ task.Context, index int) (bool, error) {
		element, expected := getPair(index)
		text, err := p.EvaluateElement(element)
		return text == expected, err
	})
}

func (p *prober) EvaluateElement(element task.Element) (string, error) {
	if element.IsInOverlay {
		return element.Read(p, element.Index)
	}
	return p.getElement(element).Read(p.engine).unpackResult()
}

func (p *prober) Spawn(_, key string) { p.current.spawns = append(p.current.spawns, key) }

func (p *prober) SpawnForEachName(phase, keyPrefix string, server int, directory string) error {
	names, err := p.disks[server].List(directory)
	for _, name := range names {
		p.Spawn(phase, keyPrefix+name)
	}
	return err
}

// ForEach ends the task at the first error, which gives the pair the same verdict.
func (p *prober) ForEach(count int, check func(task.Context, int) error) {
	for index := range count {
		if err := check(p, index); err != nil {
			panic(abort{err})
		}
	}
}

func (p *prober) AddCoverage(task.Coverage) {}
func (p *prober) SetSource(string)          {}
