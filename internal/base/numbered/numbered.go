// Package numbered compares names and messages that differ only in numbers, such as ranks, steps and offsets.
package numbered

import "strings"

const digits = "0123456789"

// Pattern is the regular expression of a number.
const Pattern = "[" + digits + "]+"

// ReplaceNumbers returns text with the result of replace in place of each run of digits.
func ReplaceNumbers(text string, replace func(number string) string) string {
	var builder strings.Builder
	for {
		start := strings.IndexAny(text, digits)
		if start < 0 {
			return builder.String() + text
		}
		rest := strings.TrimLeft(text[start:], digits)
		builder.WriteString(text[:start])
		builder.WriteString(replace(text[start : len(text)-len(rest)]))
		text = rest
	}
}

// GetShape returns text with 0 in place of each number. Two texts differ only in numbers if their shapes are equal.
func GetShape(text string) string { return ReplaceNumbers(text, func(string) string { return "0" }) }

// SplitNumbers returns the shape of text, and its numbers.
func SplitNumbers(text string) (shape string, numbers []string) {
	return ReplaceNumbers(text, func(number string) string {
		numbers = append(numbers, number)
		return "0"
	}), numbers
}
