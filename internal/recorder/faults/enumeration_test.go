package faults_test

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	tracefile "lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

// listImagesPlainly tries every subset of the micro-operations of a server's first eventCount events.
func listImagesPlainly(g *persistence.Graph, server, eventCount int) map[string]bool {
	events, forced := g.Order.GetEvents(int32(server))[:eventCount], g.NewSet()
	var optional []persistence.Node
	for _, event := range events {
		for node, end := g.GetPersistNodes(event); node < end; node++ {
			if g.Precedes(node, g.GetEventNode(events[eventCount-1])) {
				forced.Add(node)
			} else {
				optional = append(optional, node)
			}
		}
	}
	builder, images := image.NewBuilder(g), map[string]bool{}
	var visit func(state persistence.Set, index int)
	visit = func(state persistence.Set, index int) {
		if index == len(optional) {
			images[formatDisk(builder.Build(state).GetDisks()[server], "/")] = true
			return
		}
		visit(state, index+1)
		isLostPredecessor := func(earlier persistence.Node) bool {
			return !state.Contains(earlier) && g.Precedes(earlier, optional[index])
		}
		if !slices.ContainsFunc(optional[:index], isLostPredecessor) {
			state = slices.Clone(state)
			state.Add(optional[index])
			visit(state, index+1)
		}
	}
	visit(forced, 0)
	return images
}

// restart is what the rest of the system can tell of a restart.
type restart struct {
	// otherEventCount counts the earlier events, apart from the server's disk calls.
	server, otherEventCount int
	image                   string
}

func describeRestart(g *persistence.Graph, server, position int, crashed string) restart {
	earlier := g.Trace.Events
	if events := g.Order.GetEvents(int32(server)); position < len(events) {
		earlier = earlier[:events[position]]
	}
	isOwnDiskCall := func(event trace.Event) bool { return int(event.Process) == server && event.Op.IsDiskCall() }
	return restart{server, len(slices.DeleteFunc(slices.Clone(earlier), isOwnDiskCall)), crashed}
}

// formatImageAfterFault returns the disk of server according to recorded, just before it starts again.
func formatImageAfterFault(t *testing.T, recorded *trace.Trace, server int) string {
	if err := tracefile.Validate(recorded); err != nil {
		t.Fatal(err)
	}
	g, end := testutil.RequireValue(persistence.Build(recorded))(t), recorded.FindFault()
	for recorded.Events[recorded.FindFault()].Name == trace.PowerLoss && recorded.Events[end].Op != trace.Syncfs {
		end++
	}
	state := g.NewSet()
	for node := range g.GetEventNode(end) {
		if state.Add(node); slices.ContainsFunc(g.GetPredecessors(node), func(earlier persistence.Node) bool { return earlier >= node }) {
			t.Fatalf("node %d has the predecessors %v, expected only earlier nodes", node, g.GetPredecessors(node))
		}
	}
	return formatDisk(image.NewBuilder(g).Build(state).GetDisks()[server], "/")
}

func TestRestartsEqualPlainEnumeration(t *testing.T) {
	for _, model := range persistence.GetModelNames() {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			m := new(mirror)
			m.searchFaults(t, model, func(baseline *faults.Execution, record recordFunction) {
				g := testutil.RequireValue(persistence.Build(baseline.Trace))(t)
				expected, actual, hasLostConnection := map[restart]bool{}, map[restart]bool{}, false
				for server := range g.Trace.Servers {
					for position := range len(g.Order.GetEvents(int32(server))) + 1 {
						for crashed := range listImagesPlainly(g, server, position) {
							expected[describeRestart(g, server, position, crashed)] = true
						}
					}
				}
				list := testutil.RequireValue(faults.ListFaults(baseline, []string{faults.ServerRestart}))(t)
				for _, fault := range list.Faults[1:] { // The first is the loss of a server.
					recorded := record(fault).Trace
					if traced := formatImageAfterFault(t, recorded, fault.Process); !slices.Equal(m.startImages, []string{traced}) {
						t.Fatalf("%s: the server starts on %q, but the trace has %q", recorded.Execution.Description, m.startImages, traced)
					}
					if fault.Image != nil {
						actual[describeRestart(g, fault.Process, fault.Position, m.startImages[0])] = true
					}
					hasLostConnection = hasLostConnection || errors.Is(m.lastError, wire.ErrConnectionLost)
				}
				if !maps.Equal(actual, expected) || list.IsBounded || !hasLostConnection {
					t.Errorf("%d distinct restarts, expected %d; bounded: %v; lost connection: %v", len(actual), len(expected), list.IsBounded, hasLostConnection)
				}
			})
		})
	}
}

func TestPowerLossAddsNoImageBeforeTheRestart(t *testing.T) {
	t.Parallel()
	m := new(mirror)
	m.searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		g := testutil.RequireValue(persistence.Build(baseline.Trace))(t)
		for _, fault := range listFaults(t, baseline, faults.ServerRestart) {
			if fault.Image == nil || fault.Image.IsKill {
				continue
			}
			faulty, legal := testutil.RequireValue(persistence.Build(record(fault).Trace))(t), listImagesPlainly(g, fault.Process, fault.Position)
			const syncAndMarkCount = 3
			for count := range len(testutil.RequireValue(fault.Image.ListReplacementCalls())(t)) + syncAndMarkCount + 1 {
				for crashed := range listImagesPlainly(faulty, fault.Process, fault.Position+count) {
					if !legal[crashed] {
						t.Fatalf("%s: event %d of the power loss has the new image %s", faulty.Trace.Execution.Description, count, crashed)
					}
				}
			}
		}
	})
}

func TestEachDiskCallFails(t *testing.T) {
	t.Parallel()
	m := new(mirror)
	m.searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		expectedCount, failedPositions := m.diskCallCount, map[int]bool{}
		for _, fault := range listFaults(t, baseline, faults.IOError) {
			recorded, call := record(fault).Trace, baseline.DiskCalls[fault.Position]
			mark := recorded.FindFault()
			next := recorded.Events[mark+1]
			hasEffect := next.Process == recorded.Events[mark].Process && next.Op == call.Op && next.Path == call.Path
			if fault.Effect == faults.DroppedPages || fault.Effect == faults.CleanPages {
				continue
			}
			// The only write across a sector boundary starts 96 bytes before it.
			if expectedLength := map[faults.Effect]int{faults.PartialEffect: 96, faults.WholeEffect: call.Length}; hasEffect !=
				(fault.Effect != faults.NoEffect) || hasEffect && len(next.Data) != expectedLength[fault.Effect] {
				t.Errorf("%s: the next event is %v of %d bytes", recorded.Execution.Description, next.Op, len(next.Data))
			}
			if m.lastError == nil {
				t.Errorf("%s: the server has seen no error", recorded.Execution.Description)
			}
			failedPositions[fault.Position] = failedPositions[fault.Position] || fault.Errno == syscall.EIO
		}
		if len(failedPositions) != expectedCount {
			t.Errorf("%d disk calls have failed, expected %d", len(failedPositions), expectedCount)
		}
	})
}

func TestFailedSyncDropsTheDirtyPagesOfItsFile(t *testing.T) {
	t.Parallel()
	for model, expected := range map[string]string{"ext4-ordered": "old\x00\x00\x00", "ext4-journal": ""} {
		newEvent := func(op trace.Op, path, data string) trace.Event {
			return trace.Event{Op: op, Path: path, Data: []byte(data), Call: trace.None, Site: trace.None}
		}
		prefix := &trace.Trace{Servers: []trace.Server{{Name: "s", Model: model, SectorSize: 512}}, Processes: []string{"s"}}
		prefix.Events = []trace.Event{
			newEvent(trace.Create, "/a", ""), newEvent(trace.Create, "/b", ""), newEvent(trace.Write, "/a", "old"), newEvent(trace.Fsync, "/a", ""),
			newEvent(trace.Write, "/a", "longer"), newEvent(trace.Write, "/b", "other"),
		}
		var actual string
		for _, write := range testutil.RequireValue(faults.ListDroppingWrites(prefix, 0, []trace.Event{newEvent(trace.Fdatasync, "/a", "")}))(t) {
			actual += string(write.Data)
		}
		if actual != expected {
			t.Errorf("on %s, the writes have %q, expected %q", model, actual, expected)
		}
	}
}

func TestRankIsKilledAfterEachNumberOfRequests(t *testing.T) {
	t.Parallel()
	m := new(mirror)
	m.searchFaults(t, trace.DefaultModel, func(baseline *faults.Execution, record recordFunction) {
		expected, actual := map[[2]int]bool{}, map[[2]int]bool{}
		for count := range m.requestCounts[0] + 1 {
			expected[[2]int{count, m.requestCounts[1]}], expected[[2]int{m.requestCounts[0], count}] = true, true
		}
		for _, fault := range listFaults(t, baseline, faults.RankKill) {
			if err := tracefile.Validate(record(fault).Trace); err != nil {
				t.Fatal(err)
			}
			actual[m.requestCounts] = true
		}
		if !maps.Equal(actual, expected) {
			t.Errorf("the servers have received %v requests, expected %v", actual, expected)
		}
	})
}

func TestParseKinds(t *testing.T) {
	if kinds, err := faults.ParseKinds("rank-kill,server-restart,rank-kill"); err != nil || !slices.Equal(kinds, []string{"server-restart", "rank-kill"}) {
		t.Errorf("the kinds are %q with the error %v", kinds, err)
	}
	if _, err := faults.ParseKinds("io-error,reboot"); err == nil {
		t.Error("the kind reboot is accepted")
	}
}
