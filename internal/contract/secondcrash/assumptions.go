package secondcrash

import (
	"maps"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/assumption"
)

// ruleLimit bounds the rounds of CompleteRules.
const ruleLimit = 32

// restartCall is the changes of one call of restart.
type restartCall struct {
	// isMade selects the first crashes. hasEffect means that a part has persisted, and lacksEffect that a part has not.
	isMade, hasEffect, lacksEffect guard.Guard
}

// listCalls returns the start and the calls that change something, in program order, and the description of each.
func (e *Evaluation) listCalls() (calls []restartCall, operations []assumption.Operation) {
	t, losses := e.Table, map[*changelog.Change][]loss{}
	// The loss of a tail is recorded for only one of the changes that a call makes after different first crashes.
	type callKey struct {
		index        int
		path, offset string
	}
	getKey := func(c *changelog.Change) callKey { return callKey{c.CallIndex, c.Call.Path, c.Call.Offset} }
	tails := map[callKey][]loss{}
	for _, current := range e.crash.losses {
		if key := getKey(current.change); current.isTail && current.change.Kind == changelog.Data {
			tails[key] = append(tails[key], current)
		} else {
			losses[current.change] = append(losses[current.change], current)
		}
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
			for _, current := range slices.Concat(losses[change], tails[getKey(change)]) {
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
	calls = slices.Insert(calls, 0, restartCall{guard.True, guard.True, guard.False})
	return calls, slices.Insert(operations, 0, assumption.Operation{Call: "start"})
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

// CompleteRules returns the rules that, with those in texts, leave no pair of guards in domain, or else assumption.None.
// Each remaining pair gives a rule, which is copied to the calls that differ only in numbers, such as ranks.
func (e *Evaluation) CompleteRules(guards []guard.Guard, domain guard.Guard, texts []string) (added []string) {
	calls, operations := e.listCalls()
	templates := slices.Clip(texts)
	e.startSearch(searchStepsPerRun)
	for round := range ruleLimit {
		remainder := e.Table.And(domain, e.testRules(calls, operations, slices.Concat(texts, added)))
		pair, answer := e.findPair(guards, remainder)
		if answer == guard.Unsatisfiable {
			return assumption.NewRules(texts...).ListMissing(added)
		} else if answer == guard.Unknown {
			break
		}
		if round > 0 { // The copies of texts usually suffice.
			if kill, answer := e.findKill(guards, remainder); answer == guard.Satisfiable {
				pair = kill
			}
			rule, isFound := e.describeViolation(calls, operations, e.shrinkPair(pair, e.Table.And(e.Table.Or(guards...), remainder)))
			if !isFound || slices.Contains(templates[len(texts):], rule) {
				break
			}
			templates = append(templates, rule)
		}
		added = assumption.CopyRestartRules(templates, operations)
	}
	return []string{assumption.None}
}

// shrinkPair returns pair with the earliest second crash and the fewest losses with which it stays in failing.
func (e *Evaluation) shrinkPair(pair persistence.Set, failing guard.Guard) persistence.Set {
	tryRemoval := func(nodes []persistence.Node) bool {
		smaller := slices.Clone(pair)
		for _, node := range nodes {
			smaller.Remove(node)
		}
		isFailing := slices.Equal(smaller, pair) || e.Table.Evaluate(failing, smaller)
		if isFailing {
			pair = smaller
		}
		return isFailing
	}
	for step := e.crash.steps - 1; step >= 0 && tryRemoval([]persistence.Node{e.crash.getStepNode(step)}); {
		step--
	}
	losses := map[int][]persistence.Node{}
	for _, current := range e.crash.losses {
		losses[current.change.CallIndex] = append(losses[current.change.CallIndex], current.node)
	}
	for _, callIndex := range slices.Sorted(maps.Keys(losses)) {
		tryRemoval(losses[callIndex])
	}
	return pair
}

// describeViolation returns the rule between the first call that is incomplete in pair and the last that has an effect.
func (e *Evaluation) describeViolation(
	calls []restartCall, operations []assumption.Operation, pair persistence.Set,
) (text string, isFound bool) {
	evaluator := e.Table.NewEvaluator()
	evaluator.SetPair(pair.Contains)
	required := slices.IndexFunc(calls, func(c restartCall) bool { return evaluator.EvaluateFormula(c.lacksEffect) })
	if required < 0 {
		return "", false
	}
	trigger := len(calls) - 1
	for !evaluator.EvaluateFormula(calls[trigger].hasEffect) {
		trigger--
	}
	first, second := operations[required], operations[trigger]
	rule := assumption.Assumption{IsInRestart: true, Relation: assumption.Before}
	rule.First = assumption.Operation{Call: first.Call, Path: assumption.EscapeLiteral(first.Path), Offset: first.Offset}
	rule.Second = assumption.Operation{Call: second.Call, Path: assumption.EscapeLiteral(second.Path)}
	if trigger == required {
		rule.Relation, rule.Second = assumption.IsAtomic, assumption.Operation{}
	} else if trigger < required {
		rule.Relation, rule.First, rule.Second = assumption.AtomicWith, rule.Second, rule.First
	}
	return rule.String(), true
}

// testRules returns the condition that the second crash keeps the edges of the rules in texts.
func (e *Evaluation) testRules(calls []restartCall, operations []assumption.Operation, texts []string) guard.Guard {
	t, violations := e.Table, []guard.Guard(nil)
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
