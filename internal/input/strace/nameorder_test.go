package strace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestRenamesAndOpensTakeTheOrderThatTheirEffectsShow(t *testing.T) {
	const (
		beginRotation, finishRename = "1 rename(\"`DIR/log`\", \"`DIR/old`\" <unfinished ...>\n", "1 <... rename resumed>) = 0\n"
		open                        = "2 open(\"`DIR/log`\", O_WRONLY|O_CREAT|O_APPEND) = 3<`DIR/NAME`>\n"
		write                       = "2 write(3<`DIR/NAME`>, \"`x`\", 1) = 1\n"
		removeFiles                 = "1 unlink(\"`DIR/old`\") = 0\n"
	)
	nameFile := func(name, log string) string { return strings.ReplaceAll(log, "NAME", name) }
	for _, test := range []struct {
		log, expected string
		finalFiles    map[string]string
	}{
		{beginRotation + nameFile("old", open+write) + finishRename + removeFiles, "write /log 1 x; rename /log /old; unlink /old", nil},
		{
			beginRotation + nameFile("log", open+write) + finishRename, "rename /log /old; create /log; write /log 0 x",
			map[string]string{"old": "a", "log": "x"},
		},
		{
			"2 creat(\"`DIR/new`\", 0644) = 3<`DIR/new`>\n" + beginRotation + "2 rename(\"`DIR/new`\", \"`DIR/old`\") = 0\n" + finishRename,
			"create /new; rename /new /old; rename /log /old", map[string]string{"old": "a"},
		},
	} {
		root := t.TempDir()
		for name, content := range test.finalFiles {
			requireSuccess(os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
		}
		setup := []trace.Event{{Op: trace.Create, Path: "/log"}, {Op: trace.Write, Path: "/log", Data: []byte("a")}}
		r := &recording{roots: []string{root}, setup: setup, workingDirectory: "/"}
		m := requireValue(r.searchNameOrder(requireValue(parseTestLog(strings.ReplaceAll("1 fork() = 2\n"+test.log, "DIR", root)))))
		if actual := describeEvents(&trace.Trace{Events: m.timeline.listEvents()}); actual != test.expected {
			t.Errorf("%sgives %q, expected %q", test.log, actual, test.expected)
		}
	}
}

func TestKilledWriteHasTheLengthThatTheFileShows(t *testing.T) {
	const log = "1 creat(\"`DIR/f`\", 0644) = 3<`DIR/f`>\n1 write(3<`DIR/f`>, \"`abc`\", 3) = ?\n"
	root := t.TempDir()
	requireSuccess(os.WriteFile(filepath.Join(root, "f"), []byte("ab"), 0o600))
	r := &recording{roots: []string{root}, workingDirectory: "/"}
	m := requireValue(r.searchNameOrder(requireValue(parseTestLog(strings.ReplaceAll(log, "DIR", root)))))
	if actual := describeEvents(&trace.Trace{Events: m.timeline.listEvents()}); actual != "create /f; write /f 0 ab" {
		t.Errorf("events %q, expected a write of 2 bytes", actual)
	}
}

func TestStaleResultOfAKilledCallIsUnknown(t *testing.T) {
	const create, write = "1 creat(\"`DIR/f`\", 0644) = 3<`DIR/f`>\n", "1 write(3<`DIR/f`>, \"`abc`\", 3) = "
	for _, lastCalls := range []string{
		write + "231", write + "1", write + "-1 (errno 18446744073709551554)",
		write + "3\n1 mmap(NULL, 47, PROT_READ, MAP_PRIVATE|MAP_ANONYMOUS, -1, 0) = 0xffffffffffffffff",
		write + "3\n1 openat(AT_FDCWD, \"`/etc/ld.so.cache`\", O_RDONLY) = 4",
	} {
		root := t.TempDir()
		requireSuccess(os.WriteFile(filepath.Join(root, "f"), []byte("abc"), 0o600))
		r := &recording{roots: []string{root}, workingDirectory: "/"}
		log := strings.ReplaceAll(create+lastCalls+"\n1 +++ killed by SIGKILL +++\n", "DIR", root)
		if m, err := r.searchNameOrder(requireValue(parseTestLog(log))); err != nil {
			t.Errorf("%s: %v", lastCalls, err)
		} else if actual := describeEvents(&trace.Trace{Events: m.timeline.listEvents()}); actual != "create /f; write /f 0 abc" {
			t.Errorf("%s gives the events %q, expected a write of 3 bytes", lastCalls, actual)
		}
	}
}

func TestLastPartialWriteToAFIFOOrdersItsReader(t *testing.T) {
	t.Parallel()
	const writer = "import os, signal; signal.signal(signal.SIGPIPE, signal.SIG_DFL); os.mkdir('a/x'); os.write(1, bytes(1 << 20))"
	testutil.RequirePrograms(t, "python3")
	requireOrderedPairs(t, "x<y", "mkfifo fifo", "sh", "-c", `(exec >fifo; python3 -S -c "$0" &) & head -c 1 fifo >/dev/null; mkdir b/y`, writer)
}
