package main

import (
	"path/filepath"
	"testing"
)

// Release 71c2008 recorded the trace from examples/goprogram with two ranks, in one schedule.
func TestEarlierTraceOfAProgramWithSeveralRanksIsBounded(t *testing.T) {
	w := newWorkspace(t)
	result := w.runCommand(0, "check", "in/stored/goprogram-71c2008.trace", "--target", filepath.Join(binaryDirectory, "stripefs"))
	w.requireText(result.stdout, "BOUNDED", "in the tested schedules")
}
