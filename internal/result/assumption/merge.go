package assumption

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/numbered"
)

const (
	// expansionLimit bounds the texts that one pattern of MergeNumbers matches, apart from its wildcards.
	expansionLimit = 4096
	// itemLimit bounds the values and ranges that MergeNumbers puts between one pair of braces.
	itemLimit = 12
)

// MergeNumbers returns sorted texts that imply all of assumptions, whose patterns must have no ranges. It joins those
// that differ only in numbers, such as ranks and steps, and lists the values of each number.
func MergeNumbers(assumptions []Assumption) (texts []string) {
	// numbers[shape][i] has the values of the i-th number of the assumptions with that shape.
	numbers := map[Assumption][][]string{}
	for _, shape := range assumptions {
		var values []string
		for _, field := range shape.listPatterns() {
			var own []string
			*field, own = numbered.SplitNumbers(*field)
			values = append(values, own...)
		}
		if numbers[shape] == nil {
			numbers[shape] = make([][]string, len(values))
		}
		for index, value := range values {
			numbers[shape][index] = append(numbers[shape][index], value)
		}
	}
	for merged, values := range numbers {
		for _, field := range merged.listPatterns() {
			remainingCount := expansionLimit
			*field = numbered.ReplaceNumbers(*field, func(string) string {
				text, count := formatNumbers(values[0], remainingCount)
				values, remainingCount = values[1:], remainingCount/count
				return text
			})
		}
		texts = append(texts, merged.String())
	}
	slices.Sort(texts)
	return texts
}

// formatNumbers returns a pattern that matches each of values, and the number of its expansions, at most limit.
func formatNumbers(values []string, limit int) (text string, expansionCount int) {
	slices.SortFunc(values, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	if values = slices.Compact(values); len(values) == 1 {
		return values[0], 1
	}
	var items []string
	for rest := values; len(rest) > 0; {
		item, count := formatRange(rest)
		items, rest = append(items, item), rest[count:]
	}
	if len(items) > itemLimit || len(values) > limit {
		return "*", 1
	}
	return "{" + strings.Join(items, ",") + "}", len(values)
}

// formatRange returns the longest range with which values begins, or else its first value, and their number.
func formatRange(values []string) (item string, count int) {
	first, _ := strconv.ParseInt(values[0], 10, 62)
	second, _ := strconv.ParseInt(values[min(1, len(values)-1)], 10, 62)
	step := second - first
	for step > 0 && count < len(values) && values[count] == fmt.Sprintf("%0*d", len(values[0]), first+int64(count)*step) {
		count++
	}
	if count < 3 {
		return values[0], 1
	}
	if item = values[0] + ".." + values[count-1]; step > 1 {
		item += fmt.Sprint("..", step)
	}
	return item, count
}
