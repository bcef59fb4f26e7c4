package job

import "cmp"

// EarlyUnitCount is the number of units within which most jobs have their findings and their serial steps.
const EarlyUnitCount = 256

// Priority orders the units of different jobs, on one machine and on a cluster.
type Priority struct {
	// EarlierUnitCount is the number of units of the same job that precede the unit.
	EarlierUnitCount int64
	// Cost is the job's estimated work.
	Cost int64
}

// CompareRounds is negative if p belongs to an earlier round than other. Each job has EarlyUnitCount units
// per round, so that no job delays the findings of another for long.
func (p Priority) CompareRounds(other Priority) int {
	return cmp.Compare(p.EarlierUnitCount/EarlyUnitCount, other.EarlierUnitCount/EarlyUnitCount)
}

// Compare is negative if p runs before other. Within a round the highest cost is first, so that long
// critical paths start early.
func (p Priority) Compare(other Priority) int {
	return cmp.Or(p.CompareRounds(other), cmp.Compare(other.Cost, p.Cost))
}
