package lazy

import "slices"

// A restart often continues from one position: the end of the valid records of a log, or a saved step. After a second crash,
// each later byte would depend on all positions. With the position fixed, the calls of the first restart are unconditional.

// minimumCaseCount is the number of positions from which an exploration for each is faster than one for all.
const minimumCaseCount = 4

// logPosition precedes a use of position as the offset of a write or a truncate, or as the steps of a resumed loop.
func (e *evaluator) logPosition(position value) {
	log := e.restart.log
	if log == nil || !e.restart.Crash.AcceptsCases() {
		return
	}
	var partition []condition
	for _, current := range listCases(position) {
		isSelected := e.And(e.getSelector(), current.condition)
		if counter, isNumber := current.value.(*number); isNumber && counter.source.isCounter {
			for _, constant := range counter.listValues() {
				partition = append(partition, e.And(isSelected, e.testEqualNumber(*counter, constant)))
			}
		} else {
			partition = append(partition, isSelected)
		}
	}
	if len(partition) >= minimumCaseCount {
		log.partitions = append(log.partitions, append(partition, e.Or(partition...).Not()))
	}
}

// selectCases returns the first of partitions if it nearly decides the others, and otherwise nil: the cases of independent ones would multiply.
func (e *evaluator) selectCases(partitions [][]condition) []condition {
	first := partitions[0]
	if slices.ContainsFunc(partitions[1:], func(other []condition) bool {
		return len(e.FilterPossible(first[len(first)/2:][:1], other, 0)) >= minimumCaseCount
	}) {
		return nil
	}
	return first
}
