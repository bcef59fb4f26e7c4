package analysis

import (
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
)

func TestDecodeSmallestFindingsSelectsLowestLossCount(t *testing.T) {
	newFinding := func(id, message string, lossCount int) report.Finding {
		crash := new(report.Crash)
		crash.Lost = slices.Grow(crash.Lost, lossCount)[:lossCount]
		return report.Finding{ID: id, Message: message, Crash: crash}
	}
	findings, err := decodeSmallestFindings(encodeFindings([]report.Finding{
		newFinding("b", "larger", 2), newFinding("b", "first minimum", 1), {ID: "a", Message: "no crash"}, newFinding("b", "second minimum", 1),
	}))
	var messages []string
	for _, found := range findings {
		messages = append(messages, found.Message)
	}
	if expected := []string{"no crash", "first minimum"}; err != nil || !slices.Equal(messages, expected) {
		t.Errorf("decodeSmallestFindings returned the messages %q and error %v, expected %q", messages, err, expected)
	}
}
