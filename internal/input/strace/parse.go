package strace

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// exitCall is the name of the pseudo-call that stands for the end of a thread.
const exitCall = "+++"

// childSignalCall is the name of the pseudo-call that stands for the delivery of SIGCHLD. Its arguments are the signal and its details.
const childSignalCall = "---"

// unknownResult is the result of a call whose thread ended before it returned.
const unknownResult = "?"

// impossibleResultPattern matches results that strace 6.1 occasionally prints instead of unknownResult. It takes them from
// the last stop of another thread.
var impossibleResultPattern = regexp.MustCompile(`^(18446744073709551615|0xf{16}|-1 \(errno \d{20}\))( |$)`)

// call is one system call.
type call struct {
	pid       int
	name      string
	arguments []string
	// result is the return value as strace prints it, with the path of a descriptor, and comment the text after it.
	result, comment string
	// buffers holds the decoded buffers of the whole log.
	buffers *[][]byte
	// stack holds strace's lines for the frames of the call, innermost first.
	stack []string
	// errno is the name of the error if the call has failed.
	errno string
	// entryLine and exitLine are the lines of the log on which the call began and returned.
	entryLine, exitLine int
	// effectTime is when the model applies the call at the latest.
	effectTime logTime
	// isLastShortWrite marks a thread's last call if that has written less than its buffer. Its result may be stale.
	isLastShortWrite bool
	// err is the first error of an accessor. Later accessors return zero values.
	err error

	// The model sets the other fields when the call begins.
	thread *thread
	// descriptions is indexed by the numbers of the descriptor arguments.
	descriptions map[int]*openDescription
	names        nameUse
	// removedFile is the traced file that loses a name to the call, other than by being renamed.
	removedFile *file
	// sentStream is the stream that the call writes to, and sentClock what the reader of its bytes learns.
	sentStream *stream
	sentClock  clock
	// forwardedStream is the stream from which it takes those bytes, or nil.
	forwardedStream *stream
	// placement is that of its write or truncate. replicaChange is what it copies to an untraced file, or nil.
	placement     placement
	replicaChange *contentChange
	// isForwarding marks the write of a forwarder.
	isForwarding bool
	// isOutput is the result of thread.isOutputWrite.
	isOutput bool
}

// unfinishedCall is the first half of a call that the output of another thread interrupted.
type unfinishedCall struct {
	text string
	line int
}

// parseLine returns the call that ends on the line, or nil if there is none or no handler needs it.
func parseLine(line string, lineNumber int, unfinished map[int]unfinishedCall) (*call, error) {
	pidText, text, _ := strings.Cut(line, " ")
	pid, err := strconv.Atoi(pidText)
	if err != nil {
		return nil, errors.New("expected a process ID")
	}
	text = strings.TrimLeft(text, " ")
	c := &call{pid: pid, entryLine: lineNumber, exitLine: lineNumber, effectTime: logTime{line: lineNumber}}
	if rest, isResumed := strings.CutPrefix(text, "<... "); isResumed {
		start, isKnown := unfinished[pid]
		_, rest, hasEnd := strings.Cut(rest, " resumed>")
		if !isKnown || !hasEnd {
			return nil, errors.New("the line resumes a call that did not begin")
		}
		delete(unfinished, pid)
		text, c.entryLine = start.text+rest, start.line
	}
	if start, isUnfinished := strings.CutSuffix(text, " <unfinished ...>"); isUnfinished {
		unfinished[pid] = unfinishedCall{start, c.entryLine}
		return nil, nil
	}
	// A thread that calls execve takes over the ID of its group's leader.
	var otherPID int
	if strings.HasSuffix(text, " ...>") {
		if start, _, hasChanged := strings.Cut(text, " <pid changed to "); hasChanged {
			unfinished[pid] = unfinishedCall{start, c.entryLine}
		}
		return nil, nil // Otherwise strace detached in the call.
	}
	switch {
	case strings.HasPrefix(text, "+++ superseded"):
		if _, err := fmt.Sscanf(text, "+++ superseded by execve in pid %d +++", &otherPID); err != nil {
			return nil, err
		}
		unfinished[pid] = unfinished[otherPID]
		return nil, nil
	case strings.HasPrefix(text, "+++ "):
		c.name = exitCall
		return c, nil
	case strings.HasPrefix(text, "--- SIGCHLD "):
		c.name, c.arguments = childSignalCall, []string{"SIGCHLD", strings.Clone(text)}
		return c, nil
	case strings.HasPrefix(text, "--- "):
		return nil, nil
	}
	return c.parseText(text)
}

// parseText fills c from "name(arguments) = result". It returns nil if no handler needs the call.
func (c *call) parseText(text string) (*call, error) {
	// Older versions of strace have no name for the protocol that newer kernels call UNIX-STREAM.
	text = strings.ReplaceAll(text, "<(null):[", "<UNIX:[")
	// With -xx, no string and no path contains a space.
	resultIndex := strings.LastIndex(text, " = ")
	if resultIndex < 0 {
		return nil, errors.New("expected a return value")
	}
	result, comment, _ := strings.Cut(text[resultIndex+len(" = "):], " ")
	name, arguments, hasOpening := strings.Cut(strings.TrimRight(text[:resultIndex], " "), "(")
	if impossibleResultPattern.MatchString(text[resultIndex+len(" = "):]) {
		result, comment = unknownResult, ""
	}
	h := handlers[name]
	if errno, _, _ := strings.Cut(comment, " "); strings.HasPrefix(result, "-") && errno != "EINPROGRESS" {
		c.errno = strings.Clone(errno) // A connect that is in progress counts as successful.
	}
	switch {
	case c.errno != "" && (h.fail == nil && h.names == nil || h.failureErrnos != nil && !slices.Contains(h.failureErrnos, c.errno)),
		result == "0" && h.ignoresZeroResult,
		result == unknownResult && (!h.needsNoResult || strings.HasPrefix(comment, "ERESTART")):
		return nil, nil
	}
	arguments, hasClosing := strings.CutSuffix(arguments, ")")
	if !hasOpening || !hasClosing {
		return nil, errors.New("expected arguments in parentheses")
	}
	c.name, c.result, c.comment = strings.Clone(name), strings.Clone(result), strings.Clone(comment)
	for _, argument := range splitList(arguments) {
		if h.ignoresData && (len(c.arguments) == 0 || !strings.Contains(c.arguments[0], controllerDevice)) {
			argument = removeStrings(argument)
		}
		c.arguments = append(c.arguments, strings.Clone(argument))
	}
	return c, nil
}

// splitList splits text at the commas that are outside brackets and strings.
func splitList(text string) []string {
	var elements []string
	start, depth := 0, 0
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '"':
			index += 1 + max(strings.IndexByte(text[index+1:], '"'), 0)
		case '(', '[', '{':
			depth++
		case ')', ']', '}':
			depth--
		case ',':
			if depth == 0 {
				elements = append(elements, strings.TrimSpace(text[start:index]))
				start = index + 1
			}
		}
	}
	if last := strings.TrimSpace(text[start:]); last != "" {
		elements = append(elements, last)
	}
	return elements
}

// removeStrings returns text without its quoted strings.
func removeStrings(text string) string {
	var result strings.Builder
	for index, part := range strings.Split(text, `"`) {
		if index%2 == 0 {
			result.WriteString(part)
		}
	}
	return result.String()
}
