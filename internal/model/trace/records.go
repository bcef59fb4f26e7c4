package trace

import (
	"maps"
	"slices"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

func codeHeader(c coder, header *Header) {
	c.codeString(&header.Target)
	codeBool(c, &header.HasChecker)
	codeIntegers(c, &header.EventCount, &header.CallCount)
	if !header.IsVersion1 {
		c.codeString(&header.DiskFormat)
		c.codeString(&header.ProgramPath)
		codeIntegers(c, &header.ExecutionCount)
	}
}

// encodeRecords writes all of t except for its header and the literal bytes of its payloads, which splitter collects.
func encodeRecords(w *writer, t *Trace, splitter *payloadSplitter) error {
	codeTrace(w, t)
	w.writeInteger(int64(len(t.Workload.Files)))
	for _, name := range slices.Sorted(maps.Keys(t.Workload.Files)) {
		w.codeString(&name)
		w.writeBytes(t.Workload.Files[name])
	}
	err := encodePayloads(w, t, splitter)
	if len(t.Checksums) > 0 {
		codeChecksums(w, t)
	}
	return err
}

func decodeRecords(r *reader, payloads *payloadDecoder, t *Trace) {
	codeTrace(r, t)
	for range r.codeCount(0, 2) {
		if t.Workload.Files == nil {
			t.Workload.Files = map[string][]byte{}
		}
		var name string
		r.codeString(&name)
		t.Workload.Files[name] = r.readBytes()
	}
	payloads.decodePayloads(r, t)
	if len(r.data) > 0 {
		codeChecksums(r, t)
	}
}

// codeChecksums codes the last list of the records, which is omitted if it is empty.
func codeChecksums(c coder, t *Trace) {
	if !t.IsVersion1 && !t.IsVersion2 {
		codeList(c, &t.Checksums, checksumSize, func(checksum, _ *sdktrace.Checksum) {
			codeIntegers(c, &checksum.Algorithm)
			codeIntegers(c, &checksum.Prefix)
			codeIntegers(c, &checksum.Length)
		})
	}
}

// The smallest encoded sizes of the records, one byte per field.
const serverSize, siteSize, eventSize, callSize, callTypeSize, raceSize, coverageSize, checksumSize = 3, 3, 11, 14, 2, 3, 3, 3

func codeTrace(c coder, t *Trace) {
	codeList(c, &t.Servers, serverSize, func(server, _ *Server) {
		c.codeString(&server.Name)
		c.codeString(&server.Model)
		codeIntegers(c, &server.SectorSize)
	})
	codeList(c, &t.Processes, 1, func(name, _ *string) { c.codeString(name) })
	codeList(c, &t.Sites, siteSize, func(site, _ *Site) {
		c.codeString(&site.Function)
		c.codeString(&site.File)
		codeIntegers(c, &site.Line)
		if !t.IsVersion1 {
			c.codeString(&site.Callers)
			c.codeString(&site.Structure)
		}
	})
	codeList(c, &t.Calls, callSize, func(call, previous *Call) { codeCall(c, call, previous) })
	for _, events := range []*[]Event{&t.Setup, &t.Events} {
		var lastMessage int32
		codeList(c, events, eventSize, func(event, previous *Event) {
			codeEvent(c, event, previous, &lastMessage)
			if event.Op.IsSync() && !t.IsVersion1 {
				codeIntegers(c, &event.Length)
			}
		})
	}
	c.codeString(&t.Workload.Main)
	codeIntegers(c, &t.Workload.Seed)
	c.codeBytes(&t.Checker)
	if !t.IsVersion1 {
		codeList(c, &t.System.CallTypes, callTypeSize, func(callType, _ *sdktrace.CallType) {
			c.codeString(&callType.Name)
			c.codeString(&callType.SyncName)
		})
		codeIntegers(c, &t.Workload.ExecutionLimit)
		codeExecution(c, &t.Execution)
	}
	if !t.IsVersion1 && !t.IsVersion2 {
		codeList(c, &t.Execution.Coverage, coverageSize, func(entry, _ *sdktrace.ScheduleCoverage) {
			c.codeString(&entry.Kind)
			c.codeString(&entry.Text)
			codeIntegers(c, &entry.Count)
		})
	}
}

func codeExecution(c coder, execution *sdktrace.Execution) {
	codeIntegers(c, &execution.Index, &execution.UntriedRaceCount)
	c.codeString(&execution.Description)
	codeList(c, &execution.Errors, 1, func(text, _ *string) { c.codeString(text) })
	codeList(c, &execution.Races, raceSize, func(race, _ *sdktrace.Race) {
		c.codeString(&race.Description)
		codeIntegers(c, &race.OuterMessage, &race.InnerMessage)
	})
}

func codeCall(c coder, call, previous *Call) {
	c.codeString(&call.Name)
	codeIntegers(c, &call.Rank, &call.Parent, &call.Site)
	codeDelta(c, &call.Begin, previous.Begin)
	codeDelta(c, &call.End, call.Begin)
	c.codeString(&call.Path)
	c.codeString(&call.NewPath)
	codeIntegers(c, &call.Offset)
	codeIntegers(c, &call.FileID, &call.DirectoryID, &call.NewDirectoryID, &call.ReplacedID)
	codeBool(c, &call.Created)
}

func codeEvent(c coder, event, previous *Event, lastMessage *int32) {
	codeIntegers(c, &event.Op)
	if event.Op == Send || event.Op == Receive {
		codeDelta(c, &event.Message, *lastMessage)
		*lastMessage = event.Message
	} else {
		codeIntegers(c, &event.Message)
	}
	codeDelta(c, &event.Call, previous.Call)
	codeIntegers(c, &event.Process, &event.Site, &event.ConcurrentCount, &event.Handle)
	c.codeString(&event.Path)
	c.codeString(&event.NewPath)
	c.codeString(&event.Name)
	codeIntegers(c, &event.Offset)
	if event.Op != Write {
		c.codeBytes(&event.Data)
	}
}
