package checker

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	shell  = "#!/bin/sh\n"
	python = "#!/usr/bin/python3\nimport os, signal, subprocess, sys\n"
	// useImage is the fork point of a Python checker.
	useImage = "\nos.listdir(sys.argv[1])\n"
)

// requireResults runs each checker twice in a sandbox, as a new process and as a fork, on an image with the files a to f.
// The value is a prefix of the description of both results. The output is empty only in the states without a crash.
func requireResults(t *testing.T, expectedByProgram map[string]string) {
	requireResultsWithFiles(t, expectedByProgram, nil)
}

// requireResultsWithFiles is requireResults with the trace.Workload.Files of each checker.
func requireResultsWithFiles(t *testing.T, expectedByProgram map[string]string, filesByProgram map[string]map[string][]byte) {
	files := []image.File{{Path: "/disk", IsDirectory: true}}
	for _, name := range strings.Split("abcdef", "") {
		files = append(files, image.File{Path: "/disk/" + name, Size: 1, Sectors: [][]byte{[]byte(name)}})
	}
	img, limits := testutil.RequireValue(image.NewFromFiles(files, 4096))(t), sandbox.Limits{MemoryBytes: 1 << 30, ScratchBytes: 1 << 30}
	for program, expected := range expectedByProgram {
		graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, nil)))(t)
		graph.Trace.Workload.Files = filesByProgram[program]
		t.Run("", func(t *testing.T) {
			t.Parallel()
			if _, err := os.Stat("/usr/bin/python3"); err != nil && strings.Contains(program, "python3") {
				t.Skip(err)
			}
			launcher := sandbox.Launcher{Limits: &limits, ScratchDirectory: t.TempDir()}
			for _, runner := range []*Runner{
				testutil.RequireValue(Start(t.Context(), launcher, []byte(program), filepath.Join(launcher.ScratchDirectory, "new")))(t),
				testutil.RequireValue(StartForking(t.Context(), launcher, []byte(program), launcher.ScratchDirectory))(t),
			} {
				runner.Reference = Reference{graph, func(persistence.Set) *image.Image { return img }}
				for range 2 {
					actual, isVerdict := describeRun(runner, img)
					if !strings.HasPrefix(actual, expected) {
						t.Errorf("%s\nwith %+v gives %q, expected %q", program, runner.firstRequest, actual, expected)
					}
					if !isVerdict {
						break
					}
				}
				runner.Close()
			}
		})
	}
}

func describeRun(runner *Runner, img *image.Image) (description string, isVerdict bool) {
	failure, err := runner.Run(img, []byte("crashed"))
	refusal, isRefused := errors.AsType[*protocol.TargetError](err)
	switch {
	case isRefused:
		return "refused: " + refusal.Message, false
	case errors.Is(err, job.ErrMissingProgram):
		return "missing" + strings.TrimPrefix(err.Error(), job.ErrMissingProgram.Error()), false
	case err != nil:
		return "retry: " + err.Error(), false
	case failure != nil:
		return strings.TrimPrefix(failure.Damage, "checker exits with ") + ": " + failure.Message, true
	}
	return "pass", true
}

func TestFilesOfOneRunDoNotReachTheNext(t *testing.T) {
	testutil.SkipLongTest(t)
	cases := map[string]string{
		python + "os.mkdir('work'); os.access('/crashcut/fork', 0); os.mkdir('work/copy')":                                             "pass",
		python + "open('state', 'w').close(); os.access('/crashcut/fork', 0); assert not open('state').read(); os.system('id >state')": "pass",
		shell + `mkdir -p locked/inner && mkdir locked/inner/copy && mv locked moved && chmod 0 moved/inner moved .`:                   "pass",
	}
	for _, path := range []string{"copy", `"$HOME/.copy"`, `"$TMPDIR/copy"`, "/tmp/copy", "/dev/shm/copy", `"$1.copy"`, `"$2.copy"`} {
		cases[shell+"test ! -e "+path+` && cp -r "$1" `+path] = "pass"
	}
	requireResults(t, cases)
}

func TestFastExitKeepsTheExitStatus(t *testing.T) {
	requireResults(t, map[string]string{
		python + useImage + "_status = status = 0; assert False":                        "status 1",
		python + useImage + "int = isinstance = SystemExit = None; sys.exit(3)":         "status 3",
		python + useImage + "sys.excepthook = lambda *_: sys.exit(4); raise ValueError": "status 4",
		python + useImage + "sys.exit('message')":                                       "status 1: message",
		python + useImage + "assert __doc__ is None and __name__ == '__main__'":         "pass",
	})
}

func TestForkKeepsProcessAndThreadIDs(t *testing.T) {
	const prelude = python + "import threading; pid = os.getpid(); signal.signal(signal.SIGTERM, lambda *_: sys.exit(9))" + useImage
	const signalMainThread = "signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)"
	requireResults(t, map[string]string{
		prelude + "os.kill(pid, signal.SIGTERM)":                                                                 "status 9",
		prelude + "os.setsid(); os.killpg(pid, signal.SIGTERM)":                                                  "status 9",
		prelude + "subprocess.run(['sh', '-c', f'kill {pid}'])":                                                  "status 9",
		prelude + "t = threading.Thread(target=lambda: " + signalMainThread + "); t.start(); t.join(); id(t)":    "status 9",
		prelude + "assert os.getpid() == pid == int(subprocess.getoutput('echo $PPID'))":                         "pass",
		prelude + "f = open(sys.argv[1] + '/disk/a'); assert open(f'/proc/{pid}/fd/{f.fileno()}').read() == 'a'": "pass",
	})
}

func TestMultiprocessingWorks(t *testing.T) {
	testutil.SkipLongTest(t)
	cases := map[string]string{
		python + "import multiprocessing; worker = multiprocessing.Process(target=os.listdir, args=(sys.argv[1],))" + useImage +
			"worker.start(); worker.join(); sys.exit(worker.exitcode)": "pass",
	}
	for _, method := range []string{"fork", "spawn", "forkserver"} {
		cases[python+"import multiprocessing\nif __name__ == '__main__':\n with multiprocessing.get_context('"+method+"').Pool(2) as pool:\n"+
			"  sys.exit(len(pool.apply(os.listdir, [sys.argv[1] + '/disk'])))"] = "status 6"
	}
	requireResults(t, cases)
}

func TestMissingSoftwareIsSeenWithoutAnyMessage(t *testing.T) {
	const silentShell, needsProgram = shell + "exec 2>/dev/null; ls \"$1\" >/dev/null; ", "missing: it needs absent-tool"
	requireResults(t, map[string]string{
		"#!/absent/interpreter -x\n":                                                          "missing: it needs /absent/interpreter",
		shell + "test -e /usr/a/Module.pm || test -e /usr/b/Module.pm":                        "missing: it needs Module.pm",
		silentShell + "absent-tool; true":                                                     needsProgram,
		silentShell + "if absent-tool 2>/dev/null; then exit 1; fi":                           needsProgram,
		silentShell + "bash -c 'absent-tool; true'":                                           needsProgram,
		silentShell + "echo a | xargs absent-tool | cat":                                      needsProgram,
		silentShell + `find "$1" -exec absent-tool {} \;`:                                     needsProgram,
		silentShell + "command -v absent-tool || exit 1":                                      needsProgram,
		silentShell + "/absent/absent-tool; true":                                             needsProgram,
		silentShell + "python3 /absent/script.py; true":                                       "missing: it needs /absent/script.py",
		silentShell + "python3 -c 'import absent'; true":                                      "missing: it needs the Python module absent",
		silentShell + "python3 -m absent argument; true":                                      "missing: it needs the Python module",
		python + useImage + "import absent":                                                   "missing: it needs the Python module absent",
		"#!/usr/bin/python3 -I\nimport absent":                                                "missing: it needs a Python module",
		python + useImage + "subprocess.run(['absent-tool'])":                                 needsProgram,
		python + useImage + "try: subprocess.run(['absent-tool'])\nexcept OSError: pass":      needsProgram,
		shell + "set -x; command -v absent-tool || tool=cat":                                  "pass",
		silentShell + "command -v absent-tool; test -e \"$1/absent\"":                         "status 1",
		silentShell + "python3 -c 'import sys; sys.exit(2)'":                                  "status 2",
		silentShell + "echo 1 | python3 -m json.tool":                                         "pass",
		silentShell + "\"$1/disk/absent\" || exit 3":                                          "status 3",
		shell + "echo 'settings: 1: key: not found' >&2; exit 1":                              "status 1",
		shell + "echo 'ModuleNotFoundError: x'; echo 'the log says: No space left on device'": "pass",
	})
}

func TestExhaustedSpaceIsSeenWithoutAnyMessage(t *testing.T) {
	requireResults(t, map[string]string{shell + "echo x 2>/dev/null >/dev/full; true": "retry: the checker exhausted a resource"})
}

func TestHiddenFileIsRefusedAtAnyExitStatus(t *testing.T) {
	directory := t.TempDir()
	hiddenPath := filepath.Join(directory, "allowed")
	if err := os.WriteFile(hiddenPath, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	requireResults(t, map[string]string{
		shell + "if grep -qvxFf " + hiddenPath + ` "$1/disk/a" 2>/dev/null; then exit 1; fi`: "missing: it uses " + hiddenPath,
		shell + "test ! -d " + directory:                                             "missing: it uses " + directory,
		shell + "mkdir " + directory + "/work":                                       "missing: it uses " + directory,
		python + "os.path.exists(os.path.join('" + directory + "', 'allowed'))":      "missing: it uses " + hiddenPath,
		shell + "echo " + hiddenPath + "; date; id; ls -l \"$1\" >/dev/null; exit 1": "status 1",
	})
}

func TestDependenceOnTimesIsRefused(t *testing.T) {
	const refused, enterImage = "refused: the checker's verdict changes with the modification times", shell + "cd \"$1/disk\"; "
	requireResults(t, map[string]string{
		enterImage + "test b -nt a":                                refused,
		enterImage + "test a -nt b":                                refused,
		enterImage + `test "$(ls -tc | head -n 1)" = f`:            refused,
		enterImage + `test "$(ls -t a b c | head -n 1)" != b`:      refused,
		enterImage + `test "$(ls -t | head -n 1)" != c`:            refused,
		enterImage + `test "$(ls -t | tail -n 1)" != d`:            refused,
		enterImage + `grep -qv d "$(ls -t | head -n 1)"`:           refused,
		enterImage + `grep -q . "$(ls -t | head -n 1)"`:            "pass",
		enterImage + `echo x >>c; test "$(ls -t | head -n 1)" = c`: "pass",
	})
}

func TestUseOfTimesAndBlockCountsIsSeen(t *testing.T) {
	testutil.RequirePrograms(t, "/usr/bin/python3")
	files := []image.File{{Path: "/disk", IsDirectory: true}, {Path: "/disk/a", Size: 1, Sectors: [][]byte{{1}}}}
	const enterImage = python + "import shutil; os.chdir(sys.argv[1] + '/disk'); "
	for program, expected := range map[string][2]bool{
		shell + `ls -t "$1/disk"`:        {true, false},
		shell + `stat -c %b "$1/disk/a"`: {false, true},
		shell + `du "$1/disk"`:           {false, true},
		shell + `cd "$1/disk"; ls -l; ls -s; test -s a; head -c 1 a; wc -c a; stat -c %s a`:       {},
		enterImage + "os.path.getmtime('a')":                                                      {true, false},
		enterImage + "os.stat('a').st_blocks":                                                     {false, true},
		enterImage + "open('a').read(); import filecmp; filecmp.cmp('a', shutil.copy2('a', 'b'))": {},
	} {
		launcher := sandbox.Launcher{ScratchDirectory: t.TempDir()}
		runner := testutil.RequireValue(StartForking(t.Context(), launcher, []byte(program), launcher.ScratchDirectory))(t)
		run, err := runner.runOnce(testutil.RequireValue(image.NewFromFiles(files, 4096))(t), nil, runner.firstRequest)
		if runner.Close(); err != nil || run.Status != 0 || [2]bool{run.UsesTimes, run.UsesBlocks} != expected {
			t.Errorf("%s\ngives %+v and the error %v, expected the use of times and blocks %v", program, run, err, expected)
		}
	}
}

func TestSearchForAnOptionalProgramKeepsTheFinding(t *testing.T) {
	requireResults(t, map[string]string{shell + `test ! -s "$2" || command -v absent-tool || exit 3`: "status 3"})
}

func TestMissingFileIsAFaultOnlyIfNoCrashIsNeededToMissIt(t *testing.T) {
	requireResults(t, map[string]string{
		shell + `test ! -s "$2" || cat /absent`: "status 1",
		shell + `cmp /absent "$1/disk/a"`:       "missing: it needs /absent",
	})
}
