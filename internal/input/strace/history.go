package strace

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/disk"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// maxRankCount is the number of processes that can use a parallel file system concurrently.
const maxRankCount = 256

// historyBuilder collects the calls of each process instead of the events of a disk. The model's
// clocks then have one element per rank, and count calls.
type historyBuilder struct {
	sdktrace.History
	// root is the path of the traced directory in the history.
	root string
	// owners holds the process that each rank stands for, and clocks the clock of its latest call.
	owners []*process
	clocks []clock
	isOpen map[rankFile]bool
	// entryChanges is indexed like Calls, and initialEntries holds the names of the files of Setup.
	entryChanges   []entryChange
	initialEntries map[trace.Inode]fileName
	// placements is indexed like Calls, and initialSizes by a file ID.
	placements   map[int]placement
	initialSizes map[int]int64
	// creations and removals hold the index in Calls at which each file gets and loses its name.
	creations, removals map[*file]int
	// largestSizes holds the largest size that each changed or removed file has had with a name.
	largestSizes map[*file]int64
	// isConcurrentSync is the result of findConcurrentSyncs.
	isConcurrentSync map[*call]bool
	// agents holds the sync agent of each concurrent sync, and idleAgents those of each process that have none.
	agents     map[*call]*process
	idleAgents map[*process][]*process
}

type rankFile struct {
	rank int
	file *file
}

// RecordHistory is Record for a program whose one traced directory is on a parallel file system. The paths of
// the results start with the name of the server. The first is the observed schedule, and the others are possible ones.
func RecordHistory(ctx context.Context, options Options) ([]*sdktrace.History, error) {
	options.isHistory = true
	r, calls, _, err := recordCalls(ctx, options)
	if err != nil {
		return nil, err
	}
	return r.buildHistory(calls, "/"+options.Servers[0].Name)
}

// modelHistory applies calls with a new r.history.
func (r *recording) modelHistory(calls []*call, root string) (*model, error) {
	b := &historyBuilder{
		root: root, isOpen: map[rankFile]bool{}, initialEntries: map[trace.Inode]fileName{}, creations: map[*file]int{},
		placements: map[int]placement{}, initialSizes: map[int]int64{}, removals: map[*file]int{}, largestSizes: map[*file]int64{},
		isConcurrentSync: findConcurrentSyncs(calls), agents: map[*call]*process{}, idleAgents: map[*process][]*process{},
	}
	initialDisks, err := newDisks(r)
	if err != nil {
		return nil, err
	}
	for inode, f := range initialDisks.files {
		b.initialSizes[int(inode)] = f.size
		for _, name := range f.names {
			b.initialEntries[inode] = name
		}
	}
	b.Setup = []sdktrace.HistoryCall{{Name: "mkdir", Path: root}}
	for index, event := range r.setup {
		added := sdktrace.HistoryCall{Name: event.Op.String(), Path: path.Join(root, event.Path), FileID: index, Data: event.Data}
		switch event.Op {
		case trace.Mkdir:
			b.Setup = append(b.Setup, added)
		case trace.Write:
			b.Setup = append(b.Setup, sdktrace.HistoryCall{Name: "open", Path: added.Path, FileID: index})
			fallthrough
		case trace.Create:
			b.Setup = append(b.Setup, added, sdktrace.HistoryCall{Name: "close", Path: added.Path, FileID: index})
		default:
			return nil, describeUnsupportedCall(event.Op.String(), path.Join(r.roots[0], event.Path))
		}
	}
	r.history = b
	return r.applyCalls(calls)
}

func (r *recording) buildHistory(calls []*call, root string) ([]*sdktrace.History, error) {
	// The total order of one disk hides waits that tell a forwarder from another process, so they are detected again.
	r.outputs = nil
	m, err := r.modelHistory(calls, root)
	if err == nil {
		r.outputs = m.forwarded.outputs
		m, err = r.modelHistory(calls, root)
	}
	if err != nil {
		return nil, err
	}
	b := r.history
	coverage, err := b.checkSharedMemory(m.regions)
	if err != nil {
		return nil, err
	}
	b.RankCount = max(len(b.owners), 1)
	widenRangeSyncs(b.Calls)
	schedules := b.listSchedules()
	schedules[0].Coverage = slices.Concat(schedules[0].Coverage, coverage, r.coverage)
	return schedules, nil
}

func describeUnsupportedCall(name, absolutePath string) error {
	return fmt.Errorf("%s needs %s, which stripefs does not support; if recovery does not need that file, pass --exclude", absolutePath, name)
}

// addEvent adds the calls that stand for a disk event on f, or for a mark.
func (b *historyBuilder) addEvent(m *model, c *call, f *file, event trace.Event, site trace.Site) {
	added := sdktrace.HistoryCall{Name: event.Op.String(), Site: site, Offset: event.Offset, Data: event.Data}
	switch {
	case event.Op == trace.Mark:
		added.Path = event.Name
	case event.Op == trace.Syncfs:
		// The fsync of a file that the caller need not find would order it after the creation.
		isKnown := map[int]bool{}
		for index, earlier := range b.Calls {
			isKnown[earlier.FileID] = isKnown[earlier.FileID] || index < c.thread.process.clock[earlier.Rank]
		}
		firstIndex := len(b.Calls)
		for _, inode := range slices.Sorted(maps.Keys(m.files)) {
			_, isInitial := b.initialSizes[int(inode)]
			if filePath, isLinked := m.getPath(m.files[inode]); isLinked && (isInitial || isKnown[int(inode)]) {
				b.addEvent(m, c, m.files[inode], trace.Event{Op: trace.Fsync, Path: filePath}, site)
			}
		}
		for index := firstIndex; index < len(b.Calls); index++ {
			b.placements[index] = placement{isPartOfSyncfs: true}
		}
		return
	case event.Op == trace.Link || event.Op == trace.Symlink || event.Op == trace.Setxattr:
		c.setError("%w", describeUnsupportedCall(added.Name, m.getAbsolutePath(f)))
	case event.Handle != 0:
		// The call matters only if it can precede the removal, or changes bytes that a crash which loses the removal shows.
		if removal := b.removals[f]; c.thread.process.clock[b.Calls[removal].Rank] <= removal {
			c.setError("%w", describeUnsupportedCall(added.Name+" after a concurrent removal", m.getAbsolutePath(f)))
		} else if !event.Op.IsSync() && event.Offset < b.largestSizes[f] && !b.isRemovalDurable(removal, c.thread.process) {
			c.setError("%w", describeUnsupportedCall(added.Name+" before an fsync of its directory makes its removal durable", m.getAbsolutePath(f)))
		}
		return
	case event.Op.IsSync() && m.namespace.GetKind(f.inode) == disk.Directory:
		added.Name = "fsync_dir"
	case event.Op.IsSync() && event.Length > 0:
		added.Name, added.Length = "sync_range", event.Length
	case event.Op.IsSync():
		added.Name = "fsync"
	}
	if f != nil {
		added.FileID = int(f.inode) // permuteCalls sets the paths.
	}
	rank, hasRank := b.findRank(cmp.Or(b.agents[c], c.thread.process))
	if !hasRank {
		c.setError("more than %d processes use the directory concurrently", maxRankCount)
		return
	}
	if c.removedFile != nil && (event.Op != trace.Rename || c.removedFile != f) {
		added.RemovedID = int(c.removedFile.inode)
	}
	needsHandle := slices.Contains([]string{"create", "write", "truncate", "fsync", "sync_range"}, added.Name)
	if key := (rankFile{rank, f}); needsHandle && !b.isOpen[key] {
		if event.Op == trace.Create {
			b.isOpen[key], b.creations[f] = true, len(b.Calls)
		} else {
			b.addOpen(rank, f)
		}
	}
	b.addCall(rank, added)
	b.entryChanges[len(b.Calls)-1] = m.getEntryChange(event)
	if event.Op == trace.Write || event.Op == trace.Truncate {
		b.placements[len(b.Calls)-1], b.largestSizes[f] = c.placement, max(b.largestSizes[f], f.size)
	} else if added.RemovedID != 0 {
		b.removals[c.removedFile] = len(b.Calls) - 1
		b.largestSizes[c.removedFile] = max(b.largestSizes[c.removedFile], b.initialSizes[added.RemovedID])
	}
}

// isRemovalDurable reports whether p follows a sync of the directory of b.Calls[removal] that follows that call.
func (b *historyBuilder) isRemovalDurable(removal int, p *process) bool {
	directory := cmp.Or(b.entryChanges[removal].newEntry, b.entryChanges[removal].entry).directory
	// firstSuccessors holds the first call of each rank that follows the removal, plus 1.
	firstSuccessors := map[int]int{b.Calls[removal].Rank: removal + 1}
	isSuccessor := func(index int) bool { return cmp.Or(firstSuccessors[b.Calls[index].Rank], math.MaxInt) <= index+1 }
	for index := removal + 1; index < len(b.Calls); index++ {
		later := &b.Calls[index]
		if !isSuccessor(index) && slices.ContainsFunc(later.Predecessors, isSuccessor) {
			firstSuccessors[later.Rank] = index + 1
		}
		if later.Name == "fsync_dir" && later.FileID == int(directory) && isSuccessor(index) && p.clock[later.Rank] > index {
			return true
		}
	}
	return false
}

// addCreatingOpen adds an open with O_CREAT that has found f at filePath. If another process has created f there,
// this one does so in the schedules in which it comes first.
func (b *historyBuilder) addCreatingOpen(m *model, c *call, f *file, filePath string) {
	p, change := c.thread.process, m.getEntryChange(trace.Event{Op: trace.Create, Path: filePath})
	creation, isCreated := b.creations[f]
	if !isCreated || b.entryChanges[creation] != change || p.clock[b.Calls[creation].Rank] > creation {
		return
	}
	if rank, hasRank := b.findRank(p); hasRank && !b.isOpen[rankFile{rank, f}] {
		b.addOpen(rank, f)
		b.entryChanges[len(b.Calls)-1] = change
	}
}

func (b *historyBuilder) addOpen(rank int, f *file) {
	b.isOpen[rankFile{rank, f}] = true
	b.addCall(rank, sdktrace.HistoryCall{Name: "open", Site: getProgramSite("open", b.owners[rank]), FileID: int(f.inode)})
}

// addClose adds the close of a file that p has used.
func (b *historyBuilder) addClose(p *process, f *file) {
	if key := (rankFile{slices.Index(b.owners, p), f}); b.isOpen[key] {
		delete(b.isOpen, key)
		b.addCall(key.rank, sdktrace.HistoryCall{Name: "close", Site: getProgramSite("close", p), FileID: int(f.inode)})
	}
}

// findRank returns the rank of p. When all are taken, p continues that of a process that has ended before it.
func (b *historyBuilder) findRank(p *process) (int, bool) {
	if rank := slices.Index(b.owners, p); rank >= 0 {
		return rank, true
	}
	if len(b.owners) < maxRankCount {
		b.owners, b.clocks = append(b.owners, p), append(b.clocks, make(clock, maxRankCount))
		return len(b.owners) - 1, true
	}
	for rank, owner := range b.owners {
		if owner.threadCount == 0 && p.clock[rank] == b.clocks[rank][rank] {
			b.owners[rank] = p
			return rank, true
		}
	}
	return 0, false
}

func (b *historyBuilder) addCall(rank int, added sdktrace.HistoryCall) {
	callerClock, known := b.owners[rank].clock, b.clocks[rank]
	// The latest predecessors come first, because they imply most of the others.
	for _, number := range slices.Backward(slices.Sorted(slices.Values(callerClock[:len(b.owners)]))) {
		if number > 0 && number > known[b.Calls[number-1].Rank] {
			added.Predecessors = append(added.Predecessors, number-1)
			if other := b.Calls[number-1].Rank; b.clocks[other][other] == number {
				known.mergeClock(b.clocks[other])
			}
		}
	}
	added.Rank = rank
	b.Calls, b.entryChanges = append(b.Calls, added), append(b.entryChanges, entryChange{})
	callerClock[rank] = len(b.Calls)
	known.mergeClock(callerClock)
}

// observeWrites orders what t does next after the changes that decide the bytes of f from start to end.
// A parallel file system orders nothing else.
func (f *file) observeWrites(t *thread, start, end int64) {
	if !slices.ContainsFunc(f.writers, func(writer *process) bool { return writer != t.process }) {
		return
	}
	for _, change := range f.changes {
		if change.Offset < end && start < change.getEnd() || change.Op == trace.Truncate {
			t.process.clock.mergeClock(change.clock)
		}
	}
}
