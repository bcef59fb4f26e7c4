package statespace

import (
	"math"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/base/bitset"
	"lakemoor.example/crashcut/internal/count/diagram"
)

// factorSearch sums a factor graph by bisecting the domains of variables, multiplying independent components and caching those.
type factorSearch struct {
	decomposer
	budget  *WorkBudget
	domains []domain
	// trail holds the earlier values of domains.
	trail []savedDomain
	// links holds the lists of step functions. Index 0 ends a list.
	links []stepLink
	// changedMask has the bits of the variables whose bounds propagation has yet to apply.
	changedMask uint64
	usages      []variableUsage
	// buckets holds the indexes of the residuals of each variable during an elimination, and bucketSums the results.
	buckets    [][]int32
	bucketSums map[hashKey]*transition
	// failedSizes holds the size of the last bucket of each variable whose sum was too large, or 0.
	failedSizes      []int
	cache            countCache
	frames           []*factorFrame
	sets             disjointSets
	componentIndexes []int32 // By variable, during splitComponents.
}

// domain holds the values that a variable can still take, and the step functions that multiply their weights.
type domain struct {
	low, high, firstLink int32
	// isStale is whether the bounds have changed since the constant step functions were removed.
	isStale bool
	key     hashKey // Of the step functions.
}

type savedDomain struct {
	domain
	variable diagram.Variable
}

type stepLink struct {
	function *stepFunction
	next     int32
}

// factorComponent is a set of variables with all their residuals.
type factorComponent struct {
	variables []diagram.Variable
	residuals []*residual
}

// factorFrame holds the memory of one recursion depth.
type factorFrame struct {
	product product
	sum     big.Int
	factorComponent
	components []factorComponent
}

// searchSum returns the sum of g, or nil if the budget is exhausted.
func (g *factorGraph) searchSum(budget *WorkBudget) *big.Int {
	size := len(g.variables)
	s := &factorSearch{
		decomposer: decomposer{factorGraph: g, decompositions: map[diagram.Node]*decomposition{}, weights: map[diagram.Weight]*weight{}},
		budget:     budget, domains: make([]domain, size), links: make([]stepLink, 1), usages: make([]variableUsage, size),
		buckets: make([][]int32, size), failedSizes: make([]int, size), bucketSums: map[hashKey]*transition{},
		sets: newDisjointSets(size), componentIndexes: make([]int32, size),
	}
	s.cache.clearCounts()
	var whole factorComponent
	for index, variable := range g.variables {
		s.domains[index].high = int32(len(variable.prefixSums) - 2)
		s.usages[index].thresholds = bitset.NewSet[int](len(variable.prefixSums))
		s.usages[index].allThresholds = bitset.NewSet[int](len(variable.prefixSums))
		whole.variables = append(whole.variables, diagram.Variable(index))
	}
	var total product
	total.clearFactors()
	for _, f := range g.factors {
		start := g.table.Work
		parts := s.decomposeNode(f.Node)
		switch budget.Work += g.table.Work - start; {
		case budget.isExhausted():
			return nil
		case f.Weight == 0 || !s.applyDecomposition(parts, &total):
			return zero
		case parts.residual != nil:
			whole.residuals = append(whole.residuals, parts.residual)
		}
	}
	count := s.countBranch(whole, 0)
	if count == nil {
		return nil
	}
	total.multiplyBy(count)
	return total.getValue()
}

func (s *factorSearch) getFrame(depth int) *factorFrame {
	for depth >= len(s.frames) {
		s.frames = append(s.frames, new(factorFrame))
	}
	return s.frames[depth]
}

// saveDomain returns the domain of variable, which restoreDomains resets to its current value.
func (s *factorSearch) saveDomain(variable diagram.Variable) *domain {
	s.trail = append(s.trail, savedDomain{s.domains[variable], variable})
	return &s.domains[variable]
}

func (s *factorSearch) restoreDomains(trailLength, linkCount int) {
	for _, saved := range slices.Backward(s.trail[trailLength:]) {
		s.domains[saved.variable] = saved.domain
	}
	s.trail, s.links, s.changedMask = s.trail[:trailLength], s.links[:linkCount], 0
}

// applyBound returns false if no value remains.
func (s *factorSearch) applyBound(b bound) bool {
	d := &s.domains[b.variable]
	if b.low > d.low || b.high < d.high {
		s.saveDomain(b.variable)
		d.low, d.high, d.isStale = max(d.low, b.low), min(d.high, b.high), true
		s.changedMask |= getVariableMask(b.variable)
	}
	return d.low <= d.high
}

// applyDecomposition applies all but the residual. It returns false on a conflict.
func (s *factorSearch) applyDecomposition(parts *decomposition, p *product) bool {
	for _, b := range parts.bounds {
		if !s.applyBound(b) {
			return false
		}
	}
	for _, f := range parts.stepFunctions {
		s.addStepFunction(s.saveDomain(f.variable), f, p)
	}
	return true
}

// addStepFunction multiplies p by f if that is constant in d, and otherwise adds it to d.
func (s *factorSearch) addStepFunction(d *domain, f *stepFunction, p *product) {
	steps := f.steps
	for steps[0].end <= d.low {
		steps = steps[1:]
	}
	s.budget.addWork(addStepFunctionCost, 1, 0)
	if steps[0].end > d.high {
		p.multiplyWeight(steps[0].weight)
		return
	}
	s.links = append(s.links, stepLink{f, d.firstLink})
	d.firstLink, d.key = int32(len(s.links)-1), d.key.addKey(f.key)
}

// refreshDomain moves the step functions that have become constant from d to p.
func (s *factorSearch) refreshDomain(d *domain, p *product) {
	link := d.firstLink
	for *d = (domain{low: d.low, high: d.high}); link != 0; link = s.links[link].next {
		s.addStepFunction(d, s.links[link].function, p)
	}
}

// propagateBounds restricts the residuals of f to the domains, to a fixed point. It returns false on a conflict.
func (s *factorSearch) propagateBounds(f *factorFrame) bool {
	for s.changedMask != 0 {
		mask, retained := s.changedMask, f.residuals[:0]
		s.changedMask = 0
		s.budget.addWork(scanScopeCost, len(f.residuals), 1)
		for _, r := range f.residuals {
			for index := 0; r != nil && r.mask&mask != 0 && index < len(r.scope); {
				entry := &r.scope[index]
				d := &s.domains[entry.variable]
				if d.low < entry.first && d.high >= entry.last {
					index++
					continue
				}
				next := s.getTransition(r, entry, d.low, d.high, s.budget)
				s.budget.addWork(transitionCost, 1, len(r.scope))
				if next.weight.isZero() || !s.applyDecomposition(next.decomposition, &f.product) {
					return false
				}
				f.product.multiplyWeight(next.weight)
				r, index = next.residual, 0
			}
			if r != nil {
				retained = append(retained, r)
			}
		}
		f.residuals = retained
	}
	return true
}

// splitComponents sets the components of f to those of variables.
func (s *factorSearch) splitComponents(f *factorFrame, variables []diagram.Variable) {
	for _, variable := range variables {
		s.sets[variable] = int32(variable)
	}
	scopeSize := 0
	for remaining, index := len(variables), 0; remaining > 1 && index < len(f.residuals); index++ {
		scope := f.residuals[index].scope
		root := s.sets.findRoot(int32(scope[0].variable))
		for i := 1; i < len(scope); i++ {
			if other := s.sets.findRoot(int32(scope[i].variable)); other != root {
				s.sets[max(root, other)], root, remaining = min(root, other), min(root, other), remaining-1
			}
		}
		scopeSize += len(scope)
	}
	f.components = f.components[:0]
	for _, variable := range variables { // They ascend, so a root precedes its set.
		root := s.sets.findRoot(int32(variable))
		if root == int32(variable) {
			s.componentIndexes[root] = int32(len(f.components))
			f.components = slices.Grow(f.components, 1)[:len(f.components)+1]
			c := &f.components[s.componentIndexes[root]]
			c.variables, c.residuals = c.variables[:0], c.residuals[:0]
		}
		s.componentIndexes[variable] = s.componentIndexes[root]
		c := &f.components[s.componentIndexes[root]]
		c.variables = append(c.variables, variable)
	}
	for _, r := range f.residuals {
		c := &f.components[s.componentIndexes[r.scope[0].variable]]
		c.residuals = append(c.residuals, r)
	}
	s.budget.addWork(scanScopeCost, 1, scopeSize+5*len(variables)+2*len(f.residuals))
}

// countBranch returns the sum of c under the current domains, or nil if the budget is exhausted. The result is
// valid until the next call with the same depth.
func (s *factorSearch) countBranch(c factorComponent, depth int) *big.Int {
	f := s.getFrame(depth)
	f.product.clearFactors()
	f.variables, f.residuals = append(f.variables[:0], c.variables...), append(f.residuals[:0], c.residuals...)
	if !s.propagateBounds(f) || !s.eliminateVariables(f) {
		return zero
	}
	for _, variable := range f.variables {
		if s.domains[variable].isStale {
			s.refreshDomain(s.saveDomain(variable), &f.product)
		}
	}
	if f.product.small == 0 {
		return zero
	}
	s.splitComponents(f, f.variables)
	// A single variable is cheap, and the weights of an event's values often cancel.
	for _, hasResiduals := range [2]bool{false, true} {
		for _, component := range f.components {
			if len(component.residuals) > 0 != hasResiduals {
				continue
			}
			count := s.getComponentCount(component, depth+1)
			if count == nil {
				return nil
			} else if count.Sign() == 0 {
				return zero
			}
			f.product.multiplyBy(count)
			s.budget.addWork(multiplyWordCost, len(count.Bits()), len(f.product.large.Bits())/2)
		}
	}
	return f.product.getValue()
}

func (s *factorSearch) getComponentCount(c factorComponent, depth int) *big.Int {
	first := c.variables[0]
	if len(c.residuals) == 0 && s.domains[first].firstLink == 0 {
		return s.sumVariable(first, s.domains[first], depth)
	}
	var key hashKey
	for _, variable := range c.variables {
		key = key.addKey(s.getDomainKey(variable))
	}
	for _, r := range c.residuals {
		key = key.addKey(r.key)
	}
	s.budget.addWork(cacheLookupCost, 1, len(c.variables)+len(c.residuals))
	count := s.cache.getCount(key)
	if count != nil {
		return count
	}
	if len(c.residuals) == 0 {
		count = s.sumVariable(first, s.domains[first], depth)
	} else if count = s.countComponent(c, depth); count == nil {
		return nil
	}
	s.cache.putCount(key, count, 0)
	s.budget.addWork(cacheLookupCost, 2, len(count.Bits()))
	return count
}

func (s *factorSearch) getDomainKey(variable diagram.Variable) hashKey {
	d := &s.domains[variable]
	return d.key.addKey(hashKey{uint64(d.low)<<32 | uint64(d.high), uint64(variable)}.deriveKey(8))
}

// sumVariable returns the sum of a variable that is in no residual.
func (s *factorSearch) sumVariable(variable diagram.Variable, d domain, depth int) *big.Int {
	f := s.getFrame(depth)
	s.budget.addWork(sumIntervalCost, 1, 0)
	if d.firstLink == 0 {
		sums := s.variables[variable].prefixSums
		return f.sum.Sub(sums[d.high+1], sums[d.low])
	}
	middle, threshold := (d.low+d.high+1)/2, int32(math.MaxInt32)
	for link := d.firstLink; link != 0; link = s.links[link].next {
		for _, each := range s.links[link].function.steps {
			if each.end > d.low && each.end <= d.high && max(each.end-middle, middle-each.end) < max(threshold-middle, middle-threshold) {
				threshold = each.end
			}
		}
	}
	f.sum.SetUint64(0)
	for _, half := range [2]domain{{low: d.low, high: threshold - 1}, {low: threshold, high: d.high}} {
		linkCount := len(s.links)
		half.firstLink = d.firstLink
		f.product.clearFactors()
		s.refreshDomain(&half, &f.product)
		f.product.multiplyBy(s.sumVariable(variable, half, depth+1))
		f.sum.Add(&f.sum, f.product.getValue())
		s.links = s.links[:linkCount]
	}
	return &f.sum
}

func (s *factorSearch) countComponent(c factorComponent, depth int) *big.Int {
	if s.budget.isExhausted() {
		return nil
	}
	s.budget.SubproblemCount++
	s.budget.addWork(subproblemCost, 1, 0)
	trailLength, linkCount := len(s.trail), len(s.links)
	defer s.restoreDomains(trailLength, linkCount)
	s.collectUsages(c)
	if !s.trimDomains(c) {
		return zero
	} else if s.changedMask != 0 {
		return s.countBranch(c, depth)
	}
	variable := s.selectVariable(c)
	threshold := findMedian(s.usages[variable].thresholds)
	sum := s.getFrame(depth).sum.SetUint64(0)
	for _, half := range [2]bound{{variable, threshold, math.MaxInt32}, {variable, 0, threshold - 1}} {
		s.applyBound(half)
		count := s.countBranch(c, depth)
		if s.restoreDomains(trailLength, linkCount); count == nil {
			return nil
		}
		sum.Add(sum, count)
	}
	return sum
}
