package finding

import (
	"regexp"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/result/assumption"
)

// randomIDPattern matches a hash or a UUID, after the character that delimits it.
const randomIDPattern = `(^|[^0-9A-Za-z])[0-9a-f]{8,}(?:-[0-9a-f]{4,})*\b`

// Dates, times, durations, process IDs and random IDs differ between two runs of a program.
var (
	volatilePathPart  = regexp.MustCompile(randomIDPattern + `|\d{4}-\d\d-\d\d|\d{5,}`)
	volatileLabelPart = regexp.MustCompile(randomIDPattern + `|\d+(?:[.:-]\d+)+|\d{5,}|\d+( ?(?:[mnuµ]?s|secs?|(?:milli|micro)?seconds?|[KkMG]i?B/s)\b)`)
)

// timestampPattern matches a time that follows a date or has colons, and the character after it. Other short numbers can name files.
const timestampPattern = `(?:(?:19|20)\d\d[-_.]?[01]\d[-_.]?[0-3]\d(?:[T_ .-][0-2]\d(?:[-_.:][0-5]\d){1,2}|T\d{4})|[0-2]\d(?::[0-5]\d){1,2})(?:\D|$)`

// timestampNumber matches a part of a timestamp that one assumption.AnyNumber stands for.
var timestamp, timestampNumber = regexp.MustCompile(timestampPattern), regexp.MustCompile(`\d+(?:[.:-]\d+)*`)

// GetStablePath returns the pattern that matches filePath in every run of a traced program.
func GetStablePath(filePath string) string {
	pattern := timestamp.ReplaceAllStringFunc(assumption.EscapeLiteral(filePath), func(match string) string {
		return timestampNumber.ReplaceAllLiteralString(match, assumption.AnyNumber)
	})
	return replaceVolatileParts(pattern, volatilePathPart)
}

// getMarkText returns all of output, the data of a mark, if label is its truncated form, and otherwise label.
func getMarkText(label string, output []byte) string {
	if text := strings.ToValidUTF8(strings.TrimSpace(string(output)), "?"); text != "" && strings.HasPrefix(text, strings.TrimSuffix(label, "?")) {
		return text
	}
	return label
}

// labelLengthLimit is the length from which getStableLabel abbreviates a pattern.
const labelLengthLimit = 1024

// getStableLabel is GetStablePath for a printed line. It replaces a long one by a hash, in letters that no pattern takes for a number.
func getStableLabel(label string) string {
	pattern := replaceVolatileParts(assumption.EscapeLiteral(label), volatileLabelPart)
	if len(pattern) < labelLengthLimit {
		return pattern
	}
	letters := digest.HashBytes([]byte(pattern)).String()[:24]
	return "long output " + strings.Map(func(digit rune) rune { return 'g' + rune(strings.IndexRune("0123456789abcdef", digit)) }, letters)
}

// replaceVolatileParts replaces each match of volatilePart in pattern by assumption.AnyNumber, between the match's first two groups.
func replaceVolatileParts(pattern string, volatilePart *regexp.Regexp) string {
	fields := strings.Split(pattern, "_") // An underscore delimits an ID, but is no word boundary.
	for index, field := range fields {
		fields[index] = volatilePart.ReplaceAllString(field, "${1}"+assumption.AnyNumber+"${2}")
	}
	return strings.Join(fields, "_")
}
