package statespace

import (
	"slices"

	"lakemoor.example/crashcut/internal/count/diagram"
)

const (
	// maxBucketSize is the number of edges in the residuals of a variable up to which it is eliminated.
	maxBucketSize = 200
	// maxGrowthSize is the number of edges up to which a sum may be larger than those residuals.
	maxGrowthSize = 100
	// eliminationWorkPerEdge bounds the work of one elimination, per edge of its residuals and of maxGrowthSize.
	eliminationWorkPerEdge = 800
	// retryPercentage is the share of the size of a bucket that has failed, below which the variable is tried again.
	retryPercentage = 70
)

// eliminateVariables sums out each variable of f for which that gives a small residual. It returns false on a conflict.
func (s *factorSearch) eliminateVariables(f *factorFrame) bool {
	if !slices.ContainsFunc(f.variables, func(v diagram.Variable) bool { return !s.variables[v].isShared }) {
		return true
	}
	for _, variable := range f.variables {
		s.buckets[variable] = s.buckets[variable][:0]
	}
	for index := range f.residuals {
		s.addToBuckets(f, index)
	}
	for position, variable := range slices.Backward(f.variables) {
		sum := s.getBucketSum(f, variable)
		if sum == nil {
			continue
		}
		if sum.weight.isZero() || !s.applyDecomposition(sum.decomposition, &f.product) {
			return false
		}
		f.product.multiplyWeight(sum.weight)
		for _, index := range s.buckets[variable] {
			f.residuals[index] = nil
		}
		if f.variables[position] = noVertex; sum.residual != nil {
			f.residuals = append(f.residuals, sum.residual)
			s.addToBuckets(f, len(f.residuals)-1)
		}
	}
	f.variables = slices.DeleteFunc(f.variables, func(v diagram.Variable) bool { return v == noVertex })
	f.residuals = slices.DeleteFunc(f.residuals, func(r *residual) bool { return r == nil })
	return s.propagateBounds(f)
}

func (s *factorSearch) addToBuckets(f *factorFrame, index int) {
	scope := f.residuals[index].scope
	for i := range scope {
		s.buckets[scope[i].variable] = append(s.buckets[scope[i].variable], int32(index))
	}
	s.budget.addWork(scanScopeCost, 1, len(scope))
}

// getBucketSum returns the sum over variable of the product of its residuals, or nil if that is not small.
func (s *factorSearch) getBucketSum(f *factorFrame, variable diagram.Variable) *transition {
	if s.variables[variable].isShared {
		return nil
	}
	bucket := slices.DeleteFunc(s.buckets[variable], func(index int32) bool { return f.residuals[index] == nil })
	if s.buckets[variable] = bucket; len(bucket) == 0 {
		return nil
	}
	key, size := s.getDomainKey(variable), 0
	for _, index := range bucket {
		key, size = key.addKey(f.residuals[index].key), size+f.residuals[index].size
	}
	if size > maxBucketSize || s.budget.isExhausted() {
		return nil
	}
	s.budget.addWork(cacheLookupCost, 1, len(bucket))
	sum, exists := s.bucketSums[key]
	if !exists {
		if s.failedSizes[variable] > 0 && 100*size > retryPercentage*s.failedSizes[variable] {
			return nil
		}
		slices.SortStableFunc(bucket, func(a, b int32) int { return f.residuals[a].size - f.residuals[b].size })
		sum = s.sumBucket(f, variable, size)
		if s.bucketSums[key] = sum; sum == nil {
			s.failedSizes[variable] = size
		}
	}
	return sum
}

func (s *factorSearch) sumBucket(f *factorFrame, variable diagram.Variable, size int) *transition {
	table, d, sum, resultSize := s.table, &s.domains[variable], diagram.One, 0
	isFinished := s.runWithinBudget(s.budget, int64(eliminationWorkPerEdge*(size+maxGrowthSize)), func() {
		sum = table.NewThreshold(variable, d.high+1, diagram.One, diagram.Function{})
		if d.low > 0 {
			sum = table.MultiplyFunctions(sum, table.NewThreshold(variable, d.low, diagram.Function{}, diagram.One))
		}
		for link := d.firstLink; link != 0; link = s.links[link].next {
			sum = table.MultiplyFunctions(sum, diagram.Function{Weight: 1, Node: s.links[link].function.node})
		}
		for _, index := range s.buckets[variable] {
			sum = table.MultiplyFunctions(sum, diagram.Function{Weight: 1, Node: f.residuals[index].node})
		}
		sum = table.SumOutVariable(sum, variable, s.variables[variable].prefixSums)
		resultSize = s.listNodes(sum.Node)
	})
	if !isFinished || resultSize > max(size, maxGrowthSize) {
		return nil
	}
	start := table.Work
	result := &transition{s.getWeight(sum.Weight), s.decomposeNode(sum.Node)}
	s.budget.Work += table.Work - start
	return result
}
