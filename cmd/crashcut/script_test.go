package main

import (
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const markingWorkload = `def run(io, rank):
    io.write(io.create("/a"), 0, "hello")
    io.mark("saved")
`

// requireScriptOutput checks source with each engine, and requires the exit status and a part of the output.
func (w *workspace) requireScriptOutput(source string, expectedStatus int, expected string) {
	w.Helper()
	w.writeFile("job.star", source)
	for _, engine := range []string{"classes", "explicit"} {
		result := w.runCommand(expectedStatus, "check", "job.star", "--engine", engine)
		if text := result.stdout + result.stderr; !strings.Contains(text, expected) || strings.Contains(text, "\x1b") {
			w.Errorf("engine %s printed %q for %q, expected %q and no escape sequence", engine, text, source, expected)
		}
	}
}

func TestCheckThatCannotFailIsAnError(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.requireScriptOutput(markingWorkload+"def check(io): return io.holds('/a', 0, 'hello')", 5, "job.star:4: check returned False")
	w.requireScriptOutput(markingWorkload+"def test(io, path): return io.exists(path)\ndef check(io): io.for_each(['/a'], test)",
		5, "job.star:4: test returned False")
	w.requireScriptOutput(markingWorkload+"def check(io): io.reached('Saved') and fail()", 5, `job.star:4: io.reached("Saved") is never true`)
	w.requireScriptOutput(markingWorkload+"def check(io): io.reached('saved') and io.reached('Saved')", 5, `io.reached("Saved") is never true`)
	w.requireScriptOutput(markingWorkload+"def check(io): return None if io.exists('/a') else 'lost'", 5, "job.star:4: check returned a string")
	w.requireScriptOutput(markingWorkload+"def check(io): return [p for p in ['/a'] if not io.exists(p)]", 5, "job.star:4: check returned a list")
	w.requireScriptOutput(markingWorkload+"def restart(io): return io.exists('/a')", 5, "job.star:4: restart returned False")
	w.requireScriptOutput(markingWorkload+"def restart(io): return None if io.exists('/a') else 'lost'", 5, "job.star:4: restart returned a string")
	w.requireScriptOutput(markingWorkload+"def restart(io): return 'found %s' % io.list_dir('/')", 5, "job.star:4: restart returned a string")
	w.requireScriptOutput(markingWorkload+"def restart(io): return ','.join(io.list_dir('/')) if io.exists('/') else 'lost'", 0, "PASSED")
	w.requireScriptOutput(markingWorkload+"def restart(io): return io.list_dir('/')", 0, "PASSED")
	w.requireScriptOutput(markingWorkload+"def check(io): io.exists('/a') and b''.startswith(b'')", 5, "job.star:4: bytes has no .startswith")
	w.requireScriptOutput(markingWorkload+"def verify(io): fail()", 2, "job.star:4: verify is never called")
}

func TestInterpreterErrorIsAMistakeOnlyWithoutACrash(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	for _, name := range []string{"check", "restart"} {
		prefix := markingWorkload + "def " + name + "(io): entry = ['a', 1]; io.exists('/a') "
		w.requireScriptOutput(prefix+"and 'step' + entry[1]", 5, "job.star:4: unknown binary op: string + int (an error in")
		w.requireScriptOutput(prefix+"or 'step' + entry[1]", 1, name+" raised an error")
		w.requireScriptOutput(prefix+"and io.size('/missing')", 1, name+" failed")
	}
}

func TestFixIsTestedIfOnlyARaceReachesTheMark(t *testing.T) {
	const source = `ranks = 2
def setup(io): io.mkdir('/out'); io.mkdir('/done')
def run(io, rank):
    if rank == 1:
        io.create('/out/part')
        io.create('/done/1')
    else:
        io.fsync_dir('/out')
        if io.exists('/done/1'):
            %s
def check(io):
    if %s and not io.exists('/out/part'): fail('lost')
`
	w := newWorkspace(t)
	w.requireScriptOutput(fmt.Sprintf(source, "io.mark('saved')", "io.reached('saved')"), 1, "Fix (tested)")
	w.requireScriptOutput(fmt.Sprintf(source, "pass", "(io.reached('saved') or io.exists('/done/1'))"), 1, "the script marks none")
}

func TestCoverageNamesUnmarkedLabels(t *testing.T) {
	testutil.SkipLongTest(t)
	const check = "def check(io): io.reached('step %d' % 2) or io.reached('step %d' % 1) and io.size('/a')"
	w := newWorkspace(t)
	w.requireScriptOutput(markingWorkload+"    io.fsync_dir('/'); io.mark('step 1')\n"+check, 0, "never marked: step 2")
	w.requireScriptOutput(markingWorkload+"def check(io): io.reached('aborted') or io.size('/a')", 1, "never marked: aborted")
}

func TestRecordingEscapesControlCharacters(t *testing.T) {
	w := newWorkspace(t)
	w.requireScriptOutput(markingWorkload+`    print("\x1b[2J")`, 0, `\x1b[2J`)
	w.requireScriptOutput(markingWorkload+`    io.unlink("/\x1b[2J")`, 2, `/\x1b[2J`)
}

func TestRecordingRefusesHugeHoles(t *testing.T) {
	const source = markingWorkload + `    io.write(io.create("/b"), 100 << 30, "x")`
	newWorkspace(t).requireScriptOutput(source, 2, "job.star:4: the write to /b at offset 107374182400 exceeds the limit of 8 GiB of holes")
}
