package reference

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/test/testutil"
)

// generateFreeingTrace returns a few calls that free and allocate blocks on one server.
func generateFreeingTrace(random *rand.Rand) *trace.Trace {
	paths, namespace := []string{"/a", "/b", "/d/c"}, trace.NewNamespace(1)
	events := []trace.Event{
		{Op: trace.Mkdir, Path: "/d"}, {Op: trace.Create, Path: "/a"}, {Op: trace.Create, Path: "/b"},
		{Op: trace.Write, Path: "/a", Data: bytes.Repeat([]byte("o"), trace.PageSize+1)},
	}
	setupCount := len(events)
	for index := range events {
		_, _ = namespace.Apply(&events[index])
	}
	ops := []trace.Op{trace.Write, trace.Write, trace.Truncate, trace.Unlink, trace.Rename, trace.Link, trace.Create, trace.Fsync, trace.Fdatasync}
	for len(events) < setupCount+6 {
		event := trace.Event{Op: ops[random.IntN(len(ops))], Path: paths[random.IntN(len(paths))]}
		switch event.Op {
		case trace.Write:
			event.Offset, event.Data = random.Int64N(2)*trace.PageSize, []byte{byte(len(events))}
		case trace.Truncate:
			event.Offset = random.Int64N(4) * trace.PageSize / 2
		case trace.Rename, trace.Link:
			event.NewPath = paths[random.IntN(len(paths))]
		case trace.Fsync:
			event.Path = path.Dir(event.Path)
		default:
		}
		if _, err := namespace.Apply(&event); err == nil {
			events = append(events, event)
		}
	}
	return tracetest.NewSingleServer([]string{"ext4-writeback", "posix"}[random.IntN(2)], events[:setupCount], events[setupCount:])
}

func readContent(local disk.Disk, name string) string {
	buffer := make([]byte, 2*trace.PageSize)
	count, err := local.ReadAt(name, buffer, 0)
	if err != nil {
		return "absent"
	}
	return string(buffer[:count])
}

func TestReusedBlocksGiveTheStatesAndImagesOfTheGraph(t *testing.T) {
	reuseCount := 0
	for seed := range uint64(500) {
		recorded := generateFreeingTrace(rand.New(rand.NewPCG(seed, 0)))
		var stateCounts []int
		for _, recorded.IsVersion1 = range []bool{false, true} {
			space, err := EnumerateStates(recorded, Limits{StateCount: 1000, PairCount: 20000})
			if errors.Is(err, ErrTooLarge) {
				break
			}
			graph := testutil.RequireValue(persistence.Build(recorded))(t)
			if actual := statespace.CountStates(graph).Int64(); actual != int64(len(space.States)) {
				t.Fatalf("seed %d: the graph has %d states, and the reference %d", seed, actual, len(space.States))
			}
			stateCounts = append(stateCounts, len(space.States))
			builder := image.NewBuilder(graph)
			for _, state := range space.States {
				crash := testutil.RequireValue(graph.DecodeCrash(space.DescribeCrash(state, state.Cuts[0])))(t)
				actual, expected := builder.Build(crash).GetDisks()[0], space.servers[0].buildImage(state.sets[0])
				for _, name := range []string{"/a", "/b", "/d/c"} {
					if readContent(actual, name) != readContent(expected, name) {
						t.Fatalf("seed %d: the images of the crash %v differ in %s", seed, graph.EncodeCrash(crash), name)
					}
				}
			}
		}
		if len(stateCounts) == 2 && stateCounts[0] > stateCounts[1] {
			reuseCount++
		}
	}
	if reuseCount < 100 {
		t.Errorf("%d traces reuse a block, expected at least 100", reuseCount)
	}
}
