package audit

import "lakemoor.example/crashcut/internal/model/persistence"

// Cost is logical work in units of about 1 µs. It does not depend on the machine.
type Cost = int64

// Budget limits each tier of the audit of one execution; see journal/audit.md.
type Budget struct {
	// CrossCheck is explore.Options.CrossCheckBudget.
	CrossCheck, Application, Counts Cost
	// The execution gets as many whole images as have a MeasureImage of ImageSize together, and at least MinimumImageCount.
	ImageSize, MinimumImageCount int
}

// GetBudget returns the budget for the execution of a job with the given index. All executions run the same check on the same
// data, so a defect of the engine nearly always shows in the first.
func GetBudget(execution int) Budget {
	if execution == 0 {
		return Budget{CrossCheck: 4000, Application: 6000, Counts: 20_000, ImageSize: 24_000, MinimumImageCount: 3}
	}
	return Budget{CrossCheck: 250, Application: 400, Counts: 2000, ImageSize: 3000, MinimumImageCount: 1}
}

// MeasureImage returns the number of nodes of graph and of sectors on its initial disks, to which the time of a replay is proportional.
func MeasureImage(graph *persistence.Graph) int {
	size := graph.GetNodeCount()
	for inode := range persistence.Inode(graph.GetInodeCount()) {
		size += len(graph.GetInitialInode(inode).Sectors)
	}
	return size
}
