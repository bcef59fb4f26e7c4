package workload

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// CallRepeater repeats calls of a trace one at a time. Each of their ranks has a client of its own, which may cache writes.
type CallRepeater struct {
	rank      record.Rank
	recorded  *trace.Trace
	getLayout func(fileID uint64) stripefs.Layout
	clients   map[int32]*historyRank
	// openFiles holds the open handles of each rank and file, the latest last.
	openFiles map[rankFile][]*stripefs.File
}

type rankFile struct {
	rank   int32
	fileID uint64
}

// NewCallRepeater returns a repeater that makes calls of recorded as rank. getLayout receives the trace.Call.FileID of a create.
func NewCallRepeater(rank record.Rank, recorded *trace.Trace, getLayout func(fileID uint64) stripefs.Layout) *CallRepeater {
	return &CallRepeater{rank, recorded, getLayout, map[int32]*historyRank{}, map[rankFile][]*stripefs.File{}}
}

// unrepeatedNames are the calls that have no effect on the servers apart from that of their children.
var unrepeatedNames = []string{"barrier", "checkpoint", "mark", "read"}

// RepeatCalls stops at the first error.
func (r *CallRepeater) RepeatCalls(calls []*trace.Call) error {
	for _, call := range calls {
		if slices.Contains(unrepeatedNames, call.Name) {
			continue
		}
		if err := r.repeatCall(call); err != nil && (call.Name != "write" || !errors.Is(err, syscall.ESTALE)) {
			return err
		}
	}
	return nil
}

func (r *CallRepeater) repeatCall(call *trace.Call) error {
	if r.clients[call.Rank] == nil {
		r.clients[call.Rank] = newHistoryRank(r.rank)
	}
	client, key := r.clients[call.Rank], rankFile{call.Rank, call.FileID}
	repeated := trace.HistoryCall{Name: call.Name, Path: call.Path, NewPath: call.NewPath, Offset: call.Offset, Length: call.Length, Data: call.Data}
	if call.Site != trace.None {
		repeated.Site = r.recorded.Sites[call.Site]
	}
	handles := r.openFiles[key]
	if len(handles) > 0 {
		client.files[repeated.FileID] = handles[len(handles)-1]
	}
	client.layout = r.getLayout(call.FileID)
	err := client.executeCall(&repeated)
	switch call.Name {
	case "create", "open":
		r.openFiles[key] = append(handles, client.files[repeated.FileID])
	case "close":
		r.openFiles[key] = handles[:len(handles)-1]
	}
	return err
}

// SyncSessions makes all repeated calls durable.
func (r *CallRepeater) SyncSessions() (err error) {
	for _, rank := range slices.Sorted(maps.Keys(r.clients)) {
		err = errors.Join(err, r.clients[rank].session.GetClient().SyncAll())
	}
	return err
}
