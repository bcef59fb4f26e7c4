package graph

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sync"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// VerifyGuarantees returns those of declared that hold in every crash of a real execution,
// whose graph is that of table. program recovers files. A guarantee that cannot be decided is not in the result.
func VerifyGuarantees(
	table *guard.Table, program task.Program, files RecoveredFileSystem, declared trace.Guarantees,
) (trace.Guarantees, error) {
	workLimit := verificationWorkPerRun * min(max(table.GetGraph().Trace.Workload.RunBudget, explore.DefaultRunBudget), 1<<32)
	return verifyWithinLimit(table, program, files, declared, workLimit)
}

// selectGuarantees is VerifyGuarantees with the error explore.ErrWorkLimit.
func (v *verifier) selectGuarantees(program task.Program, files RecoveredFileSystem, declared trace.Guarantees) (trace.Guarantees, error) {
	table, kept := v.table, trace.Guarantees{}
	h, err := v.buildHistory(declared)
	if err == nil {
		v.observed, err = observeFiles(table, program, files, h, v.workLimit)
	}
	if err != nil {
		return kept, err
	}
	kept.AtomicSizes = declared.AtomicSizes && v.hasAtomicSizes()
	if declared.AtomicSizes != kept.AtomicSizes {
		declared.AtomicSizes = false
		h = v.rebuildHistory(declared)
	}
	if v.keepsGuarantees(h, guard.True) {
		return declared, nil
	}
	// A crash that breaks the contract is a finding, and says nothing about the guarantees.
	keepsContract := table.Or(v.listViolations(v.rebuildHistory(kept), nil)...).Not()
	for _, add := range []func(*trace.Guarantees){
		func(g *trace.Guarantees) { g.OrdersDirectory = declared.OrdersDirectory },
		func(g *trace.Guarantees) {
			g.OrdersSector, g.OrderedRewriteLimit = declared.OrdersSector, declared.OrderedRewriteLimit
		},
		func(g *trace.Guarantees) { g.OrdersTruncate = declared.OrdersTruncate },
		func(g *trace.Guarantees) { g.SyncsVisibleCalls = declared.SyncsVisibleCalls },
		func(g *trace.Guarantees) { g.SyncedRenames = declared.SyncedRenames },
	} {
		extended := kept
		if add(&extended); extended != kept && v.keepsGuarantees(v.rebuildHistory(extended), keepsContract) {
			kept = extended
		}
	}
	return kept, nil
}

// verifier compares the crashes of a real execution with the edges of a history.
type verifier struct {
	table    *guard.Table
	solver   *guard.Solver
	observed observations
	workMeter
}

// buildHistory orders the calls by the happens-before of the execution.
func (v *verifier) buildHistory(guarantees trace.Guarantees) (*history, error) {
	g := v.table.GetGraph()
	calls := locateCalls(g.Trace)
	for index := range calls {
		c := &calls[index]
		c.observedOrder, c.completionTime = g.Order, c.End
		if guarantees.SyncsVisibleCalls && (c.changesName() || c.changesFile()) {
			c.completionTime = c.effectTime
		}
	}
	return newHistory(g.Trace, calls, guarantees)
}

func (v *verifier) rebuildHistory(guarantees trace.Guarantees) *history {
	h, _ := v.buildHistory(guarantees) // The error does not depend on guarantees.
	return h
}

func (v *verifier) isPossible(condition guard.Guard) bool {
	v.chargeWork(queryWork)
	return v.solver.Solve(condition, guard.GetStepBudget((v.workLimit-v.getWork())/solverStepWork), nil) != guard.Unsatisfiable
}

// hasAtomicSizes reports whether every size is 0, or one that a call has left.
func (v *verifier) hasAtomicSizes() bool {
	calls, isFinalSize := v.table.GetGraph().Trace.Calls, map[[2]uint64]bool{}
	for index := range calls {
		if c := (call{Call: &calls[index]}); c.changesFile() {
			isFinalSize[[2]uint64{c.FileID, uint64(c.getEnd())}] = true
		}
	}
	var others []guard.Guard
	for key, cases := range v.observed.registers {
		for size, condition := range cases {
			if key.name == "" && size != 0 && !isFinalSize[[2]uint64{key.directoryID, size}] {
				others = append(others, condition)
			}
		}
	}
	slices.Sort(others)
	return !slices.ContainsFunc(others, v.isPossible)
}

func (v *verifier) keepsGuarantees(h *history, crashes guard.Guard) bool {
	getExact := sync.OnceValue(func() []guard.Guard { return v.listViolations(h, nil) })
	for index, superset := range v.listViolations(h, v.widenToEffect) {
		if v.isPossible(v.table.And(crashes, superset)) && v.isPossible(v.table.And(crashes, getExact()[index])) {
			return false
		}
	}
	return true
}

// widening returns a superset of the crashes in which a change has persisted.
type widening func(c *change, isPersisted guard.Guard) guard.Guard

// widenToEffect replaces a large isPersisted, which names all later changes of a journal, by the micro-operation of c if it implies that.
func (v *verifier) widenToEffect(c *change, isPersisted guard.Guard) guard.Guard {
	if c.call.isSetup() || !v.table.IsLarge(isPersisted) {
		return isPersisted
	}
	first, end := v.table.GetGraph().GetPersistNodes(c.call.effectTime)
	if first == end || v.isPossible(v.table.And(isPersisted, v.table.NewLiteral(first).Not())) {
		return isPersisted
	}
	return v.table.NewLiteral(first)
}

// observedRegister is a register with the crashes in which it has each value.
type observedRegister struct {
	*register
	cases map[uint64]guard.Guard
	// sector is nil unless the register is a range of it. contents then has, for each case, a bit per content of the sector.
	sector   *sector
	contents map[uint64]*big.Int
}

// evidence is the crashes in which a change has persisted.
type evidence struct {
	condition guard.Guard
	// sector is nil unless the change is in one of its registers. condition then implies otherCondition, or one of contents.
	sector         *sector
	otherCondition guard.Guard
	contents       big.Int
}

// restrictToValue returns a formula that can replace e.condition where r has value. The contents of a sector exclude each
// other, which the solver would prove for each pair of them, and again for each register.
func (e *evidence) restrictToValue(r observedRegister, value uint64) guard.Guard {
	if e.sector != nil && new(big.Int).And(&e.contents, r.contents[value]).Sign() == 0 {
		return e.otherCondition
	}
	return e.condition
}

func (v *verifier) listRegisters(h *history) (registers []observedRegister) {
	for _, id := range slices.Sorted(maps.Keys(h.files)) {
		registers = append(registers, observedRegister{register: &h.files[id].size, cases: v.observed.registers[entryKey{id, ""}]})
		registers = append(registers, v.listDataRegisters(id, h)...)
	}
	for _, key := range slices.SortedFunc(maps.Keys(h.entries), func(a, b entryKey) int {
		return cmp.Or(cmp.Compare(a.directoryID, b.directoryID), cmp.Compare(a.name, b.name))
	}) {
		isAbsent, isReachable := v.observed.registers[entryKey{key.directoryID, ""}][0]
		if !isReachable {
			continue
		}
		cases := map[uint64]guard.Guard{}
		for _, id := range slices.Sorted(maps.Keys(v.observed.registers[key])) {
			if cases[id] = v.observed.registers[key][id]; id != 0 {
				isAbsent = v.table.And(isAbsent, cases[id].Not())
			}
		}
		cases[0] = isAbsent
		registers = append(registers, observedRegister{register: &h.entries[key].register, cases: cases})
	}
	return registers
}

// listViolations returns, for each value of a register, the crashes that have it after a later change has persisted.
// Unless widen is nil, each element is a superset of those.
func (v *verifier) listViolations(h *history, widen widening) (violations []guard.Guard) {
	registers := v.listRegisters(h)
	// A value that a register has had before shows a change only together with the result of the first pass.
	evidences := v.inferPersistence(h, registers, v.inferPersistence(h, registers, nil, widen), widen)
	for _, r := range registers {
		v.chargeWork(registerValueWork * explore.Work(len(r.values)))
		// later is the union of the evidence of the changes after a value.
		later, isSeen := &evidence{condition: guard.False, sector: r.sector, otherCondition: guard.False}, map[uint64]bool{}
		for index, value := range slices.Backward(append([]uint64{0}, r.values...)) {
			if hasValue, isObserved := r.cases[value]; isObserved && !isSeen[value] {
				violations, isSeen[value] = append(violations, v.table.And(hasValue, later.restrictToValue(r, value))), true
			}
			if index > 0 {
				added := evidences[r.changes[index-1]]
				later.condition = v.table.Or(later.condition, added.condition)
				later.addSectorEvidence(v.table, added)
			}
		}
	}
	return violations
}

// addSectorEvidence adds other to e, apart from e.condition.
func (e *evidence) addSectorEvidence(table *guard.Table, other *evidence) {
	switch e.sector {
	case nil:
	case other.sector:
		e.otherCondition = table.Union(e.otherCondition, other.otherCondition)
		e.contents.Or(&e.contents, &other.contents)
	default:
		e.otherCondition = table.Union(e.otherCondition, other.condition)
	}
}

// inferPersistence returns the crashes in which each change is synced, shows in a value, or precedes such a change.
// known is nil, or an earlier result.
func (v *verifier) inferPersistence(
	h *history, registers []observedRegister, known map[*change]*evidence, widen widening,
) map[*change]*evidence {
	reasons, sectors := map[*change][]*evidence{}, map[*change]*sector{}
	for _, r := range registers {
		v.chargeWork(registerValueWork * explore.Work(len(r.values)))
		// nextIndexes has the change after the last one that has set a value.
		nextIndexes := map[uint64]int{0: 0}
		for index, c := range r.changes {
			hasValue, isObserved := r.cases[r.values[index]]
			reason := &evidence{condition: hasValue, sector: r.sector, otherCondition: guard.False}
			if sectors[c] = r.sector; isObserved && r.sector != nil {
				reason.contents.Set(r.contents[r.values[index]])
			}
			if next, isRepeated := nextIndexes[r.values[index]]; isObserved && !isRepeated {
				reasons[c] = append(reasons[c], reason)
			} else if isObserved && known != nil {
				reason.condition = v.table.And(hasValue, known[r.changes[next]].condition)
				reasons[c] = append(reasons[c], reason)
			}
			nextIndexes[r.values[index]] = index + 1
		}
	}
	evidences := map[*change]*evidence{}
	for _, current := range slices.Backward(h.changingCalls) {
		var syncs []guard.Guard
		if current.isSetup() {
			syncs = append(syncs, guard.True)
		} else if current.group != nil {
			for _, syncCall := range current.group.syncs {
				syncs = append(syncs, v.table.NewLiteral(v.table.GetGraph().GetEventNode(syncCall.End)))
			}
		}
		isSynced := v.table.UnionAll(syncs)
		for _, c := range slices.Backward(current.changes) {
			e, conditions, parts := &evidence{sector: sectors[c], otherCondition: isSynced}, slices.Clone(syncs), reasons[c]
			v.chargeWork(registerValueWork)
			for _, later := range c.successors {
				parts = append(parts, cmp.Or(evidences[later], &evidence{condition: guard.True})) // An edge against the order of calls fails.
			}
			for _, part := range parts {
				conditions = append(conditions, part.condition)
				e.addSectorEvidence(v.table, part)
			}
			e.condition = v.table.UnionAll(conditions) // With Or, each query would visit all later changes of its journal.
			if evidences[c] = e; widen != nil {
				e.condition = widen(c, e.condition)
			}
		}
	}
	return evidences
}
