package guard

import (
	"math"

	"lakemoor.example/crashcut/internal/model/persistence"
)

// deferral lets a cdclSolver leave out the formulas that the largest pair of its class satisfies. Most conditions on the path
// of a parser say that some earlier record is intact, and hold while no node up to their last one is excluded.
type deferral struct {
	isDeferring   bool
	firstExcluded persistence.Node
	deferred      []deferredFormula
}

type deferredFormula struct {
	formula Guard
	// lastNode is the maximum of getDeferralLimit over this formula and those before it.
	lastNode persistence.Node
}

// tryDeferring reports whether it has deferred f, which is true. After the step budget it always does.
func (p *cdclSolver) tryDeferring(f Guard) bool {
	if p.table.terms[f>>1].size < minWindowedSize {
		return false
	}
	lastNode := p.getDeferralLimit(f)
	if lastNode >= p.firstExcluded && p.remainingSteps > 0 {
		return false
	}
	if count := len(p.deferred); count > 0 {
		lastNode = max(lastNode, p.deferred[count-1].lastNode)
	}
	p.deferred = append(p.deferred, deferredFormula{f, lastNode})
	return true
}

// getDeferralLimit returns a node such that f holds if all up to that one are in, or math.MaxInt32.
func (p *cdclSolver) getDeferralLimit(f Guard) persistence.Node {
	if summary := p.table.getStoredSummary(f); summary.holdsIfAllIn != f.isNegated() {
		return summary.lastNode
	}
	return math.MaxInt32
}

// resumeDeferred requires the deferred formulas that the excluded nodes may falsify.
func (p *cdclSolver) resumeDeferred() bool {
	for index := len(p.deferred) - 1; index >= 0 && p.deferred[index].lastNode >= p.firstExcluded && p.remainingSteps > 0; index-- {
		p.remainingSteps--
		if f := p.deferred[index].formula; p.getDeferralLimit(f) >= p.firstExcluded && !p.requireFormula(f) {
			return false
		}
	}
	return true
}
