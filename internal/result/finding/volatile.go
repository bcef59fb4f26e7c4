package finding

import (
	"regexp"

	"lakemoor.example/crashcut/internal/result/assumption"
)

// randomIDPattern matches a hash or a UUID, after the character that delimits it.
const randomIDPattern = `(^|[^0-9A-Za-z])[0-9a-f]{8,}(?:-[0-9a-f]{4,})*\b`

// Dates, times, durations, process IDs and random IDs differ between two runs of a program.
var (
	volatilePathPart  = regexp.MustCompile(randomIDPattern + `|\d{4}-\d\d-\d\d|\d{5,}`)
	volatileLabelPart = regexp.MustCompile(randomIDPattern + `|\d+(?:[.:-]\d+)+|\d{5,}|\d+( ?(?:[mnuµ]?s|secs?|(?:milli|micro)?seconds?|[KkMG]i?B/s)\b)`)
)

// GetStablePath returns the pattern that matches filePath in every run of a traced program.
func GetStablePath(filePath string) string {
	return volatilePathPart.ReplaceAllString(assumption.EscapeLiteral(filePath), "${1}"+assumption.AnyNumber)
}

// getStableLabel is GetStablePath for a printed line.
func getStableLabel(label string) string {
	return volatileLabelPart.ReplaceAllString(assumption.EscapeLiteral(label), "${1}"+assumption.AnyNumber+"${2}")
}
