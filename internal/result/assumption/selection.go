package assumption

import (
	"cmp"
	"regexp"
	"slices"

	"lakemoor.example/crashcut/internal/base/numbered"
)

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
		case MayBeDamaged, MayBeDamagedByRestart, MayBeChangedByRestart, DoesNotFail, BeginsAfterWriteBack:
		}
	}
	return selections
}

// numbersPattern matches a number, or a result of formatNumbers.
var numbersPattern = regexp.MustCompile(`\{\d[\d.,]*\}|` + numbered.Pattern)

// CopyRestartRules returns the rules of restart in texts for all operations that differ from theirs only in numbers.
func CopyRestartRules(texts []string, operations []Operation) []string {
	var shapes []string
	for _, text := range texts {
		shapes = append(shapes, numbersPattern.ReplaceAllString(text, "*"))
	}
	var copies []Assumption
	for _, shape := range slices.Compact(slices.Sorted(slices.Values(shapes))) {
		rules := NewRules(shape)
		for _, selected := range rules.SelectOperations(operations, true) {
			first, second := selected.Required, selected.Triggers
			if selected.Relation == AtomicWith {
				first, second = second, first
			}
			for index := 0; index < max(len(first), len(second)) && min(len(first), len(second)) > 0; index++ {
				copied := rules.assumptions[0]
				copied.First.setValues(operations[first[index%len(first)]])
				copied.Second.setValues(operations[second[index%len(second)]])
				copies = append(copies, copied)
			}
		}
	}
	return MergeNumbers(copies)
}

// setValues narrows each pattern that o has to its field in values.
func (o *Operation) setValues(values Operation) {
	for index, field := range o.listPatterns() {
		if *field != "" {
			*field = cmp.Or(EscapeLiteral(*values.listPatterns()[index]), EmptyText)
		}
	}
}
