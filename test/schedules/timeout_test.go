package schedules

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// awaitingScript takes the code of rank 0.
const awaitingScript = `ranks = 2
def poll_in_loop(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
def poll_by_recursion(io, paths, limit):
    return all([io.exists(path) for path in paths]) or limit > 0 and poll_by_recursion(io, paths, limit - 1)
def poll_with_heartbeat(io, path, limit):
    file = io.create("/heartbeat")
    for _ in range(limit):
        if io.exists(path):
            return True
        io.write(file, 0, "x")
def run(io, rank):
    if rank == 1:
        return [io.create("/status"), io.unlink("/status"), io.create("/data"), io.mkdir("/ready")]
    %s
`

func TestOnlyAnErrorThatATimeoutCausesIsExempt(t *testing.T) {
	t.Parallel()
	const racingRead = `; io.exists("/status") and io.read_file("/status")`
	for _, test := range []struct{ code, expectedError string }{
		{`poll_in_loop(io, "/ready", 2) or fail("timeout")`, ""},
		{`poll_in_loop(io, "/ready", 12) or fail("timeout")`, ""},
		{`poll_in_loop(io, "/ready", 50) or io.exists("/ready") or fail("timeout", io.list_dir("/"))`, ""},
		{`poll_in_loop(io, "/ready", 50) or [io.create("/failed"), fail("timeout")]`, ""},
		{`poll_in_loop(io, "/ready", 50); io.read_file("/data")`, ""},
		{`poll_by_recursion(io, ["/ready"], 20) or fail("timeout")`, ""},
		{`poll_by_recursion(io, ["/data", "/ready"], 8) or fail("timeout")`, ""},
		{`poll_with_heartbeat(io, "/ready", 5) or fail("timeout")`, ""},
		{`poll_in_loop(io, "/optional", 50); io.read_file("/data")`, "no such file"},
		{`poll_in_loop(io, "/optional", 3)` + racingRead, "no such file"},
		{`poll_in_loop(io, "/ready", 50)` + racingRead, "no such file"},
		{`poll_by_recursion(io, ["/optional"], 3)` + racingRead, "no such file"},
		{`poll_in_loop(io, "/status", 50) and io.read_file("/status")`, "no such file"},
		{`poll_in_loop(io, "/ready", 50); io.exists("/status") and fail("busy")`, "busy"},
		{`poll_in_loop(io, "/status", 50) or fail("missed")`, "missed"},
		{`poll_in_loop(io, "/ready", 50) or [][0]`, "out of range"},
		{`[io.exists("/data") for _ in range(20)]; io.open("/data")`, "no such file"},
	} {
		var actual string
		source := fmt.Sprintf(awaitingScript, test.code)
		for _, recorded := range recordScript(t, source, workload.Options{NewSelector: newSelector}) {
			for _, event := range recorded.Events {
				if event.IsRankError() {
					actual = string(event.Data)
				}
			}
		}
		if (actual == "") != (test.expectedError == "") || !strings.Contains(actual, test.expectedError) {
			t.Errorf("%s has the error %q, expected %q", test.code, actual, test.expectedError)
		}
	}
}
