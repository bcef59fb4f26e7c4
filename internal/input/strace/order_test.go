package strace

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

// runClient makes /before, sends a request to a child and makes /after. The child makes /reply on
// the other server when it has the request.
func runClient(network, address string) {
	listener := requireValue(net.Listen(network, address))
	arguments := getScenarioCommand("server")
	child := exec.Command(arguments[0], arguments[1:]...)
	child.ExtraFiles, child.Stderr = []*os.File{requireValue(listener.(interface{ File() (*os.File, error) }).File())}, os.Stderr
	requireSuccess(child.Start())
	connection := requireValue(net.Dial(network, listener.Addr().String()))
	requireValue(connection.Write([]byte("re")))
	requireSuccess(os.Mkdir("a/before", 0o755))
	requireValue(connection.Write([]byte("quest")))
	requireSuccess(os.Mkdir("a/after", 0o755))
	requireValue(connection.Write([]byte("unread")))
	requireSuccess(child.Wait())
}

func init() {
	scenarios["tcp"] = func() { runClient("tcp", "127.0.0.1:0") }
	scenarios["unix"] = func() { runClient("unix", "socket") }
	scenarios["server"] = func() {
		connection := requireValue(requireValue(net.FileListener(os.NewFile(3, "listener"))).Accept())
		requireValue(io.ReadFull(connection, make([]byte, len("request"))))
		requireSuccess(os.Mkdir("b/reply", 0o755))
		requireValue(io.ReadFull(connection, make([]byte, len("unread"))))
	}
}

// listOrderedPairs returns "x<y" for each two directories on different servers that happens-before orders.
func listOrderedPairs(t *testing.T, recorded *trace.Trace) []string {
	t.Helper()
	order, err := trace.BuildOrder(recorded)
	if err != nil {
		t.Fatal(err)
	}
	var pairs []string
	for i, first := range recorded.Events {
		for j, second := range recorded.Events {
			if first.Op == trace.Mkdir && second.Op == trace.Mkdir && first.Process != second.Process && order.HappensBefore(int32(i), int32(j)) {
				pairs = append(pairs, fmt.Sprint(first.Path[1:], "<", second.Path[1:]))
			}
		}
	}
	slices.Sort(pairs)
	return pairs
}

func TestCommunicationOrdersEventsAcrossServers(t *testing.T) {
	for _, test := range []struct {
		command  []string
		expected string
	}{
		{getScenarioCommand("tcp"), "before<reply"},
		{getScenarioCommand("unix"), "before<reply"},
		{getShellCommand("mkdir a/x; mkdir b/y"), "x<y"},
		{getShellCommand("mkdir a/x | mkdir b/y"), ""},
		{getShellCommand("{ mkdir a/x; echo; mkdir a/z; } | { read -r line; mkdir b/y; }"), "x<y"},
		{getShellCommand("{ echo; mkdir a/x; } | { cat >/dev/null; mkdir b/y; }"), "x<y"},
	} {
		recorded, err := recordCommand(t, "", test.command)
		if err != nil {
			t.Errorf("%q: %v", test.command, err)
		} else if actual := strings.Join(listOrderedPairs(t, recorded), " "); actual != test.expected {
			t.Errorf("%q: ordered pairs %q, expected %q", test.command, actual, test.expected)
		}
	}
}

// parseTestLog parses a log in which text between two backquotes stands for its hexadecimal form.
func parseTestLog(log string) ([]*call, error) {
	parts := strings.Split(log, "`")
	for index := 1; index < len(parts); index += 2 {
		parts[index] = `\x` + strings.ReplaceAll(fmt.Sprintf("% x", parts[index]), " ", `\x`)
	}
	return parseLog([]byte(strings.Join(parts, "")), func(int) {})
}

// modelLog returns the events of a log whose servers are /a and /b.
func modelLog(log string) (*trace.Trace, error) {
	calls, err := parseTestLog(log)
	if err != nil {
		return nil, err
	}
	m, err := (&recording{roots: []string{"/a", "/b"}, workingDirectory: "/", outputTarget: "/dev/pts/1"}).applyCalls(calls)
	if err != nil {
		return nil, err
	}
	return &trace.Trace{Processes: []string{"a", "b", outputProcess}, Events: m.timeline.listEvents(), Sites: m.sites}, nil
}

// The child runs before fork returns, and its read returns before the parent's write does.
const interleavedLog = "1  fork( <unfinished ...>\n" +
	"2  read(0<`pipe:[5]`>,  <unfinished ...>\n" +
	"1  <... fork resumed>)  = 2\n" +
	"1  mkdir(\"`/a/x`\", 0777) = 0\n" +
	"1  mkdir(\"`/a/x`\", 0777) = -1 EEXIST (File exists)\n" +
	"1  open(\"`/a`\", O_RDONLY) = 3<`/a`>\n" +
	"1  write(4<`pipe:[5]`>, \"`go`\", 2 <unfinished ...>\n" +
	"2  <... read resumed>\"`go`\", 9) = 2\n" +
	"2  mkdir(\"`/b/y`\", 0777) = 0\n" +
	"1  <... write resumed>) = 2\n" +
	"1  fsync(3<`/a`> <unfinished ...>\n" +
	"2  mkdir(\"`/a/z`\", 0777) = 0\n" +
	"1  <... fsync resumed>) = 0\n" +
	"1  --- SIGCHLD {si_signo=SIGCHLD, si_code=CLD_EXITED, si_pid=2} ---\n" +
	"1  read(0<`pipe:[6]`>, 0x7ffd, 1) = ? ERESTARTSYS (To be restarted if SA_RESTART is set)\n" +
	"1  read(0<`pipe:[6]`>, \"\", 1) = 18446744073709551615\n" +
	"1  +++ exited with 0 +++\n"

func TestInterleavedCalls(t *testing.T) {
	recorded, err := modelLog(interleavedLog)
	if err != nil {
		t.Fatal(err)
	}
	if pairs := listOrderedPairs(t, recorded); !slices.Equal(pairs, []string{"x<y", "y<z"}) {
		t.Errorf("ordered pairs %q, expected x<y and y<z", pairs)
	}
	// The sync began before /z was made, and so before the receive that precedes it.
	if sync := recorded.Events[len(recorded.Events)-1]; sync.Op != trace.Fsync || sync.ConcurrentCount != 2 {
		t.Errorf("the last event is %+v, expected an fsync with 2 concurrent events", sync)
	}
}

func TestThreadRunsAlthoughCloneNeverReturns(t *testing.T) {
	recorded, err := modelLog("1 clone(child_stack=0x1000, flags=CLONE_VM|CLONE_FS|CLONE_THREAD <unfinished ...>\n" +
		"2 mkdir(\"`a/x`\", 0777) = 0\n" +
		"1 <... clone resumed> <unfinished ...>) = ?\n")
	if err != nil || describeEvents(recorded) != "mkdir /x" {
		t.Fatalf("trace %+v and error %v, expected one mkdir", recorded, err)
	}
}

func TestUnusableLogsAreErrors(t *testing.T) {
	const open = "1 creat(\"`/a/f`\", 0644) = 3<`/a/f`>\n"
	for log, expected := range map[string]string{
		"1 sync() = 0":                                                      "incomplete",
		"strace: error\n":                                                   "process ID",
		"1 <... sync resumed>) = 0\n":                                       "did not begin",
		"1 sync() = 0\n2 sync() = 0\n":                                      "no traced call created it",
		"1 io_uring_setup(8, {flags=0}) = 3\n":                              "io_uring_setup by strace: asynchronous I/O",
		"1 unlink(\"`/a/f`\") = 0\n":                                        "untraced process",
		open + "1 write(3<`/a/f`>, \"`x`\"..., 9) = 9\n":                    "longer than the limit",
		open + "1 splice(0<`pipe:[5]`>, NULL, 3<`/a/f`>, NULL, 1, 0) = 1\n": "neither traced nor an unchanged file",
	} {
		if _, err := modelLog(log); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", log, err, expected)
		}
	}
}

func TestUndecodedSocketFollowsEveryEarlierSend(t *testing.T) {
	recorded, err := modelLog("1 fork() = 2\n1 mkdir(\"`/a/x`\", 0777) = 0\n1 write(3<TCP:[127.0.0.1:1->127.0.0.1:2]>, \"`x`\", 1) = 1\n" +
		"2 read(4<`socket:[7]`>, \"`x`\", 1) = 1\n2 mkdir(\"`/b/y`\", 0777) = 0\n")
	if err != nil {
		t.Fatal(err)
	}
	if pairs := listOrderedPairs(t, recorded); !slices.Equal(pairs, []string{"x<y"}) {
		t.Errorf("ordered pairs %q, expected x<y", pairs)
	}
}

// describeConcurrentChanges describes the changes that precede a sync on server 0, and that it does not cover.
func describeConcurrentChanges(recorded *trace.Trace) string {
	events := slices.DeleteFunc(slices.Clone(recorded.Events), func(event trace.Event) bool { return event.Process != 0 })
	var concurrent []trace.Event
	for index, event := range events {
		concurrent = append(concurrent, events[index-int(event.ConcurrentCount):index]...)
	}
	return describeEvents(&trace.Trace{Events: slices.DeleteFunc(concurrent, func(event trace.Event) bool { return event.Op.IsSync() })})
}

func TestSyncCoversOnlyAwaitedChanges(t *testing.T) {
	const (
		create   = "2 creat(\"`/a/f`\", 0644) = 3<`/a/f`>\n"
		write    = create + "2 write(3<`/a/f`>, \"`x`\", 1) = 1\n"
		open     = "1 open(\"`/a/f`\", O_RDWR) = 3<`/a/f`>\n"
		truncate = "2 ftruncate(3<`/a/f`>, 0) = 0\n"
	)
	for _, test := range []struct{ log, expected string }{
		{create, "create /f"},
		{create + "1 sync() = 0\n", "create /f; create /f"},
		{write + open, "write /f 0 x"},
		{write + "1 wait4(-1, NULL, 0, NULL) = 2\n", ""},
		{write + open + "1 read(3<`/a/f`>, \"`x`\", 1) = 1\n", ""},
		{write + open + "1 fallocate(3<`/a/f`>, 0, 0, 1) = 0\n", ""},
		{write + "1 stat(\"`/a/f`\", {st_mode=S_IFREG|0644, st_size=1, ...}) = 0\n", ""},
		{create + "1 open(\"`/a/f`\", O_WRONLY|O_CREAT, 0644) = 3<`/a/f`>\n", ""},
		{write + truncate + "1 open(\"`/a/f`\", O_WRONLY|O_TRUNC) = 3<`/a/f`>\n", ""},
	} {
		if recorded, err := modelLog("1 fork() = 2\n" + test.log + "1 sync() = 0\n"); err != nil {
			t.Errorf("%q: %v", test.log, err)
		} else if actual := describeConcurrentChanges(recorded); actual != test.expected {
			t.Errorf("%q: concurrent changes %q, expected %q", test.log, actual, test.expected)
		}
	}
}
