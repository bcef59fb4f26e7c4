package checker

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/checker/observer"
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
	t.Setenv("EXPECTED_TEXT", "a")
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
		shell + `grep -qx "$EXPECTED_TEXT" "$1/disk/a"`:                            needs + "the variable EXPECTED_TEXT",
		shell + `for f in $EXPECTED_TEXT; do test -s "$1/disk/$f" || exit; done`:   needs + "the variable EXPECTED_TEXT",
		shell + `test -z "$EXPECTED_TEXT" || grep -q a "$1/disk/a"; true`:          needs + "the variable EXPECTED_TEXT",
		python + "sys.exit(int(os.environ.get('EXPECTED_TEXT', 0)))":               needs + "the variable EXPECTED_TEXT",
		python + "open(" + pythonDirectory + " + '/rules.py')":                     needs + "rules.py beside",
		python + "import glob; open(glob.glob(" + pythonDirectory + "+'/t*h')[0])": needs + "test_1.sh beside",

		shell + "test -e " + directory + "/absent; test -f absent" + readImage:                      "pass",
		shell + "test -e " + directory + "/../absent" + readImage:                                   "pass",
		shell + `cat "file:$1/disk/a?mode=ro" file:copy` + readImage:                                "pass",
		shell + `cat :memory: "zip://$1/disk/a"` + readImage:                                        "pass",
		shell + "n=package; test -e " + directory + "/$n.json" + readImage:                          "pass",
		shell + `test -e allowed || cp "$1/disk/a" allowed; cat allowed`:                            "pass",
		shell + `echo "$EXPECTED_TEXT"; test ! -s "$2" || exit 3` + readImage:                       "status 3",
		shell + `test -z "$EXPECTED_TEXT" || set -x` + readImage:                                    "pass",
		shell + `mkdir -p "$TMPDIR/$EXPECTED_TEXT"; echo >>"$TMPDIR/log$EXPECTED_TEXT"` + readImage: "pass",
		shell + `git -C "$1" status 2>&1 | grep .git; test ! -s "$2"`:                               "status 1",
		python + "import json, importlib.metadata as m; m.entry_points()" + useImage:                "pass",

		shell + `echo "$EXPECTED_TEXT"; cp "$1/disk/a" "$(mktemp -p "$1/disk")"`:                                      "pass",
		shell + `echo "$EXPECTED_TEXT"; t=$(mktemp -d -p "$1/disk"); cp "$1/disk/a" "$t/$$"; cat "$t/$$"; rm -r "$t"`: "pass",
		shell + `mktemp -p "$1/disk"; test -z "$EXPECTED_TEXT" || grep -q a "$1/disk/a"; true`:                        needs + "the variable EXPECTED_TEXT",
		shell + `test ! -e "$1/disk/$EXPECTED_TEXT.lock"`:                                                             needs + "the variable EXPECTED_TEXT",
		shell + `grep -q "${EXPECTED_TEXT:-a}" "$1/disk/a"`:                                                           "pass",
		shell + `grep -q "${EXPECTED_TEXT:-.}" "$1/disk/a"`:                                                           needs + "the variable EXPECTED_TEXT",
		shell + `grep -q "${EXPECTED_TEXT:-a}" "$1/disk/a" && test -z "$EXPECTED_TEXT"`:                               needs + "the variable EXPECTED_TEXT",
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
