package schedules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/stripefs/workload"
)

// upgradeSource takes the statements of the first restart, and the condition under which the check fails.
const upgradeSource = `
def setup(io):
    for path in ["/a", "/b", "/c"]:
        io.mkdir(path)
    io.write(io.create("/table", 2, 4096), 0, "o" * 16384)
def run(io, rank):
    io.create("/log")
def write_pages(io, file, indexes):
    for index in indexes:
        io.write(file, 4096 * index, "n" * 4096)
    io.fsync(file)
def has_page(io, path, index):
    return io.exists(path) and io.holds(path, 4096 * index, "n")
def restart(io):
    if not io.exists("/started"):
        io.create("/started")
        io.fsync_dir("/")
        %s
def check(io):
    if %s:
        fail("the upgrade is torn")
`

func TestGuaranteesOfServersRefuteOnlyImpossibleSecondCrashes(t *testing.T) {
	t.Parallel()
	const creations = `[io.create(path) for path in ["/a/1", "/b/1", "/b/2", "/c/1"]]`
	lacksPage := func(path string, kept, lost int) string {
		return fmt.Sprintf("has_page(io, %q, %d) and not has_page(io, %[1]q, %[3]d)", path, kept, lost)
	}
	for name, test := range map[string]struct {
		statement, condition string
		passingModels        []string
	}{
		"one stripe":     {`write_pages(io, io.open("/table"), [2, 0])`, lacksPage("/table", 0, 2), []string{"ext4-journal"}},
		"two stripes":    {`write_pages(io, io.open("/table"), [1, 0])`, lacksPage("/table", 0, 1), nil},
		"reversed order": {`write_pages(io, io.open("/table"), [0, 2])`, lacksPage("/table", 0, 2), nil},
		"new file": {
			`write_pages(io, io.create("/new"), [3, 0])`, lacksPage("/new", 0, 3), []string{"ext4-journal", "ext4-writeback", "posix"},
		},
		"two stripes of a new file": {`write_pages(io, io.create("/new", stripe_size = 4096), [3, 0])`, lacksPage("/new", 0, 3), nil},
		"three directories": {
			creations, `io.exists("/b/1") and io.exists("/c/1") and not io.exists("/a/1") and not io.exists("/b/2")`,
			[]string{"ext4-ordered", "ext4-journal", "ext4-writeback"},
		},
		"two directories": {creations, `io.exists("/c/1") and not io.exists("/a/1") and not io.exists("/b/2")`, nil},
	} {
		for _, model := range []string{"ext4-ordered", "ext4-journal", "ext4-writeback", "posix"} {
			t.Run(name+"/"+model, func(t *testing.T) {
				t.Parallel()
				options := workload.Options{NewSelector: newSelector, MetadataModel: model, StorageModel: model}
				executions := recordScript(t, fmt.Sprintf(upgradeSource, test.statement, test.condition), options)
				requireNoScheduleErrors(t, executions)
				isRefuted := countCoverage(executions[0], "refuted_failures") > 0
				if isRefuted != slices.Contains(test.passingModels, model) {
					t.Errorf("isRefuted is %v, expected a refutation only on [%s]", isRefuted, strings.Join(test.passingModels, " "))
				}
			})
		}
	}
}
