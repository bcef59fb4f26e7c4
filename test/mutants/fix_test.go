package mutants

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/result/report"
)

// The sentences of a fix that applyFix can carry out.
var (
	syncSentence   = regexp.MustCompile(`Call (fsync|fsync_dir) on \S+(?: and on \S+)? after the (\w+) of \S+ \(\S+:(\d+)\)`)
	moveSentence   = regexp.MustCompile(`Move the (\w+) of \S+ \(\S+:(\d+)\) before the \w+ of \S+ \(\S+:(\d+)\) and make it durable there with (fsync|fsync_dir) on`)
	renameSentence = regexp.MustCompile(`see the create of (\S+) \(\S+:(\d+)\) without the write of \S+ \(\S+:(\d+)\)\. Write the new content to a temporary file, fsync it and rename it`)
)

// syncFunctions are appended to a script, so that a sync is added without moving any line.
const syncFunctions = `
def sync_parent(io, path):
    io.fsync_dir(path.rpartition("/")[0] or "/")

def write_with_fsync(io, file, offset, data):
    io.write(file, offset, data)
    io.fsync(file)

def create_with_fsync_dir(io, path, **layout):
    file = io.create(path, **layout)
    sync_parent(io, path)
    return file

def rename_with_fsync_dir(io, old_path, new_path):
    io.rename(old_path, new_path)
    sync_parent(io, new_path)
    sync_parent(io, old_path)

def write_with_rename(io, path, file, offset, data):
    write_with_fsync(io, file, offset, data)
    io.rename(path + ".new", path)
`

// script is a workload that is being edited. Line numbers are those of the original.
type script struct {
	*testing.T
	lines []string
}

func (s script) getLine(number string) *string {
	index, err := strconv.Atoi(number)
	if err != nil {
		s.Fatal(err)
	}
	return &s.lines[index-1]
}

func (s script) addSync(number, call, sync string) {
	line := s.getLine(number)
	*line = strings.Replace(*line, "io."+call+"(", call+"_with_"+sync+"(io, ", 1)
}

// applyFix returns source with the changes that the text of a finding's fix asks for.
func applyFix(t *testing.T, source, fix string) string {
	s := script{t, strings.Split(source, "\n")}
	for _, match := range syncSentence.FindAllStringSubmatch(fix, -1) {
		s.addSync(match[3], match[2], match[1])
	}
	if match := renameSentence.FindStringSubmatch(fix); match != nil {
		create, write := s.getLine(match[2]), s.getLine(match[3])
		*create = strings.Replace(*create, strconv.Quote(match[1]), strconv.Quote(match[1]+".new"), 1)
		*write = strings.Replace(*write, "io.write(", "write_with_rename(io, "+strconv.Quote(match[1])+", ", 1)
	}
	if match := moveSentence.FindStringSubmatch(fix); match != nil {
		// The earlier call moves down instead, so that the other stays after the calls that it needs.
		s.addSync(match[2], match[1], match[4])
		later, earlier := s.getLine(match[2]), s.getLine(match[3])
		*later, *earlier = *later+"\n"+*earlier, ""
	}
	fixed := strings.Join(s.lines, "\n")
	if fixed == source {
		t.Fatalf("the fix %q changes nothing", fix)
	}
	return fixed + syncFunctions
}

// requireWorkingFixes applies the fixes of all findings at once, and requires that every state passes.
func requireWorkingFixes(t *testing.T, source string, findings []report.Finding) {
	var fixes []string
	for _, finding := range findings {
		fixes = append(fixes, finding.Fix)
	}
	t.Log(fixes)
	runCheck(t, exitPassed, writeWorkload(t, applyFix(t, source, strings.Join(fixes, " "))))
}

// expectedPatterns has the advice for each reported bug that no sync repairs.
var expectedPatterns = map[string]string{
	"auto-fox-231":   "Write the commit marker last",
	"lightning-1150": "Delete the old copy last",
	"minio-10734":    "Write the commit marker last",
	"mpas-1424":      "temporary file and rename",
	"zarr-3411":      "temporary file and rename",
}

func requirePattern(t *testing.T, findings []report.Finding, pattern string) {
	if len(findings) != 1 || findings[0].IsFixVerified ||
		!strings.HasPrefix(findings[0].Fix, "No sync or barrier helps") || !strings.Contains(findings[0].Fix, pattern) {
		t.Errorf("findings %+v, expected one with the untested advice %q", findings, pattern)
	}
}

func TestSuggestedFixRepairsEveryExample(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob(knownBugDirectory + "/*-[0-9]*")
	if err != nil || len(directories) == 0 {
		t.Fatalf("%s has no reported bug: %v", knownBugDirectory, err)
	}
	for _, directory := range append(directories, exampleDirectory) {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			t.Parallel()
			for _, result := range runCheck(t, exitFailed, directory) {
				if pattern := expectedPatterns[filepath.Base(directory)]; pattern != "" && result.Name == "reported" {
					requirePattern(t, result.Findings, pattern)
				} else if len(result.Findings) > 0 {
					requireWorkingFixes(t, readFile(t, filepath.Join(directory, result.Name+".star")), result.Findings)
				}
			}
		})
	}
}

func TestSuggestedSyncsRepairTheNightPatterns(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("checks each broken form of each pattern")
	}
	patterns, err := night.ListPatterns()
	if err != nil {
		t.Fatal(err)
	}
	for _, pattern := range patterns {
		for _, bug := range pattern.Bugs {
			// The other forms need a new design, or a barrier.
			if !strings.Contains(bug.Name, "sync") {
				continue
			}
			t.Run(pattern.Name+"/"+bug.Name, func(t *testing.T) {
				t.Parallel()
				source := pattern.Render(night.Parameters{Bug: bug.Name, Ranks: 2, Steps: 2, Writes: 1, TransferSize: 6000, StripeCount: 10, StripeSize: 4096})
				// Some forms mark nothing, and a passing check that asks only for unmarked labels is an error.
				source = strings.NewReplacer(
					"def setup(io):", "def setup(io):\n    io.mark('setup')", "def check(io):", "def check(io):\n    io.reached('setup')",
				).Replace(source)
				requireWorkingFixes(t, source, runCheck(t, exitFailed, writeWorkload(t, source))[0].Findings)
			})
		}
	}
}

func TestOneMissingFsyncOn64RanksIsOneFinding(t *testing.T) {
	t.Parallel()
	const rankCount = 64
	for path, expectedFileCount := range map[string]int{
		exampleDirectory + "/restart_unsynced.star":       rankCount,
		workloadDirectory + "/special/shared_record.star": 1,
	} {
		source := regexp.MustCompile(`(?m)^ranks = \d+`).ReplaceAllString(readFile(t, path), "ranks = "+strconv.Itoa(rankCount))
		var ids []string
		for _, seed := range []string{"1", "2"} {
			finding := requireOneFinding(t, "--seed", seed, writeWorkload(t, source))
			if finding.Orderings[0].First.Call != "write" || len(finding.Files) != expectedFileCount || len(finding.CrashedServers) != 1 {
				t.Errorf("%s: finding %+v, expected a lost write, %d files and one crashed server", path, finding, expectedFileCount)
			}
			requireWorkingFixes(t, source, []report.Finding{finding})
			ids = append(ids, finding.ID)
		}
		if len(slices.Compact(ids)) != 1 {
			t.Errorf("%s: IDs %q, expected the same for every seed", path, ids)
		}
	}
}

func TestIndependentCausesAreSeparateFindings(t *testing.T) {
	t.Parallel()
	const path = workloadDirectory + "/special/three_causes.star"
	findings := runCheck(t, exitFailed, path)[0].Findings
	var causes []string
	for _, finding := range findings {
		causes = append(causes, finding.Orderings[0].Second.Function+": "+formatOrdering(finding.Orderings[0]))
	}
	expected := []string{"save_log: durability write/write mark", "save_state: order write/write rename/rename", "save_summary: durability rename/rename mark"}
	if slices.Sort(causes); !slices.Equal(causes, expected) {
		t.Fatalf("causes %q, expected %q", causes, expected)
	}
	requireWorkingFixes(t, readFile(t, path), findings)
}
