package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/test/testutil"
)

// runShell runs script in the workspace, with the repository in $1.
func (w *workspace) runShell(script string) {
	w.Helper()
	command := exec.CommandContext(w.Context(), "sh", "-ec", script, "sh", testutil.RequireValue(filepath.Abs("../.."))(w.T))
	command.Dir, command.Env = w.directory, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		w.Fatalf("%v\n%s", err, output)
	}
}

// findWitness returns the first witness file in a directory of the workspace.
func (w *workspace) findWitness(directory string) string {
	return testutil.RequireValue(filepath.Glob(w.getPath(directory + "/*.witness")))(w.T)[0]
}

func TestTargetFromAnotherModuleDeclaresContractsAndCalls(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`go build -C "$1/examples/kvstore" -buildvcs=false -o "$PWD/kvstore" . && ./kvstore puts.trace`)
	passed := w.parseReports(w.runCommand(0, "check", "--target", "kvstore", "puts.trace", "--json").stdout, 1)[0]
	if actual := passed.Configuration; actual.Contract != "batch" || actual.EngineVersion != version.Engine {
		t.Errorf("the configuration is %+v", actual)
	}
	w.requireText(w.runCommand(1, "check", "--target", "kvstore", "--contract", "eager", "puts.trace").stdout, "Call commit after the put")
	w.requireText(w.runCommand(2, "check", "--target", "kvstore", "--contract", "commit", "puts.trace").stderr, "one of batch, eager")
	stripefsPath := filepath.Join(binaryDirectory, "stripefs")
	w.requireText(w.runCommand(2, "check", "--target", stripefsPath, "puts.trace").stderr, `"stripefs-1", expected "kvstore-1"`)
}

// The copy of stripefs is in another module, and its recovery trims no chunk.
func TestCorrectedRecoveryAppliesToAWitness(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.runShell(`mkdir copy && cd copy && cp -R "$1/stripefs" "$1/checkpoint" "$1/go.mod" "$1/go.sum" . && cp -R "$1/cmd/stripefs" main
		go mod edit -module copy.example -require lakemoor.example/crashcut@v0.0.0 -replace "lakemoor.example/crashcut=$1"
		find . -name '*.go' -exec sed -i -E 's#"lakemoor.example/crashcut/(stripefs|checkpoint)#"copy.example/\1#' {} +
		sed -i 's/getChunkOffset(stripe, size)/getChunkOffset(stripe, size+1<<30)/' stripefs/recovery*.go
		go build -buildvcs=false -o ../faulty ./main`)
	w.runCommand(1, "check", "in/fixed.star", "--target", "faulty", "--witness-directory", "w")
	w.runCommand(1, "replay", w.findWitness("w"), "--target", "faulty")
	w.requireText(w.runCommand(2, "replay", w.findWitness("w")).stderr, "wrong target", "no cluster is configured")
	w.runCommand(0, "replay", w.findWitness("w"), "--target", filepath.Join(binaryDirectory, "stripefs"))
}

func TestMissingBuildComesFromTheCluster(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	otherTarget := filepath.Join(binaryDirectory, otherTargetName)
	submitted := w.runCommand(1, "submit", "in/broken.star", "--target", otherTarget, "--engine", "explicit", "--witness-directory", "w")
	if strings.Contains(submitted.stdout, "--target") {
		t.Errorf("the printed commands need the submitter's build:\n%s", submitted.stdout)
	}
	jobID := w.parseReports(w.runCommand(0, "status", "--json").stdout, 1)[0].JobID
	const expected = "target: from the cluster"
	w.requireText(w.runCommand(1, "replay", w.findWitness("w")).stderr, expected)
	w.requireText(w.runCommand(0, "states", jobID, "--limit", "1").stderr, expected)
	w.requireText(w.runCommand(0, "verify", w.findWitness("w"), "--workload", "in/fixed.star").stderr, expected)
}
