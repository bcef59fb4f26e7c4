package local

import (
	"cmp"

	"lakemoor.example/crashcut/internal/job"
)

type queuedUnit struct {
	job      *jobState
	path     string
	spec     job.Spec
	unit     job.Unit
	priority job.Priority
}

// unitQueue is a heap.Interface in the order of job.Priority. The units of one job keep their order.
type unitQueue []queuedUnit

func (q unitQueue) Len() int { return len(q) }

func (q unitQueue) Less(i, j int) bool {
	a, b := q[i].priority, q[j].priority
	return cmp.Or(a.Compare(b), cmp.Compare(a.EarlierUnitCount, b.EarlierUnitCount)) < 0
}

func (q unitQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *unitQueue) Push(unit any) { *q = append(*q, unit.(queuedUnit)) }

func (q *unitQueue) Pop() any {
	last := len(*q) - 1
	unit := (*q)[last]
	(*q)[last] = queuedUnit{}
	*q = (*q)[:last]
	return unit
}
