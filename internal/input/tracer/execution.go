package tracer

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
)

// operation is a disk call, a mark, a close or an exit. Its Event has paths, and a ConcurrentCount of operations.
type operation struct {
	capture.Record
	site trace.Site
	// file is the operand, and removedFile the file that loses a name other than by being renamed. Each may be nil.
	file, removedFile *file
}

// execution holds the operations of one run, in the order in which they returned.
type execution struct {
	*disks
	operations  []operation
	description string
	filesByKey  map[capture.FileKey]*file
}

func (r *recording) newExecution(records []capture.Record) (*execution, error) {
	initialDisks, err := newDisks(r.request.Roots, r.setup)
	if err != nil {
		return nil, err
	}
	e := &execution{disks: initialDisks, filesByKey: map[capture.FileKey]*file{}}
	// operationCounts holds the number of operations before each record.
	operationCounts, outputs := make([]int, len(records)), attributeRankOutput(records)
	for index, record := range records {
		operationCounts[index] = len(e.operations)
		event := &record.Event
		if record.StartIndex > 0 {
			event.ConcurrentCount = int32(len(e.operations) - operationCounts[record.StartIndex])
		}
		if record.Kind == capture.RankOutputRecord || record.Kind == capture.LauncherOutputRecord {
			event.Data = outputs[index]
		}
		if err := e.applyOperation(operation{Record: record, site: r.sources.describeSite(&record)}); err != nil {
			const format = "%s by %s fails on the traced state of %s (does an untraced process change it?): %w"
			return nil, fmt.Errorf(format, record.CallName, record.Program, e.roots[event.Process], err)
		}
	}
	describeStructures(e.operations)
	return e, nil
}

// applyOperation completes o, and adds it unless no image or output can show it.
func (e *execution) applyOperation(o operation) (err error) {
	switch event := &o.Event; {
	case o.Kind == capture.InitialRecord:
		e.filesByKey[o.File] = e.findFile(event.Process, event.Path)
		return nil
	case o.Kind == capture.AnonymousRecord:
		e.filesByKey[o.File] = &file{}
		return nil
	case event.Op == 0:
		o.file = e.filesByKey[o.File]
	case event.Op == trace.Mark:
		if event.Process, event.Name = int32(len(e.roots)), formatLabel(event.Data); len(event.Data) == 0 {
			return nil
		}
	case event.Path != "":
		o.removedFile = e.findFile(event.Process, cmp.Or(event.NewPath, event.Path))
		if o.file, err = e.applyNameChange(*event, len(e.operations)); o.File != (capture.FileKey{}) {
			e.filesByKey[o.File] = o.file
		}
	case event.Op != trace.Syncfs:
		if o.file = e.filesByKey[o.File]; o.file == nil {
			return errors.New("no traced call created its file")
		} else if o.file.inode == 0 {
			return nil
		}
		var isLinked bool
		if event.Path, isLinked = e.getPath(o.file); !isLinked {
			event.Handle, e.operations[o.file.removal].Event.Handle = int32(o.file.inode), int32(o.file.inode)
		}
		o.file.applyContentChange(*event)
	}
	e.operations = append(e.operations, o)
	return err
}

// listEvents returns the events and the sites of e. A message orders any two consecutive events of different processes.
func (e *execution) listEvents() (events []trace.Event, sites []trace.Site) {
	// eventCounts holds the number of events before each operation.
	eventCounts, siteIndexes := make([]int, len(e.operations)), map[trace.Site]int{}
	var messageCount int32
	for index, o := range e.operations {
		event := o.Event
		if eventCounts[index] = len(events); event.Op == 0 {
			continue
		}
		if last := len(events) - 1; last >= 0 && events[last].Process != event.Process {
			send := trace.Event{Op: trace.Send, Message: messageCount, Call: trace.None, Site: trace.None}
			receive := send
			send.Process, receive.Op, receive.Process = events[last].Process, trace.Receive, event.Process
			events, messageCount = append(events, send, receive), messageCount+1
		}
		if _, exists := siteIndexes[o.site]; !exists {
			siteIndexes[o.site], sites = len(sites), append(sites, o.site)
		}
		event.Call, event.Site, event.ConcurrentCount = trace.None, int32(siteIndexes[o.site]), 0
		for _, concurrent := range events[eventCounts[index-int(o.Event.ConcurrentCount)]:] {
			if concurrent.Process == event.Process && (event.ConcurrentCount > 0 || concurrent.Op.IsDiskCall()) {
				event.ConcurrentCount++
			}
		}
		events = append(events, event)
	}
	return events, sites
}

func (e *execution) hasEqualEvents(other *execution) bool {
	events, _ := e.listEvents()
	otherEvents, _ := other.listEvents()
	return reflect.DeepEqual(events, otherEvents)
}

func (r *recording) buildTrace(e *execution) *trace.Trace {
	t := *r.template
	t.Setup = slices.Clone(r.setup)
	t.Events, t.Sites = e.listEvents()
	relocateLinks(&t, e.roots)
	return &t
}
