package secondcrash

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/sdk/fsview"
)

// The sectors of one stripe of a file share a server in every placement. Each real second crash has an assignment in which the
// loss variable of a write's sector holds exactly if that sector has not survived. The formulas of this file are false there.
// They constrain no variable of a truncate or of a tail. See journal/bugs/restarts-03-server-guarantees.md.

// ServerGuarantees is what the servers guarantee for the changes of restart, beyond the contract.
type ServerGuarantees struct {
	// OrderedServerCount, unless 0, is the number of metadata servers. The names and sizes on each persist in the order of their calls.
	OrderedServerCount int
	// OrdersWrites means that the sectors of one stripe persist in the order of their calls, and within a call in ascending order.
	OrdersWrites bool
	// DiscardsUnsyncedData is instrument.Placement.DiscardsUnsyncedData, on disks to which that applies.
	DiscardsUnsyncedData bool
	// DefaultLayout replaces the zero fields of changelog.Change.Layout.
	DefaultLayout changelog.Layout
}

// stripeHistory is the writes of restart to one stripe of a file.
type stripeHistory struct {
	// hasLoss means that one of the sectors so far is lost.
	hasLoss guard.Guard
	// syncs has, for the latest elements of fileHistory.syncs, the condition that the call has begun and no earlier sector is lost.
	syncs   []guard.Guard
	sectors []keptSector
}

// keptSector is a sector of a write, with the condition that it survives.
type keptSector struct {
	index  int64
	isKept guard.Guard
}

// fileSync is a call of fsync. endSector is the greatest changelog.Change.EndSector of the file before it.
type fileSync struct {
	hasBegun  guard.Guard
	endSector int64
}

// fileHistory is the writes and syncs of restart to one file.
type fileHistory struct {
	stripes   map[int64]*stripeHistory
	syncs     []fileSync
	endSector int64
}

// TestExcludedPairs returns the pairs of a contract graph whose second crash breaks guarantees in every placement.
func (e *Evaluation) TestExcludedPairs(guarantees ServerGuarantees) guard.Guard {
	var violations []guard.Guard
	for _, c := range e.crash.explorations {
		if guarantees.OrdersWrites || guarantees.DiscardsUnsyncedData {
			violations = append(violations, c.listDataViolations(guarantees)...)
		}
		if guarantees.OrderedServerCount > 0 {
			violations = append(violations, c.testMetadataViolation(guarantees.OrderedServerCount))
		}
	}
	return e.Table.Or(violations...)
}

// getLayout returns the layout of the file that write changes, and whether it is known.
func (c *crash) getLayout(write *changelog.Change, defaults changelog.Layout) (layout changelog.Layout, isKnown bool) {
	if layout = c.layouts[c.getID(write.Object)]; write.Layout != nil {
		layout.StripeCount = cmp.Or(write.Layout.StripeCount, defaults.StripeCount)
		layout.StripeSize = cmp.Or(write.Layout.StripeSize, defaults.StripeSize)
	}
	return layout, layout.StripeCount > 0 && layout.StripeSize > 0 && layout.StripeSize%c.sectorSize == 0
}

// testBeginning returns a condition that holds if the call of sync has begun.
func (c *crash) testBeginning(sync *changelog.Change) guard.Guard {
	if sync.CallIndex == 0 {
		return guard.Guard(sync.Selector)
	}
	return c.table.And(guard.Guard(sync.Selector), c.table.NewLiteral(c.getStepNode(c.reserved.steps+sync.CallIndex-1)))
}

// listDataViolations returns the conditions under which the writes of the exploration c break guarantees.
func (c *crash) listDataViolations(guarantees ServerGuarantees) (violations []guard.Guard) {
	t, sectorLosses := c.table, map[*changelog.Change]map[int64]guard.Guard{}
	for _, current := range c.losses {
		if write := current.change; write.EndSector > 0 && !current.isTail {
			if sectorLosses[write] == nil {
				sectorLosses[write] = map[int64]guard.Guard{}
			}
			sectorLosses[write][write.FirstSector+current.part] = t.NewLiteral(current.node)
		}
	}
	var files []fsview.Node
	histories := map[fsview.Node]*fileHistory{}
	for _, change := range c.changes {
		file := histories[change.Object]
		if change.Kind == changelog.Sync && file != nil {
			file.addSync(t, c.testBeginning(change))
		}
		layout, isKnown := c.getLayout(change, guarantees.DefaultLayout)
		if change.EndSector == 0 || !isKnown {
			continue
		}
		if file == nil {
			file = &fileHistory{stripes: map[int64]*stripeHistory{}}
			files, histories[change.Object] = append(files, change.Object), file
		}
		file.endSector = max(file.endSector, change.EndSector)
		for _, index := range slices.Sorted(maps.Keys(sectorLosses[change])) {
			stripe := file.getStripe(index * c.sectorSize / layout.StripeSize % layout.StripeCount)
			selector, isLost := guard.Guard(change.Selector), sectorLosses[change][index]
			isKept := t.And(selector, guard.Guard(change.IsExecuted), isLost.Not())
			if guarantees.OrdersWrites {
				violations = append(violations, t.And(isKept, stripe.hasLoss))
			}
			stripe.hasLoss, stripe.sectors = t.Or(stripe.hasLoss, t.And(selector, isLost)), append(stripe.sectors, keptSector{index, isKept})
		}
	}
	for _, node := range files {
		if guarantees.DiscardsUnsyncedData {
			storedLength := slices.Max(append([]int64{0}, c.ListWrittenEnds(node)...))
			violations = append(violations, histories[node].listUnsyncedSectors(t, (storedLength+c.sectorSize-1)/c.sectorSize)...)
		}
	}
	return violations
}

func (f *fileHistory) getStripe(index int64) *stripeHistory {
	if f.stripes[index] == nil {
		f.stripes[index] = &stripeHistory{hasLoss: guard.False}
		for _, earlier := range f.syncs {
			f.stripes[index].syncs = append(f.stripes[index].syncs, earlier.hasBegun)
		}
	}
	return f.stripes[index]
}

func (f *fileHistory) addSync(t *guard.Table, hasBegun guard.Guard) {
	f.syncs = append(f.syncs, fileSync{hasBegun, f.endSector})
	for _, index := range slices.Sorted(maps.Keys(f.stripes)) {
		stripe := f.stripes[index]
		stripe.syncs = append(stripe.syncs, t.And(hasBegun, stripe.hasLoss.Not()))
	}
}

// listUnsyncedSectors returns, for each written sector from firstSector on, the condition that it survives although no sync
// has stored a length beyond it. A sync does so after a write that far, and after it has made its stripe durable.
func (f *fileHistory) listUnsyncedSectors(t *guard.Table, firstSector int64) (violations []guard.Guard) {
	for _, stripeIndex := range slices.Sorted(maps.Keys(f.stripes)) {
		stripe := f.stripes[stripeIndex]
		hasLaterSync := append(slices.Clone(stripe.syncs), guard.False)
		for index := range slices.Backward(stripe.syncs) {
			hasLaterSync[index] = t.Or(hasLaterSync[index], hasLaterSync[index+1])
		}
		for _, sector := range stripe.sectors {
			if sector.index >= firstSector {
				firstSync := sort.Search(len(f.syncs), func(index int) bool { return f.syncs[index].endSector > sector.index })
				violations = append(violations, t.And(sector.isKept, hasLaterSync[firstSync].Not()))
			}
		}
	}
	return violations
}
