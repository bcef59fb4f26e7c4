package secondcrash

import (
	"maps"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/result/assumption"
)

// restartCall is the changes of one call of restart.
type restartCall struct {
	// isMade selects the first crashes. hasEffect means that a part has persisted, and lacksEffect that a part has not.
	isMade, hasEffect, lacksEffect guard.Guard
}

// listCalls returns the calls that change something, in program order, and the description of each.
func (e *Evaluation) listCalls() (calls []restartCall, operations []assumption.Operation) {
	t, losses := e.Table, map[*changelog.Change][]loss{}
	for _, current := range e.crash.losses {
		losses[current.change] = append(losses[current.change], current)
	}
	previous := &changelog.Change{CallIndex: -1}
	for _, change := range e.crash.changes {
		if change.Kind == changelog.Sync {
			continue
		}
		if change.CallIndex != previous.CallIndex || change.Call != previous.Call {
			calls = append(calls, restartCall{guard.False, guard.False, guard.False})
			operations = append(operations, assumption.Operation{Call: change.Call.Name, Path: change.Call.Path, Offset: change.Call.Offset})
		}
		hasAny, hasAll := guard.Guard(change.IsPersisted), guard.Guard(change.IsPersisted)
		if change.Kind == changelog.Data {
			var keptSectors, keptParts []guard.Guard
			for _, current := range losses[change] {
				if keptParts = append(keptParts, t.NewLiteral(current.node).Not()); !current.isTail {
					keptSectors = append(keptSectors, t.NewLiteral(current.node).Not())
				}
			}
			hasAny = t.Or(guard.Guard(change.IsDurable), t.And(guard.Guard(change.IsExecuted), t.Or(keptSectors...)))
			hasAll = t.Or(guard.Guard(change.IsDurable), t.And(guard.Guard(change.IsExecuted), t.And(keptParts...)))
		}
		c, isMade := &calls[len(calls)-1], guard.Guard(change.Selector)
		*c = restartCall{t.Or(c.isMade, isMade), t.Or(c.hasEffect, t.And(isMade, hasAny)), t.Or(c.lacksEffect, t.And(isMade, hasAll.Not()))}
		previous = change
	}
	e.assignOrdinals(calls, operations)
	return calls, operations
}

// assignOrdinals sets the Ordinal of each operation that evidently has the same one after all first crashes.
func (e *Evaluation) assignOrdinals(calls []restartCall, operations []assumption.Operation) {
	counts, areAllMade := map[assumption.Operation]int{}, map[assumption.Operation]guard.Guard{}
	for index, key := range operations {
		if counts[key]++; counts[key] == 1 {
			areAllMade[key] = guard.True
		}
		if areAllMade[key] = e.Table.And(areAllMade[key], calls[index].isMade); areAllMade[key] == calls[index].isMade {
			operations[index].Ordinal = strconv.Itoa(counts[key])
		}
	}
}

// FindRemainder returns the pairs of failing that the rules in texts leave, together with copies. Those are empty if the
// rules leave no pair. Otherwise they extend the rules to the calls that differ only in numbers, such as ranks.
func (e *Evaluation) FindRemainder(failing guard.Guard, texts []string) (remainder guard.Guard, copies []string) {
	if _, answer := e.findPair(failing, e.testRules(texts)); answer == guard.Unsatisfiable {
		return guard.False, nil
	}
	_, operations := e.listCalls()
	copies = assumption.CopyRestartRules(texts, operations)
	return e.Table.And(failing, e.testRules(slices.Concat(texts, copies))), copies
}

// testRules returns the condition that the second crash keeps the edges of the rules in texts.
func (e *Evaluation) testRules(texts []string) guard.Guard {
	t, violations := e.Table, []guard.Guard(nil)
	calls, operations := e.listCalls()
	calls = slices.Insert(calls, 0, restartCall{guard.True, guard.True, guard.False})
	operations = slices.Insert(operations, 0, assumption.Operation{Call: "start"})
	for _, selected := range assumption.NewRules(texts...).SelectOperations(operations, true) {
		// latestEffects has the effect of the latest trigger with each path.
		lacksEarlier, latestEffects := guard.False, map[string]guard.Guard{}
		for index, c := range calls {
			_, isRequired := slices.BinarySearch(selected.Required, index)
			_, isTrigger := slices.BinarySearch(selected.Triggers, index)
			switch {
			case isTrigger && selected.Relation == assumption.Before:
				violations = append(violations, t.And(c.hasEffect, lacksEarlier))
			case isRequired && selected.Relation == assumption.AtomicWith:
				violations = append(violations, t.And(t.Or(slices.Sorted(maps.Values(latestEffects))...), c.lacksEffect))
			case isRequired && selected.Relation == assumption.IsAtomic:
				violations = append(violations, t.And(c.hasEffect, c.lacksEffect))
			}
			if isRequired {
				lacksEarlier = t.Or(lacksEarlier, c.lacksEffect)
			}
			if previous, hasPrevious := latestEffects[operations[index].Path]; isTrigger && hasPrevious {
				latestEffects[operations[index].Path] = t.Or(c.hasEffect, t.And(c.isMade.Not(), previous))
			} else if isTrigger {
				latestEffects[operations[index].Path] = c.hasEffect
			}
		}
	}
	return t.Or(violations...).Not()
}
