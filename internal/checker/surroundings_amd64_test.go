package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/checker/observer"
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

func TestCheckerHasNoVerdictOnlyWithoutAVariableThatItNeeds(t *testing.T) {
	testutil.SkipLongTest(t)
	const readImage, needs = `; grep -q a "$1/disk/a"`, "missing: it needs "
	expectedByProgram := map[string]string{
		shell + `grep -qx "$EXPECTED_TEXT" "$1/disk/a"`:                                                               needs + "the variable EXPECTED_TEXT",
		shell + `for f in $EXPECTED_TEXT; do test -s "$1/disk/$f" || exit; done`:                                      needs + "the variable EXPECTED_TEXT",
		shell + `test -z "$EXPECTED_TEXT" || grep -q a "$1/disk/a"; true`:                                             needs + "the variable EXPECTED_TEXT",
		python + "sys.exit(int(os.environ.get('EXPECTED_TEXT', 0)))":                                                  needs + "the variable EXPECTED_TEXT",
		shell + `echo "$EXPECTED_TEXT"; test ! -s "$2" || exit 3` + readImage:                                         "status 3",
		shell + `test -z "$EXPECTED_TEXT" || set -x` + readImage:                                                      "pass",
		shell + `mkdir -p "$TMPDIR/$EXPECTED_TEXT"; echo >>"$TMPDIR/log$EXPECTED_TEXT"` + readImage:                   "pass",
		shell + `echo "$EXPECTED_TEXT"; cp "$1/disk/a" "$(mktemp -p "$1/disk")"`:                                      "pass",
		shell + `echo "$EXPECTED_TEXT"; t=$(mktemp -d -p "$1/disk"); cp "$1/disk/a" "$t/$$"; cat "$t/$$"; rm -r "$t"`: "pass",
		shell + `mktemp -p "$1/disk"; test -z "$EXPECTED_TEXT" || grep -q a "$1/disk/a"; true`:                        needs + "the variable EXPECTED_TEXT",
		shell + `test ! -e "$1/disk/$EXPECTED_TEXT.lock"`:                                                             needs + "the variable EXPECTED_TEXT",
		shell + `grep -q "${EXPECTED_TEXT:-a}" "$1/disk/a"`:                                                           "pass",
		shell + `grep -q "${EXPECTED_TEXT:-.}" "$1/disk/a"`:                                                           needs + "the variable EXPECTED_TEXT",
		shell + `grep -q "${EXPECTED_TEXT:-a}" "$1/disk/a" && test -z "$EXPECTED_TEXT"`:                               needs + "the variable EXPECTED_TEXT",

		shell + `grep -q "${EXPECTED_TEXT:-"a"}" "$1/disk/a"`:                                          "pass",
		shell + `EXPECTED_TEXT=a; grep -q "$EXPECTED_TEXT" "$1/disk/a"`:                                "pass",
		shell + `echo "$EXPECTED_TEXT"; test ! -e "$(mktemp -u -p "$1/disk")"`:                         "pass",
		shell + `test -s "$1/disk/a" || { test -z "$EXPECTED_TEXT" || ls -lR "$1"; exit 1; }`:          "pass",
		shell + `grep -q a "$1/disk/a" && echo >>"${LOG_PATH:-/dev/null}"`:                             "pass",
		shell + `exec >>"${LOG_PATH:-/dev/null}"` + readImage:                                          "pass",
		python + "sys.exit(open(sys.argv[1] + '/disk/a').read() != os.getenv('EXPECTED_TEXT', 'a'))":   "pass",
		shell + `cat "$1/disk/a"; test "$(printenv | grep -c '^EXP.*=a$')" = 0 || test -s "$1/disk/a"`: needs + "the variable EXPECTED_TEXT",
		shell + `text=$(cat "$1/disk/a"); test "$EXPECTED_TEXT" != a || test -n "$text"`:               needs + "the variable EXPECTED_TEXT",
		shell + `mktemp -p "$1/disk"; test ! -e "$1/disk/$EXPECTED_TEXT.lock"`:                         needs + "the variable EXPECTED_TEXT",
	}
	// The program locks and rewrites the file a.
	setup := []trace.Event{{Op: trace.Create, Path: "/a"}, {Op: trace.Write, Path: "/a", Data: []byte("b")}}
	events := []trace.Event{
		{Op: trace.Create, Path: "/a.lock"}, {Op: trace.Truncate, Path: "/a"}, {Op: trace.Write, Path: "/a", Data: []byte("a")},
		{Op: trace.Unlink, Path: "/a.lock"},
	}
	filesByProgram := map[string]map[string][]byte{}
	for program := range expectedByProgram {
		recorded := tracetest.NewSingleServer(trace.DefaultModel, setup, events)
		recorded.Servers[0].Name, recorded.Processes[0], recorded.Checker = "disk", "disk", []byte(program)
		recorded.Workload.Files = map[string][]byte{SurroundingsFile: invocation.EncodeList(nil)}
		graph := testutil.RequireValue(persistence.Build(recorded))(t)
		damaged := graph.NewSet()
		_, end := graph.GetPersistNodes(1)
		damaged.Add(end - 1)
		graph.CloseDownward(damaged)
		environment := []string{"TERM=xterm", "EXPECTED_TEXT=a", "LOG_PATH=/usr/log", "TOKEN=secret"}
		encoded := testutil.RequireValue(DescribeVariables(t.Context(), graph, slices.Values([]persistence.Set{damaged}), environment))(t)
		if strings.ContainsAny(string(encoded), "=a") {
			t.Errorf("%s\nhas the surroundings %q, expected only names of variables", program, encoded)
		}
		filesByProgram[program] = map[string][]byte{SurroundingsFile: encoded}
	}
	requireResultsWithFiles(t, expectedByProgram, filesByProgram)
}

func TestUntestedVariableIsProbed(t *testing.T) {
	const needs = "missing: it needs the variable EXPECTED_TEXT"
	expectedByProgram, filesByProgram := map[string]string{
		shell + `grep -qx "$EXPECTED_TEXT" "$1/disk/a"`:                          needs,
		shell + `test -z "$EXPECTED_TEXT" || grep -q a "$1/disk/a"; true`:        needs,
		shell + `echo "$EXPECTED_TEXT"; cp "$1/disk/a" "$(mktemp -p "$1/disk")"`: "pass",
	}, map[string]map[string][]byte{}
	for program := range expectedByProgram {
		filesByProgram[program] = map[string][]byte{SurroundingsFile: invocation.EncodeList([]string{untestedPrefix + "EXPECTED_TEXT"})}
	}
	requireResultsWithFiles(t, expectedByProgram, filesByProgram)
}
