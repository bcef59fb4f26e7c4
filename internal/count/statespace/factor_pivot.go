package statespace

import (
	"math"
	"math/bits"

	"lakemoor.example/crashcut/internal/count/diagram"
)

// variableUsage summarizes the functions of one variable in a component.
type variableUsage struct {
	// thresholds holds the values at which a residual changes, and allThresholds also those of step functions.
	thresholds, allThresholds indexSet
	residualCount             int
	// neighborMask is the union of the masks of the residuals.
	neighborMask uint64
}

func (s *factorSearch) collectUsages(c factorComponent) {
	for _, variable := range c.variables {
		usage := &s.usages[variable]
		usage.residualCount, usage.neighborMask = 0, 0
		clear(usage.thresholds)
	}
	for _, r := range c.residuals {
		for index := range r.scope {
			entry := &r.scope[index]
			usage := &s.usages[entry.variable]
			usage.residualCount, usage.neighborMask = usage.residualCount+1, usage.neighborMask|r.mask
			for _, threshold := range entry.thresholds {
				usage.thresholds.Add(int(threshold))
			}
		}
		s.budget.addWork(scanScopeCost, 2, len(r.scope))
	}
}

// trimDomains removes the intervals of weight 0 from both ends of the domain of each event, and returns false if none remains.
// The weights of an event cancel once nothing below it, or nothing above it, is undecided.
func (s *factorSearch) trimDomains(c factorComponent) bool {
	for _, variable := range c.variables {
		if !s.variables[variable].isEvent {
			continue
		}
		d, ends := &s.domains[variable], s.usages[variable].allThresholds
		copy(ends, s.usages[variable].thresholds)
		for link := d.firstLink; link != 0; link = s.links[link].next {
			for _, each := range s.links[link].function.steps {
				if each.end > d.low && each.end <= d.high {
					ends.Add(int(each.end))
				}
			}
			s.budget.addWork(scanScopeCost, 1, 1)
		}
		ends.Add(int(d.high + 1))
		support, start := bound{variable, d.high, d.low}, d.low
		for end := range ends.GetNodes() {
			if (int32(end)-start)%2 == 1 { // The weights alternate between 1 and -1.
				support.low, support.high = min(support.low, start), int32(end-1)
			}
			start = int32(end)
		}
		if support.low > support.high {
			return false
		}
		s.applyBound(support)
	}
	return true
}

// selectVariable returns the variable that connects the most residuals and other variables, per bisection that decides it.
// The choice alternates between similar variables, as in a k-d tree, which decides far more residuals than a sweep.
func (s *factorSearch) selectVariable(c factorComponent) diagram.Variable {
	best, bestScore := c.variables[0], 0
	for _, variable := range c.variables {
		usage := &s.usages[variable]
		neighborCount := bits.OnesCount64(usage.neighborMask) - 1
		score := usage.residualCount << 10 / getLogarithm(1+usage.thresholds.CountNodes()) * neighborCount * neighborCount * neighborCount
		if score > bestScore {
			best, bestScore = variable, score
		}
	}
	return best
}

// findMedian returns the median of a nonempty set.
func findMedian(set indexSet) int32 {
	rank := set.CountNodes() / 2
	for i, word := range set {
		for ; word != 0; word, rank = word&(word-1), rank-1 {
			if rank == 0 {
				return int32(i<<6 + bits.TrailingZeros64(word))
			}
		}
	}
	return math.MaxInt32
}
