package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/testutil"
)

// largeWorkload has enough sectors for several units. Only the ranks in unsynced skip their fsync.
const largeWorkload = `
ranks = 8
unsynced = [2, 7]
size = 512 * 6500

def run(io, rank):
    file = io.create("/tmp.%d" % rank)
    io.write(file, 0, io.pattern(str(rank), size))
    if rank not in unsynced:
        io.fsync(file)
    io.rename("/tmp.%d" % rank, "/part.%d" % rank)

def check(io):
    io.for_each(range(ranks), check_part)

def check_part(io, rank):
    if io.exists("/part.%d" % rank):
        io.expect("/part.%d" % rank, 0, io.pattern(str(rank), size))
`

func TestShardsTogetherFindEveryBrokenFileLocallyAndOnACluster(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	// A check that may parse a file is explored in six shards.
	sharded := strings.Replace(largeWorkload, "def check(io):\n", "def check(io):\n    io.exists('/x') and io.read_file('/x').split()\n", 1)
	w.writeFile("large.star", sharded)
	w.writeFile("fixed.star", strings.Replace(sharded, "[2, 7]", "[]", 1))
	w.writeFile("unsharded.star", largeWorkload)
	w.runCommand(0, "record", "large.star", "fixed.star", "--sector-size", "512", "--output-directory", "traces")
	pair := w.parseReports(w.runCommand(1, "check", "large.star", "unsharded.star",
		"--sector-size", "512", "--executions", "1", "--skip-fix-tests", "--json").stdout, 2)
	if pair[0].Statistics.UnitCount < pair[1].Statistics.UnitCount+3 || fmt.Sprint(pair[0].States) != fmt.Sprint(pair[1].States) {
		t.Errorf("%d and %d units give the states %.80v and %.80v, expected at least four shards and equal states",
			pair[0].Statistics.UnitCount, pair[1].Statistics.UnitCount, pair[0].States, pair[1].States)
	}
	local := w.parseReports(w.runCommand(1, "check", "traces", "--json").stdout, 2)
	for _, actual := range local {
		if actual.Statistics.UnitCount < 4 || !actual.States.Unexplorable.IsZero() {
			t.Errorf("%s: %d units and %v unexplorable states, expected shards and none", actual.Name, actual.Statistics.UnitCount, actual.States.Unexplorable)
		}
		var files, expected []string
		for _, finding := range actual.Findings {
			files = append(files, finding.Files...)
		}
		if actual.Name == "large" {
			expected = []string{"/part.2", "/part.7"}
		}
		if !slices.Equal(files, expected) {
			t.Errorf("%s: the broken files are %v, expected %v", actual.Name, files, expected)
		}
	}
	w.startCluster()
	submitted := w.parseReports(w.runCommand(1, "submit", "traces", "--json").stdout, 2)
	if actual, expected := w.encodeResults(submitted...), w.encodeResults(local...); actual != expected {
		t.Errorf("the cluster's results differ from the local ones:\n%.500s\n%.500s", actual, expected)
	}
}

func TestMediumTraceIsExploredOnceEvenIfItExhaustsTheRunBudget(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	medium := strings.NewReplacer("6500", "2500", "[2, 7]", "[]").Replace(largeWorkload)
	w.writeFile("compare.star", medium)
	w.writeFile("checksum.star", medium+`    elif io.exists("/tmp.%d" % rank):
        io.read_file("/tmp.%d" % rank, 0, 512 * 20)[::2]
`)
	w.runCommand(0, "record", "compare.star", "checksum.star", "--sector-size", "512", "--executions", "1", "--output-directory", "traces")
	output := w.runCommand(3, "check", "traces", "--run-budget", "10000", "--json").stdout
	// The root alone explores compare. One exploration of checksum takes 172,000 runs, and its parts read some sectors again.
	// Most other runs are those of second crashes, on all sectors.
	// runLimits is within 1% of the actual counts, so that a partial repeat exceeds it.
	runLimits := map[string]int64{"compare": 255_000, "checksum": 385_000}
	unitLimits := map[string]int64{"compare": 1, "checksum": 14}
	for _, actual := range w.parseReports(output, 2) {
		isChecksum := actual.Name == "checksum"
		isRepeated := actual.Statistics.RunCount > runLimits[actual.Name] || actual.Statistics.UnitCount > unitLimits[actual.Name]
		if isRepeated || actual.States.Unexplorable.IsZero() == isChecksum ||
			actual.Coverage.HasKind(report.SearchLevel) != isChecksum {
			t.Errorf("%s: %+v, %.20s unexplorable states and the coverage %+v",
				actual.Name, actual.Statistics, actual.States.Unexplorable, actual.Coverage)
		}
	}
}
