// Package tracetest generates seeded random traces for tests.
package tracetest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
)

// The operands are few, so that calls collide, and lie around the sector and page boundaries.
var (
	paths   = []string{"/a", "/a", "/a", "/b", "/b", "/c", "/d", "/d/a", "/d/b", "/d/e", "/e", "/e/a", "/e/d", "/"}
	offsets = []int64{0, 0, 0, 100, 512, 600, 2500, 4000, 4096, 6000, 8192, 12288}
	lengths = []int{1, 100, 100, 512, 600, 2500, 4096}
	ops     = []trace.Op{
		trace.Create, trace.Create, trace.Create, trace.Mkdir, trace.Link, trace.Link, trace.Unlink, trace.Rmdir,
		trace.Rename, trace.Rename, trace.Rename, trace.Write, trace.Write, trace.Write, trace.Write, trace.Write,
		trace.Truncate, trace.Truncate, trace.Truncate, trace.Setxattr, trace.Fsync, trace.Fsync, trace.Fdatasync,
	}
)

// DrawPath returns one of the few paths that the generated calls use.
func DrawPath(random *rand.Rand) string { return drawElement(random, paths) }

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// DrawCall returns a disk call of server, which may be invalid. Its data contains no zero byte.
func DrawCall(random *rand.Rand, server int32) trace.Event {
	event := trace.Event{Op: drawElement(random, ops), Process: server, Call: trace.None, Site: trace.None, Path: DrawPath(random)}
	switch event.Op {
	case trace.Link, trace.Rename:
		event.NewPath = DrawPath(random)
	case trace.Write:
		event.Offset = drawElement(random, offsets)
		event.Data = slices.Repeat([]byte{byte('a' + random.IntN(26))}, drawElement(random, lengths))
	case trace.Truncate:
		event.Offset = drawElement(random, offsets)
	case trace.Setxattr:
		event.Name, event.Data = drawElement(random, []string{"user.x", "user.y"}), []byte{byte('0' + random.IntN(3))}
	case trace.Fsync:
		if random.IntN(16) == 0 {
			event.Op, event.Path = trace.Syncfs, ""
		}
	default:
	}
	return event
}

// Options describes a random trace.
type Options struct {
	// Servers lists the disks; Generate names them.
	Servers []trace.Server
	// Messages are generated only if ClientCount is positive.
	ClientCount, EventCount int
	// HasConcurrentSyncs lets sync calls overlap the events before them.
	HasConcurrentSyncs bool
	// HasRangeSyncs limits half of the sync calls to a range.
	HasRangeSyncs bool
	// HasUnindexedClients gives each message a server at one end, and adds so many idle clients that trace.Order indexes none.
	HasUnindexedClients bool
}

// Generate returns a valid trace whose disks start with the directory /d and the files /a and /d/b.
func Generate(random *rand.Rand, options Options) *trace.Trace {
	t := &trace.Trace{Servers: slices.Clone(options.Servers)}
	namespace := trace.NewNamespace(len(t.Servers))
	appendIfValid := func(events *[]trace.Event, event trace.Event) {
		event.Call, event.Site = trace.None, trace.None
		if _, err := namespace.Apply(&event); err == nil {
			*events = append(*events, event)
		}
	}
	for server := range int32(len(t.Servers)) {
		t.Servers[server].Name = fmt.Sprint("server", server)
		t.Processes = append(t.Processes, t.Servers[server].Name)
		appendIfValid(&t.Setup, trace.Event{Op: trace.Mkdir, Process: server, Path: "/d"})
		for _, path := range []string{"/a", "/d/b"} {
			appendIfValid(&t.Setup, trace.Event{Op: trace.Create, Process: server, Path: path})
			if length := drawElement(random, offsets); length > 0 {
				appendIfValid(&t.Setup, trace.Event{Op: trace.Write, Process: server, Path: path, Data: slices.Repeat([]byte{'O'}, int(length))})
			}
		}
	}
	for client := range options.ClientCount {
		t.Processes = append(t.Processes, fmt.Sprint("client", client))
	}
	var inFlight []int32
	for len(t.Events) < options.EventCount {
		if options.ClientCount > 0 && (random.IntN(5) == 0 || options.HasUnindexedClients && random.IntN(2) == 0) {
			event, serverCount := drawMessageEvent(random, t, &inFlight), int32(len(t.Servers))
			if options.HasUnindexedClients && event.Op == trace.Receive && t.Events[event.Message].Process >= serverCount {
				event.Process %= serverCount
			}
			t.Events = append(t.Events, event)
			continue
		}
		event := DrawCall(random, random.Int32N(int32(len(t.Servers))))
		if options.HasConcurrentSyncs && event.Op.IsSync() {
			event.ConcurrentCount = random.Int32N(4)
		}
		if options.HasRangeSyncs && event.Op.IsSync() && random.IntN(2) == 0 {
			event.Offset, event.Length = drawElement(random, offsets), int64(drawElement(random, lengths))
		}
		appendIfValid(&t.Events, event)
	}
	for options.HasUnindexedClients && len(t.Processes) < 10*len(t.Servers) {
		t.Processes = append(t.Processes, fmt.Sprint("idle", len(t.Processes)))
	}
	return t
}

// drawMessageEvent returns a new Send, or the Receive of one of the messages inFlight.
func drawMessageEvent(random *rand.Rand, t *trace.Trace, inFlight *[]int32) trace.Event {
	event := trace.Event{Op: trace.Send, Process: random.Int32N(int32(len(t.Processes))), Message: int32(len(t.Events)), Call: trace.None, Site: trace.None}
	if index := random.IntN(len(*inFlight) + 1); index < len(*inFlight) {
		event.Op, event.Message = trace.Receive, (*inFlight)[index]
		*inFlight = slices.Delete(*inFlight, index, index+1)
	} else {
		*inFlight = append(*inFlight, event.Message)
	}
	return event
}

// DrawServers returns count servers with random sector sizes and random elements of models.
func DrawServers(random *rand.Rand, count int, models []string) []trace.Server {
	servers := make([]trace.Server, count)
	for index := range servers {
		servers[index] = trace.Server{Model: drawElement(random, models), SectorSize: drawElement(random, []int{512, 2048, 4096, 4096})}
	}
	return servers
}

// NewSingleServer returns the trace of one server with 4,096-byte sectors. It sets the Call and Site of all events.
func NewSingleServer(model string, setup, events []trace.Event) *trace.Trace {
	t := &trace.Trace{
		Servers: []trace.Server{{Name: "server0", Model: model, SectorSize: trace.PageSize}}, Processes: []string{"server0"},
		Setup: slices.Clone(setup), Events: slices.Clone(events),
	}
	for _, list := range [][]trace.Event{t.Setup, t.Events} {
		for index := range list {
			list[index].Call, list[index].Site = trace.None, trace.None
		}
	}
	return t
}
