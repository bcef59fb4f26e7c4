package main

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

const scriptWithModule = `load("library/save.star", "save")

def run(io, rank):
    print("saving")
    save(io)

def check(io):
    if io.reached("saved") and not io.exists("/result"):
        fail("the result is lost")
`

func TestWorkersRecordSubmittedScripts(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.requireSuccess(os.MkdirAll(w.getPath("my scripts/library"), 0o755))
	w.writeFile("my scripts/main.star", scriptWithModule)
	w.writeFile("my scripts/library/save.star", "def save(io):\n    io.close(io.create('/result'))\n    io.mark('saved')\n")
	w.startCluster()

	w.runCommand(0, "record", "my scripts/main.star", "--seed", "3", "--model", "unordered")
	expected := w.parseReports(w.runCommand(1, "check", "main.trace", "--json").stdout, 1)[0]
	arguments := []string{"submit", "my scripts/main.star", "--seed", "3", "--model", "unordered", "--json", "--witness-directory", "out"}
	for _, isReused := range []bool{false, true} {
		output := w.runCommand(1, arguments...)
		actual := w.parseReports(output.stdout, 1)[0]
		actual.Statistics, expected.Statistics = report.Statistics{}, report.Statistics{}
		w.requireText(output.stderr, "saving\n")
		if !reflect.DeepEqual(actual.Summary, expected.Summary) || isReused != (actual.ReusedFrom != "") {
			t.Errorf("the report is %+v, expected %+v", actual, expected)
		}
		w.runCommand(1, "replay", filepath.Join("out", "main."+actual.Findings[0].ID+".witness"))
		w.requireText(w.runCommand(0, "states", actual.JobID).stdout, "state 0")
	}

	// The record command runs the target directly, and so gives the expected messages.
	for name, script := range map[string]string{
		"call":   "def run(io, rank):\n    print('before')\n    io.unlink('/absent')\n",
		"global": "ranks = 1 // 0\n",
		"syntax": "def run(io, rank)\n",
		"module": "load('absent.star', 'run')\n",
	} {
		path := "./my scripts/" + name + ".star"
		w.writeFile(path, script)
		_, message, _ := strings.Cut(w.runCommand(2, "record", path).stderr, "crashcut: ")
		for _, command := range []string{"check", "submit"} {
			output := w.runCommand(2, command, path, "main.trace", "--json", "--quiet")
			if w.parseReports(output.stdout, 1); !strings.HasPrefix(message, path) || strings.Count(output.stderr, "crashcut: "+message) != 1 {
				t.Errorf("%s prints %q, expected %q once", command, output.stderr, message)
			}
		}
	}
	w.runCommand(2, "submit", "--detach", "my scripts/syntax.star")
	jobID := strings.TrimSpace(w.runCommand(0, "submit", "--detach", "my scripts/call.star").stdout)
	w.requireText(w.runCommand(2, "wait", jobID).stderr, "call.star:3")
}

const scriptWithChecksum = `DATA = "x" * 100000

def run(io, rank):
    io.write(io.create("/data"), 0, DATA)

def check(io):
    if io.exists("/data") and io.crc32(io.read_file("/data")) == io.crc32(DATA):
        io.expect("/data", 0, DATA)
`

func TestEqualInputsShareAJobAndKeepTheirReports(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.requireSuccess(os.Mkdir(w.getPath("scripts"), 0o755))
	broken := strings.Replace(scriptWithChecksum, "==", "!=", 1)
	for name, script := range map[string]string{"a": scriptWithChecksum, "b copy": scriptWithChecksum, "c": broken, "d": broken} {
		w.writeFile("scripts/"+name+".star", script)
	}
	w.runCommand(0, "record", "scripts", "--output-directory", "traces")
	var expected []report.Report
	for index, name := range []string{"a", "b copy", "c", "d"} {
		expected = append(expected, w.parseReports(w.runCommand(index/2, "check", "traces/"+name+".trace", "--json").stdout, 1)...)
	}
	w.requireText(fmt.Sprint(expected[1].Coverage), "b copy.star:7")
	for _, directory := range []string{"scripts", "traces"} {
		sharedCount := 0
		for index, actual := range w.parseReports(w.runCommand(1, "check", directory, "--json", "--witness-directory", "out").stdout, 4) {
			if actual.Statistics.UnitCount == 0 {
				sharedCount++
			}
			if actual.Statistics = expected[index].Statistics; !reflect.DeepEqual(actual.Summary, expected[index].Summary) {
				t.Errorf("in %s the report is %+v, expected %+v", directory, actual, expected[index])
			}
		}
		if sharedCount != 1 {
			t.Errorf("%d jobs of %s ran no unit, expected 1", sharedCount, directory)
		}
	}
}
