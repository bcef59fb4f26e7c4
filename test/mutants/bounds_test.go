package mutants

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// expectFalsePass is testutil.ExpectKnownBug for a broken job that passes.
func expectFalsePass(t *testing.T, description string, arguments ...string) {
	t.Helper()
	arguments = append([]string{"check", "--quiet", "--parallelism", "2"}, arguments...)
	var violation error
	if output, err := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "crashcut"), arguments...).Output(); err == nil {
		violation = fmt.Errorf("the job passes: %s", output)
	}
	testutil.ExpectKnownBug(t, description, violation)
}

// equalFilesSource takes a last statement.
const equalFilesSource = `def run(io, rank):
    for stripe_count in [2, 3]:
        file = io.create("/file%%d" %% stripe_count, stripe_count = stripe_count, stripe_size = 4096)
        io.write(file, 0, io.pattern("data", 20000))
        io.fsync(file)
    io.fsync_dir("/")
    %s
`

// The target has three bugs, and each workload reaches one.
func TestBoundsOfTheOracle(t *testing.T) {
	targetPath := buildEditedTarget(t, slices.Concat(
		newReadEdit("if file.Layout.StripeCount == 3 && len(buffer) > 16000 { buffer = buffer[:16000] }"),
		// A directory stays on the server of its parent, and metadata1 never advances its epoch.
		newEdit(metadataFile, "allocateID", "s.mkdirCount++", ""),
		newEdit(metadataFile, "allocateID", "owner := s.index", "owner := s.index; if owner == 1 { s.epoch = 1 }"),
		// The library adds a header, and overwrites the previous step after each commit.
		newEdit(saveFile, "Save", "data: data}", "data: append([]byte{1}, data...)}"),
		newEdit("checkpoint/restore.go", "Restore", "ReadExtent(client, step.GetExtent(directory, rank))",
			"func(e Extent) ([]byte, error) { e.Offset++; e.Length--; return ReadExtent(client, e) }(step.GetExtent(directory, rank))"),
		newEdit(saveFile, "commitStep", "return pruneSteps(", `if file, err := s.session.Open(steps[0].getDataPath(directory, 0)); err == nil &&
			len(steps) > 1 { _ = file.WriteAt([]byte("damage"), 1) }; return pruneSteps(`),
	))
	listArguments := func(source string) []string {
		return []string{"--skip-fix-tests", "--target", targetPath, writeWorkload(t, source)}
	}
	for damage, source := range map[string]string{
		"wrong read result": fmt.Sprintf(equalFilesSource, "pass"),
		"new file damaged":  "def run(io, rank):\n    io.mkdir('/a')\n    io.create('/a/file')\n",
	} {
		if found := runCheck(t, exitFailed, listArguments(source)...)[0].Findings[0]; found.Damage != damage {
			t.Errorf("the finding is %q, expected the damage %q", found.Title, damage)
		}
	}
	t.Run("earlier content", func(t *testing.T) {
		source := fmt.Sprintf(equalFilesSource, "io.truncate(file, 0)")
		expectFalsePass(t, "long reads are judged only on the final, durable content of a file", listArguments(source)...)
	})
	t.Run("encoded step", func(t *testing.T) {
		arguments := append(listArguments(savedSetupSource+"def run(io, rank):\n    io.checkpoint('/restart', 2, 'next')\n"), "--executions", "1")
		expectFalsePass(t, "without ReadData, the older steps of an encoding library are not compared", arguments...)
	})
}

func TestExplicitEngineSearchesSecondCrashes(t *testing.T) {
	t.Parallel()
	path := writeWorkload(t, readRestartCase(t, "second_crash_one_sector"))
	expectFalsePass(t, "the explicit engine searches no second crashes", "--engine", "explicit", path)
}

func TestDirectoryThatRestartCreatesIsPlacedApart(t *testing.T) {
	t.Parallel()
	const source = `def run(io, rank):
    io.create("/job")
    io.fsync_dir("/")
    io.mark("queued")
def restart(io):
    for name in ["/scratch", "/done"]:
        io.attempt(io.mkdir, name)
    if io.exists("/job"):
        io.create("/done/job")
        io.unlink("/job")
def check(io):
    if io.reached("queued") and not io.exists("/done/job"):
        fail("the job is in neither directory")
`
	expectFalsePass(t, "a directory that restart creates has one placement", writeWorkload(t, source))
}

func TestFirstSaveIntoACopiedCheckpointIsRepeated(t *testing.T) {
	t.Parallel()
	const source = savedSetupSource + `    io.mkdir("/branch")
    io.mkdir("/branch/step-1.checkpoint")
    for name in ["/step-1.checkpoint/rank-0", "/manifest.checkpoint"]:
        io.write(io.create("/branch" + name), 0, io.read_file("/restart" + name))
def run(io, rank):
    io.checkpoint("/branch", 2, "next")
`
	expectFalsePass(t, "no scenario repeats the first Save after a copied or abandoned step",
		"--target", buildMutant(t, "step-mkdir-unconditional"), writeWorkload(t, source))
}
