package tracer

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// maxRankCount is the number of processes that can use a parallel file system concurrently.
const maxRankCount = 256

// historyBuilder turns an execution into the calls of a parallel file system. Each call waits for all that had returned
// when it began. A history holds a sync at its beginning.
type historyBuilder struct {
	sdktrace.History
	// disks is the state after Calls.
	*disks
	// root is the path of the traced directory in the history.
	root string
	// ranks is indexed by the name of a process. freeRanks are those whose processes have ended.
	ranks     map[string]int
	freeRanks []int
	// isSyncing holds the keys of ranks with a sync that has not returned.
	isSyncing map[string]bool
	// openFiles is indexed by a rank.
	openFiles map[int][]*file
	// frontier holds the returned calls that no other returned call has waited for.
	frontier []int
	// largestSizes holds the largest size that each file has had with a name.
	largestSizes map[*file]int64
	// unsyncedRemovals maps a removed file to its last directory, until a sync of that has returned.
	unsyncedRemovals map[*file]*file
}

func describeUnsupportedCall(name, absolutePath string) error {
	const format = "%s needs %s, which stripefs does not support; if recovery does not need that file, pass --exclude"
	return fmt.Errorf(format, absolutePath, name)
}

// delaySyncs returns e with each sync taking effect at its return, or nil if no change or mark has overtaken one. On a parallel
// file system, a sync at its beginning precedes all that those calls send to the same servers, and one at its return covers
// their changes. Each position therefore has crash states that the other lacks.
func (e *execution) delaySyncs() *execution {
	delayed, isDifferent := *e, false
	delayed.operations = slices.Clone(e.operations)
	delayed.description = cmp.Or(e.description, "a sync that other calls have overlapped"+trace.HeldCallSuffix)
	for index, o := range e.operations {
		if o.Event.Handle != 0 {
			continue // Its file has no name at the return.
		}
		delayed.operations[index].Event.ConcurrentCount = 0
		isDifferent = isDifferent || slices.ContainsFunc(e.operations[index-int(o.Event.ConcurrentCount):index], func(other operation) bool {
			return other.Event.Op != 0 && !other.Event.Op.IsSync()
		})
	}
	if !isDifferent {
		return nil
	}
	return &delayed
}

func (r *recording) buildHistory(e *execution) (_ *sdktrace.History, err error) {
	b := &historyBuilder{
		root: "/" + r.Servers[0].Name, ranks: map[string]int{}, openFiles: map[int][]*file{},
		largestSizes: map[*file]int64{}, unsyncedRemovals: map[*file]*file{}, isSyncing: map[string]bool{},
	}
	if b.disks, err = newDisks(e.roots, r.setup); err == nil {
		err = b.addSetup(r.setup)
	}
	// reorderedSyncs holds their indexes, by that of the first operation that has returned during each.
	reorderedSyncs, finishers := map[int][]int{}, map[int]func(){}
	for index, o := range e.operations {
		if start := index - int(o.Event.ConcurrentCount); start < index {
			reorderedSyncs[start] = append(reorderedSyncs[start], index)
		}
	}
	for index := 0; err == nil && index < len(e.operations); index++ {
		for _, syncIndex := range reorderedSyncs[index] {
			if finishers[syncIndex], err = b.beginSync(e.operations[syncIndex], e.operations[index:syncIndex]); err != nil {
				return nil, err
			}
		}
		if o := e.operations[index]; o.Event.ConcurrentCount > 0 {
			finishers[index]()
		} else {
			err = b.addOperation(o)
		}
	}
	b.RankCount, b.Description = max(b.RankCount, 1), e.description
	widenRangeSyncs(b.Calls)
	return &b.History, err
}

func (b *historyBuilder) addSetup(setup []trace.Event) error {
	b.Setup = []sdktrace.HistoryCall{{Name: "mkdir", Path: b.root}}
	for index, event := range setup {
		filePath := path.Join(b.root, event.Path)
		added := sdktrace.HistoryCall{Name: event.Op.String(), Path: filePath, FileID: index, Data: event.Data}
		switch event.Op {
		case trace.Mkdir:
			b.Setup = append(b.Setup, added)
		case trace.Write:
			b.Setup = append(b.Setup, sdktrace.HistoryCall{Name: "open", Path: filePath, FileID: index})
			fallthrough
		case trace.Create:
			b.Setup = append(b.Setup, added, sdktrace.HistoryCall{Name: "close", Path: filePath, FileID: index})
		default:
			return describeUnsupportedCall(event.Op.String(), path.Join(b.roots[0], event.Path))
		}
	}
	return nil
}

// beginSync adds the calls of sync, for which no call waits until finishSync. A rank makes one call at a time, so a
// sync during which another thread of its process makes a call gets a rank of its own.
func (b *historyBuilder) beginSync(sync operation, concurrent []operation) (finishSync func(), err error) {
	isOwn := func(other operation) bool { return other.Process == sync.Process }
	if slices.ContainsFunc(concurrent, isOwn) {
		sync.Process += " sync"
	}
	for b.isSyncing[sync.Process] {
		sync.Process += " sync"
	}
	b.isSyncing[sync.Process] = true
	frontier, removals := b.frontier, maps.Clone(b.unsyncedRemovals)
	err = b.addOperation(sync)
	syncFrontier, syncedRemovals := b.frontier, maps.Clone(removals)
	maps.DeleteFunc(syncedRemovals, func(removed, _ *file) bool { return b.unsyncedRemovals[removed] != nil })
	b.frontier, b.unsyncedRemovals = frontier, removals
	return func() {
		b.frontier, b.isSyncing[sync.Process] = slices.Concat(b.frontier, syncFrontier), false
		maps.DeleteFunc(b.unsyncedRemovals, func(removed, _ *file) bool { return syncedRemovals[removed] != nil })
	}, err
}

// assignRank gives a process a rank. When all are taken, it continues that of a process that has ended.
func (b *historyBuilder) assignRank(process string) error {
	switch _, hasRank := b.ranks[process]; {
	case hasRank:
	case b.RankCount < maxRankCount:
		b.ranks[process] = b.RankCount
		b.RankCount++
	case len(b.freeRanks) > 0:
		b.ranks[process], b.freeRanks = b.freeRanks[0], b.freeRanks[1:]
	default:
		return fmt.Errorf("more than %d processes use the directory concurrently", maxRankCount)
	}
	return nil
}

func (b *historyBuilder) addOperation(o operation) error {
	if o.file != nil {
		o.file = b.files[o.file.inode]
	}
	if o.Event.Op == 0 {
		b.addCloses(o)
		return nil
	}
	if err := b.assignRank(o.Process); err != nil {
		return err
	}
	switch event := o.Event; event.Op {
	case trace.Mark:
		b.addCall(o, sdktrace.HistoryCall{Name: "mark", Path: event.Name, Data: event.Data})
	case trace.Link, trace.Symlink, trace.Setxattr:
		return describeUnsupportedCall(event.Op.String(), path.Join(b.roots[0], event.Path))
	case trace.Syncfs:
		for _, inode := range slices.Sorted(maps.Keys(b.files)) {
			o.file = b.files[inode]
			b.addFileCall(o)
		}
	case trace.Write, trace.Truncate, trace.Fsync, trace.Fdatasync:
		// A change to a removed file matters only if a crash that loses the removal shows its bytes.
		if !event.Op.IsSync() && b.unsyncedRemovals[o.file] != nil && event.Offset < b.largestSizes[o.file] {
			name := event.Op.String() + " before an fsync of its directory makes its removal durable"
			return describeUnsupportedCall(name, b.getAbsolutePath(o.file))
		}
		b.addFileCall(o)
	default:
		return b.addNameCall(o)
	}
	return nil
}

// addFileCall adds a write, a truncate or a sync of o.file, unless that has no name.
func (b *historyBuilder) addFileCall(o operation) {
	f, event, rank := o.file, o.Event, b.ranks[o.Process]
	added := sdktrace.HistoryCall{Name: event.Op.String(), Offset: event.Offset, Length: event.Length, Data: event.Data}
	switch _, isLinked := b.getPath(f); {
	case !isLinked:
		return
	case !event.Op.IsSync():
		b.largestSizes[f] = max(b.largestSizes[f], f.size)
		f.applyContentChange(event)
	case b.namespace.GetKind(f.inode) == disk.Directory:
		added.Name = "fsync_dir"
		maps.DeleteFunc(b.unsyncedRemovals, func(_, directory *file) bool { return directory == f })
	case event.Length > 0:
		added.Name = "sync_range"
	default:
		added.Name = "fsync"
	}
	if added.Name != "fsync_dir" && !slices.Contains(b.openFiles[rank], f) {
		b.openFiles[rank] = append(b.openFiles[rank], f)
		b.addCall(o, sdktrace.HistoryCall{Name: "open", Site: getProgramSite("open", o.Program)})
	}
	b.addCall(o, added)
}

func (b *historyBuilder) addNameCall(o operation) (err error) {
	event := o.Event
	added := sdktrace.HistoryCall{Name: event.Op.String(), Path: path.Join(b.root, event.Path)}
	if event.Handle = 0; event.Op == trace.Rename {
		added.NewPath = path.Join(b.root, event.NewPath)
	}
	if o.file, err = b.applyNameChange(event, trace.None); err != nil {
		return err
	}
	if o.removedFile != nil && len(b.files[o.removedFile.inode].names) == 0 {
		removed := b.files[o.removedFile.inode]
		b.largestSizes[removed] = max(b.largestSizes[removed], removed.size)
		b.unsyncedRemovals[removed] = b.findFile(0, path.Dir(removed.lastPath))
	}
	if rank := b.ranks[o.Process]; event.Op == trace.Create {
		b.openFiles[rank] = append(b.openFiles[rank], o.file)
	}
	b.addCall(o, added)
	return nil
}

// addCloses adds the calls for a CloseRecord or an ExitRecord.
func (b *historyBuilder) addCloses(o operation) {
	rank, hasRank := b.ranks[o.Process]
	if !hasRank {
		return
	}
	closedFile := o.file
	b.openFiles[rank] = slices.DeleteFunc(b.openFiles[rank], func(f *file) bool {
		isClosed := o.Kind == capture.ExitRecord || f == closedFile
		if o.file = f; isClosed {
			b.addCall(o, sdktrace.HistoryCall{Name: "close", Site: getProgramSite("close", o.Program)})
		}
		return isClosed
	})
	if o.Kind == capture.ExitRecord {
		delete(b.ranks, o.Process)
		b.freeRanks = append(b.freeRanks, rank)
	}
}

// addCall takes the rank, the file and the defaults for the site and the path of added from o.
func (b *historyBuilder) addCall(o operation, added sdktrace.HistoryCall) {
	if added.Rank, added.Site = b.ranks[o.Process], cmp.Or(added.Site, o.site); o.file != nil {
		filePath, _ := b.getPath(o.file)
		added.FileID, added.Path = int(o.file.inode), cmp.Or(added.Path, path.Join(b.root, filePath))
	}
	for _, index := range b.frontier {
		if b.Calls[index].Rank != added.Rank {
			added.Predecessors = append(added.Predecessors, index)
		}
	}
	b.frontier, b.Calls = []int{len(b.Calls)}, append(b.Calls, added)
}

// isSynchronousWrite reports whether the call after calls[index] is a sync_range of exactly its data.
func isSynchronousWrite(calls []sdktrace.HistoryCall, index int) bool {
	call, next := &calls[index], &calls[min(index+1, len(calls)-1)]
	return next.Name == "sync_range" && next.Rank == call.Rank && next.FileID == call.FileID &&
		next.Offset == call.Offset && next.Length == int64(len(call.Data))
}

// widenRangeSyncs replaces sync_range by fsync for the files that have only synchronous writes. The oracle of the
// file system then requires their durability too.
func widenRangeSyncs(calls []sdktrace.HistoryCall) {
	hasBufferedWrite := map[int]bool{}
	for index, call := range calls {
		if call.Name == "write" && !isSynchronousWrite(calls, index) {
			hasBufferedWrite[call.FileID] = true
		}
	}
	for index := range calls {
		if call := &calls[index]; call.Name == "sync_range" && !hasBufferedWrite[call.FileID] {
			call.Name, call.Offset, call.Length = "fsync", 0, 0
		}
	}
}
