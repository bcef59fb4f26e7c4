package testutil

import (
	"runtime"
	"testing"
)

const ballastSize = 64 << 20

// RunWithBallast runs the tests of m beside ballastSize bytes that are never touched. Without them, tests that run an engine
// in their own process spend much of their time in garbage collections of a small heap; see journal/test-time.md.
// Unlike GOGC, the ballast does not affect child processes.
func RunWithBallast(m *testing.M) {
	defer runtime.KeepAlive(make([]byte, ballastSize))
	m.Run()
}
