package explore

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// getElement returns all results of element, without a decision.
func (x *explorer) getElement(element task.Element) *textVariable {
	return x.getElementResult(element).getVariable(x.table)
}

// getElementResult is getElement for a caller that may need few of the guards.
func (x *explorer) getElementResult(element task.Element) *elementResult {
	getSlot := func(results *resultCache) *cachedResult { return results.elements.GetSlot(element.Key, element.Index) }
	usesTemplates := x.queries.writeCount == 0
	if known := getSlot(&x.queries.shared); usesTemplates && (known.value == nil || x.engine.IsStale(known.reads)) {
		if derived := x.deriveElement(element); derived != nil {
			*known, x.cost = cachedResult{derived, derived.template.reads}, x.cost+1
			x.engine.RecordReadSet(known.reads)
			return derived
		}
	}
	result := getCachedResult(x, getSlot, func() *elementResult { return x.exploreElement(element) })
	if usesTemplates && result.template != nil && result.template.reads == nil {
		result.template.reads = getSlot(&x.queries.shared).reads
		x.queries.templates.addTemplate(element.Key, result.template)
	}
	return result
}

// listKnownCases returns the result of element.ListCases, or nil.
func listKnownCases(element task.Element) []task.Case {
	if element.ListCases == nil {
		return nil
	}
	return element.ListCases(element.Index)
}

// restrictCases returns cases without the literals that explorer.elementSolver decides. It does not modify cases.
func (x *explorer) restrictCases(cases []task.Case) (possible []task.Case) {
	if x.elementSolver == nil || len(cases) < 2 {
		return cases
	}
	for _, current := range cases {
		if current.Condition = task.Condition(x.elementSolver.Restrict(guard.Guard(current.Condition))); current.Condition != task.Never {
			possible = append(possible, current)
		}
	}
	return possible
}

// restrictElements makes restrictCases assume condition.
func (x *explorer) restrictElements(condition guard.Guard) {
	if x.elementSolver = nil; condition != guard.True {
		x.elementSolver = x.table.NewSolver()
		x.elementSolver.Assume(condition) // A contradictory condition has no task.
	}
}

func (x *explorer) EvaluateElement(element task.Element) (string, error) {
	// On a whole image an element has one result, and needs no exploration.
	if x.mode == imageMode || x.scope.inlinesElements {
		defer x.rules.LeaveFunction(x.rules.EnterFunction(taskrules.CachedQuery))
		return element.Read(x, element.Index)
	}
	x.cost, x.scope.hasMergedElement = x.cost+1, true
	x.recordKey(element.Key)
	x.engine.RecordCall(uint64(element.Index))
	result := x.getElementResult(element)
	value, err := x.readText(result.getVariable(x.table))
	if x.scope.template != nil && err == nil {
		x.scope.template.recordElement(result, value)
	}
	return value, err
}

// comparison is the result of AreAllEqual for all pairs.
type comparison struct {
	// failures[i] is returned where failureGuards[i] holds.
	failures      []queryResult[bool]
	failureGuards []guard.Guard
	areAllEqual   guard.Guard
}

func (x *explorer) AreAllEqual(key string, count int, getPair func(int) (task.Element, string)) (bool, error) {
	if x.mode == imageMode {
		return x.HoldsForAll(key, count, func(_ task.Context, index int) (bool, error) {
			element, expected := getPair(index)
			text, err := x.EvaluateElement(element)
			return text == expected, err
		})
	}
	var result comparison
	if key == "" {
		result = x.compareElements(count, getPair)
	} else {
		result = *getQueryResult(x, queryKey{comparisonQuery, key}, func() *comparison { return new(x.compareElements(count, getPair)) })
	}
	for index, condition := range result.failureGuards {
		if x.engine.BranchOnCondition(condition) {
			return result.failures[index].unpackResult()
		}
	}
	return x.engine.BranchOnCondition(result.areAllEqual), nil
}

// compareElements takes the guards of the expected values from the elements, and so runs nothing twice.
func (x *explorer) compareElements(count int, getPair func(int) (task.Element, string)) (result comparison) {
	var failures branch.Cases[queryResult[bool]]
	conjuncts, noError := make([]guard.Guard, 0, count), guard.True
	for index := range count {
		element, expected := getPair(index)
		isEqual, noEarlierError := guard.False, noError
		results := x.getElementResult(element)
		if results.variable == nil {
			if match := slices.Index(results.values, expected); match >= 0 {
				isEqual = x.table.Instantiate(results.template.guards[match], results.nodes)
			}
			conjuncts = append(conjuncts, isEqual)
			continue
		}
		for o, condition := range results.variable.VisitCases {
			if o.err != nil {
				failures.Add(queryResult[bool]{err: o.err}, x.table.And(noEarlierError, condition))
				noError = x.table.And(noError, condition.Not())
			} else if o.value == expected {
				isEqual = condition
			}
		}
		conjuncts = append(conjuncts, isEqual)
	}
	result.failures, result.failureGuards = failures.Merge(x.table)
	result.areAllEqual = x.table.And(conjuncts...)
	return result
}
