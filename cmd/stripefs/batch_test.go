package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/stripefs"
)

func TestReusedProcessesRecordTheSameTracesAsNewOnes(t *testing.T) {
	outputPath, temporaryDirectory := filepath.Join(t.TempDir(), "output.trace"), t.TempDir()
	printingScript := writeScript(t, "def run(io, rank):\n    print('printed')\n    io.create('/file')\n")
	failingScript := writeScript(t, "def run(io, rank):\n    io.open('/file')\n")
	t.Setenv("TMPDIR", temporaryDirectory)
	target, err := input.FindTarget(stripefsPath)
	requireNoError(t, err)
	var messages strings.Builder
	pool := &input.RecorderPool{Target: target, Messages: &messages}
	for index, path := range []string{everyCallScript, printingScript, failingScript, printingScript, everyCallScript} {
		err := pool.Record(t.Context(), input.Source{Path: path, Seed: uint64(index)}, outputPath)
		if path == failingScript {
			if err == nil || !strings.Contains(err.Error(), "script.star:2: open /file") {
				t.Errorf("error %v, expected a missing file", err)
			}
			continue
		}
		requireNoError(t, err)
		if count := len(listServerProcesses(t, temporaryDirectory)); count != stripefs.ServerCount {
			t.Errorf("%d idle server processes, expected %d", count, stripefs.ServerCount)
		}
		actual, err := os.ReadFile(outputPath)
		if err != nil || !bytes.Equal(actual, recordTrace(t, "--seed", strconv.Itoa(index), path)) {
			t.Errorf("recording %d differs from that on new processes (%v)", index, err)
		}
	}
	pool.Close()
	if entries, _ := os.ReadDir(temporaryDirectory); len(entries) > 0 || messages.String() != "printed\nprinted\n" {
		t.Errorf("the pool left %v and printed %q", entries, &messages)
	}
}
