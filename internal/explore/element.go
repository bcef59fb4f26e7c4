package explore

import (
	"lakemoor.example/crashcut/internal/branch"
	"lakemoor.example/crashcut/internal/guard"
	"lakemoor.example/crashcut/sdk/task"
)

// mustInlineElements is mustInline for elements. On a whole image they have one result, and need no exploration.
func (x *explorer) mustInlineElements() bool { return x.mode == imageMode || x.engine.HasWrites() }

// getElement returns the cached outcomes of element, or explores it without the caller's assumptions.
func (x *explorer) getElement(element task.Element) *branch.Variable[queryResult[string]] {
	variable := *x.queries.elements.GetSlot(element)
	if variable != nil {
		return variable
	}
	x.engine.RunWithoutAssumptions(func() {
		read := func(context task.Context) (string, error) { return element.Read(context, element.Index) }
		variable = x.exploreText(element.Index%repeatInterval == 0, read)
	})
	*x.queries.elements.GetSlot(element) = variable
	return variable
}

func (x *explorer) EvaluateElement(element task.Element) (string, error) {
	if x.mustInlineElements() || x.scope.inlinesElements {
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
	if x.mustInlineElements() {
		return x.HoldsForAll(key, count, task.ComparePair(getPair))
	}
	var result comparison
	if key == "" {
		result = x.compareElements(count, getPair)
	} else {
		result = *getQueryResult(x, &x.queries.comparisons, key, func() *comparison { return new(x.compareElements(count, getPair)) })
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
