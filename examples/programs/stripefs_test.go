package programs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const (
	programChecker = `#!/bin/sh
cd "$1/disk"
if [ -r data ]; then cmp data source; else ! grep -q saved "$2"; fi
`
	scriptChecker = `def check(io):
    if io.reached("saved") or io.exists("/disk/data"):
        io.expect("/disk/data", 0, io.read_file("/.final/disk/data"))
`
	// writeFunction copies one block of source, with the given flags of dd.
	writeFunction = `write() { dd if=source of=temporary bs=$size skip=$1 seek=$1 count=1 conv=notrunc$2 status=none; }; `
)

// traceScript returns the trace of a shell script that runs beside the file source.
func traceScript(t *testing.T, diskFlag, checkerName, checker, script string) string {
	t.Helper()
	directory, checkerPath, tracePath := t.TempDir(), filepath.Join(t.TempDir(), checkerName), filepath.Join(t.TempDir(), "script.trace")
	if err := os.WriteFile(checkerPath, []byte(checker), 0o700); err != nil {
		t.Fatal(err)
	}
	runCommand(t, 0, "sh", "-c", `seq 50000 | head -c "$2" >"$1/source"`, "sh", directory, "140000")
	runCommand(t, 0, "crashcut", "trace", diskFlag, "disk="+directory, "--checker", checkerPath, "--output", tracePath,
		"--", "sh", "-c", `cd "$1"; size=70000; `+writeFunction+script, "sh", directory)
	return tracePath
}

// Both kinds of checker state one invariant, so the read-set search and the lazy evaluator must agree wherever both finish.
func TestCheckerProgramAndScriptAgree(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	const syncedWrites = "write 0 ,fsync & write 1 ,fsync; wait; "
	for name, test := range map[string]struct {
		script   string
		expected []string
	}{
		"synced":         {syncedWrites + "mv temporary data; sync .; echo saved", nil},
		"directory-sync": {syncedWrites + "mv temporary data; echo saved", []string{"durability rename mark"}},
		"last-sectors":   {"size=135000; write 0 ,fsync; write 1; mv temporary data", []string{"order write rename"}},
	} {
		for _, diskFlag := range []string{"--server", "--stripefs"} {
			t.Run(name+diskFlag, func(t *testing.T) {
				t.Parallel()
				program := checkInput(t, test.expected, traceScript(t, diskFlag, "check.sh", programChecker, test.script)).States
				script := checkInput(t, test.expected, traceScript(t, diskFlag, "check.star", scriptChecker, test.script)).States
				if program.Unexplorable.String() != "0" || script.Unexplorable.String() != "0" {
					t.Errorf("states %+v and %+v, expected none unexplorable", program, script)
				}
				// The other two runs have concurrent writes, whose order changes the number of states.
				if name == "last-sectors" && (program.Failed.String() != script.Failed.String() || program.Total.String() != script.Total.String()) {
					t.Errorf("the program gives %+v, and the script %+v", program, script)
				}
			})
		}
	}
}

func TestMissingWaitIsFoundAlthoughTheRunWasLucky(t *testing.T) {
	t.Parallel()
	const script = "write 0 ,fsync; (write 1 ,fsync &); sleep 2; mv temporary data"
	checker := strings.Replace(scriptChecker, `io.reached("saved") or `, "", 1)
	runCommand(t, 1, "crashcut", "check", traceScript(t, "--stripefs", "check.star", checker, script))
}

func TestScriptPathWithoutDirectoryNameIsAnError(t *testing.T) {
	t.Parallel()
	const checker = "def check(io):\n    if io.exists('/temporary'):\n        fail('exists')\n"
	runCommand(t, 5, "crashcut", "check", traceScript(t, "--server", "check.star", checker, "write 0"))
}

const unsyncedRenameScript = "write 0 ,fsync; write 1 ,fsync; mv temporary data; echo saved"

func TestCheckerOfAStoredTraceIsReplaced(t *testing.T) {
	t.Parallel()
	for _, diskFlag := range []string{"--server", "--stripefs"} {
		t.Run(diskFlag, func(t *testing.T) {
			t.Parallel()
			tracePath := traceScript(t, diskFlag, "check.sh", "#!/bin/sh\n", unsyncedRenameScript)
			checkInput(t, nil, tracePath)
			for name, checker := range map[string]string{"check.sh": programChecker, "check.star": scriptChecker} {
				checkerPath := filepath.Join(t.TempDir(), name)
				if err := os.WriteFile(checkerPath, []byte(checker), 0o700); err != nil {
					t.Fatal(err)
				}
				checkInput(t, []string{"durability rename mark"}, "--checker", checkerPath, tracePath)
			}
		})
	}
}

func TestVerifyTakesTheWitnessOfATracedProgram(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	tracePath := traceScript(t, "--stripefs", "check.star", scriptChecker, unsyncedRenameScript)
	runCommand(t, 1, "crashcut", "check", "--witness-directory", directory, tracePath)
	witnessPath := testutil.RequireValue(filepath.Glob(directory + "/*.witness"))(t)[0]
	if output := string(runCommand(t, 1, "crashcut", "verify", witnessPath)); !strings.Contains(output, "is present") {
		t.Errorf("verify prints %q, expected that the finding is present", output)
	}
	fixedPath := traceScript(t, "--stripefs", "check.star", scriptChecker, strings.Replace(unsyncedRenameScript, "echo", "sync .; echo", 1))
	runCommand(t, 0, "crashcut", "verify", "--allow-absent", "--workload", fixedPath, witnessPath)
	if count := strings.TrimSpace(string(runCommand(t, 0, "crashcut", "count", fixedPath))); count != checkInput(t, nil, fixedPath).States.Total.String() {
		t.Errorf("count prints %s, expected the total of check", count)
	}
}
