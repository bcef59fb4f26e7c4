package main

import (
	"bufio"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/test/release"
	"lakemoor.example/crashcut/test/testutil"
)

// TestStoredDataOfEachReleaseOpens covers what the tests of runForEachRelease and of the rolling upgrade omit.
func TestStoredDataOfEachReleaseOpens(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for _, commit := range slices.Concat(release.Commits, slices.Sorted(maps.Keys(release.RollingEngines))) {
		t.Run(commit, func(t *testing.T) {
			w := newWorkspace(t)
			earlier := &workspace{T: t, directory: w.directory, programDirectory: w.getPath("release")}
			err := release.BuildPrograms(t.Context(), commit, earlier.programDirectory)
			if errors.Is(err, release.ErrNoHistory) {
				t.Skip(err)
			}
			w.requireSuccess(err)
			w.verifyStoredBaseline(earlier)
			w.verifyServerDirectories(earlier.programDirectory)
			if release.RollingEngines[commit] != "" {
				w.verifyStoredRules(earlier)
				w.verifyStoredBackup(earlier)
			}
		})
	}
}

// verifyStoredBaseline also requires that the trace and the witness of earlier keep their results.
func (w *workspace) verifyStoredBaseline(earlier *workspace) {
	w.writeFile("baseline.json", earlier.runCommand(1, "check", "in/broken.star", "--json", "--witness-directory", "w").stdout)
	w.requireText(w.runCommand(1, "check", "in/broken.star", "--baseline", "baseline.json").stdout, "application, known")

	target := filepath.Join(binaryDirectory, "stripefs")
	w.runCommand(1, "replay", w.findWitness("w"), "--target", target)
	earlier.runCommand(0, "record", "in/broken.star")
	expected := w.parseReports(earlier.runCommand(1, "check", "broken.trace", "--json").stdout, 1)[0].States
	actual := w.parseReports(w.runCommand(1, "check", "broken.trace", "--target", target, "--json").stdout, 1)[0].States
	if actual.Total.String() != expected.Total.String() || actual.Failed.String() != expected.Failed.String() {
		w.Errorf("the states are %v, expected %v", actual, expected)
	}
}

func (w *workspace) verifyStoredRules(earlier *workspace) {
	w.writeFile("risks.txt", earlier.runCommand(0, "accept", w.findWitness("w")).stdout)
	w.requireText(w.runCommand(0, "check", "in/broken.star", "--accepted-risks", "risks.txt").stdout, "ACCEPTED")
}

func (w *workspace) verifyStoredBackup(earlier *workspace) {
	var jobID, expected string
	if !w.Run("earlier release", func(t *testing.T) {
		old := &workspace{T: t, directory: w.directory, programDirectory: earlier.programDirectory}
		old.startCluster()
		submitted := old.parseReports(old.runCommand(1, "submit", "in/broken.star", "--json").stdout, 1)[0]
		jobID, expected = submitted.JobID, old.encodeResults(submitted)
		old.runCommand(0, "cluster", "backup", "--output-directory", "cluster/backup")
	}) {
		return
	}
	w.requireSuccess(os.Rename(w.getPath("cluster"), w.getPath("abandoned")))
	w.runCommand(0, "cluster", "restore", "--coordinators", strings.Join(findFreeAddresses(3), ","), "--output-directory", "cluster", "abandoned/backup")
	w.startCluster()
	w.environment = append(w.environment, "XDG_CACHE_HOME="+w.TempDir())
	reports := w.parseReports(w.runCommand(1, "report", jobID, "--json", "--witness-directory", "restored-witnesses").stdout, 1)
	if actual := w.encodeResults(reports...); actual != expected {
		w.Errorf("the job was restored as\n%s\nexpected\n%s", actual, expected)
	}
	w.requireText(w.runCommand(1, "replay", w.findWitness("restored-witnesses")).stderr, "target: from the cluster")
}

// verifyServerDirectories requires that the synced files of killed servers of an earlier release survive recover.
func (w *workspace) verifyServerDirectories(earlierDirectory string) {
	const paths = `PATHS = ["/a/file", "/b/file", "/file"]` + "\n"
	w.writeFile("writer.star", paths+`
def run(io, rank):
    io.mkdir("/a")
    io.mkdir("/b")
    for path in PATHS:
        file = io.create("/a/new")
        io.write(file, 0, io.pattern(path, 1000000))
        io.fsync(file)
        io.rename("/a/new", path)
    for directory in ["/", "/a", "/b"]:
        io.fsync_dir(directory)
`)
	w.writeFile("reader.star", paths+`
def run(io, rank):
    if sorted(io.list_dir("/a")) != ["file"] or [path for path in PATHS if io.read_file(path) != io.pattern(path, 1000000)]:
        fail("a synced name or file has changed")
`)
	w.runOnNewServers(earlierDirectory, "writer.star")
	w.runStripefs(binaryDirectory, "recover", "disks")
	w.runOnNewServers(binaryDirectory, "reader.star")
}

func (w *workspace) newStripefsCommand(programDirectory string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(w.Context(), filepath.Join(programDirectory, "stripefs"), arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Dir, command.Env = w.directory, append(os.Environ(), "STRIPEFS_KEY_FILE="+w.getPath("key"))
	return command
}

func (w *workspace) runStripefs(programDirectory string, arguments ...string) {
	if output, err := w.newStripefsCommand(programDirectory, arguments...).CombinedOutput(); err != nil {
		w.Fatalf("%s/stripefs %q: %v\n%s", programDirectory, arguments, err, output)
	}
}

// runOnNewServers starts all servers on the directories below "disks", runs the script, and kills them.
func (w *workspace) runOnNewServers(programDirectory, scriptPath string) {
	var addresses []string
	for server := range stripefs.ServerCount {
		name := stripefs.GetServerName(server)
		command := w.newStripefsCommand(programDirectory, "serve", name, filepath.Join("disks", name))
		command.Stderr = os.Stderr
		stdout, err := command.StdoutPipe()
		w.requireSuccess(errors.Join(err, command.Start()))
		defer func() { _, _ = command.Process.Kill(), command.Wait() }() // Wait reports the kill.
		address, err := bufio.NewReader(stdout).ReadString('\n')
		w.requireSuccess(err)
		addresses = append(addresses, strings.TrimSpace(address))
	}
	w.runStripefs(programDirectory, "run", "--servers", strings.Join(addresses, ","), scriptPath)
}
