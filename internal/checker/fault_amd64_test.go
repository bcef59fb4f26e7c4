package checker

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/test/testutil"
)

const machineFault = "retry: the checker met a fault of the machine"

func TestSignalFromOutsideToAChildGivesNoVerdict(t *testing.T) {
	img := testutil.RequireValue(image.NewFromFiles([]image.File{{Path: "/disk", IsDirectory: true}}, 4096))(t)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		launcher, pipePath := sandbox.Launcher{ScratchDirectory: t.TempDir()}, filepath.Join(t.TempDir(), "child")
		if err := syscall.Mkfifo(pipePath, 0o600); err != nil {
			t.Fatal(err)
		}
		go func() {
			text, _ := os.ReadFile(pipePath)
			if id, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && id > 1 {
				_ = syscall.Kill(id, signal)
			}
		}()
		program := []byte(shell + "timeout -s KILL 0.01 sleep 30; sleep 30 & echo $! >" + pipePath + "; wait $! || exit 1")
		runner := testutil.RequireValue(Start(t.Context(), launcher, program, filepath.Join(launcher.ScratchDirectory, "image")))(t)
		if actual, _ := describeRun(runner, img); !strings.HasPrefix(actual, machineFault) {
			t.Errorf("the signal %q gives %q, expected %q", signal, actual, machineFault)
		}
		runner.Close()
	}
}

func TestSignalsOfTheCheckerItselfKeepTheVerdict(t *testing.T) {
	requireResults(t, map[string]string{
		shell + "sleep 30 & kill -KILL $!; wait $! || exit 3": "status 3",
		shell + "sleep 30 & kill $!; wait $! || exit 3":       "status 3",
		shell + "timeout -s KILL 0.01 sleep 30 || exit 3":     "status 3",
		shell + "sleep 30 & yes | head -n 1":                  "pass",
		python + "child = subprocess.Popen(['sleep', '30']); signal.pidfd_send_signal(os.pidfd_open(child.pid), 9); child.wait()": "pass",
	})
}

func TestOwnCPULimitKeepsTheVerdict(t *testing.T) {
	requireResults(t, map[string]string{
		shell + "(ulimit -t 0; while :; do :; done) || exit 3":                                  "status 3",
		shell + `trap : XCPU; ulimit -St 0; test -d "$1/disk"; (while :; do :; done) || exit 3`: "status 3",
	})
}

func TestReadErrorAndShortWriteGiveNoVerdict(t *testing.T) {
	// A limit on the file size cuts a write short, as a full disk does.
	const openLimitedFile = python + "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))" + useImage +
		"descriptor = os.open('copy', os.O_CREAT | os.O_WRONLY); "
	requireResults(t, map[string]string{
		shell + "cat /proc/self/mem 2>/dev/null || exit 1":                          machineFault,
		openLimitedFile + "assert os.write(descriptor, bytes(8192)) == 8192":        machineFault,
		openLimitedFile + "assert os.writev(descriptor, [bytes(4096)] * 2) == 8192": machineFault,
	})
}

func TestAccessPastTheEndOfAMappedFileKeepsTheVerdict(t *testing.T) {
	const mapFile = python + "import mmap" + useImage +
		"file = open('copy', 'w+b'); file.truncate(8192); mapping = mmap.mmap(file.fileno(), 8192); file.truncate(1); "
	requireResults(t, map[string]string{mapFile + "mapping[4096]": "status 135", mapFile + "os.remove('copy'); mapping[4096]": "status 135"})
}

func TestStatusStandsForASignalOnlyIfThatEndedAProcess(t *testing.T) {
	requireResults(t, map[string]string{shell + "exit 130": "status 130", shell + "sleep 30 & kill $!; wait $!": "retry"})
}

func TestCheckerMayRemoveItsWorkingDirectory(t *testing.T) {
	const useDirectory = shell + `mkdir copy && test -d "$HOME/copy" && rm -r "$TMPDIR"`
	requireResults(t, map[string]string{
		useDirectory:                       "pass",
		useDirectory + ` && mkdir "$HOME"`: "pass",
		python + useImage + "os.mkdir('copy'); os.rmdir('copy'); os.rmdir(os.environ['HOME'])": "pass",
	})
}

// limitedLauncher starts its commands after "ulimit" with these arguments.
type limitedLauncher string

func (limitedLauncher) ListCheckerVariables() []string { return nil }

func (l limitedLauncher) NewCommand(ctx context.Context, _ string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "sh", append([]string{"-c", "ulimit " + string(l) + `; exec "$0" "$@"`, os.Args[0]}, arguments...)...)
}

func describeLimitedRun(t *testing.T, launcher limitedLauncher, command string) string {
	t.Helper()
	img := testutil.RequireValue(image.NewFromFiles([]image.File{{Path: "/disk", IsDirectory: true}, {Path: "/disk/f", Size: 5000, Sectors: make([][]byte, 2)}}, 4096))(t)
	runner := testutil.RequireValue(Start(t.Context(), launcher, []byte(shell+command+" || exit 3"), filepath.Join(t.TempDir(), "image")))(t)
	defer runner.Close()
	description, _ := describeRun(runner, img)
	return description
}

func TestResourceLimitOfTheWorkerGivesNoVerdict(t *testing.T) {
	const exhausted = "retry: the checker exhausted a resource"
	for _, test := range []struct {
		launcher          limitedLauncher
		command, expected string
	}{
		{"-d 900000", "dd if=/dev/null bs=1G", exhausted},
		{"-d 900000", "dd if=/dev/null bs=64T", "status 3"},
		{"-d 900000", "ulimit -d 9000; dd if=/dev/null bs=1G", "status 3"},
		{"-f 9000", "truncate -s 1G copy", exhausted},
		{"-n 64", "paste $(yes /dev/null | head -n 64)", exhausted},
	} {
		if actual := describeLimitedRun(t, test.launcher, test.command); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%q under ulimit %s gives %q, expected %q", test.command, test.launcher, actual, test.expected)
		}
	}
}

func TestReadErrorAfterManyReadsGivesNoVerdict(t *testing.T) {
	for command, expected := range map[string]string{"cat /proc/self/mem": machineFault, "false": "status 3"} {
		if actual := describeLimitedRun(t, "-c 0", `dd if="$1/disk/f" of=/dev/null ibs=1; `+command); !strings.HasPrefix(actual, expected) {
			t.Errorf("%q gives %q, expected %q", command, actual, expected)
		}
	}
}
