package recorder

import (
	"bytes"
	"strings"
)

// panicLineLimit is the number of bytes of a line that panicDetector keeps.
const panicLineLimit = 300

// panicDetector is the standard error of a Go program. It finds a panic of the runtime, such as a nil dereference. A
// program may pass the error of a failed call to panic, which only ends the rank.
type panicDetector struct {
	line []byte
	// message is the first line of such a panic, or empty.
	message string
}

func (d *panicDetector) Write(data []byte) (int, error) {
	for part := range bytes.Lines(data) {
		if d.line = append(d.line, part[:min(len(part), panicLineLimit-len(d.line))]...); part[len(part)-1] != '\n' {
			break
		}
		line := strings.TrimSpace(string(d.line))
		for _, prefix := range []string{"panic: runtime error:", "panic: assignment to entry in nil map", "panic: interface conversion:", "fatal error:"} {
			if d.message == "" && strings.HasPrefix(line, prefix) {
				d.message = line
			}
		}
		d.line = d.line[:0]
	}
	return len(data), nil
}
