package main

import (
	"os"
	"testing"
)

// The jobs pass through a restore of the release's directories, an online backup, and a restore of that.
func TestDirectoryCopiesOfEarlierReleasesAreRestored(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, w *workspace) {
		var jobID, expected string
		t.Run("earlier release", func(t *testing.T) {
			old := &workspace{T: t, directory: w.directory, programDirectory: w.getPath("release")}
			old.startCluster()
			submitted := old.parseReports(old.runCommand(1, "submit", "in/broken.star", "--json").stdout, 1)[0]
			jobID, expected = submitted.JobID, old.encodeResults(submitted)
		})
		for _, sources := range [][]string{
			{"abandoned/coordinator-1", "abandoned/coordinator-2", "abandoned/coordinator-3"}, {"abandoned/backup"},
		} {
			w.restoreCluster(sources...)
			w.requireSuccess(os.RemoveAll(w.getPath("abandoned")))
			t.Run("restored", func(t *testing.T) {
				w := &workspace{T: t, directory: w.directory}
				w.startCluster()
				w.environment = append(w.environment, "XDG_CACHE_HOME="+t.TempDir())
				reports := w.parseReports(w.runCommand(1, "report", jobID, "--json", "--witness-directory", "w").stdout, 1)
				if actual := w.encodeResults(reports...); actual != expected {
					t.Errorf("the job was restored as\n%s\nexpected\n%s", actual, expected)
				}
				w.requireText(w.runCommand(1, "replay", w.findWitness("w")).stderr, "target: from the cluster")
				w.runCommand(0, "cluster", "backup", "--output-directory", "cluster/backup")
			})
		}
	})
}
