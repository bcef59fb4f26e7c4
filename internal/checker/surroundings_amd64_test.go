package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

func TestCheckerHasNoVerdictOnlyWithoutWhatTheUserHas(t *testing.T) {
	testutil.SkipLongTest(t)
	root := t.TempDir()
	for _, name := range strings.Fields("top.txt a/up.txt a/x.rule a/.git/HEAD a/b/.env a/b/test_1.sh a/b/rules.py a/b/json/data a/b/package.json work/allowed work/file:rules") {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o700); err != nil {
			t.Fatal(err)
		}
		testutil.RequireValue(os.Create(filepath.Join(root, name)))(t).Close()
	}
	t.Chdir(filepath.Join(root, "work"))
	const directory, readImage, needs = `"$(dirname "$0")"`, `; grep -q a "$1/disk/a"`, "missing: it needs "
	const pythonDirectory = "os.path.dirname(__file__)"
	expectedByProgram := map[string]string{
		shell + "cat " + directory + "/../up.txt" + readImage:                      needs + "../up.txt",
		shell + "test -e " + directory + "/../../top.txt" + readImage:              needs + "../../top.txt",
		shell + "test -e " + directory + "/.env" + readImage:                       needs + ".env beside",
		shell + "for t in " + directory + `/test_*.sh; do test -x $t; done; true`:  needs + "test_1.sh beside",
		shell + "for t in " + directory + `/../*.rule; do test -s $t; done; true`:  needs + "../x.rule",
		shell + "test -e $0.conf" + readImage:                                      needs + "checker.conf beside",
		shell + "test -f allowed" + readImage:                                      needs + "allowed in its working directory",
		shell + "cat file:rules" + readImage:                                       needs + "file:rules in its working directory",
		shell + "cat absent:1" + readImage:                                         needs + "absent:1 in its working directory",
		python + "open(" + pythonDirectory + " + '/rules.py')":                     needs + "rules.py beside",
		python + "import glob; open(glob.glob(" + pythonDirectory + "+'/t*h')[0])": needs + "test_1.sh beside",

		shell + "test -e " + directory + "/absent; test -f absent" + readImage:       "pass",
		shell + "test -e " + directory + "/../absent" + readImage:                    "pass",
		shell + `cat "file:$1/disk/a?mode=ro" file:copy` + readImage:                 "pass",
		shell + `cat :memory: "zip://$1/disk/a"` + readImage:                         "pass",
		shell + "n=package; test -e " + directory + "/$n.json" + readImage:           "pass",
		shell + `test -e allowed || cp "$1/disk/a" allowed; cat allowed`:             "pass",
		shell + `git -C "$1" status 2>&1 | grep .git; test ! -s "$2"`:                "status 1",
		python + "import json, importlib.metadata as m; m.entry_points()" + useImage: "pass",
	}
	for program := range expectedByProgram {
		if _, err := os.Stat("/usr/bin/git"); err != nil && strings.Contains(program, "git -C") {
			delete(expectedByProgram, program)
		}
	}
	filesByProgram := map[string]map[string][]byte{}
	for program := range expectedByProgram {
		encoded := testutil.RequireValue(DescribeSurroundings(filepath.Join(root, "a/b/check"), []byte(program)))(t)
		filesByProgram[program] = map[string][]byte{SurroundingsFile: encoded}
	}
	requireResultsWithFiles(t, expectedByProgram, filesByProgram)
}

func TestSystemPathIsNoFileNearTheChecker(t *testing.T) {
	// The user has these names in every ancestor, so one has the level of the sandbox's root directory.
	var entries []string
	for level := range 32 {
		entries = append(entries, observer.FormatAncestor(level)+"usr/", observer.FormatAncestor(level)+"absent/")
	}
	const program = shell + `for name in usr absent; do test -e /$name/optional; done; grep -q a "$1/disk/a"`
	requireResultsWithFiles(t, map[string]string{program: "pass"},
		map[string]map[string][]byte{program: {SurroundingsFile: invocation.EncodeList(entries)}})
}

func TestCheckerHasNoVerdictWithoutAVariableThatItNamed(t *testing.T) {
	t.Setenv("EXPECTED_TEXT", "a")
	t.Setenv("OTHER_TEXT", "secret")
	const needs = "missing: it needs the variable EXPECTED_TEXT"
	expectedByProgram := map[string]string{
		shell + `grep -qx "$EXPECTED_TEXT" "$1/disk/a"`:                 needs,
		shell + `grep -q "${EXPECTED_TEXT:-.}" "$1/disk/a"`:             needs,
		python + "sys.exit(int(os.environ.get('EXPECTED_TEXT', 0)))":    needs,
		shell + `grep -q "${EXPECTED_TEXT:-a}" "$1/disk/a"`:             "pass",
		shell + `grep -q "${EXPECTED_TEXT:-"a"}" "$1/disk/a"`:           "pass",
		shell + `echo "$HOME $PATH $UNSET_TEXT"; grep -q a "$1/disk/a"`: "pass",
	}
	filesByProgram := map[string]map[string][]byte{}
	for program := range expectedByProgram {
		encoded := testutil.RequireValue(DescribeSurroundings(filepath.Join(t.TempDir(), "check"), []byte(program)))(t)
		if strings.Contains(string(encoded), "=") || strings.Contains(string(encoded), "OTHER_TEXT") {
			t.Errorf("%s\nhas the surroundings %q, expected only the names of its variables", program, encoded)
		}
		filesByProgram[program] = map[string][]byte{SurroundingsFile: encoded}
	}
	for program, expected := range expectedByProgram {
		runner := startWithVariables(t, program, sandbox.Limits{MemoryBytes: 1 << 30, ScratchBytes: 1 << 30}, nil)
		runner.Reference.Graph.Trace.Workload.Files = filesByProgram[program]
		if actual, _ := describeRun(runner, runner.Reference.BuildFiles(nil)); !strings.HasPrefix(actual, expected) {
			t.Errorf("%s\ngives %q, expected %q", program, actual, expected)
		}
	}
}

// startWithVariables returns a runner whose reference has the file /disk/a.
func startWithVariables(t *testing.T, program string, limits sandbox.Limits, variables []string) *Runner {
	files := []image.File{{Path: "/disk", IsDirectory: true}, {Path: "/disk/a", Size: 1, Sectors: [][]byte{[]byte("a")}}}
	img := testutil.RequireValue(image.NewFromFiles(files, trace.PageSize))(t)
	launcher := sandbox.Launcher{Limits: &limits, ScratchDirectory: t.TempDir(), CheckerVariables: variables}
	runner := testutil.RequireValue(Start(t.Context(), launcher, []byte(program), filepath.Join(launcher.ScratchDirectory, "image")))(t)
	t.Cleanup(func() { runner.Close() })
	graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, nil, nil)))(t)
	runner.Reference = Reference{graph, func(persistence.Set) *image.Image { return img }}
	return runner
}

func TestCheckerHasTheVariablesOfItsSubmitter(t *testing.T) {
	t.Setenv("OMP_NUM_THREADS", "")
	os.Unsetenv("OMP_NUM_THREADS")
	for name, value := range map[string]string{"LEVEL": "own", "LANG": "C", "CRASHCUT_CONFIG": "client.json"} {
		t.Setenv(name, value)
	}
	const program = shell + `echo "$LEVEL,$LANG,$OMP_NUM_THREADS$CRASHCUT_CONFIG"; exit 1`
	worker := sandbox.Limits{MemoryBytes: 1 << 30, ScratchBytes: 1 << 30}
	for expected, runner := range map[string]*Runner{
		"own,C,":             startWithVariables(t, program, sandbox.NewLocalLimits(nil), nil),
		",C.UTF-8,":          startWithVariables(t, program, worker, nil),
		"submitted,C.UTF-8,": startWithVariables(t, program, worker, []string{"LEVEL=submitted"}),
	} {
		if failure := testutil.RequireValue(runner.Run(runner.Reference.BuildFiles(nil), nil))(t); failure.Message != expected {
			t.Errorf("the checker prints %q, expected %q", failure.Message, expected)
		}
	}
}

func TestOnlyNamedVariablesAreSelected(t *testing.T) {
	variables := []string{"ADDED=1", "AR=2", "LEVEL=3", "MODE=4", "TOKEN=5"}
	actual := SelectNamedVariables([]byte("MODE RESTART $LEVELS $MY_TOKEN ${LEVEL}"), variables, []string{"ADDED"})
	if expected := []string{"ADDED=1", "LEVEL=3", "MODE=4"}; !slices.Equal(actual, expected) {
		t.Errorf("the variables are %q, expected %q", actual, expected)
	}
}
