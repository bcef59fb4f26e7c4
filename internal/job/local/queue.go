package local

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/job"
)

// serviceQuantum is the processor time, in seconds, within which most jobs have their findings.
const serviceQuantum = 2

type queuedUnit struct {
	job      *jobState
	path     string
	spec     job.Spec
	unit     job.Unit
	priority job.Priority
}

// unitQueue holds the units in the order of their arrival, which decides between equal ones.
type unitQueue []*queuedUnit

// compareByCost starts long critical paths early.
func compareByCost(a, b *queuedUnit) int { return a.priority.Compare(b.priority) }

// compareByService prefers the jobs that have used the least time, and among those the cheapest.
func compareByService(a, b *queuedUnit) int {
	countQuanta := func(u *queuedUnit) int { return int(u.job.report.Statistics.CPUSeconds / serviceQuantum) }
	return cmp.Or(cmp.Compare(countQuanta(a), countQuanta(b)), cmp.Compare(a.priority.Cost, b.priority.Cost))
}

// takeUnit removes and returns the least unit. q must not be empty.
func (q *unitQueue) takeUnit(compare func(a, b *queuedUnit) int) queuedUnit {
	next := slices.MinFunc(*q, compare)
	index := slices.Index(*q, next)
	*q = slices.Delete(*q, index, index+1)
	return *next
}
