package tracer

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func openDescriptor(path string, flags int) int {
	return requireValue(unix.Open(path, flags|unix.O_RDWR|unix.O_CREAT, 0o644))
}

func writeText(descriptor int, text string) { requireValue(unix.Write(descriptor, []byte(text))) }

func init() {
	scenarios["offsets"] = func() {
		first := openDescriptor("a/f", 0)
		second := requireValue(unix.FcntlInt(uintptr(first), unix.F_DUPFD_CLOEXEC, 50))
		writeText(first, "12")
		requireValue(unix.Writev(second, [][]byte{[]byte("3"), []byte("45")}))
		requireValue(unix.Pwritev(first, [][]byte{[]byte("6")}, 20))
		requireValue(unix.Seek(first, 1, 0))
		requireValue(unix.Read(second, make([]byte, 2)))
		requireValue(unix.Pwritev2(first, [][]byte{[]byte("7")}, -1, unix.RWF_DSYNC))
		requireValue(unix.FcntlInt(uintptr(first), unix.F_SETFL, unix.O_APPEND))
		requireValue(unix.Pwrite(second, []byte("8"), 0))
		writeText(openDescriptor("a/f", unix.O_TRUNC|unix.O_SYNC), "9")
		requireSuccess(unix.Fallocate(first, unix.FALLOC_FL_KEEP_SIZE, 0, 9000))
		requireSuccess(unix.Fallocate(first, 0, 10, 20))
		requireSuccess(unix.Truncate("a/f", 5))
		requireSuccess(unix.Syncfs(first))
	}
	scenarios["names"] = func() {
		requireSuccess(unix.Mkdir("a/d", 0o755))
		directory := requireValue(unix.Open("a/d", unix.O_DIRECTORY, 0))
		requireSuccess(unix.Fchdir(directory))
		requireSuccess(unix.Rename("../d", "../e"))
		requireSuccess(unix.Symlinkat("../e", directory, "self"))
		file := openDescriptor("self/self/f", 0)
		requireSuccess(unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file), directory, "self/../g", unix.AT_SYMLINK_FOLLOW))
		requireSuccess(unix.Setxattr("self/f", "user.key", []byte("value"), 0))
		requireSuccess(unix.Unlinkat(directory, "f", 0))
		writeText(file, "linked")
		requireSuccess(unix.Unlink("../g"))
		writeText(file, "unlinked")
		requireSuccess(unix.Unlink("self"))
		requireSuccess(unix.Fsync(directory))
		requireSuccess(unix.Unlinkat(unix.AT_FDCWD, "../e/", unix.AT_REMOVEDIR))
	}
	scenarios["copies"] = func() {
		source, outside, destination := openDescriptor("a/source", 0), openDescriptor("outside", 0), openDescriptor("a/copy", 0)
		requireValue(unix.CopyFileRange(source, new(int64(1)), destination, nil, 2, 0))
		requireValue(unix.Sendfile(destination, source, nil, 2))
		requireValue(unix.Read(outside, make([]byte, 1)))
		requireValue(unix.CopyFileRange(outside, nil, destination, new(int64(10)), 100, 0))
		requireValue(unix.Sendfile(1, source, nil, 100))
	}
	scenarios["threads"] = func() {
		var group sync.WaitGroup
		for index := range 8 {
			group.Go(func() {
				file := openDescriptor(fmt.Sprint("a/", index), unix.O_APPEND)
				for range 20 {
					writeText(file, fmt.Sprint(index))
					requireSuccess(unix.Fdatasync(file))
				}
				requireSuccess(unix.Close(file))
			})
		}
		group.Wait()
	}
	scenarios["syncs"] = func() {
		for _, access := range []int{unix.O_RDWR, unix.O_RDONLY} {
			pages := requireValue(unix.Mmap(requireValue(unix.Open("a/f", access, 0)), 4096, 3*4096, unix.PROT_READ, unix.MAP_SHARED))
			requireSuccess(unix.Msync(pages, unix.MS_ASYNC))
			requireSuccess(unix.Msync(pages[4096:4097], unix.MS_SYNC))
		}
		requireSuccess(unix.Syncfs(requireValue(unix.Open("/proc", unix.O_RDONLY, 0))))
		requireSuccess(unix.Syncfs(openDescriptor("outside", 0)))
	}
	scenarios["vmsplice"] = func() {
		for _, text := range []string{"first", "second"} {
			vector := unix.Iovec{Base: &[]byte(text)[0], Len: uint64(len(text))}
			if _, err := unix.Vmsplice(1, []unix.Iovec{vector}, 0); err != nil && text == "second" {
				writeText(1, text)
			}
		}
	}
	scenarios["mmap"] = func() {
		descriptor := openDescriptor("a/f", 0)
		pages := requireValue(unix.Mmap(descriptor, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED))
		pages[0] = 'C'
		requireSuccess(unix.Msync(pages, unix.MS_SYNC))
		requireValue(unix.Pwrite(descriptor, []byte("x"), 0))
		pages[0] = 'C'
		requireSuccess(unix.Ftruncate(descriptor, 8193))
		pages = requireValue(unix.Mremap(pages, 3*4096, unix.MREMAP_MAYMOVE))
		pages[8192] = 'z'
		requireSuccess(unix.Munmap(pages))
	}
	scenarios["mprotect"] = func() {
		pages := requireValue(unix.Mmap(openDescriptor("a/f", 0), 0, 4096, unix.PROT_READ, unix.MAP_SHARED))
		requireSuccess(unix.Mprotect(pages, unix.PROT_WRITE))
		pages[1] = 'O'
		requireSuccess(os.Rename("a/f", "a/g"))
	}
	scenarios["reverted store"] = func() {
		pages := requireValue(unix.Mmap(openDescriptor("a/f", 0), 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED))
		pages[0]++
		requireSuccess(unix.Msync(pages, unix.MS_ASYNC))
		pages[0]--
	}
	scenarios["in root"] = func() {
		root := requireValue(unix.Open("a", unix.O_PATH, 0))
		how := unix.OpenHow{Flags: unix.O_WRONLY | unix.O_TRUNC, Resolve: unix.RESOLVE_IN_ROOT}
		for _, name := range []string{"/f", "../../f", "../a/f"} {
			if file, err := unix.Openat2(root, name, &how); err == nil {
				writeText(file, "new")
			}
		}
	}
	scenarios["punch"] = func() {
		requireSuccess(unix.Fallocate(openDescriptor("a/f", 0), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 1))
	}
	scenarios["exchange"] = func() {
		openDescriptor("a/g", 0)
		requireSuccess(unix.Renameat2(unix.AT_FDCWD, "a/f", unix.AT_FDCWD, "a/g", unix.RENAME_EXCHANGE))
	}
	scenarios["tmpfile"] = func() {
		file := requireValue(unix.Open("a", unix.O_TMPFILE|unix.O_RDWR, 0o644))
		writeText(file, "anonymous")
		requireSuccess(unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", file), unix.AT_FDCWD, "a/g", unix.AT_SYMLINK_FOLLOW))
	}
	scenarios["passing"] = func() {
		pair := requireValue(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
		requireSuccess(unix.Sendmsg(pair[0], []byte("x"), unix.UnixRights(openDescriptor("a/f", 0)), nil, 0))
		control := make([]byte, unix.CmsgSpace(4))
		_, _, _, _, err := unix.Recvmsg(pair[1], make([]byte, 1), control, 0)
		requireSuccess(err)
		writeText(requireValue(unix.ParseUnixRights(&requireValue(unix.ParseSocketControlMessage(control))[0]))[0], "x")
	}
	scenarios["exec"] = func() {
		requireSuccess(unix.Dup2(openDescriptor("a/f", 0), 9)) // The runtime can have 3 to 6, and Dup2 refuses equal descriptors.
		go func() { requireSuccess(unix.Exec("/bin/sh", []string{"sh", "-c", "printf x >&9"}, os.Environ())) }()
		select {}
	}
}

func getShellCommand(script string) []string { return []string{"sh", "-ec", script} }

func TestCallsBecomeEvents(t *testing.T) {
	for _, test := range []struct {
		setup    string
		command  []string
		expected string
	}{
		{"", getScenarioCommand("offsets"), "create /f; write /f 0 12; write /f 2 345; write /f 20 6; write /f 3 7; fdatasync /f 3+1; write /f 21 8; " +
			"truncate /f 0; write /f 0 9; fsync /f 0+1; truncate /f 30; truncate /f 5; syncfs"},
		{"", getScenarioCommand("names"), "mkdir /d; rename /d /e; symlink /e/self ../e; create /e/f; link /e/f /g; setxattr /e/f user.key value; " +
			"unlink /e/f; write /g 0 linked; unlink /g (handle); write /g 6 unlinked (handle); unlink /e/self; fsync /e; rmdir /e"},
		{"printf 12345 >a/source; printf xyz >outside", getScenarioCommand("copies"),
			"create /copy; write /copy 0 23; write /copy 2 12; write /copy 10 yz; mark 345"},
		{"touch a/f", getScenarioCommand("syncs"), "fdatasync /f 8192+4096; syncfs; syncfs"},
		{"printf old >a/f", getScenarioCommand("in root"), "truncate /f 0; write /f 0 new; truncate /f 0; write /f 0 new"},
		{"printf x >outside; ln outside other; ln outside a/f", getShellCommand("cp outside a/g; touch -c outside; rm other"),
			"create /g; write /g 0 x"},
		{"", getScenarioCommand("vmsplice"), "mark first; mark second"},
		// rm prints through the C library's buffer.
		{"touch a/f a/g", getShellCommand("LC_ALL=C rm -v a/f a/g"), "unlink /f; mark removed 'a/f'; unlink /g; mark removed 'a/g'"},
		{"", getScenarioCommand("passing"), "create /f; write /f 0 x"},
		{"", getShellCommand("printf ab >s; printf c >>s; mv s t; cp t u; cp u a/f; rm t u"), "create /f; write /f 0 abc"},
		{"", getShellCommand("for d in a b; do ln -sfn $d current; mkdir current/$d; done"), "mkdir /a; mkdir /b"},
		{"", getScenarioCommand("exec"), "create /f; write /f 0 x"},
		{"", getShellCommand("exec 3>a/f; printf 1 >&3; (printf 2 >&3); sh -c 'printf 3' >&3; printf 4 >>a/f; printf saved; echo error >&2"),
			"create /f; write /f 0 1; write /f 1 2; write /f 2 3; write /f 3 4; mark saved"},
		{"printf old >a/f; ln a/f a/g; ln -s a link", getShellCommand("exec 3>>a/f; rm link/f; printf new >a/h; mv link/h a/g; printf x >&3"),
			"unlink /f; create /h; write /h 0 new; rename /h /g (handle); write /g 3 x (handle)"},
	} {
		recorded, err := recordCommand(t, test.setup, test.command)
		if err != nil {
			t.Errorf("%q: %v", test.command, err)
		} else if actual := describeEvents(recorded); actual != test.expected {
			t.Errorf("%q:\n  actual %s\nexpected %s", test.command, actual, test.expected)
		}
	}
}

func TestThreadsKeepEveryCall(t *testing.T) {
	recorded, err := recordCommand(t, "", getScenarioCommand("threads"))
	if err != nil {
		t.Fatal(err)
	}
	if expected := 8 * (1 + 2*20); len(recorded.Events) != expected {
		t.Fatalf("%d events, expected %d", len(recorded.Events), expected)
	}
	for index, event := range recorded.Events {
		for _, concurrent := range recorded.Events[index-int(event.ConcurrentCount) : index] {
			if concurrent.Path == event.Path {
				t.Fatalf("event %d is concurrent with an earlier call of its own thread", index)
			}
		}
	}
}

func TestUnmodelledChangeIsAnErrorUnlessExcluded(t *testing.T) {
	for _, test := range []struct {
		command  []string
		expected string
	}{
		{getScenarioCommand("punch"), "FALLOC_FL_PUNCH_HOLE is not modelled"},
		{getScenarioCommand("exchange"), "RENAME_EXCHANGE is not modelled"},
		{getScenarioCommand("tmpfile"), "O_TMPFILE is not modelled"},
		{getShellCommand("mkfifo a/g; rm a/g"), "creating a special file"},
		{getShellCommand("chmod +t a/f; chmod -t a/f"), "the sticky bit is not modelled"},
		{getShellCommand("mv a/f b/f"), "are not on one server"},
		{getShellCommand("ln a/f outside"), "are not on one server"},
	} {
		const setup = "printf content >a/f"
		if _, err := recordCommand(t, setup, test.command); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q: error %v, expected %q", test.command, err, test.expected)
		}
		if test.expected == "O_TMPFILE is not modelled" {
			continue // The file has no name that a pattern could exclude.
		}
		if recorded, err := recordCommand(t, setup, test.command, "f", "/g"); err != nil || len(recorded.Setup)+len(recorded.Events) > 0 {
			t.Errorf("%q with exclusions: trace %+v, error %v", test.command, recorded, err)
		}
	}
}

func TestStateThatNoImageHoldsIsRefusedByName(t *testing.T) {
	const setAttribute = "import os; os.setxattr('a/f', 'trusted.id', b'1')"
	for name, test := range map[string]struct{ setup, program, expected string }{
		"initial-mode":      {"chmod +t a/f", "", "a/f has the sticky bit"},
		"created-mode":      {"", "import os; os.open('a/g', os.O_CREAT, 0o1000); os.unlink('a/g')", "the sticky bit is not modelled"},
		"initial-attribute": {`python3 -c "` + setAttribute + `"`, "", "an image cannot hold trusted.id"},
		"added-attribute":   {"", setAttribute, "the attribute trusted.id is not modelled"},
		"fuse":              {"", "import os\ntry: os.open('/dev/fuse', os.O_RDWR)\nexcept OSError: pass", "a FUSE file system cannot be mounted"},
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasSuffix(name, "attribute") && unix.Setxattr(t.TempDir(), "trusted.id", nil, 0) != nil {
				t.Skip("the test needs CAP_SYS_ADMIN")
			}
			if _, err := os.Stat("/dev/fuse"); name == "fuse" && err != nil {
				t.Skip(err)
			}
			_, err := recordCommand(t, ": >a/f; "+test.setup, getPythonCommand(t, test.program))
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("the error is %v, expected %q", err, test.expected)
			}
		})
	}
}

func TestUntracedChangeAndFailedCommandAreErrors(t *testing.T) {
	for script, expected := range map[string]string{
		"printf x >>outside; : >a/f": "is a hard link to",
		"exit 3":                     "exit status 3",
	} {
		if _, err := recordCommand(t, "touch a/f; ln a/f outside", getShellCommand(script)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", script, err, expected)
		}
	}
}

func TestChangeByAnUntracedProcessIsAnError(t *testing.T) {
	options := prepareOptions(t, "touch a/f; mkfifo start", getShellCommand("echo >start; until [ -s a/f ]; do :; done")...)
	writer := exec.CommandContext(t.Context(), "sh", "-ec", "read line <start; printf x >>a/f")
	writer.Dir = options.WorkingDirectory
	requireSuccess(writer.Start())
	if _, err := Record(t.Context(), options); err == nil || !strings.Contains(err.Error(), "does not rebuild") {
		t.Fatalf("error %v, expected a difference from the final files", err)
	}
	requireSuccess(writer.Wait())
}

func TestChangeOfTheRootOrTheMountsIsAnError(t *testing.T) {
	testutil.RequirePrograms(t, "unshare", "mount")
	if exec.Command("unshare", "-Urm", "true").Run() != nil {
		t.Skip("user namespaces are unavailable")
	}
	for _, script := range []string{
		"unshare -Ur --root / true",
		"unshare -Urm --propagation unchanged sh -ec 'mkdir c; mount --bind a c; printf new >c/f; printf old >a/f'",
	} {
		_, err := recordCommand(t, "printf old >a/f", getShellCommand(script))
		if err == nil || !strings.Contains(err.Error(), "root directory or the mounts") {
			t.Errorf("%q: error %v, expected a refusal", script, err)
		}
	}
}

func TestRevertedStoreToAMappingBoundsTheVerdict(t *testing.T) {
	recorded := testutil.RequireValue(recordCommand(t, "printf content >a/f", getScenarioCommand("reverted store")))(t)
	if coverage := fmt.Sprint(recorded.Execution.Coverage); !strings.Contains(coverage, "mapped pages") {
		t.Errorf("coverage %s, expected the bound of mapped pages", coverage)
	}
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	directory := t.TempDir()
	newServer := func(name, model, directory string) Server {
		return Server{trace.Server{Name: name, Model: model, SectorSize: 4096}, directory}
	}
	valid := newServer("a", trace.DefaultModel, directory)
	for expected, options := range map[string]Options{
		"overlap":               {Servers: []Server{valid, newServer("b", trace.DefaultModel, directory+"/.")}},
		"no such file":          {Servers: []Server{newServer("a", trace.DefaultModel, directory+"/missing")}},
		"not a valid file name": {Servers: []Server{newServer("../a", trace.DefaultModel, directory)}},
		"ext9":                  {Servers: []Server{newServer("a", "ext9", directory)}},
		"exclusion":             {Servers: []Server{valid}, Exclusions: []string{"["}},
	} {
		options.Command, options.Limits = []string{"true"}, DefaultLimits
		if _, err := Record(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestSignalDoesNotInterruptSync(t *testing.T) {
	t.Parallel()
	programPath := compileProgram(t, "-static", "-DSTEP_COUNT=3000", "testdata/signals.c")
	testutil.RequireValue(recordCommand(t, "", []string{"env", "-i", programPath}))(t)
}

func TestStoppedProcessWaitsForItsContinuation(t *testing.T) {
	t.Parallel()
	const script = `sh -c 'kill -STOP $$; mkdir a/second' & until grep -qi 'State:.t' /proc/$!/status; do :; done
		sleep 0.3; mkdir a/first; until [ -d a/second ]; do kill -CONT $! || :; done; wait`
	recorded := testutil.RequireValue(recordCommand(t, "", getShellCommand(script)))(t)
	if actual, expected := describeEvents(recorded), "mkdir /first; mkdir /second"; actual != expected {
		t.Errorf("events %q, expected %q", actual, expected)
	}
}

func TestStoresToAMappingAreWritesBeforeTheNextCall(t *testing.T) {
	for name, expected := range map[string]string{
		"mprotect": "write /f 0 cOntent; rename /f /g",
		"mmap":     "write /f 0 Content; fdatasync /f 0+4096; write /f 0 x; write /f 0 Content; truncate /f 8193; write /f 8192 z",
	} {
		recorded := testutil.RequireValue(recordCommand(t, "printf content >a/f", getScenarioCommand(name)))(t)
		if actual := describeEvents(recorded); actual != expected {
			t.Errorf("%s has the events %q, expected %q", name, actual, expected)
		}
	}
}
