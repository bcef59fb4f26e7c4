package secondcrash

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// sequenceKind is the reason for which a change persists only if some earlier ones do.
type sequenceKind uint8

const (
	// entrySequence holds the changes to one directory entry, and sizeSequence those to the size of a file.
	entrySequence sequenceKind = iota
	sizeSequence
	// journalSequence holds the changes to a directory and to the sizes of the files that were created in it.
	journalSequence
	// A rename is atomic, so a file never leaves a directory for one that is lost, nor stays in one that is removed.
	// linkSequence holds the changes that give a directory a name, and moveSequence the renames into and out of it.
	linkSequence
	moveSequence
)

// sequence is a set of changes that a later change can require.
type sequence struct {
	kind         sequenceKind
	object, name string
}

// getJournal returns the object of the journalSequence of the directory with id. handle is needed only if id is 0.
// The directories of a recorded execution have a placement, and those of one server share their journal.
func (c *crash) getJournal(id uint64, handle string) string {
	switch {
	case id == 0:
		return handle
	case c.placed != nil:
		return "server " + strconv.Itoa(c.placed.GetDirectoryServer(id))
	}
	return strconv.FormatUint(id, 16)
}

func (c *crash) getEntryJournal(entry changelog.Entry) string {
	return c.getJournal(c.getID(entry.Directory), entry.Directory.Handle)
}

// isSyncedRename reports whether change is a rename that syncs both its directories before it returns.
func (c *crash) isSyncedRename(change *changelog.Change) bool {
	if len(change.Entries) != 2 {
		return false
	}
	destination, source := change.Entries[0], change.Entries[1]
	spansServers := c.placed != nil && c.getID(destination.Directory) != 0 && c.getID(source.Directory) != 0 &&
		c.getEntryJournal(destination) != c.getEntryJournal(source)
	return c.guarantees.SyncedRenames.Includes(isMove(change), destination.Node.Kind == disk.Directory || spansServers)
}

// listSequences returns the sequences that change is part of, and those whose earlier changes persist if it does.
// journals holds the object of the journalSequence of each file that restart creates.
func (c *crash) listSequences(change *changelog.Change, journals map[fsview.Node]string) (joined, required []sequence) {
	addOrder := func(ordered sequence) {
		if (ordered.kind != journalSequence || c.guarantees.OrdersDirectory) && !slices.Contains(joined, ordered) {
			joined, required = append(joined, ordered), append(required, ordered)
		}
	}
	if change.Kind == changelog.Size {
		addOrder(sequence{kind: sizeSequence, object: change.Object.Handle})
		if id := c.creationDirectories[c.getID(change.Object)]; id != 0 {
			addOrder(sequence{kind: journalSequence, object: c.getJournal(id, "")})
		} else if journal, isNew := journals[change.Object]; isNew {
			addOrder(sequence{kind: journalSequence, object: journal})
		}
	}
	for index, entry := range change.Entries {
		switch own := (sequence{entrySequence, entry.Directory.Handle, entry.Name}); {
		case c.guarantees.OrdersDirectory:
			addOrder(sequence{kind: journalSequence, object: c.getEntryJournal(entry)})
		case index == 1 && c.getID(change.Entries[0].Node) == 0: // A new object can lose its new name although the old one is reused.
			required = append(required, own)
		default:
			addOrder(own)
		}
		if entry.Node.Kind == disk.Directory {
			joined = append(joined, sequence{kind: linkSequence, object: entry.Node.Handle})
		}
	}
	if isMove(change) {
		for _, entry := range change.Entries {
			joined = append(joined, sequence{kind: moveSequence, object: entry.Directory.Handle})
		}
		for _, ancestor := range change.Ancestors {
			required = append(required, sequence{kind: linkSequence, object: ancestor.Handle})
		}
	}
	if change.Kind == changelog.Name && change.Object.Kind == disk.Directory {
		required = append(required, sequence{kind: moveSequence, object: change.Object.Handle})
	}
	return joined, required
}

// isMove reports whether change is a rename across directories.
func isMove(change *changelog.Change) bool {
	return len(change.Entries) == 2 && change.Entries[0].Directory != change.Entries[1].Directory
}

// laterSyncs describes the syncs of one object that follow a change.
type laterSyncs struct {
	next *changelog.Change
	// hasReturned is the condition that one of them has.
	hasReturned task.Condition
}

// laterChange is an element of a list of the changes that require a sequence, in program order.
type laterChange struct {
	*changelog.Change
	// isOrdered means that the change is part of the sequence too. hasPersisted is the union over the rest of the list.
	isOrdered    bool
	hasPersisted task.Condition
	next         *laterChange
}

// durabilityPass visits the changes of a restart from the last to the first.
type durabilityPass struct {
	task.Symbolic
	syncs     map[fsview.Node]laterSyncs
	requiring map[sequence]*laterChange
}

func (p *durabilityPass) addSync(sync *changelog.Change) {
	hasReturned := p.And(sync.Selector, sync.IsExecuted)
	if later, exists := p.syncs[sync.Object]; exists {
		hasReturned = p.Or(hasReturned, later.hasReturned)
	}
	p.syncs[sync.Object] = laterSyncs{sync, hasReturned}
}

// isAlwaysFollowed reports whether it is evident that restart makes later wherever it makes earlier.
func (p *durabilityPass) isAlwaysFollowed(earlier, later *changelog.Change) bool {
	return later.CallIndex > earlier.CallIndex && p.And(earlier.Selector, later.Selector) == earlier.Selector
}

// testSynced returns the condition that a sync of object has followed change. It holds from the call with index deadline on.
func (p *durabilityPass) testSynced(change *changelog.Change, object fsview.Node) (_ task.Condition, deadline int) {
	syncs, exists := p.syncs[object]
	switch {
	case !exists:
		return task.Never, noDeadline
	case p.isAlwaysFollowed(change, syncs.next):
		return syncs.next.IsExecuted, syncs.next.CallIndex
	}
	return syncs.hasReturned, noDeadline
}

const (
	noDeadline = 1 << 62
	// scanLimit is the number of later changes that testRequired inspects for a smaller formula. It affects no result.
	scanLimit = 16
)

// testRequired returns the condition that a later change which requires joined has persisted, or an equivalent one
// for the crashes before deadline.
func (p *durabilityPass) testRequired(change *changelog.Change, joined sequence, deadline int) task.Condition {
	var alternatives []task.Condition
	for later := p.requiring[joined]; later != nil; later = later.next {
		if len(alternatives) == scanLimit {
			return p.requiring[joined].hasPersisted
		}
		if !p.isAlwaysFollowed(change, later.Change) {
			alternatives = append(alternatives, p.And(later.Selector, later.IsPersisted))
			continue
		}
		if later.CallIndex >= deadline {
			break
		}
		if alternatives = append(alternatives, later.IsPersisted); later.isOrdered {
			break
		}
	}
	return p.Or(alternatives...)
}

// DecideChanges implements changelog.Crash.
func (c *crash) DecideChanges(symbolic task.Symbolic, files fsview.FileSystem, changes []*changelog.Change) {
	c.changes, c.losses, c.lossIndexes, c.stepCount = changes, nil, map[lossKey]int{}, 0
	c.placed, _ = files.(fsview.PlacedFileSystem)
	journals := map[fsview.Node]string{}
	for _, change := range changes {
		if change.IsExecuted = c.testExecution(change.CallIndex); len(change.Entries) == 1 {
			journals[change.Entries[0].Node] = c.getEntryJournal(change.Entries[0])
		}
	}
	p := &durabilityPass{Symbolic: symbolic, syncs: map[fsview.Node]laterSyncs{}, requiring: map[sequence]*laterChange{}}
	for _, change := range slices.Backward(changes) {
		if change.Kind == changelog.Sync {
			p.addSync(change)
			continue
		}
		if c.isSyncedRename(change) {
			for _, entry := range change.Entries {
				returned := changelog.Change{Object: entry.Directory, Selector: change.Selector, CallIndex: change.CallIndex + 1}
				returned.IsExecuted = c.testExecution(returned.CallIndex)
				p.addSync(&returned)
			}
		}
		joined, required := c.listSequences(change, journals)
		change.IsDurable = c.testDurable(p, change, joined)
		if change.Kind == changelog.Data {
			continue
		}
		change.IsPersisted = p.Or(change.IsDurable, p.And(change.IsExecuted, c.TestLoss(change, change.SizeIndex).Not()))
		for _, current := range required {
			added := &laterChange{Change: change, isOrdered: slices.Contains(joined, current), next: p.requiring[current]}
			if added.hasPersisted = p.And(change.Selector, change.IsPersisted); added.next != nil {
				added.hasPersisted = p.Or(added.hasPersisted, added.next.hasPersisted)
			}
			p.requiring[current] = added
		}
	}
	if c.kill != nil {
		c.decideVolatileChanges(p)
	}
}

// testDurable returns the condition that a later sync or change forces change, which is part of the sequences joined.
func (c *crash) testDurable(p *durabilityPass, change *changelog.Change, joined []sequence) task.Condition {
	isDurable, deadline := c.testSyncs(p, change)
	isAllSynced, allDeadline := p.testSynced(change, fsview.Node{})
	isDurable = p.Or(isDurable, isAllSynced)
	for _, current := range joined {
		isDurable = p.Or(isDurable, p.testRequired(change, current, min(deadline, allDeadline)))
	}
	return isDurable
}

// testSyncs is testSynced for all the syncs of single objects that make change durable.
func (c *crash) testSyncs(p *durabilityPass, change *changelog.Change) (_ task.Condition, deadline int) {
	if change.Kind != changelog.Name {
		return p.testSynced(change, change.Object)
	}
	isSynced, deadline := p.testSynced(change, change.Entries[0].Directory)
	if !isMove(change) {
		return isSynced, deadline
	}
	isOtherSynced, otherDeadline := p.testSynced(change, change.Entries[1].Directory)
	if c.guarantees.OrdersDirectory {
		return p.Or(isSynced, isOtherSynced), min(deadline, otherDeadline)
	}
	return p.And(isSynced, isOtherSynced), max(deadline, otherDeadline)
}
