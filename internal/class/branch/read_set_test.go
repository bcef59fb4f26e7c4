package branch

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNestedReadSetsAgreeWithFlatSets(t *testing.T) {
	const versionCount = 4000
	type result struct {
		set     *ReadSet
		indexes []int
		isStale bool
	}
	var (
		log         versionLog
		results     []*result
		collectSet  func(depth int) *result
		nestedCount int
	)
	random, versions := rand.New(rand.NewPCG(1, 0)), make([]Version, versionCount)
	collectSet = func(depth int) *result {
		added := &result{}
		added.set = log.CollectReads(func() {
			for range random.IntN(4) {
				for range random.IntN(maxCopiedVersionCount) {
					index := random.IntN(versionCount)
					log.RecordRead(&versions[index])
					added.indexes = append(added.indexes, index)
				}
				if depth > 0 {
					collectSet(depth - 1)
					used := results[max(0, len(results)-1-random.IntN(4))]
					log.RecordReadSet(used.set)
					added.indexes = append(added.indexes, used.indexes...)
				}
			}
		})
		slices.Sort(added.indexes)
		added.indexes, results, nestedCount = slices.Compact(added.indexes), append(results, added), nestedCount+len(added.set.subsets)
		return added
	}
	for step := range 300 {
		collectSet(3)
		var written []int
		for range 3 {
			written = append(written, random.IntN(versionCount))
			log.RecordWrite(&versions[written[len(written)-1]])
			for _, r := range results {
				r.isStale = slices.ContainsFunc(written, func(index int) bool { return slices.Contains(r.indexes, index) })
				if actual := log.HasWrittenAny(r.set); actual != r.isStale {
					t.Fatalf("step %d: HasWrittenAny returned %v, expected %v", step, actual, r.isStale)
				}
			}
		}
		log.endRunVersions()
		log.commitVersions()
		for _, r := range results {
			if actual := log.IsStale(r.set); actual != r.isStale {
				t.Fatalf("step %d: IsStale returned %v, expected %v", step, actual, r.isStale)
			}
		}
		results = slices.DeleteFunc(results, func(r *result) bool { return r.isStale })
	}
	if nestedCount < 100 {
		t.Errorf("the sets have %d subsets, expected at least 100", nestedCount)
	}
}
