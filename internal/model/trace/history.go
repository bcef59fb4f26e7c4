package trace

import (
	"errors"
	"fmt"
	"path"
	"reflect"
	"slices"
	"strings"

	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// A history trace has the calls and the events of the ranks, exactly as a recording of that history has them, and no event of a
// server. So ExtractHistory reads both, and a job can record the calls of either on its own build.

const (
	markCall      = "mark"
	rangeSyncCall = "sync_range"
)

// BuildHistoryTrace returns the stored form of history. disk has the model and the sector size of all servers.
func BuildHistoryTrace(history *sdktrace.History, disk Server) *Trace {
	t := &Trace{IsHistory: true, Servers: []Server{disk}, Processes: []string{disk.Name}}
	t.Execution = sdktrace.Execution{Description: history.Description, Coverage: history.Coverage}
	for rank := range history.RankCount {
		t.Processes = append(t.Processes, fmt.Sprint("rank", rank))
	}
	siteIndexes := map[Site]int32{}
	addCall := func(call *sdktrace.HistoryCall) *Call {
		if _, isKnown := siteIndexes[call.Site]; !isKnown {
			siteIndexes[call.Site] = int32(len(t.Sites))
			t.Sites = append(t.Sites, call.Site)
		}
		t.Calls = append(t.Calls, Call{
			Name: call.Name, Rank: int32(call.Rank), Parent: None, Site: siteIndexes[call.Site], Begin: None, End: None,
			Path: call.Path, NewPath: call.NewPath, Offset: call.Offset, Data: call.Data, FileID: uint64(call.FileID),
		})
		return &t.Calls[len(t.Calls)-1]
	}
	addEvent := func(event Event, rank int) int32 {
		event.Process = int32(len(t.Servers) + rank)
		event.Site = None
		t.Events = append(t.Events, event)
		return int32(len(t.Events) - 1)
	}
	for index := range history.Setup {
		addCall(&history.Setup[index])
	}
	// receivedMessages is indexed by a call. A message has the number of its Send event.
	successors, receivedMessages := history.ListSuccessors(), make([][]int32, len(history.Calls))
	for index := range history.Calls {
		source := &history.Calls[index]
		for _, message := range receivedMessages[index] {
			addEvent(Event{Op: Receive, Call: None, Message: message}, source.Rank)
		}
		callIndex := int32(len(t.Calls))
		call := addCall(source)
		call.Begin = addEvent(Event{Op: CallBegin, Call: callIndex}, source.Rank)
		if call.Name == markCall {
			call.Data = nil
			addEvent(Event{Op: Mark, Call: callIndex, Name: call.Path}, source.Rank)
		}
		call.End = addEvent(Event{Op: CallEnd, Call: callIndex}, source.Rank)
		for _, successor := range successors[index] {
			message := addEvent(Event{Op: Send, Call: None, Message: int32(len(t.Events))}, source.Rank)
			receivedMessages[successor] = append(receivedMessages[successor], message)
		}
	}
	AddHistoryArguments(t, history)
	return t
}

// AddHistoryArguments stores in the events of t, which has the calls of history, the arguments that a stored Call lacks:
// the output of each mark, and the length of each sync_range.
func AddHistoryArguments(t *Trace, history *sdktrace.History) {
	var outputs [][]byte
	var lengths []int64
	for _, call := range history.Calls {
		switch call.Name {
		case markCall:
			outputs = append(outputs, call.Data)
		case rangeSyncCall:
			lengths = append(lengths, call.Length)
		}
	}
	for index := range t.Events {
		switch event := &t.Events[index]; {
		case event.Op == Mark:
			event.Data = outputs[0]
			outputs = outputs[1:]
		case event.Op == CallBegin && t.Calls[event.Call].Name == rangeSyncCall:
			event.Offset = lengths[0]
			lengths = lengths[1:]
		}
	}
}

// HasHistory reports whether t is a history trace, or a recording of one.
func HasHistory(t *Trace) bool {
	isTracerEngine := func(entry sdktrace.ScheduleCoverage) bool { return entry.Kind == sdktrace.TracerEngine }
	return t.IsHistory || t.Target != "" && (len(t.Checker) > 0 || slices.ContainsFunc(t.Execution.Coverage, isTracerEngine))
}

var errUnknownRange = errors.New("its release did not store the length of a sync of a range, so no other build can repeat its calls; " +
	"trace the program again")

// ExtractHistory returns the history of t, for which HasHistory holds. The files are numbered by their first use, so all
// recordings of one history give equal calls.
func ExtractHistory(t *Trace) (*sdktrace.History, error) {
	history := &sdktrace.History{RankCount: len(t.Processes) - len(t.Servers), Description: t.Execution.Description, Coverage: t.Execution.Coverage}
	fileNumbers := map[uint64]int{}
	convertCall := func(call *Call) sdktrace.HistoryCall {
		converted := sdktrace.HistoryCall{
			Name: call.Name, Rank: int(call.Rank), Path: call.Path, NewPath: call.NewPath, Offset: call.Offset, Data: call.Data,
		}
		if _, isKnown := fileNumbers[call.FileID]; !isKnown && (call.Name == "create" || call.Name == "open") {
			fileNumbers[call.FileID] = len(fileNumbers) + 1
		}
		converted.FileID = fileNumbers[call.FileID]
		if call.Site != None {
			converted.Site = t.Sites[call.Site]
		}
		return converted
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin == None && call.Parent == None {
			history.Setup = append(history.Setup, convertCall(call))
		}
	}
	// senders maps a message to the call that it follows. lastCalls and predecessors are indexed by a process.
	senders, lastCalls, predecessors := map[int32]int{}, map[int32]int{}, map[int32][]int{}
	for index := range t.Events {
		event := &t.Events[index]
		_, hasCall := lastCalls[event.Process]
		switch {
		case int(event.Process) < len(t.Servers):
		case event.Op == CallBegin && event.Call != None && t.Calls[event.Call].Parent == None:
			call := convertCall(&t.Calls[event.Call])
			call.Rank = int(event.Process) - len(t.Servers)
			call.Length = event.Offset
			if call.Name == rangeSyncCall && call.Length == 0 {
				return nil, errUnknownRange
			}
			call.Predecessors = predecessors[event.Process]
			delete(predecessors, event.Process)
			lastCalls[event.Process] = len(history.Calls)
			history.Calls = append(history.Calls, call)
		case event.Op == Mark && hasCall:
			history.Calls[lastCalls[event.Process]].Data = event.Data
		case event.Op == Send && event.Call == None && hasCall:
			senders[event.Message] = lastCalls[event.Process]
		case event.Op == Receive:
			if sender, isFromRank := senders[event.Message]; isFromRank {
				predecessors[event.Process] = append(predecessors[event.Process], sender)
			}
		}
	}
	return history, nil
}

// ExtractHistories returns the distinct histories of the executions of one trace. A recording has one execution per placement.
func ExtractHistories(executions []*Trace) (histories []*sdktrace.History, err error) {
	for _, t := range executions {
		history, err := ExtractHistory(t)
		if err != nil {
			return nil, err
		}
		if t.IsHistory || len(histories) == 0 || !reflect.DeepEqual(history.Calls, histories[len(histories)-1].Calls) {
			histories = append(histories, history)
		}
	}
	return histories, nil
}

// BuildSingleDiskTrace returns the calls of history as the events of one server, which has the traced directory as its root.
func BuildSingleDiskTrace(history *sdktrace.History, disk Server) *Trace {
	root := history.Setup[0].Path
	disk.Name = path.Base(root)
	t := &Trace{Servers: []Server{disk}, Processes: []string{disk.Name}}
	ops := map[string]Op{
		"create": Create, "write": Write, "truncate": Truncate, "fsync": Fsync, rangeSyncCall: Fsync, "fsync_dir": Fsync,
		"mkdir": Mkdir, "rmdir": Rmdir, "rename": Rename, "unlink": Unlink, markCall: Mark,
	}
	getDiskPath := func(historyPath string) string { return path.Join("/", strings.TrimPrefix(historyPath, root)) }
	filePaths := map[int]string{}
	appendEvents := func(events []Event, calls []sdktrace.HistoryCall) []Event {
		for _, call := range calls {
			event := Event{Op: ops[call.Name], Call: None, Site: None, Path: getDiskPath(call.Path), Offset: call.Offset, Data: call.Data}
			switch call.Name {
			case "create", "open":
				filePaths[call.FileID] = event.Path
			case "write", "truncate", "fsync", rangeSyncCall:
				event.Path = filePaths[call.FileID]
				event.Length = call.Length
			case "rename":
				event.NewPath = getDiskPath(call.NewPath)
				for id, filePath := range filePaths {
					if rest, isMoved := strings.CutPrefix(filePath+"/", event.Path+"/"); isMoved {
						filePaths[id] = path.Join(event.NewPath, rest)
					}
				}
			case markCall:
				event.Path = ""
				event.Name = call.Path
			}
			if event.Op != 0 {
				events = append(events, event)
			}
		}
		return events
	}
	t.Setup = appendEvents(nil, history.Setup[1:])
	t.Events = appendEvents(nil, history.Calls)
	return t
}
