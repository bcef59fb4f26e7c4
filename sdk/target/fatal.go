package target

import (
	"io"
	"log"
	"runtime"
	"strings"
	"sync"
)

// fatalWriter is the output of the standard logger. It panics with the message of log.Fatal, before that can exit.
type fatalWriter struct{ io.Writer }

// fatalFrameCount covers the frames of package log above Write.
const fatalFrameCount = 6

func (w fatalWriter) Write(message []byte) (int, error) {
	var callers [fatalFrameCount]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for hasMore := true; hasMore; {
		var frame runtime.Frame
		if frame, hasMore = frames.Next(); strings.HasPrefix(frame.Function, "log.Fatal") || strings.HasPrefix(frame.Function, "log.(*Logger).Fatal") {
			panic(strings.TrimSpace(string(message)))
		}
	}
	return w.Writer.Write(message)
}

// convertFatalToPanic lets log.Fatal end one server or task. They all run in this process, which recovers from their panics.
var convertFatalToPanic = sync.OnceFunc(func() {
	log.SetFlags(0) // The message becomes part of a finding, which must not depend on the time.
	log.SetOutput(fatalWriter{log.Writer()})
})
