package checker

import "testing"

func TestFileOfTheUserBesideTheCheckerGivesNoVerdict(t *testing.T) {
	const beside, relative = "missing: it needs names beside itself", "missing: it needs names in its working directory"
	requireResults(t, map[string]string{
		shell + `test ! -e "$(dirname "$0")/names"`:                                   beside,
		shell + `test ! -s "$2" || cat "$(dirname "$0")/names"`:                       beside,
		shell + `cd "$(dirname "$0")"; cat names; true`:                               beside,
		python + "os.path.exists(os.path.dirname(__file__) + '/names')" + useImage:    beside,
		shell + "while read name; do :; done <names; true":                            relative,
		python + useImage + "open('names')":                                           relative,
		shell + `cat copy; cp "$1/disk/a" copy`:                                       "pass",
		shell + `test -s "$2" || cp "$1/disk/a" copy; cat copy 2>/dev/null || exit 3`: "status 3",
	})
}

func TestOwnDirectoryOnPathMattersOnlyForAMissingProgram(t *testing.T) {
	const prelude, beside = shell + `PATH=$(dirname "$0"):$PATH; `, "missing: it needs "
	requireResults(t, map[string]string{
		prelude + `grep -q a "$1/disk/a"`:                          "pass",
		prelude + `env cat "$1/disk/a" | grep a | grep -q a`:       "pass",
		prelude + `command -v helper; grep -q a "$1/disk/a"`:       beside + "helper beside itself",
		prelude + `cat "$(dirname "$0")/grep"; grep a "$1/disk/a"`: beside + "grep beside itself",
	})
}

func TestMissingModuleIsAFindingOnlyIfTheImageCouldHaveIt(t *testing.T) {
	const ifCrashed = python + "if open(sys.argv[2]).read():\n"
	requireResults(t, map[string]string{
		ifCrashed + " try: import absent\n except ImportError: sys.exit(3)":  "missing: it needs the Python module absent",
		ifCrashed + " sys.path.append(sys.argv[1]); import absent":           "status 1",
		python + "sys.path.append(sys.argv[1])" + useImage + "import absent": "missing: it needs the Python module absent",
	})
}

func TestDependenceOnOtherMetadataIsRefused(t *testing.T) {
	const refused, enterImage = "refused: the checker's verdict changes with", shell + "cd \"$1/disk\"; "
	requireResults(t, map[string]string{
		enterImage + `test "$(ls -t | head -n 1)" = c`:                    refused,
		enterImage + "test a -nt .":                                       refused,
		enterImage + `test "$(stat -c %i a)" -lt "$(stat -c %i b)"`:       refused,
		enterImage + "ln a g; test a -ef g && ! test a -ef b && /bin/pwd": "pass",

		python + "assert all(e.inode() == e.stat().st_ino for e in os.scandir(sys.argv[1] + '/disk'))": "pass",
	})
}

func TestOwnKillOfAChildKeepsTheFinding(t *testing.T) {
	requireResults(t, map[string]string{shell + "sleep 60 & kill -9 $!; wait $!": "status 137"})
}
