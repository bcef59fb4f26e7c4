package confirm

import "slices"

// durableChange is a change that persists in each solution that satisfies reason.
type durableChange struct {
	*change
	stepIndex, changeIndex int
	reason                 []literal
}

// listDurableChanges returns the changes that persist in candidate regardless of later changes, the latest first.
func (p *problem) listDurableChanges(candidate solution) (changes []durableChange) {
	nextSyncs, nextSyncOfAll := map[syncTarget]int{}, -1
	hasNextSync := func(target syncTarget) bool {
		_, exists := nextSyncs[target]
		return exists
	}
	for _, stepIndex := range slices.Backward(candidate.order) {
		current := &p.steps[stepIndex]
		for changeIndex := range slices.Backward(current.changes) {
			c := durableChange{change: &current.changes[changeIndex], stepIndex: stepIndex, changeIndex: changeIndex}
			switch syncIndex := slices.IndexFunc(c.syncTargets, hasNextSync); {
			case c.outcome == persisted:
			case current.hasReturned && len(c.locations) == 2 && !candidate.sharesServer(c.locations[0], c.locations[1]):
				c.reason = []literal{{first: c.locations[0], second: c.locations[1]}}
			case syncIndex >= 0:
				c.reason = []literal{{earlier: stepIndex, later: nextSyncs[c.syncTargets[syncIndex]]}}
			case nextSyncOfAll >= 0:
				c.reason = []literal{{earlier: stepIndex, later: nextSyncOfAll}}
			default:
				continue
			}
			changes = append(changes, c)
		}
		if current.syncsAll {
			nextSyncOfAll = stepIndex
		}
		for _, target := range current.synced {
			nextSyncs[target] = stepIndex
		}
	}
	return changes
}

// findForcedLoss returns the shortest reason for which a lost change persists in candidate. The reason omits the
// assumptions, and what holds in every candidate.
func (p *problem) findForcedLoss(candidate solution, assumptions []literal) (shortest []literal, isForced bool) {
	durableChanges, positions := p.listDurableChanges(candidate), make([]int, len(p.steps))
	for position, index := range candidate.order {
		positions[index] = position
	}
	for stepIndex := range p.steps {
		if !p.steps[stepIndex].hasLoss() {
			continue
		}
		isDescendant := p.findDescendants(stepIndex)
		addReason := func(reason []literal) {
			reason = slices.DeleteFunc(reason, func(l literal) bool {
				if l.isOrder() && l.earlier == stepIndex && isDescendant[l.later] {
					return true
				}
				return !l.isOrder() && l.first.object == l.second.object || slices.Contains(assumptions, l)
			})
			if !isForced || len(reason) < len(shortest) {
				shortest, isForced = reason, true
			}
		}
		for changeIndex, current := range p.steps[stepIndex].changes {
			for _, later := range durableChanges {
				isSameStep := later.stepIndex == stepIndex
				if current.outcome != lost || positions[later.stepIndex] < positions[stepIndex] ||
					isSameStep && later.changeIndex < changeIndex {
					break
				}
				if p.steps[later.stepIndex].isRestart != p.steps[stepIndex].isRestart {
					continue
				}
				if isSameStep && later.changeIndex == changeIndex {
					addReason(slices.Clone(later.reason))
				} else if shared, isShared := candidate.findSharedServer(current.locations, later.locations); isShared {
					addReason(append(slices.Clone(later.reason), literal{earlier: stepIndex, later: later.stepIndex}, shared))
				}
			}
		}
	}
	return shortest, isForced
}

func (s solution) findSharedServer(firstLocations, secondLocations []location) (shared literal, isShared bool) {
	for _, first := range firstLocations {
		for _, second := range secondLocations {
			if s.sharesServer(first, second) {
				return literal{first: first, second: second, isShared: true}, true
			}
		}
	}
	return literal{}, false
}

// findDescendants returns, for each step, whether it is or follows the step at ancestorIndex in every order.
func (p *problem) findDescendants(ancestorIndex int) []bool {
	isDescendant := make([]bool, len(p.steps))
	isDescendant[ancestorIndex] = true
	for index := ancestorIndex + 1; index < len(p.steps); index++ {
		isDescendant[index] = slices.ContainsFunc(p.steps[index].predecessors, func(earlier int) bool { return isDescendant[earlier] })
	}
	return isDescendant
}
