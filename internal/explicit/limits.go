package explicit

import (
	"cmp"
	"time"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/persistence"
)

const (
	// minimumStateBudget is the default budget of the largest traces.
	minimumStateBudget = 256
	// batchesPerUnit makes a batch take tens of milliseconds, which hides a request to the shared table.
	batchesPerUnit = 8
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
	// batchSize is the number of images per request to the shared table and to the judge.
	batchSize int
	// imageTime estimates the time of a replay until one has been measured, and pollCount bounds the
	// look-ups of an idle unit for images that others have claimed. Neither affects a result.
	imageTime time.Duration
	pollCount int
}

// getLimits scales the limits of a small trace, which keep a unit near one second, down by an
// estimate of the cost of one state and of one image.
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
	// A target's unit of cost is about 0.1 ms; journal/explicit-engine.md has the measurements.
	base := limits{stateBudget: 2_000_000, imageCount: 8192, localStateCount: 8192}
	imageCost := 1 + (nodeCount+int64(len(t.Setup)))/400 + byteCount/800_000
	if len(t.Checker) > 0 { // A checker is a process per image, which takes 2 ms or more.
		base = limits{stateBudget: 100_000, imageCount: 160, localStateCount: 2048}
		imageCost = 1 + (nodeCount+int64(len(t.Setup)))/2000 + byteCount/4_000_000
	}
	stateCost := 1 + nodeCount/2000
	imageCount := max(base.imageCount/imageCost, 8)
	return limits{
		stateBudget:     cmp.Or(options.StateBudget, max(base.stateBudget/imageCost, minimumStateBudget)),
		sampleBudget:    cmp.Or(options.StateBudget, max(base.stateBudget/10/imageCost, minimumStateBudget)),
		stateCount:      max(131072/stateCost, 16),
		imageCount:      imageCount,
		localStateCount: max(base.localStateCount/stateCost, 16),
		batchSize:       int(max(imageCount/batchesPerUnit, 4)),
		imageTime:       time.Second / time.Duration(imageCount),
		pollCount:       100,
	}
}
