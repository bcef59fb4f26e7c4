package workload

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestNumberOfExecutions(t *testing.T) {
	const racingCreates = "ranks = 3\ndef run(io, rank):\n  for i in range(3): io.create('/%d.%d' % (rank, i))"
	for _, test := range []struct {
		name, script            string
		limit, minimum, maximum int
		expectedError           string
		// unmetMaximum, unless 0, is a lower maximum that is expected to fail.
		unmetMaximum int
	}{
		{name: "one rank in one directory", script: "def run(io, rank): io.create('/a')", limit: 9, minimum: 1, maximum: 1},
		{
			name: "ranks that take turns", minimum: 1, maximum: 1,
			script: "ranks = 2\ndef run(io, rank):\n  for i in range(2):\n    if i == rank: io.create('/%d' % i)\n    io.barrier()",
		},
		{
			name: "two directories on one server", minimum: 2, maximum: 2,
			script: "def setup(io): [io.mkdir(p) for p in ['/a', '/x', '/b']]\ndef run(io, rank): io.create('/a/f'); io.create('/b/f')",
		},
		{name: "limit 1", script: racingCreates, limit: 1, minimum: 1, maximum: 1},
		{name: "limit 20", script: racingCreates, limit: 20, minimum: 20, maximum: 20},
		{
			name: "a rank polls for one that is held back", minimum: 3, maximum: 16,
			script: "ranks = 2\ndef run(io, rank):\n  while rank == 0 and not io.exists('/1'): pass\n  io.create('/%d' % rank)",
		},
		{
			name: "a schedule ends with an error", minimum: 1, maximum: 16, expectedError: "no such file",
			script: "ranks = 2\ndef run(io, rank):\n  if rank == 0: return io.create('/a')\n  [io.exists('/b') for i in range(9)]\n  io.open('/a')",
		},
		{
			name: "ranks poll and wait for one that has ended with an error", minimum: 2, maximum: 64, unmetMaximum: 16, expectedError: "no such file",
			script: "ranks = 3\ndef run(io, rank):\n  if rank == 0: io.create('/a')\n" +
				"  if rank == 1: [io.exists('/b') for i in range(9)]; io.rename('/a', '/b')\n" +
				"  while rank == 2 and not io.exists('/b'): pass\n  io.attempt(io.checkpoint, '/c', 1, 'data')\n  io.mark('end')",
		},
		{
			name: "a schedule deadlocks", minimum: 2, maximum: 16, expectedError: "deadlock",
			script: "ranks = 2\ndef run(io, rank):\n  if rank == 0: io.create('/a')\n  if [io.exists('/a') for i in range(9)][-1]: io.barrier()",
		},
	} {
		script, err := LoadScript(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(test.script)}})
		if err != nil {
			t.Fatal(err)
		}
		executions, err := RecordExecutions(t.Context(), script, Options{ExecutionLimit: test.limit})
		if err != nil || len(executions) < test.minimum || len(executions) > test.maximum {
			t.Fatalf("%s: %d executions and the error %v, expected %d to %d", test.name, len(executions), err, test.minimum, test.maximum)
		}
		if test.unmetMaximum > 0 {
			t.Run(test.name, func(t *testing.T) {
				var violation error
				if len(executions) > test.unmetMaximum {
					violation = fmt.Errorf("%d executions, expected at most %d", len(executions), test.unmetMaximum)
				}
				testutil.ExpectKnownBug(t, "a preempted rank resumes after each conflicting call", violation)
			})
		}
		var actual string
		for _, execution := range executions {
			for _, event := range execution.Events {
				if event.IsRankError() {
					actual += string(event.Data) + "\n"
				}
			}
		}
		if (actual == "") != (test.expectedError == "") || !strings.Contains(actual, test.expectedError) {
			t.Errorf("%s: other schedules end with %q, expected %q", test.name, actual, test.expectedError)
		}
	}
}
