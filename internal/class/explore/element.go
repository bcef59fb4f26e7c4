package explore

import (
	"lakemoor.example/crashcut/internal/base/taskrules"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// getElement returns all results of element, without a decision.
func (x *explorer) getElement(element task.Element) *textVariable {
	getSlot := func(results *resultCache) *cachedResult { return results.elements.GetSlot(element.Key, element.Index) }
	return getCachedResult(x, getSlot, func() *textVariable {
		read := func(context task.Context) (string, error) { return element.Read(context, element.Index) }
		return x.exploreText(element.Index%repeatInterval == 0, read)
	})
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
	return x.readText(x.getElement(element))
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
		for o, condition := range x.getElement(element).VisitCases {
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
