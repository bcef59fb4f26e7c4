package render

import (
	"strings"
	"unicode"
)

// DefaultWitnessDirectory is the directory in the commands that a report suggests.
const DefaultWitnessDirectory = "witnesses"

// FormatDownloadCommand returns the command that writes the witnesses of a job on a cluster.
func FormatDownloadCommand(jobID string, flags ...string) string {
	return appendFlags("crashcut report "+QuoteArgument(jobID)+" --witness-directory "+DefaultWitnessDirectory, flags)
}

// FormatContinueCommand returns the command that raises the budget of a job on a cluster.
func FormatContinueCommand(jobID string, flags ...string) string {
	return appendFlags("crashcut continue "+QuoteArgument(jobID), flags)
}

// FormatReplayCommand returns the command that replays a witness.
func FormatReplayCommand(witnessPath string, flags ...string) string {
	return appendFlags("crashcut replay "+QuoteArgument(witnessPath), flags)
}

func appendFlags(command string, flags []string) string {
	for _, flag := range flags {
		command += " " + QuoteArgument(flag)
	}
	return command
}

// QuoteArgument returns argument as one word of a POSIX shell command.
func QuoteArgument(argument string) string {
	needsQuotes := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("/._-+,:@", character)
	}
	if argument != "" && !strings.ContainsFunc(argument, needsQuotes) {
		return argument
	}
	return "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
}
