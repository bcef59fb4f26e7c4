package recorder

import (
	"strings"
	"testing"
)

func TestPanicDetectorFindsOnlyPanicsOfTheRuntime(t *testing.T) {
	const message = "panic: runtime error: index out of range [1] with length 1"
	for output, expected := range map[string]string{
		strings.Repeat("x", 1000) + "\n" + message + "\n\ngoroutine 1\n": message,
		"panic: fsync /a: input/output error\n":                          "",
		"log: " + message + "\n":                                         "",
	} {
		for _, partLength := range []int{1, 7, len(output)} {
			var detector panicDetector
			for start := 0; start < len(output); start += partLength {
				_, _ = detector.Write([]byte(output[start:min(start+partLength, len(output))]))
			}
			if detector.message != expected {
				t.Errorf("the message of %q in parts of %d bytes is %q, expected %q", output, partLength, detector.message, expected)
			}
		}
	}
}
