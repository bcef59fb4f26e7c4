package image_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/class/lazydisk"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/disk"
)

func buildGraph(t testing.TB, recorded *trace.Trace) *persistence.Graph {
	t.Helper()
	graph, err := persistence.Build(recorded)
	requireSuccess(t, err)
	return graph
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDirectory(t *testing.T, root string) *disk.OS {
	t.Helper()
	opened, err := disk.OpenDirectory(root)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, opened.Close()) })
	return opened
}

// snapshot maps the path of a file to its content, that of a directory plus "/" to "", and a path
// plus "#" and an attribute name to the value.
type snapshot map[string]string

func takeSnapshot(t testing.TB, source disk.Disk) snapshot {
	t.Helper()
	result := snapshot{}
	for pending := []string{"/"}; len(pending) > 0; pending = pending[1:] {
		name := pending[0]
		for _, attribute := range []string{"user.x", "user.y"} {
			if value, err := source.GetAttribute(name, attribute); !errors.Is(err, syscall.ENODATA) {
				requireSuccess(t, err)
				result[name+"#"+attribute] = value
			}
		}
		if children, err := source.List(name); !errors.Is(err, syscall.ENOTDIR) {
			requireSuccess(t, err)
			result[name+"/"] = ""
			for _, child := range children {
				pending = append(pending, path.Join(name, child))
			}
			continue
		}
		size, err := source.GetSize(name)
		requireSuccess(t, err)
		content := slices.Repeat([]byte{0xff}, int(size)+1)
		count, err := source.ReadAt(name, content, 0)
		requireSuccess(t, err)
		result[name] = string(content[:count])
	}
	return result
}

func drawState(random *rand.Rand, g *persistence.Graph) persistence.Set {
	state := g.NewSet()
	for range random.IntN(g.GetNodeCount()) {
		state.Add(persistence.Node(random.IntN(g.GetNodeCount())))
	}
	g.CloseDownward(state)
	return state
}

func getErrno(err error) (errno syscall.Errno) {
	errors.As(err, &errno)
	return errno
}

// observePath returns the results of all read-only calls on name.
func observePath(source disk.Disk, name string, offset int64) string {
	kind, kindErr := source.GetKind(name)
	size, sizeErr := source.GetSize(name)
	names, listErr := source.List(name)
	value, attributeErr := source.GetAttribute(name, "user.x")
	buffer := slices.Repeat([]byte{0xff}, 1500)
	count, readErr := source.ReadAt(name, buffer, offset)
	return fmt.Sprintf("%d %d %q %q %q %d", kind, size, names, value, buffer[:count],
		[]syscall.Errno{getErrno(kindErr), getErrno(sizeErr), getErrno(listErr), getErrno(attributeErr), getErrno(readErr)})
}

// compareDisks makes the same random calls on both disks, and requires equal results.
func compareDisks(t *testing.T, seed uint64, random *rand.Rand, simulatedDisk, realDisk disk.Disk) {
	for range 150 {
		call, name, offset := tracetest.DrawCall(random, 0), tracetest.DrawPath(random), random.Int64N(9000)
		if call.Op.IsSync() {
			if actual, expected := simulatedDisk.Trim(name, offset), realDisk.Trim(name, offset); getErrno(actual) != getErrno(expected) {
				t.Fatalf("seed %d: Trim returned %v, expected %v", seed, actual, expected)
			}
		} else if actual, expected := tracetest.ExecuteCall(simulatedDisk, &call), tracetest.ExecuteCall(realDisk, &call); getErrno(actual) != getErrno(expected) {
			t.Fatalf("seed %d: %v %s %s returned %v, expected %v", seed, call.Op, call.Path, call.NewPath, actual, expected)
		}
		if actual, expected := observePath(simulatedDisk, name, offset), observePath(realDisk, name, offset); actual != expected {
			t.Fatalf("seed %d: %s reads as %s, expected %s", seed, name, actual, expected)
		}
	}
	if !maps.Equal(takeSnapshot(t, simulatedDisk), takeSnapshot(t, realDisk)) {
		t.Fatalf("seed %d: the disks differ", seed)
	}
}

// buildLazyDisk returns the lazy disk of the first server, on a path that contains only state.
func buildLazyDisk(g *persistence.Graph, state persistence.Set) disk.Disk {
	engine := branch.NewEngine(guard.NewTable(g))
	engine.BranchOnCondition(engine.Table.NewSingleton(state))
	return lazydisk.NewDisks(engine)[0]
}

// The test also covers WriteDirectory: later writes would reveal a missing hard link.
func TestMemoryAndLazyDisksBehaveLikeRealDirectory(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := buildGraph(t, tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 1, persistence.GetModelNames()), EventCount: 40}))
		builder, state, directory := image.NewBuilder(g), drawState(random, g), t.TempDir()
		crashed := builder.Build(state)
		requireSuccess(t, crashed.WriteDirectory(directory))
		simulatedDisk, realDisk := crashed.GetDisks()[0], openDirectory(t, filepath.Join(directory, "server0"))
		if seed >= 120 {
			simulatedDisk = buildLazyDisk(g, state)
		}
		initial := takeSnapshot(t, realDisk)
		compareDisks(t, seed, random, simulatedDisk, realDisk)
		if !maps.Equal(takeSnapshot(t, builder.Build(state).GetDisks()[0]), initial) {
			t.Fatalf("seed %d: writes to one image changed the next", seed)
		}
	}
}

func TestStateWithoutLossEqualsExecution(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := buildGraph(t, tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 1, persistence.GetModelNames()), EventCount: 60}))
		builder, state := image.NewBuilder(g), g.NewSet()
		executed := builder.Build(state).GetDisks()[0]
		for index := range int32(len(g.Trace.Events)) {
			requireSuccess(t, tracetest.ExecuteCall(executed, &g.Trace.Events[index]))
			for node, end := g.GetPersistNodes(index); node < end; node++ {
				state.Add(node)
			}
			if index%5 == 4 && !maps.Equal(takeSnapshot(t, builder.Build(state).GetDisks()[0]), takeSnapshot(t, executed)) {
				t.Fatalf("seed %d: the image after event %d differs from the execution", seed, index)
			}
		}
	}
}

func TestIncrementalHashMatchesNewBuilder(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := buildGraph(t, tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 2, persistence.GetModelNames()), ClientCount: 1, EventCount: 30}))
		builder, contents := image.NewBuilder(g), map[digest.Hash]string{}
		for range 30 {
			state := drawState(random, g)
			hash, disks := builder.Hash(state), builder.Build(state).GetDisks()
			if hash != image.NewBuilder(g).Hash(state) {
				t.Fatalf("seed %d: the hash depends on the previous state", seed)
			}
			content := fmt.Sprint(takeSnapshot(t, disks[0]), takeSnapshot(t, disks[1]))
			if previous, exists := contents[hash]; exists && previous != content {
				t.Fatalf("seed %d: different images have the hash %v", seed, hash)
			}
			contents[hash] = content
		}
	}
}

func hashSetup(t *testing.T, setup ...trace.Event) digest.Hash {
	t.Helper()
	g := buildGraph(t, tracetest.NewSingleServer(trace.DefaultModel, setup, nil))
	return image.NewBuilder(g).Hash(g.NewSet())
}

func TestHashIsCanonical(t *testing.T) {
	createA, createB := trace.Event{Op: trace.Create, Path: "/a"}, trace.Event{Op: trace.Create, Path: "/b"}
	if hashSetup(t, createA, createB) != hashSetup(t, createB, createA) {
		t.Error("the hash depends on inode numbers")
	}
	if hashSetup(t, createA, createB) == hashSetup(t, createA, trace.Event{Op: trace.Link, Path: "/a", NewPath: "/b"}) {
		t.Error("the hash ignores hard links")
	}
	if hashSetup(t, createA, trace.Event{Op: trace.Write, Path: "/a", Data: make([]byte, 5000)}) != hashSetup(t, createA, trace.Event{Op: trace.Truncate, Path: "/a", Offset: 5000}) {
		t.Error("the hash distinguishes a hole from zeros")
	}
	if hashSetup(t, trace.Event{Op: trace.Symlink, Path: "/a", Name: "x"}) == hashSetup(t, trace.Event{Op: trace.Symlink, Path: "/a", Name: "y"}) {
		t.Error("the hash ignores the target of a symbolic link")
	}
}

func TestSymbolicLinksAreWrittenAndNotFollowed(t *testing.T) {
	expected, directory := ".", t.TempDir()
	g := buildGraph(t, tracetest.NewSingleServer("posix", []trace.Event{{Op: trace.Symlink, Path: "/a", Name: expected}}, nil))
	crashed := image.NewBuilder(g).Build(g.NewSet())
	requireSuccess(t, crashed.WriteDirectory(directory))
	if target, err := os.Readlink(filepath.Join(directory, "server0/a")); target != expected {
		t.Errorf("the link holds %q (%v), expected %q", target, err, expected)
	}
	for _, source := range []disk.Disk{crashed.GetDisks()[0], openDirectory(t, filepath.Join(directory, "server0"))} {
		if kind, err := source.GetKind("/a"); kind != disk.Symlink {
			t.Errorf("%T: the kind is %d (%v), expected a symbolic link", source, kind, err)
		}
		if err := source.Create("/a/file"); !errors.Is(err, syscall.ELOOP) {
			t.Errorf("%T: Create below the link returned %v, expected ELOOP", source, err)
		}
	}
	if err := crashed.WriteDirectory(directory); !errors.Is(err, os.ErrExist) {
		t.Errorf("a second WriteDirectory returned %v, expected EEXIST", err)
	}
}

func TestDirectoriesAlwaysFormTree(t *testing.T) {
	setup := []trace.Event{{Op: trace.Mkdir, Path: "/a"}, {Op: trace.Mkdir, Path: "/a/b"}, {Op: trace.Mkdir, Path: "/c"}}
	events := []trace.Event{
		{Op: trace.Rename, Path: "/a/b", NewPath: "/b"}, {Op: trace.Rename, Path: "/a", NewPath: "/b/a"}, {Op: trace.Rename, Path: "/b", NewPath: "/c"},
	}
	for _, model := range persistence.GetModelNames() {
		g := buildGraph(t, tracetest.NewSingleServer(model, setup, events))
		builder := image.NewBuilder(g)
		for state := range g.EnumerateStates() {
			requireSuccess(t, builder.Build(state).WriteDirectory(t.TempDir()))
		}
	}
	// This set is not down-closed: /a/b/a is a second name of /a, in a cycle.
	g := buildGraph(t, tracetest.NewSingleServer("posix", setup, events))
	builder, cyclic := image.NewBuilder(g), g.NewSet()
	_, end := g.GetPersistNodes(1)
	cyclic.Add(end - 1)
	if builder.Hash(cyclic) == builder.Hash(g.NewSet()) || builder.Build(cyclic).WriteDirectory(t.TempDir()) == nil {
		t.Error("expected a distinct hash and an error from WriteDirectory for a directory cycle")
	}
}

func BenchmarkHashAndBuild(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	g := buildGraph(b, tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 12, []string{trace.DefaultModel}), ClientCount: 4, EventCount: 600}))
	builder, states := image.NewBuilder(g), make([]persistence.Set, 256)
	for index := range states {
		states[index] = drawState(random, g)
	}
	for index := 0; b.Loop(); index++ {
		builder.Hash(states[index%len(states)])
		builder.Build(states[index%len(states)])
	}
}

func TestChangedImageHasTheHashOfTheStateWithThoseChanges(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		recorded := tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 2, []string{"ext4-journal"}), EventCount: 15})
		g := buildGraph(t, recorded)
		builder, state := image.NewBuilder(g), g.NewSet()
		changed := builder.Build(state)
		for index := range recorded.Events {
			event := &recorded.Events[index]
			requireSuccess(t, tracetest.ExecuteCall(changed.GetDisks()[event.Process], event))
			first, end := g.GetPersistNodes(int32(index))
			for node := first; node < end; node++ {
				state.Add(node)
			}
			if builder.HashChangedImage(g.NewSet(), changed) != builder.Hash(state) {
				t.Fatalf("seed %d: the hashes differ after event %d", seed, index)
			}
		}
	}
}
