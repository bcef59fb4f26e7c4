package conformance

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

const absent = "<absent>"

// readFunction returns the content of a file in an image, or absent.
type readFunction func(path string) string

// litmusTest is a short program and a surprising result of a crash.
type litmusTest struct {
	name          string
	setup, events []trace.Event
	// isAfterLastCall restricts the crash to the time after the last call has returned.
	isAfterLastCall bool
	isAnomalous     func(readFunction) bool
	// permittedBy lists exactly the models that permit the result.
	permittedBy []string
}

func newCall(op trace.Op, path string) trace.Event { return trace.Event{Op: op, Path: path} }

func newRename(path, newPath string) trace.Event {
	return trace.Event{Op: trace.Rename, Path: path, NewPath: newPath}
}

func newTruncate(path string, size int64) trace.Event {
	return trace.Event{Op: trace.Truncate, Path: path, Offset: size}
}

func newWrite(path string, offset int64, data string) trace.Event {
	return trace.Event{Op: trace.Write, Path: path, Offset: offset, Data: []byte(data)}
}

func newFile(path, data string) []trace.Event {
	return []trace.Event{newCall(trace.Create, path), newWrite(path, 0, data)}
}

func hasStaleData(read readFunction) bool { return strings.HasPrefix(read("/f"), "<ST") }

var allButJournal = []string{"ext4-ordered", "ext4-writeback", "btrfs", "unordered", "posix"}

// The first six are the four litmus tests in the repository of Ferrite (Bornholt et al., ASPLOS 2016),
// two of them also with their fix. The others separate the models.
var litmusTests = []litmusTest{
	{
		name: "prefix append", setup: newFile("/f", strings.Repeat("a", 2509)),
		events:      []trace.Event{newWrite("/f", 2509, strings.Repeat("a", 13)), newWrite("/f", 2522, strings.Repeat("a", 2500))},
		isAnomalous: func(read readFunction) bool { return strings.Trim(read("/f"), "a") != "" },
		permittedBy: allButJournal,
	},
	{
		name: "two appends", setup: append(newFile("/f", ""), newFile("/g", "")...),
		events:      []trace.Event{newWrite("/f", 0, "first"), newWrite("/g", 0, "second"), newCall(trace.Fsync, "/g")},
		isAnomalous: func(read readFunction) bool { return read("/f") != "first" && read("/g") == "second" },
		permittedBy: allButJournal,
	},
	{
		name: "create via rename", events: append(newFile("/t", "new"), newRename("/t", "/f")),
		isAnomalous: func(read readFunction) bool { return read("/f") != absent && read("/f") != "new" },
		permittedBy: allButJournal,
	},
	{
		name: "create via fsync and rename", events: append(newFile("/t", "new"), newCall(trace.Fsync, "/t"), newRename("/t", "/f")),
		isAnomalous: func(read readFunction) bool { return read("/f") != absent && read("/f") != "new" },
	},
	{
		name: "replace via rename", setup: newFile("/f", "old"), events: append(newFile("/t", "new"), newRename("/t", "/f")),
		isAnomalous: func(read readFunction) bool { return read("/f") != "old" && read("/f") != "new" },
		permittedBy: allButJournal,
	},
	{
		name: "replace via fsync and rename", setup: newFile("/f", "old"),
		events:      append(newFile("/t", "new"), newCall(trace.Fsync, "/t"), newRename("/t", "/f")),
		isAnomalous: func(read readFunction) bool { return read("/f") != "old" && read("/f") != "new" },
		permittedBy: []string{"posix"},
	},
	{
		name: "overwrites in one file", setup: newFile("/f", strings.Repeat("o", 4097)),
		events:      []trace.Event{newWrite("/f", 4096, "n"), newWrite("/f", 0, "n")},
		isAnomalous: func(read readFunction) bool { return read("/f")[0] == 'n' && read("/f")[4096] == 'o' },
		permittedBy: allButJournal,
	},
	{
		name: "name of a synced file", events: append(newFile("/f", "new"), newCall(trace.Fsync, "/f")), isAfterLastCall: true,
		isAnomalous: func(read readFunction) bool { return read("/f") != "new" },
		permittedBy: []string{"unordered", "posix"},
	},
	{
		name: "two creates", events: append(newFile("/f", ""), newFile("/g", "")...),
		isAnomalous: func(read readFunction) bool { return read("/f") == absent && read("/g") != absent },
		permittedBy: []string{"btrfs", "unordered", "posix"},
	},
	{
		name: "stale data in an append", setup: newFile("/f", ""), events: []trace.Event{newWrite("/f", 0, "nnn")},
		isAnomalous: func(read readFunction) bool { return strings.Trim(read("/f"), "n\x00") != "" },
		permittedBy: []string{"ext4-writeback", "posix"},
	},
	{
		name: "block of a replaced file in a later write", setup: newFile("/f", "old"),
		events:      slices.Concat(newFile("/t", "new"), []trace.Event{newCall(trace.Fsync, "/t"), newRename("/t", "/f")}, newFile("/g", "other")),
		isAnomalous: hasStaleData, permittedBy: []string{"ext4-writeback", "posix"},
	},
	{
		name: "block of a durably replaced file in a later write", setup: newFile("/f", "old"),
		events: slices.Concat(newFile("/t", "new"),
			[]trace.Event{newCall(trace.Fsync, "/t"), newRename("/t", "/f"), newCall(trace.Fsync, "/")}, newFile("/g", "other")),
		isAnomalous: hasStaleData,
	},
	{
		name: "block of an unlinked file in a delayed allocation", setup: newFile("/f", "old"),
		events:      append(newFile("/g", "other"), newCall(trace.Unlink, "/f"), newCall(trace.Fsync, "/")),
		isAnomalous: hasStaleData, permittedBy: []string{"ext4-writeback", "posix"},
	},
	{
		name: "block of a file that has another link", setup: append(newFile("/f", "old"), trace.Event{Op: trace.Link, Path: "/f", NewPath: "/h"}),
		events: append(newFile("/g", "other"), newCall(trace.Unlink, "/f")), isAnomalous: hasStaleData,
	},
	{
		name: "truncated block in a later write", setup: newFile("/f", "old"),
		events:      append([]trace.Event{newTruncate("/f", 0)}, newFile("/g", "other")...),
		isAnomalous: hasStaleData, permittedBy: []string{"ext4-writeback", "posix"},
	},
	{
		name: "reused block in a later hole", setup: newFile("/f", "old"),
		events:      append([]trace.Event{newTruncate("/f", 0), newTruncate("/f", 5)}, newFile("/g", "other")...),
		isAnomalous: func(read readFunction) bool { return hasStaleData(read) && len(read("/f")) == 5 },
	},
	{
		name: "both names after a rename", setup: append(newFile("/f", "old"), newCall(trace.Mkdir, "/d")),
		events: []trace.Event{newRename("/f", "/d/f"), newCall(trace.Fsync, "/d")}, isAfterLastCall: true,
		isAnomalous: func(read readFunction) bool { return read("/f") == read("/d/f") },
		permittedBy: []string{"btrfs", "posix"},
	},
	{
		name: "former name of a synced file", setup: append(newFile("/f", "old"), newCall(trace.Mkdir, "/d")),
		events: []trace.Event{
			newCall(trace.Unlink, "/f"), newCall(trace.Create, "/f"), {Op: trace.Link, Path: "/f", NewPath: "/d/f"},
			newCall(trace.Unlink, "/f"), newCall(trace.Fdatasync, "/d/f"),
		},
		isAfterLastCall: true,
		isAnomalous:     func(read readFunction) bool { return read("/f") == "old" && read("/d/f") == "" },
		permittedBy:     []string{"btrfs", "unordered", "posix"},
	},
	{
		name: "removed link after a directory sync", setup: newFile("/f", "old"), isAfterLastCall: true,
		events:      []trace.Event{{Op: trace.Link, Path: "/f", NewPath: "/g"}, newCall(trace.Unlink, "/g"), newCall(trace.Fsync, "/")},
		isAnomalous: func(read readFunction) bool { return read("/g") != absent },
		permittedBy: []string{"btrfs"},
	},
	{
		name: "reused name of a new file", isAfterLastCall: true,
		events:      slices.Concat(newFile("/f", ""), []trace.Event{newRename("/f", "/g")}, newFile("/f", "new"), []trace.Event{newCall(trace.Fsync, "/f")}),
		isAnomalous: func(read readFunction) bool { return read("/f") == "new" && read("/g") == absent },
		permittedBy: []string{"btrfs", "posix"},
	},
	{
		name: "reused name of a new directory", isAfterLastCall: true,
		events: slices.Concat([]trace.Event{newCall(trace.Mkdir, "/d")}, newFile("/d/f", "new"), []trace.Event{
			newCall(trace.Fsync, "/d/f"), newRename("/d", "/e"), newCall(trace.Mkdir, "/d"), newCall(trace.Create, "/d/g"),
		}),
		isAnomalous: func(read readFunction) bool { return read("/d/g") == "" && read("/e/f") == absent },
		permittedBy: []string{"btrfs", "unordered", "posix"},
	},
	{
		name: "former file under a removed name", setup: newFile("/f", "old"), isAfterLastCall: true,
		events:      []trace.Event{newCall(trace.Unlink, "/f"), newCall(trace.Create, "/f"), newCall(trace.Fsync, "/f"), newCall(trace.Unlink, "/f")},
		isAnomalous: func(read readFunction) bool { return read("/f") == "old" },
		permittedBy: []string{"btrfs", "unordered", "posix"},
	},
	{
		name: "truncated page after an extension", setup: newFile("/f", "old"), events: []trace.Event{newTruncate("/f", 0), newTruncate("/f", 2)},
		isAnomalous: func(read readFunction) bool { return read("/f") == "ol" },
		permittedBy: []string{"btrfs"},
	},
	{
		name: "synced truncated tail after an extension", setup: newFile("/f", "old"), isAfterLastCall: true,
		events:      []trace.Event{newTruncate("/f", 1), newCall(trace.Fsync, "/f"), newTruncate("/f", 2)},
		isAnomalous: func(read readFunction) bool { return read("/f") == "ol" },
		permittedBy: []string{"btrfs"},
	},
	{
		name: "no name after a rename", setup: newFile("/f", "old"), events: []trace.Event{newRename("/f", "/g")},
		isAnomalous: func(read readFunction) bool { return read("/f") == absent && read("/g") == absent },
		permittedBy: []string{"posix"},
	},
}

func (test *litmusTest) isPermitted(t *testing.T, model string) bool {
	t.Helper()
	g := buildGraph(t, tracetest.NewSingleServer(model, test.setup, test.events))
	builder := image.NewBuilder(g)
	isAnomalous := func(state persistence.Set) bool {
		crashed := builder.Build(state).GetDisks()[0]
		return test.isAnomalous(func(path string) string {
			buffer := make([]byte, 2*trace.PageSize)
			count, err := crashed.ReadAt(path, buffer, 0)
			if errors.Is(err, fs.ErrNotExist) {
				return absent
			}
			requireSuccess(t, err)
			return string(buffer[:count])
		})
	}
	if test.isAfterLastCall {
		return hasFinalState(g, isAnomalous)
	}
	for state := range g.EnumerateStates() {
		if isAnomalous(state) {
			return true
		}
	}
	return false
}

func TestLitmusResults(t *testing.T) {
	for _, test := range litmusTests {
		for _, model := range persistence.GetModelNames() {
			if expected := slices.Contains(test.permittedBy, model); test.isPermitted(t, model) != expected {
				t.Errorf("%s on %s: permitted is %v, expected %v", test.name, model, !expected, expected)
			}
		}
	}
}
