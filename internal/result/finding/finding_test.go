package finding

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// traceBuilder makes traces with the servers "metadata" and "storage", and one process per rank.
type traceBuilder struct {
	trace.Trace
	// firstLine shifts all source lines.
	firstLine int
}

const metadata, storage = 0, 1

func newTraceBuilder(rankCount, firstLine int) *traceBuilder {
	b := &traceBuilder{firstLine: firstLine}
	b.Processes = []string{"metadata", "storage"}
	for _, name := range b.Processes {
		b.Servers = append(b.Servers, trace.Server{Name: name, Model: "unordered", SectorSize: 512})
	}
	for rank := range rankCount {
		b.Processes = append(b.Processes, fmt.Sprint("rank", rank))
	}
	return b
}

func (b *traceBuilder) addSite(function, file string, line int) int32 {
	b.Sites = append(b.Sites, trace.Site{Function: function, File: file, Line: b.firstLine + line})
	return int32(len(b.Sites) - 1)
}

func (b *traceBuilder) addEvent(event trace.Event, call int32) int32 {
	event.Call = call
	if !event.Op.IsDiskCall() {
		event.Site = trace.None
	}
	b.Events = append(b.Events, event)
	return int32(len(b.Events) - 1)
}

func (b *traceBuilder) addMessage(from, to, call int32) {
	message := int32(len(b.Events))
	b.addEvent(trace.Event{Op: trace.Send, Process: from, Message: message}, call)
	b.addEvent(trace.Event{Op: trace.Receive, Process: to, Message: message}, call)
}

// addCall adds a client call that makes one disk call, and returns the event of the latter.
func (b *traceBuilder) addCall(call trace.Call, diskCall trace.Event) int32 {
	index, process := int32(len(b.Calls)), call.Rank+2
	call.Begin = b.addEvent(trace.Event{Op: trace.CallBegin, Process: process}, index)
	b.addMessage(process, diskCall.Process, index)
	diskCall.Site = b.addSite("serve"+call.Name, "server.go", 1)
	event := b.addEvent(diskCall, index)
	b.addMessage(diskCall.Process, process, index)
	call.End = b.addEvent(trace.Event{Op: trace.CallEnd, Process: process}, index)
	b.Calls = append(b.Calls, call)
	return event
}

// saveEvents are the disk calls of one rank's write and rename, and the return of the rename.
type saveEvents struct{ write, rename, renameEnd int32 }

// addSave adds a write of two sectors and a rename that function makes on behalf of the call parent.
func (b *traceBuilder) addSave(rank, parent int32, function, file string) saveEvents {
	name := fmt.Sprint("/part", rank)
	for server := range int32(2) {
		b.Setup = append(b.Setup, trace.Event{Op: trace.Create, Process: server, Path: name + ".tmp", Call: trace.None, Site: trace.None})
	}
	var events saveEvents
	events.write = b.addCall(
		trace.Call{Name: "write", Rank: rank, Parent: parent, Path: "/run" + name + ".tmp", Site: b.addSite(function, file, 1)},
		trace.Event{Op: trace.Write, Process: storage, Path: name + ".tmp", Data: make([]byte, 1024)},
	)
	events.rename = b.addCall(
		trace.Call{
			Name:    "rename",
			Rank:    rank,
			Parent:  parent,
			Path:    "/run" + name + ".tmp",
			NewPath: "/out" + name,
			Site:    b.addSite(function, file, 2),
		},
		trace.Event{Op: trace.Rename, Process: metadata, Path: name + ".tmp", NewPath: name},
	)
	events.renameEnd = int32(len(b.Events) - 1)
	return events
}

func (b *traceBuilder) buildGraph(t *testing.T) *persistence.Graph {
	t.Helper()
	if err := trace.Validate(&b.Trace); err != nil {
		t.Fatal(err)
	}
	g, err := persistence.Build(&b.Trace)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func getFirstPersistNode(g *persistence.Graph, event int32) persistence.Node {
	first, _ := g.GetPersistNodes(event)
	return first
}

// explainFailure starts from the crash that executes everything and persists only the given nodes.
func explainFailure(
	t *testing.T,
	g *persistence.Graph,
	layer task.Layer,
	fails func(persistence.Set) bool,
	persisted ...persistence.Node,
) report.Finding {
	t.Helper()
	for event := range int32(len(g.Trace.Events)) {
		persisted = append(persisted, g.GetEventNode(event))
	}
	crash := addNodes(g, g.NewSet(), persisted...)
	if !fails(crash) {
		t.Fatal("the initial crash does not fail")
	}
	witness, cause := Explain(g, crash, fails)
	result := Build(g, task.Failure{Layer: layer, Damage: "data lost"}, witness, []Cause{cause, cause})
	if decoded, err := g.DecodeCrash(*result.Crash); err != nil || !fails(decoded) || len(result.Orderings) != 1 {
		t.Fatalf("finding %+v has no valid witness with one ordering: %v", result, err)
	}
	return result
}

func explainMissingFsync(t *testing.T, g *persistence.Graph, layer task.Layer, events saveEvents) report.Finding {
	t.Helper()
	data, rename := getFirstPersistNode(g, events.write), getFirstPersistNode(g, events.rename)
	return explainFailure(t, g, layer, func(crash persistence.Set) bool { return crash.Contains(rename) && !crash.Contains(data) }, rename)
}

func TestOneMissingFsyncHasOneID(t *testing.T) {
	ids := map[string]bool{}
	for _, firstLine := range []int{10, 50} {
		b := newTraceBuilder(64, firstLine)
		var saves []saveEvents
		for rank := range int32(64) {
			saves = append(saves, b.addSave(rank, trace.None, "run", "save.star"))
		}
		g := b.buildGraph(t)
		for rank, events := range saves {
			result := explainMissingFsync(t, g, task.Application, events)
			ids[result.ID] = true
			expectedFix := fmt.Sprintf(
				"Call fsync on /run/part%[1]d.tmp after the write of /run/part%[1]d.tmp (save.star:%d) and before the rename of /run/part%[1]d.tmp (save.star:%[3]d).",
				rank,
				firstLine+1,
				firstLine+2,
			)
			if result.Fix != expectedFix || result.Title != "data lost if rename persists before write (/out/part*)" {
				t.Fatalf("title %q and fix %q, expected the fix %q", result.Title, result.Fix, expectedFix)
			}
			if result.Crash.GetLostCount() != 1 || !slices.Equal(result.CrashedServers, []string{"storage"}) {
				t.Fatalf("witness %+v on %q, expected one lost operation on storage", result.Crash, result.CrashedServers)
			}
		}
	}
	if len(ids) != 1 {
		t.Fatalf("%d IDs, expected 1", len(ids))
	}
}

func TestIDSeparatesTheFunctionsOfTheLayerAtFault(t *testing.T) {
	b := newTraceBuilder(2, 0)
	first, second := b.addSave(0, trace.None, "save_state", "save.star"), b.addSave(1, trace.None, "save_log", "save.star")
	g := b.buildGraph(t)
	if explainMissingFsync(t, g, task.Application, first).ID == explainMissingFsync(t, g, task.Application, second).ID {
		t.Error("two functions of a script share an application finding")
	}
	result := explainMissingFsync(t, g, task.Filesystem, first)
	if result.ID != explainMissingFsync(t, g, task.Filesystem, second).ID {
		t.Error("one server function has two file system findings")
	}
	if expected := "Call fsync on /part0.tmp after the write at offset 0 of /part0.tmp on storage (server.go:1)"; !strings.HasPrefix(
		result.Fix,
		expected,
	) {
		t.Errorf("fix %q, expected the prefix %q", result.Fix, expected)
	}
}

func TestLayerSelectsTheSourceLines(t *testing.T) {
	b := newTraceBuilder(1, 0)
	b.Calls = []trace.Call{{Name: "checkpoint", Parent: trace.None, Site: b.addSite("run", "save.star", 7)}}
	b.addEvent(trace.Event{Op: trace.CallBegin, Process: 2}, 0)
	events := b.addSave(0, 0, "commitStep", "library.go")
	b.Calls[0].End = b.addEvent(trace.Event{Op: trace.CallEnd, Process: 2}, 0)
	g := b.buildGraph(t)
	for layer, expected := range map[task.Layer]string{
		task.Checkpoint:  "order write library.go:1 rename library.go:2",
		task.Application: "atomicity checkpoint save.star:7 checkpoint save.star:7",
	} {
		o := explainMissingFsync(t, g, layer, events).Orderings[0]
		if actual := fmt.Sprintf("%s %s %s %s %s", o.Kind, o.First.Call, o.First.Source, o.Second.Call, o.Second.Source); actual != expected {
			t.Errorf("layer %s: %q, expected %q", layer, actual, expected)
		}
	}
}

func TestKindsOfCause(t *testing.T) {
	b := newTraceBuilder(2, 0)
	events, other := b.addSave(0, trace.None, "run", "save.star"), b.addSave(1, trace.None, "run", "save.star")
	g := b.buildGraph(t)
	data, rename := getFirstPersistNode(g, events.write), getFirstPersistNode(g, events.rename)
	for _, test := range []struct {
		// The crash fails if it has the node in and lacks the node out. Either may be NoNode.
		in, out                persistence.Node
		title, fix             string
		expectedCrashedServers []string
	}{
		{g.GetEventNode(events.renameEnd), rename, "if rename is lost after rename returned", "Call fsync_dir on /out and on /run after", []string{"metadata"}},
		{g.GetEventNode(events.renameEnd), getFirstPersistNode(g, other.rename), "if rename is lost after rename returned", "wait for it at a barrier", nil},
		{data, rename, "if a crash comes between write and rename", "A restart can see the write", nil},
		{data + 2, data, "if only part of write persists", "temporary file and rename", []string{"storage"}},
		{getFirstPersistNode(g, other.rename), data, "if rename persists before write", "wait for it at a barrier", []string{"storage"}},
		{rename, NoNode, "after rename, even if the run completes", "no sync removes it", nil},
		{NoNode, rename, "if a crash comes before rename", "The initial disks fail", nil},
		{NoNode, NoNode, "at every crash point", "needs no crash", nil},
	} {
		fails := func(crash persistence.Set) bool {
			return (test.in == NoNode || crash.Contains(test.in)) && (test.out == NoNode || !crash.Contains(test.out))
		}
		result := explainFailure(t, g, task.Application, fails, max(test.in, 0))
		if strings.Split(result.Title, " (")[0] != "data lost "+test.title || !strings.Contains(result.Fix, test.fix) ||
			!slices.Equal(result.CrashedServers, test.expectedCrashedServers) {
			t.Errorf("title %q, fix %q and servers %q, expected %+v", result.Title, result.Fix, result.CrashedServers, test)
		}
	}
}

func TestFailureBetweenTwoClientCallsBlamesTheReturnedCall(t *testing.T) {
	b := newTraceBuilder(1, 0)
	events := b.addSave(0, trace.None, "run", "save.star")
	g := b.buildGraph(t)
	cause := Cause{Kind: report.Atomicity, First: g.GetEventNode(b.Calls[0].End), Second: g.GetEventNode(b.Calls[1].Begin)}
	witness := addNodes(g, g.NewSet(), cause.First, getFirstPersistNode(g, events.write))
	result := Build(g, task.Failure{Layer: task.Filesystem, Damage: "data lost"}, witness, []Cause{cause})
	if expected := "The failure starts when the write of /run/part0.tmp (save.star:1) returns"; !strings.HasPrefix(result.Fix, expected) {
		t.Errorf("fix %q, expected the prefix %q", result.Fix, expected)
	}
}
