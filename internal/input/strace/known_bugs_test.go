package strace

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestWaitForOneJobDoesNotOrderAnother(t *testing.T) {
	var violation error
	if actual := recordSchedules(t, "sh", "-c", "sleep 0.2 & job=$!; sync . & wait $job; mkdir done"); actual != unorderedSchedules {
		violation = fmt.Errorf("schedules %q, expected %q", actual, unorderedSchedules)
	}
	testutil.ExpectKnownBug(t, "a shell's wait for one job also counts for its younger jobs", violation)
}

func TestEpollOrdersProcesses(t *testing.T) {
	testutil.RequirePrograms(t, "python3")
	const program = `import os, select
reader, writer = os.pipe()
if os.fork() == 0: os.mkdir('a/x'); os.write(writer, b'x'); os._exit(0)
poller = select.epoll(); poller.register(reader); poller.poll(); os.mkdir('b/y')`
	recorded := testutil.RequireValue(recordCommand(t, "", []string{"python3", "-S", "-c", program}))(t)
	var violation error
	if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != "x<y" {
		violation = fmt.Errorf("ordered pairs %q, expected x<y", actual)
	}
	testutil.ExpectKnownBug(t, "epoll_wait without a read orders nothing", violation)
}
