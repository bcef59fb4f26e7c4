// Package terminal escapes text from users, such as file names and messages, before it is printed.
package terminal

import (
	"strconv"
	"strings"
	"unicode"
)

// EscapeText replaces control characters, newlines included, with Go escapes, so that text cannot act on a terminal.
func EscapeText(text string) string { return escapeCharacters(text, "") }

// EscapeLines is like EscapeText, but keeps newlines and tabs.
func EscapeLines(text string) string { return escapeCharacters(text, "\n\t") }

func escapeCharacters(text, exceptions string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsGraphic(character) || strings.ContainsRune(exceptions, character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
