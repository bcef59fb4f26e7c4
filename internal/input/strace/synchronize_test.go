package strace

import (
	"strings"
	"testing"
)

func TestSynchronizationOrdersProcesses(t *testing.T) {
	programPath := compileProgram(t, "testdata/synchronize.c", "-lutil")
	for expected, mechanisms := range map[string]string{
		"": `sleep other-name other-lock other-eventfd unread-tcp unread-late-accept unread-terminal unread-datagram
			disjoint-lock shared-lock other-kind-of-lock incidental-reaping unchanged-size other-range`,
		"x<y": `bound-tcp wildcard-tcp late-accept connect udp fifo fifo-open eventfd vmsplice pipe-close poll select flock flock-exit
			record-lock access untraced-name removed-name size content listing inotify signal semaphore shared-memory
			terminal terminal-input terminal-close refused-lock wait-after-command polling-wait ignored-child child-handler child-signal
			seek-end append-seek-end truncate truncating-open mapped-content broken-pipe connection-reset truncated-datagram`,
	} {
		for mechanism := range strings.FieldsSeq(mechanisms) {
			t.Run(mechanism, func(t *testing.T) {
				t.Parallel()
				recorded, err := recordCommand(t, "", []string{programPath, mechanism})
				if err != nil {
					t.Fatal(err)
				}
				if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != expected {
					t.Errorf("ordered pairs %q, expected %q", actual, expected)
				}
			})
		}
	}
}
