package render

import (
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/result/report"
)

const maximumListedItems = 5

// DescribeCoverage returns one field with a line for each dimension that was bounded, sampled or assumed, or no field.
func DescribeCoverage(coverage report.Coverage) []Field {
	var lines []string
	for _, entry := range coverage {
		lines = append(lines, formatCoverageEntry(entry))
	}
	if len(lines) == 0 {
		return nil
	}
	return []Field{{"Coverage", strings.Join(lines, "\n")}}
}

func formatCoverageEntry(entry report.CoverageEntry) string {
	var values []string
	if entry.Count != 0 {
		values = append(values, strconv.FormatInt(entry.Count, 10))
	}
	if entry.Level != nil {
		values = append(values, strconv.Itoa(*entry.Level))
	}
	if len(entry.Items) > 0 {
		values = append(values, formatList(entry.Items, maximumListedItems))
	}
	if len(values) == 0 {
		return EscapeText(entry.Text)
	}
	return EscapeText(entry.Text + ": " + strings.Join(values, ", "))
}
