package strace

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestLineKeepsItsOrderWithASyncBehindAnyFilter(t *testing.T) {
	for _, pipeline := range []string{
		// These read late, and no pattern knows them.
		`{ sleep 0.3; while read line; do echo "job $line"; done; }`, `cat | { sleep 0.3; sed -n '1d;s/e$/e!/p'; }`,
		// These buffer their output.
		`tr -d '\r' | tee log`, `tr -s ' ' | cat`, `sed /debug/d | tee log`, `grep -v debug | sed s/^/job:/ | cat | cat`,
	} {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			command := []string{"sh", "-c", "{ echo debug; echo before; sync a >/dev/null; echo late; } | " + pipeline}
			events := describeEvents(testutil.RequireValue(recordCommand(t, "", command))(t))
			if earlier, later, _ := strings.Cut(events, "fsync"); !strings.Contains(earlier, "before") || !strings.Contains(later, "late") {
				t.Errorf("%q gives the events %q, expected the fsync between the two lines", pipeline, events)
			}
		})
	}
}

func TestSleepingThreadOfAReaderDelaysOnlyOneSync(t *testing.T) {
	t.Parallel()
	testutil.RequirePrograms(t, "python3")
	const reader = `import sys, threading, time
threading.Thread(target=time.sleep, args=[3600], daemon=True).start()
open('ready', 'w').close()
for line in sys.stdin: time.sleep(2); sys.stdout.write('job ' + line); sys.stdout.flush()`
	command := []string{"sh", "-c", `{ : <ready; echo first; sync a; echo second; sync a; } | python3 -S -c "$0"`, reader}
	const expected = "mark job first; fsync /; mark job second; fsync /"
	var violation error
	// The FIFO keeps the start of the reader out of the delays.
	for attempt := 0; violation == nil && attempt < maxRecordingCount; attempt++ {
		if events := describeEvents(testutil.RequireValue(recordCommand(t, "mkfifo ready", command))(t)); events != expected {
			violation = fmt.Errorf("events %q, expected %q", events, expected)
		}
	}
	testutil.ExpectKnownBug(t, "after a reader's sleeping thread has used up the timeout, no sync waits for readers", violation)
}
