package assumption

// Selection has the ascending indexes of the operations that each side of one rule selects.
type Selection struct {
	Relation Relation
	// Required must have taken effect wherever one of Triggers has, if Relation relates the two.
	Required, Triggers []int
}

// SelectOperations returns a selection for each rule with edges. The fields of operations are values, not patterns.
func (r Rules) SelectOperations(operations []Operation, isInRestart bool) (selections []Selection) {
	selectSide := func(side Operation, patterns []pattern) (indexes []int) {
		for index := range operations {
			isMatch := operations[index].Phase == side.Phase
			for field, value := range operations[index].listPatterns() {
				isMatch = isMatch && (len(patterns[field]) == 0 || patterns[field].matchesText(*value))
			}
			if isMatch {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for index, rule := range r.assumptions {
		if rule.IsInRestart != isInRestart {
			continue
		}
		first, secondPatterns := selectSide(rule.First, r.patterns[index]), r.patterns[index][len(r.patterns[index])/2:]
		switch rule.Relation {
		case Before:
			selections = append(selections, Selection{Before, first, selectSide(rule.Second, secondPatterns)})
		case AtomicWith:
			selections = append(selections, Selection{AtomicWith, selectSide(rule.Second, secondPatterns), first})
		case IsAtomic:
			selections = append(selections, Selection{IsAtomic, first, first})
		case MayBeDamaged:
		}
	}
	return selections
}
