package enginefaults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/mutants/overlay"
)

// restartSource runs a statement in the states with torn data, and fails where a test shows its effect.
const restartSource = `
def setup(io):
    io.mkdir("/directory")
    io.write(io.create("/file"), 0, "abcd")
    io.write(io.create("/data"), 0, io.pattern("old", 1 << 20))
def run(io, rank):
    io.write(io.open("/data"), 0, io.pattern("new", 1 << 20))
def remove_path(io, path):
    io.unlink(path)
def restart(io):
    if io.exists("/file") and io.read_file("/data") not in (io.pattern("old", 1 << 20), io.pattern("new", 1 << 20)):
        file = io.open("/file")
        %s
def check(io):
    if %s:
        fail("the statement has had its effect")
`

// restartFaults each hide the effect of one operation of the lazy restart, so that every class of restartSource passes.
var restartFaults = []struct {
	name, statement, test string
	edit                  overlay.Edit
}{
	{"restart-mkdir", `io.attempt(io.mkdir, "/new")`, `io.exists("/new")`,
		replaceText(lazyPackage+"restart_names.go", "callMkdir", "e.changeEntries(fsview.Node{}, last.replaceNode(directory))", "")},
	{"restart-rmdir", `io.attempt(io.rmdir, "/directory")`, `not io.exists("/directory")`,
		insertBefore(lazyPackage+"restart_names.go", "removePath", "e.changeEntries", "if kind == disk.Directory { return starlark.None, nil }")},
	{"restart-unlink", `io.unlink("/file")`, `not io.exists("/file")`,
		insertBefore(lazyPackage+"restart_names.go", "removePath", "e.changeEntries", "if kind == disk.File { return starlark.None, nil }")},
	{"restart-listing", `io.unlink("/file")`, `"file" not in io.list_dir("/")`,
		replaceText(lazyPackage+"overlay.go", "listNames", "isSet = current.condition.Not()", "")},
	{"restart-rename", `io.rename("/file", "/new")`, `not io.exists("/file")`,
		replaceText(lazyPackage+"restart_names.go", "callRename", ", source.replaceNode(fsview.Node{})", "")},
	{"restart-create", `io.create("/file")`, `io.size("/file") == 0`,
		replaceText(lazyPackage+"restart_names.go", "callCreate", "e.replaceContent(last.node, newZeros(0))", "")},
	{"restart-write", `io.write(file, 4, "e")`, `io.size("/file") == 5`,
		replaceText(lazyPackage+"text_splice.go", "writeText", "return e.Or(wasReached, isReached)", "return wasReached")},
	{"restart-copy", `io.write(file, 0, io.read_file("/data"))`, `io.holds("/file", 0, io.read_file("/data"))`,
		insertBefore(lazyPackage+"restart_files.go", "writeFile", "e.changeContent", "narrowed = newZeros(narrowed.length.maximum)")},
	{"restart-truncate", `io.truncate(file, 2)`, `io.size("/file") == 2`,
		insertBefore(lazyPackage+"text_splice.go", "truncateText", "var extensions", "isTruncated = never")},
	{"restart-hole", `io.truncate(file, 2); io.truncate(file, 4)`, `io.holds("/file", 2, "\x00")`,
		insertBefore(lazyPackage+"text_splice.go", "clearTail", "return cleared", "cleared = content")},
	{"restart-read", `io.write(file, 0, io.read(file, 3, 1))`, `io.holds("/file", 0, "d")`,
		replaceText(lazyPackage+"restart_files.go", "callRead", "min(offset,", "min(0*offset,")},
	{"restart-attempt", `io.attempt(io.open, "/none") and io.unlink("/file")`, `not io.exists("/file")`,
		replaceText(lazyPackage+"restart.go", "raiseError", "handled.Error()))", "handled.Error()[:0]))")},
	{"restart-fsync", `io.unlink("/file"); io.attempt(io.fsync, file) and io.mkdir("/new")`, `io.exists("/new")`,
		replaceText(lazyPackage+"restart_files.go", "callFsync", "arguments[0], true", "arguments[0], false")},
	{"restart-close", `io.close(file); io.attempt(io.close, file) and io.unlink("/file")`, `not io.exists("/file")`,
		replaceText(lazyPackage+"restart_files.go", "callClose", "e.getSelector()", "never")},
	{"restart-for-each", `io.for_each(["/file"], remove_path)`, `not io.exists("/file")`,
		replaceText(lazyPackage+"restart.go", "callForEachInOrder", "e.callValue(function, []value{restartModule, item}, nil)", "")},
}

func TestAuditEndsAJobWithAFaultInRestart(t *testing.T) {
	servicePath, writeTarget := combineFaults(t, "./cmd/crashcut")(t, Fault{Name: "restart-mkdir"}), combineFaults(t, "./cmd/stripefs")
	for _, fault := range restartFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			scriptPath := filepath.Join(t.TempDir(), "workload.star")
			if err := os.WriteFile(scriptPath, fmt.Appendf(nil, restartSource, fault.statement, fault.test), 0o600); err != nil {
				t.Fatal(err)
			}
			output, err := exec.CommandContext(t.Context(), servicePath, "check", scriptPath, "--target", writeTarget(t, Fault{Name: fault.name}),
				"--executions", "1", "--skip-fix-tests", "--quiet", "--parallelism", "1").CombinedOutput()
			if err == nil || !strings.Contains(string(output), "passes in its class") {
				t.Errorf("expected an audit that contradicts a pass, got %v:\n%s", err, output)
			}
		})
	}
}
