package testutil

import (
	"runtime/debug"
	"slices"
	"testing"
)

// SkipLongTest skips a test that takes several core-seconds from `make test`, which passes -short.
// `make race` passes -short too, to reduce the case counts of other tests, so a test binary with the race detector skips nothing here.
func SkipLongTest(t *testing.T) {
	t.Helper()
	if testing.Short() && !hasRaceDetector() {
		t.Skip("-short skips this long test; make test-all runs it")
	}
}

func hasRaceDetector() bool {
	information, exists := debug.ReadBuildInfo()
	return exists && slices.Contains(information.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
