package lazy

import (
	"slices"
	"unicode/utf8"

	"go.starlark.net/starlark"
)

// A field of a line that has lost its newline can be any later field of the log. The operations here apply to all those cases at once.

func isDigit(character byte) bool  { return '0' <= character && character <= '9' }
func isLetter(character byte) bool { return 'a' <= character|0x20 && character|0x20 <= 'z' }

// asciiClasses holds, by the name of a method, the ASCII characters that it accepts.
var asciiClasses = map[string]func(byte) bool{
	"isdigit": isDigit, "isalpha": isLetter, "isspace": isSpace,
	"isalnum": func(character byte) bool { return isDigit(character) || isLetter(character) },
}

// testClass returns the condition that t is not empty and has only members of a class. That holds for ASCII text. isUndecided holds
// where the first byte outside the class is not ASCII.
func (e *evaluator) testClass(t *text, isMember func(byte) bool) (hasOnlyMembers, isUndecided condition) {
	hasOnlyMembers, isUndecided = t.length.testAtLeast(1), never
	for position := int64(0); position < t.length.maximum && hasOnlyMembers != never; {
		c, offset, length := t.locateByte(position)
		// The variants are grouped by the length of their run of members, which is negated if a byte that is not ASCII follows.
		var runs []int64
		var groups [][]int
		for index, variant := range c.variants {
			run := int64(0)
			for run < length && isMember(variant[offset+run]) {
				run++
			}
			e.chargeWork(2 + int(run)/8)
			if run < length && variant[offset+run] >= utf8.RuneSelf {
				run = ^run
			}
			if !slices.Contains(runs, run) {
				runs, groups = append(runs, run), append(groups, nil)
			}
			group := &groups[slices.Index(runs, run)]
			*group = append(*group, index)
		}
		conjuncts := []condition{hasOnlyMembers}
		for index, isSelected := range e.uniteVariants(c, groups) {
			if run := max(runs[index], ^runs[index]); run < length {
				hasOther := e.And(isSelected, t.length.testAtLeast(position+run+1))
				if conjuncts = append(conjuncts, hasOther.Not()); runs[index] < 0 {
					isUndecided = e.Or(isUndecided, e.And(hasOnlyMembers, hasOther))
				}
			}
		}
		if hasOnlyMembers, position = e.And(conjuncts...), position+length; !slices.Contains(runs, length) {
			break
		}
	}
	return hasOnlyMembers, isUndecided
}

// listTextCases returns the cases of v as texts, or nil if it has a case that is no string, or needs a fork to become a text.
func (e *evaluator) listTextCases(v value) (cases []guarded) {
	for _, current := range listCases(v) {
		delayed, _ := current.value.(*thunk)
		switch t, isText := asText(current.value); {
		case e.applyFacts(current.condition) == never:
		case isText && !t.isBytes:
			cases = append(cases, guarded{current.condition, t})
		case delayed != nil && delayed.suffix != nil && !delayed.suffix.base.isBytes:
			starts, partition := e.partitionNumber(delayed.suffix.start)
			for index, start := range starts {
				cases = append(cases, guarded{e.And(current.condition, partition[index]), delayed.suffix.base.getSuffix(start)})
			}
		default:
			return nil
		}
	}
	return cases
}

// callClassMethod implements the methods in asciiClasses. It returns nil for another method, or if receiver needs a fork.
func (e *evaluator) callClassMethod(receiver value, name string) value {
	if asciiClasses[name] == nil {
		return nil
	}
	var matches, undecided []condition
	for _, current := range e.listTextCases(receiver) {
		hasOnlyMembers, isUndecided := e.testClass(current.value.(*text), asciiClasses[name])
		matches = append(matches, e.And(current.condition, hasOnlyMembers))
		undecided = append(undecided, e.And(current.condition, isUndecided))
	}
	if matches == nil || e.simplifyCondition(e.Or(undecided...)) != never {
		return nil
	}
	return newBoolean(e.Or(matches...))
}

// digitLimit is the length up to which parseIntegers enumerates digits.
const digitLimit = 20

// parseIntegers returns int(v) if v has only short strings of digits in the flow, and otherwise nil.
func (e *evaluator) parseIntegers(v value) value {
	var results []guarded
	var matches, areLong []condition
	for _, current := range e.listTextCases(v) {
		t := current.value.(*text)
		hasOnlyDigits, _ := e.testClass(t, isDigit)
		isMatch := e.And(current.condition, hasOnlyDigits)
		if matches = append(matches, isMatch); isMatch == never {
			continue
		}
		contents, isComplete := e.listDigitStrings(t)
		if !isComplete {
			areLong = append(areLong, isMatch)
		}
		for _, content := range contents {
			integer, _ := e.callStock(starlark.Universe["int"], []value{starlark.String(content)}, 1) // Digits are valid.
			if isEqual := e.testEqualTexts(t, newLiteral(content, false)); isEqual != never {
				results = append(results, guarded{e.And(current.condition, isEqual), integer})
			}
		}
	}
	if results == nil || e.simplifyCondition(e.Or(matches...)) != always || e.simplifyCondition(e.Or(areLong...)) != never {
		return nil
	}
	return e.mergeCases(results)
}

// listDigitStrings returns the contents of t that are digits, and also some that no state has. It returns false for too many.
func (e *evaluator) listDigitStrings(t *text) (contents []string, isComplete bool) {
	prefixes := []string{""}
	for position := int64(0); position < t.length.maximum && len(prefixes) > 0; position++ {
		if position == digitLimit || len(contents)+len(prefixes) > shortContentLimit {
			return nil, false
		}
		c, offset, _ := t.locateByte(position)
		e.chargeWork(len(c.variants) * len(prefixes))
		var extended []string
		for _, prefix := range prefixes {
			inCell := prefix[max(t.spans[t.findSpan(position)].start, position-offset):]
			for _, variant := range c.variants {
				if isDigit(variant[offset]) && variant[offset-int64(len(inCell)):offset] == inCell &&
					!slices.Contains(extended, prefix+variant[offset:offset+1]) {
					extended = append(extended, prefix+variant[offset:offset+1])
				}
			}
		}
		if prefixes = extended; t.length.keepValuesFrom(position+1).minimum == position+1 {
			contents = append(contents, prefixes...)
		}
	}
	return contents, true
}
