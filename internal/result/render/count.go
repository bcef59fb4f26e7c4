// Package render formats reports for people and for CI systems.
package render

import (
	"fmt"
	"math/big"
	"strings"

	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/internal/result/report"
)

// maximumExactDigits is the length up to which a count is printed exactly.
const maximumExactDigits = 15

// FormatCount returns "1,048,576", or for a long count its leading digits, as in "1.04e2918".
func FormatCount(count report.Count) string {
	digits := count.String()
	if len(digits) > maximumExactDigits {
		return fmt.Sprintf("%s.%se%d", digits[:1], digits[1:3], len(digits)-1)
	}
	for end := len(digits) - 3; end > 0; end -= 3 {
		digits = digits[:end] + "," + digits[end:]
	}
	return digits
}

// GetFraction returns part divided by whole, or 0 if whole is 0.
func GetFraction(part, whole report.Count) float64 {
	if whole.IsZero() {
		return 0
	}
	fraction, _ := new(big.Float).SetPrec(53).Quo(new(big.Float).SetInt(part.ToInt()), new(big.Float).SetInt(whole.ToInt())).Float64()
	return fraction
}

// FormatShare returns a percentage. It prints 0% and 100% only where they are exact.
func FormatShare(part, whole report.Count) string {
	switch percent := 100 * GetFraction(part, whole); {
	case part.IsZero():
		return "0%"
	case part.ToInt().Cmp(whole.ToInt()) == 0:
		return "100%"
	case percent < 0.1:
		return "<0.1%"
	case percent > 99.9:
		return ">99.9%"
	default:
		return fmt.Sprintf("%.1f%%", percent)
	}
}

// FormatQuantity returns a number with a noun that takes an s in the plural.
func FormatQuantity(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

// formatList joins the first limit elements, and counts the rest.
func formatList(elements []string, limit int) string {
	if len(elements) <= limit {
		return strings.Join(elements, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(elements[:limit], ", "), len(elements)-limit)
}

// EscapeText replaces control characters, newlines included, with Go escapes, so that a file name or
// a message cannot act on a terminal.
func EscapeText(text string) string { return terminal.EscapeText(text) }
