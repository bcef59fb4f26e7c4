package conformance

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/disk"
)

var (
	sequenceCount = flag.Uint64("sequences", 100, "number of random call sequences per file system")
	firstSeed     = flag.Uint64("seed", 0, "seed of the first sequence")
)

var mkfsExt4 = []string{"mkfs.ext4", "-q", "-F", "-b", "4096", "-N", "256", "-J", "size=4", "-E", "lazy_itable_init=0,lazy_journal_init=0"}

var fileSystems = []fileSystem{
	{name: "ext4-ordered", model: "ext4-ordered", kernelType: "ext4", mountOptions: "data=ordered", mkfs: mkfsExt4},
	{name: "ext4-journal", model: "ext4-journal", kernelType: "ext4", mountOptions: "data=journal", mkfs: mkfsExt4},
	{name: "ext4-writeback", model: "ext4-writeback", kernelType: "ext4", mountOptions: "data=writeback", mkfs: mkfsExt4},
	{name: "xfs", model: "ext4-ordered", kernelType: "xfs", mkfs: []string{"mkfs.xfs", "-q", "-f"}},
	{
		name: "btrfs", model: "btrfs", kernelType: "btrfs", mkfs: []string{"mkfs.btrfs", "-q", "-f", "-m", "single"},
		regressionSeeds: []uint64{2306, 8070, 12567, 15091, 18753, 21497, 22052, 23056, 35635, 37229},
	},
}

// Marks with these labels stand for background activity of the kernel, which a model knows nothing of.
const (
	// writeBackLabel writes back the page at Offset of Path.
	writeBackLabel = "write back"
	// commitLabel commits the journal by syncing a new file outside the traced directory.
	commitLabel = "commit"
)

// generateSequence returns 3 to 10 random calls with write-backs and commits between them.
func generateSequence(seed uint64, model string) *trace.Trace {
	random := rand.New(rand.NewPCG(seed, 0))
	calls := tracetest.Generate(random, tracetest.Options{Servers: []trace.Server{{}}, EventCount: 3 + random.IntN(8)})
	var events, writes []trace.Event
	for _, call := range calls.Events {
		if events = append(events, call); call.Op == trace.Write || call.Op == trace.Truncate {
			writes = append(writes, call)
		}
		if len(writes) > 0 && random.IntN(3) == 0 {
			written := writes[random.IntN(len(writes))]
			offset := written.Offset + random.Int64N(int64(len(written.Data))+1)
			events = append(events, trace.Event{Op: trace.Mark, Name: writeBackLabel, Path: written.Path, Offset: offset - offset%trace.PageSize})
		}
		if random.IntN(6) == 0 {
			events = append(events, trace.Event{Op: trace.Mark, Name: commitLabel})
		}
	}
	return tracetest.NewSingleServer(model, calls.Setup, events)
}

func writeBackPage(path string, offset int64) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil // A later call has removed the name.
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.SyncFileRange(int(file.Fd()), offset, trace.PageSize, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func commitJournal(mountPoint string) error {
	file, err := os.CreateTemp(mountPoint, "commit")
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// crashSequence runs sequence on a copy of the volume empty, cuts the power, and returns the setup
// events that build what it finds after mounting again.
func crashSequence(t *testing.T, system fileSystem, empty *os.File, mountPoint string, sequence *trace.Trace) (found []trace.Event) {
	t.Helper()
	root := filepath.Join(mountPoint, "root")
	var crashed *os.File
	mountVolume(t, system, copyVolume(t, empty), mountPoint, func(captureVolume func() *os.File) {
		requireSuccess(t, os.Mkdir(root, 0o755))
		mounted, err := disk.OpenDirectory(root)
		requireSuccess(t, err)
		defer mounted.Close()
		for _, event := range slices.Concat(sequence.Setup, []trace.Event{{Op: trace.Syncfs}}, sequence.Events) {
			switch {
			case event.Op != trace.Mark:
				requireSuccess(t, tracetest.ExecuteCall(mounted, &event))
			case event.Name == writeBackLabel:
				requireSuccess(t, writeBackPage(root+event.Path, event.Offset))
			default:
				requireSuccess(t, commitJournal(mountPoint))
			}
		}
		crashed = captureVolume()
	})
	mountVolume(t, system, crashed, mountPoint, func(func() *os.File) { found = readTree(t, root) })
	return found
}

// readTree returns the events that build a copy of the directory root.
func readTree(t *testing.T, root string) (events []trace.Event) {
	t.Helper()
	firstPaths := map[uint64]string{}
	requireSuccess(t, filepath.WalkDir(root, func(realPath string, entry fs.DirEntry, err error) error {
		requireSuccess(t, err)
		var status unix.Stat_t
		requireSuccess(t, unix.Lstat(realPath, &status))
		path := filepath.Join("/", strings.TrimPrefix(realPath, root))
		if firstPath, exists := firstPaths[status.Ino]; exists {
			events = append(events, trace.Event{Op: trace.Link, Path: firstPath, NewPath: path})
			return nil
		}
		firstPaths[status.Ino] = path
		if !entry.IsDir() {
			data, err := os.ReadFile(realPath)
			requireSuccess(t, err)
			events = append(events, trace.Event{Op: trace.Create, Path: path}, trace.Event{Op: trace.Write, Path: path, Data: data})
		} else if path != "/" {
			events = append(events, trace.Event{Op: trace.Mkdir, Path: path})
		}
		for _, name := range []string{"user.x", "user.y"} {
			value := make([]byte, 16)
			if length, err := unix.Getxattr(realPath, name, value); !errors.Is(err, unix.ENODATA) {
				requireSuccess(t, err)
				events = append(events, trace.Event{Op: trace.Setxattr, Path: path, Name: name, Data: value[:length]})
			}
		}
		return nil
	}))
	return events
}

func buildGraph(t *testing.T, recorded *trace.Trace) *persistence.Graph {
	t.Helper()
	graph, err := persistence.Build(recorded)
	requireSuccess(t, err)
	return graph
}

// hasFinalState reports whether the cut of all events permits a state that satisfies predicate.
func hasFinalState(g *persistence.Graph, predicate func(persistence.Set) bool) bool {
	forced := g.NewSet()
	forced.Add(g.GetEventNode(int32(len(g.Trace.Events) - 1)))
	g.CloseDownward(forced)
	forcedNodes := slices.DeleteFunc(slices.Collect(forced.GetNodes()), func(node persistence.Node) bool { return !g.IsPersist(node) })
	for state := range g.EnumerateStates() {
		isLost := func(node persistence.Node) bool { return !state.Contains(node) }
		if !slices.ContainsFunc(forcedNodes, isLost) && predicate(state) {
			return true
		}
	}
	return false
}

// permitsTree reports whether model permits the tree found after a crash at the end of sequence.
func permitsTree(t *testing.T, model string, sequence *trace.Trace, found []trace.Event) bool {
	t.Helper()
	foundGraph := buildGraph(t, tracetest.NewSingleServer(model, found, nil))
	foundHash := image.NewBuilder(foundGraph).Hash(foundGraph.NewSet())
	g := buildGraph(t, tracetest.NewSingleServer(model, sequence.Setup, sequence.Events))
	builder := image.NewBuilder(g)
	return hasFinalState(g, func(state persistence.Set) bool { return builder.Hash(state) == foundHash })
}

// formatEvents lists events, with run-length encoded data.
func formatEvents(events []trace.Event) string {
	var text strings.Builder
	for _, event := range events {
		fmt.Fprintf(&text, "\n\t%s", strings.Join(strings.Fields(fmt.Sprint(event.Op, " ", event.Name, " ", event.Path, " ", event.NewPath)), " "))
		if event.Op == trace.Write || event.Op == trace.Truncate || event.Name == writeBackLabel {
			fmt.Fprint(&text, " at ", event.Offset)
		}
		for data := string(event.Data); data != ""; {
			rest := strings.TrimLeft(data, data[:1])
			fmt.Fprintf(&text, " %d*%q", len(data)-len(rest), data[0])
			data = rest
		}
	}
	return text.String()
}

func TestModelsPermitRealCrashes(t *testing.T) {
	for _, system := range fileSystems {
		t.Run(system.name, func(t *testing.T) {
			t.Parallel()
			enterMountNamespace(t, system)
			empty, mountPoint := formatVolume(t, system), t.TempDir()
			defer empty.Close()
			reorderedCount := 0
			requirePermitted := func(seed uint64) (*trace.Trace, []trace.Event) {
				sequence := generateSequence(seed, system.model)
				found := crashSequence(t, system, empty, mountPoint, sequence)
				if !permitsTree(t, system.model, sequence, found) {
					t.Errorf("seed %d: model %s forbids the result\nsetup:%s\ncalls:%s\nfound:%s", seed, system.model,
						formatEvents(sequence.Setup), formatEvents(sequence.Events), formatEvents(found))
				}
				return sequence, found
			}
			for _, seed := range system.regressionSeeds {
				requirePermitted(seed)
			}
			for seed := *firstSeed; seed < *firstSeed+*sequenceCount; seed++ {
				if sequence, found := requirePermitted(seed); !permitsTree(t, "ext4-journal", sequence, found) {
					reorderedCount++
				}
			}
			t.Logf("%d sequences; the model ext4-journal forbids %d of the results", *sequenceCount, reorderedCount)
			if system.model != "ext4-journal" && *sequenceCount >= 100 && reorderedCount == 0 {
				t.Error("no result was reordered, so the test cannot detect a model that is too strict")
			}
		})
	}
}
