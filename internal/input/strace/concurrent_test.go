package strace

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/trace"
)

// repeatConcurrently calls tryStep in 4 threads until it has returned true 25 times in each.
func repeatConcurrently(tryStep func(label string) bool) {
	var group sync.WaitGroup
	for threadIndex := range 4 {
		group.Go(func() {
			for successCount := 0; successCount < 25; {
				if tryStep(fmt.Sprint(threadIndex, ".", successCount, ";")) {
					successCount++
				}
			}
		})
	}
	group.Wait()
}

var concurrentScenarios = map[string]func(){
	"append": func() {
		repeatConcurrently(func(label string) bool { writeText(openDescriptor("a/f", unix.O_APPEND), label); return true })
	},
	"shared-position": func() {
		file := openDescriptor("a/f", 0)
		repeatConcurrently(func(label string) bool { writeText(file, label); return true })
	},
	"lock-file": func() {
		repeatConcurrently(func(label string) bool {
			file, err := unix.Open("a/lock", unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
			if err == nil {
				writeText(file, label)
				requireSuccess(unix.Close(file))
				requireSuccess(unix.Unlink("a/lock"))
			}
			return err == nil
		})
	},
	"lock-directory": func() {
		repeatConcurrently(func(string) bool { return unix.Mkdir("a/lock", 0o755) == nil && unix.Rmdir("a/lock") == nil })
	},
	"lock-rename": func() {
		openDescriptor("a/free", 0)
		repeatConcurrently(func(label string) bool {
			return unix.Rename("a/free", "a/"+label) == nil && unix.Rename("a/"+label, "a/free") == nil
		})
	},
}

func init() {
	for name, scenario := range concurrentScenarios {
		scenarios[name] = scenario
	}
}

// Record compares the image of the whole trace with the real directories.
func TestContendedCallsAreRecorded(t *testing.T) {
	for name := range concurrentScenarios {
		if recorded, err := recordCommand(t, "", getScenarioCommand(name)); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if len(recorded.Events) < 100 {
			t.Errorf("%s: %d events, expected at least 100", name, len(recorded.Events))
		}
	}
}

const cloneThread = "1 clone(child_stack=0x1000, flags=CLONE_VM|CLONE_FS|CLONE_FILES|CLONE_THREAD) = 2\n"

func TestOverlappingCallsTakeEffectInTheirRealOrder(t *testing.T) {
	const createF = "1 creat(\"`/a/f`\", 0644) = 3<`/a/f`>\n"
	for expected, log := range map[string]string{
		"create /f; create /g; fsync /f": createF + "2 fsync(3<`/a/f`> <unfinished ...>\n1 close(3<`/a/f`>) = 0\n" +
			"1 creat(\"`/a/g`\", 0644) = 3<`/a/g`>\n2 <... fsync resumed>) = 0\n",
		"create /f; write /f 0 x": createF + "1 close(3<`/a/f`> <unfinished ...>\n2 write(3<`/a/f`>, \"`x`\", 1) = 1\n" +
			"1 <... close resumed>) = 0\n",
		"create /f; unlink /f; create /f": createF + "1 unlink(\"`/a/f`\" <unfinished ...>\n" +
			"2 open(\"`/a/f`\", O_WRONLY|O_CREAT|O_EXCL, 0644) = 4<`/a/f`>\n1 <... unlink resumed>) = 0\n",
		"create /f; unlink /f (handle); fsync /f (handle)": createF + "2 open(\"`/a/f`\", O_RDWR <unfinished ...>\n1 unlink(\"`/a/f`\") = 0\n" +
			"2 <... open resumed>) = 4<`/a/f (deleted)`>\n2 fsync(4<`/a/f (deleted)`>) = 0\n",
		"create /f; link /f /g; unlink /f": createF + "2 link(\"`/a/f`\", \"`/a/g`\" <unfinished ...>\n1 unlink(\"`/a/f`\") = 0\n" +
			"2 <... link resumed>) = 0\n",
		"mkdir /d; mkdir /e": "1 mkdir(\"`/a/d`\", 0777 <unfinished ...>\n2 access(\"`/a/d`\", F_OK) = 0\n2 mkdir(\"`/a/e`\", 0777) = 0\n" +
			"1 <... mkdir resumed>) = 0\n",
		"mkdir /d; mkdir /d/e": "1 chdir(\"`/a`\") = 0\n1 mkdirat(AT_FDCWD, \"`d`\", 0777 <unfinished ...>\n" +
			"2 mkdirat(AT_FDCWD, \"`d/e`\", 0777) = 0\n1 <... mkdirat resumed>) = 0\n",
	} {
		if recorded, err := modelLog(cloneThread + log); err != nil {
			t.Errorf("%s: %v", expected, err)
		} else if actual := describeEvents(recorded); actual != expected {
			t.Errorf("events %q, expected %q", actual, expected)
		}
	}
}

func TestFinalContentOrdersOverlappingWrites(t *testing.T) {
	const (
		appends    = "1 write(3<`F`>, \"`x`\", 1 <unfinished ...>\n2 write(3<`F`>, \"`xy`\", 2) = 2\n1 <... write resumed>) = 1\n"
		overwrites = "1 pwrite64(3<`F`>, \"`x`\", 1, 0 <unfinished ...>\n2 pwrite64(3<`F`>, \"`y`\", 1, 0) = 1\n1 <... pwrite64 resumed>) = 1\n"
	)
	for _, test := range []struct{ log, content, expected string }{
		{appends, "xyx", "create /f; write /f 0 xy; write /f 2 x"},
		{appends, "xxy", "create /f; write /f 0 x; write /f 1 xy"},
		{overwrites, "x", "create /f; write /f 0 y; write /f 0 x"},
		{overwrites, "y", "create /f; write /f 0 x; write /f 0 y"},
		{appends + "1 pread64(3<`F`>, \"\", 3, 0) = 3\n1 ftruncate(3<`F`>, 0) = 0\n", "", "the order of concurrent writes"},
	} {
		root := t.TempDir()
		filePath := filepath.Join(root, "f")
		requireSuccess(os.WriteFile(filePath, []byte(test.content), 0o644))
		log := strings.ReplaceAll(cloneThread+"1 creat(\"`F`\", 0644) = 3<`F`>\n"+test.log, "`F`", "`"+filePath+"`")
		m, err := (&recording{roots: []string{root}, workingDirectory: "/"}).modelCalls(requireValue(parseTestLog(log)))
		actual := fmt.Sprint(err)
		if err == nil {
			actual = describeEvents(&trace.Trace{Events: m.timeline.listEvents()})
		}
		if !strings.HasPrefix(actual, test.expected) {
			t.Errorf("content %q gives %q, expected %q", test.content, actual, test.expected)
		}
	}
}
