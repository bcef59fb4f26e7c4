package branch

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// bufferedWrite holds the uncommitted values of one Location.
type bufferedWrite[T comparable] struct {
	version  Version
	local    T
	hasLocal bool
	// hasOnly means that the task has a single path, which wrote only[0]. pending is then empty.
	hasOnly   bool
	only      [1]T
	onlyGuard [1]guard.Guard
	pending   Cases[T]
}

// EndRun implements Location.
func (b *bufferedWrite[T]) EndRun(runIndex int, path guard.Guard) {
	if path == guard.True && len(b.pending.parts) == 0 {
		b.hasOnly, b.only[0] = true, b.local
	} else if !b.hasOnly {
		b.pending.AddAt(runIndex, b.local, path)
	}
	var zero T
	b.local, b.hasLocal = zero, false
}

// takePending returns the task's values with their guards, which are valid until the next EndRun.
func (b *bufferedWrite[T]) takePending(table *guard.Table, condition guard.Guard) ([]T, []guard.Guard) {
	if b.hasOnly {
		b.hasOnly, b.onlyGuard[0] = false, condition
		return b.only[:], b.onlyGuard[:]
	}
	values, guards := b.pending.Merge(table)
	b.pending = Cases[T]{}
	for index := range guards {
		guards[index] = table.Intersect(condition, guards[index])
	}
	return values, guards
}

// Register is a Location that a write replaces.
type Register[T comparable] struct {
	// Committed is the value before the current task.
	Committed *Variable[T]
	bufferedWrite[T]
}

// Get returns the value on the current path.
func (r *Register[T]) Get(engine *Engine) T {
	engine.RecordRead(&r.version)
	if r.hasLocal {
		return r.local
	}
	return r.Committed.Read(engine)
}

// GetLocal returns what the current run has written, if anything.
func (r *Register[T]) GetLocal() (T, bool) { return r.local, r.hasLocal }

// Set writes value on the current path.
func (r *Register[T]) Set(engine *Engine, value T) {
	if !r.hasLocal {
		engine.RegisterWrite(r, &r.version)
	}
	r.local, r.hasLocal = value, true
}

// Commit implements Location.
func (r *Register[T]) Commit(table *guard.Table, condition guard.Guard) {
	values, guards := r.takePending(table, condition)
	if len(values) == 0 {
		return
	}
	if len(values) == 1 && guards[0] == guard.True {
		r.Committed = NewConstant(values[0])
		return
	}
	untouched := table.UnionAll(guards).Not()
	var cases Cases[T]
	for value, previous := range r.Committed.VisitCases {
		if len(values) > 1 || values[0] != value {
			previous = table.Intersect(untouched, previous)
		}
		cases.Add(value, previous)
	}
	for index, value := range values {
		cases.Add(value, guards[index])
	}
	// A written value may overlap the same previous value, which Build does not permit.
	merged, mergedGuards := cases.Merge(table)
	r.Committed = &Variable[T]{partition{guards: mergedGuards}, merged}
}

// Maximum is a Location that holds the largest of 0 and the values written to it.
type Maximum struct {
	raises   []raise
	variable *Variable[int64] // Built from raises at the first read.
	bufferedWrite[int64]
}

type raise struct {
	value     int64
	condition guard.Guard
}

// Raise writes value on the current path.
func (m *Maximum) Raise(engine *Engine, value int64) {
	if !m.hasLocal {
		engine.RegisterWrite(m, &m.version)
	}
	m.local, m.hasLocal = max(m.local, value), true
}

// Get returns the maximum on the current path.
func (m *Maximum) Get(engine *Engine) int64 {
	engine.RecordRead(&m.version)
	if len(m.raises) == 1 && m.raises[0].condition == guard.True {
		return max(m.local, m.raises[0].value)
	}
	if m.variable == nil {
		table := engine.Table
		slices.SortStableFunc(m.raises, func(a, b raise) int { return cmp.Compare(b.value, a.value) })
		var cases Cases[int64]
		larger := guard.False
		for _, r := range m.raises {
			cases.Add(r.value, table.Intersect(larger.Not(), r.condition))
			larger = table.Union(larger, r.condition)
		}
		cases.Add(0, larger.Not())
		m.variable = cases.Build(table)
	}
	return max(m.local, m.variable.Read(engine))
}

// Commit implements Location.
func (m *Maximum) Commit(table *guard.Table, condition guard.Guard) {
	values, guards := m.takePending(table, condition)
	for index, value := range values {
		m.raises, m.variable = append(m.raises, raise{value, guards[index]}), nil
	}
}
