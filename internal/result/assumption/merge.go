package assumption

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/base/numbered"
)

// expansionLimit bounds the texts that one pattern of MergeNumbers matches, apart from its wildcards.
const expansionLimit = 4096

// MergeNumbers returns sorted texts that imply all of assumptions, whose patterns must have no ranges. It joins those
// that differ only in numbers, such as ranks and steps, and lists the values of each number.
func MergeNumbers(assumptions []Assumption) (texts []string) {
	// numbers[shape] has the numbers of each assumption with that shape.
	numbers := map[Assumption][][]string{}
	for _, shape := range assumptions {
		var values []string
		for _, field := range shape.listPatterns() {
			var own []string
			*field, own = numbered.SplitNumbers(*field)
			values = append(values, own...)
		}
		numbers[shape] = append(numbers[shape], values)
	}
	for shape, rows := range numbers {
		slices.SortFunc(rows, func(a, b []string) int { return slices.CompareFunc(a, b, compareNumbers) })
		texts = append(texts, formatShape(shape, slices.CompactFunc(rows, slices.Equal))...)
	}
	slices.Sort(texts)
	return texts
}

func compareNumbers(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// formatShape returns shape with the numbers of all rows, or several texts if a pattern of one would exceed expansionLimit.
func formatShape(shape Assumption, rows [][]string) []string {
	merged, column := shape, 0
	for _, field := range merged.listPatterns() {
		expansionCount := 1
		*field = numbered.ReplaceNumbers(*field, func(string) string {
			values := make([]string, len(rows))
			for index, row := range rows {
				values[index] = row[column]
			}
			slices.SortFunc(values, compareNumbers)
			values = slices.Compact(values)
			column, expansionCount = column+1, min(expansionCount*len(values), expansionLimit+1)
			return formatNumbers(values)
		})
		if expansionCount > expansionLimit {
			return append(formatShape(shape, rows[:len(rows)/2]), formatShape(shape, rows[len(rows)/2:])...)
		}
	}
	return []string{merged.String()}
}

// formatNumbers returns a pattern that matches exactly values, which are sorted and distinct.
func formatNumbers(values []string) string {
	if len(values) == 1 {
		return values[0]
	}
	var items []string
	for rest := values; len(rest) > 0; {
		item, count := formatRange(rest)
		items, rest = append(items, item), rest[count:]
	}
	return "{" + strings.Join(items, ",") + "}"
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
