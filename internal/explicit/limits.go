package explicit

import (
	"cmp"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

const (
	// minimumStateBudget is the default budget of the largest traces.
	minimumStateBudget = 256
	// unitTime is the estimated time of a unit with the most images.
	unitTime = 2 * time.Second
	// batchesPerUnit bounds the size of a request to the judge.
	batchesPerUnit = 16
)

// limits are the logical sizes of work units. They depend on the trace and the options alone, so
// that every rerun has the same units.
type limits struct {
	// A job judges all states if there are at most stateBudget, and otherwise at most sampleBudget.
	// The two are equal unless they are defaults: the states of a sample rarely share an image, and a
	// larger sample still leaves the job without a complete verdict.
	stateBudget, sampleBudget int64
	// stateCount and imageCount bound a unit that judges its states instead of splitting.
	stateCount, imageCount int64
	// localStateCount bounds the states of one server that are listed to split by image.
	localStateCount int64
	// batchSize is the number of images per request to the judge.
	batchSize int
	// unclaimedCount is the number of images of an exclusive region that are judged during its look-up.
	unclaimedCount int
	// imageTime is the estimated time of a replay.
	imageTime time.Duration
	// pollCount bounds the look-ups of an idle unit for images that others have claimed.
	pollCount int
}

// getLimits scales the budgets of a small trace down by the size of g, and keeps a unit under about two
// seconds by an estimate of the cost of one state and of one image.
func getLimits(g *persistence.Graph, options job.Options) limits {
	t := g.Trace
	var byteCount int64
	for _, event := range t.Setup {
		byteCount += int64(len(event.Data))
	}
	for _, event := range t.Events {
		byteCount += int64(len(event.Data))
	}
	nodeCount := int64(g.GetNodeCount())
	base := limits{stateBudget: 2_000_000, localStateCount: 8192}
	budgetDivisor := 1 + (nodeCount+int64(len(t.Setup)))/400 + byteCount/800_000
	imageTime := estimateImageTime(g)
	if t.HasCheckerProgram() { // A checker is a process per image.
		base = limits{stateBudget: 100_000, localStateCount: 2048}
		budgetDivisor = 1 + (nodeCount+int64(len(t.Setup)))/2000 + byteCount/4_000_000
		imageTime = time.Duration(budgetDivisor) * unitTime / 160
	}
	stateCost, imageCount := 1+nodeCount/2000, max(int64(unitTime/imageTime), 8)
	return limits{
		stateBudget:     cmp.Or(options.StateBudget, max(base.stateBudget/budgetDivisor, minimumStateBudget)),
		sampleBudget:    cmp.Or(options.StateBudget, max(base.stateBudget/10/budgetDivisor, minimumStateBudget)),
		stateCount:      max(131072/stateCost, 16),
		imageCount:      imageCount,
		localStateCount: max(base.localStateCount/stateCost, 16),
		batchSize:       int(max(imageCount/batchesPerUnit, 4)),
		unclaimedCount:  int(imageCount / batchesPerUnit),
		imageTime:       imageTime,
		pollCount:       100,
	}
}

// estimateImageTime returns the time in which a target judges an image of g. It grows with the sectors that
// an image can hold, however often they are overwritten; journal/explicit-engine.md has the measurements.
func estimateImageTime(g *persistence.Graph) time.Duration {
	type sectorKey struct {
		inode  persistence.Inode
		offset int64
	}
	writtenSectors := map[sectorKey]struct{}{}
	for node := range persistence.Node(g.GetNodeCount()) {
		for _, effect := range g.GetEffects(node) {
			if effect.Kind == persistence.SetSector {
				writtenSectors[sectorKey{effect.Inode, effect.Offset}] = struct{}{}
			}
		}
	}
	sectorCount := len(writtenSectors)
	for id := 1; id < g.GetInodeCount(); id++ {
		inode := g.GetInitialInode(persistence.Inode(id))
		sectorCount += int(inode.Size) / g.Trace.Servers[inode.Server].SectorSize
	}
	return time.Duration(50+3*sectorCount+g.GetInodeCount()+g.GetNodeCount()/32) * time.Microsecond
}
