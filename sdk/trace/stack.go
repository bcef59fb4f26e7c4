package trace

import (
	"strconv"
	"strings"
)

// frameFieldCount is the number of NUL-terminated fields of one frame in Site.Callers: function, file and line.
const frameFieldCount = 3

// EncodeCallers returns the value of Site.Callers for the given frames, innermost first.
func EncodeCallers(frames []Site) string {
	var text strings.Builder
	for _, frame := range frames {
		for _, field := range [frameFieldCount]string{frame.Function, frame.File, strconv.Itoa(frame.Line)} {
			text.WriteString(field)
			text.WriteByte(0)
		}
	}
	return text.String()
}

// ListFrames returns s and its callers, innermost first. No frame has Callers.
func (s Site) ListFrames() []Site {
	frames := []Site{{Function: s.Function, File: s.File, Line: s.Line}}
	for fields := strings.Split(s.Callers, "\x00"); len(fields) > frameFieldCount; fields = fields[frameFieldCount:] {
		line, _ := strconv.Atoi(fields[2]) // Line 0 means an unknown line.
		frames = append(frames, Site{Function: fields[0], File: fields[1], Line: line})
	}
	return frames
}
