package triage

import (
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// jobMatch relates a current job to an earlier batch.
type jobMatch struct {
	// predecessors indexes the earlier jobs that it may continue. It has several if equal names cannot be told apart.
	predecessors []int
	// isSurplus is whether more current jobs than predecessors have this match, so that it may be a new job.
	isSurplus bool
}

func hasSameSettings(a, b report.Configuration) bool {
	return maps.Equal(a.Models, b.Models) && a.SectorSize == b.SectorSize && a.Contract == b.Contract
}

func hasSameCode(a, b report.Configuration) bool {
	return a.WorkloadHash != "" && a.WorkloadHash == b.WorkloadHash && a.AssertionHash == b.AssertionHash
}

// matchJobs returns the match of each current job, and the indexes of the earlier jobs that may have no successor.
// A report has no path, so jobs are matched by their name, code and settings, by the strongest of those criteria first.
func matchJobs(earlier, current []report.Report) (matches []jobMatch, missing []int) {
	hasSameName := func(a, b *report.Report) bool { return a.Name == b.Name }
	isSameJob := func(a, b *report.Report) bool {
		return hasSameCode(a.Configuration, b.Configuration) && hasSameSettings(a.Configuration, b.Configuration)
	}
	matches, isMatched := make([]jobMatch, len(current)), make([]bool, len(earlier))
	for _, criterion := range []struct {
		// areInterchangeable is whether any one of the related jobs will do.
		areInterchangeable bool
		isRelated          func(a, b *report.Report) bool
	}{
		{true, func(a, b *report.Report) bool {
			return hasSameName(a, b) && isSameJob(a, b) && a.Configuration.Seed == b.Configuration.Seed
		}},
		{true, func(a, b *report.Report) bool { return hasSameName(a, b) && isSameJob(a, b) }},
		{false, func(a, b *report.Report) bool {
			return hasSameName(a, b) && hasSameSettings(a.Configuration, b.Configuration)
		}},
		{false, hasSameName},
		{true, isSameJob},
	} {
		for index := range current {
			if matches[index].predecessors != nil {
				continue
			}
			isRelated := func(other *report.Report) bool { return criterion.isRelated(&current[index], other) }
			predecessors := selectJobs(earlier, func(other int) bool { return !isMatched[other] && isRelated(&earlier[other]) })
			if len(predecessors) == 0 {
				continue
			}
			successors := []int{index}
			if criterion.areInterchangeable {
				predecessors = predecessors[:1]
			} else {
				successors = selectJobs(current, func(other int) bool { return matches[other].predecessors == nil && isRelated(&current[other]) })
			}
			for _, successor := range successors {
				matches[successor] = jobMatch{predecessors, len(successors) > len(predecessors)}
			}
			for _, predecessor := range predecessors {
				if isMatched[predecessor] = true; len(successors) < len(predecessors) {
					missing = append(missing, predecessor)
				}
			}
		}
	}
	for index := range current { // A further seed continues the job of another seed.
		isOtherSeed := func(other report.Report) bool {
			return isSameJob(&current[index], &other) && current[index].Configuration.Seed != other.Configuration.Seed
		}
		if predecessor := slices.IndexFunc(earlier, isOtherSeed); matches[index].predecessors == nil && predecessor >= 0 {
			matches[index].predecessors = []int{predecessor}
		}
	}
	return matches, append(missing, selectJobs(earlier, func(index int) bool { return !isMatched[index] })...)
}

func selectJobs(reports []report.Report, isSelected func(index int) bool) (indexes []int) {
	for index := range reports {
		if isSelected(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListMissingJobs returns the sorted names of the jobs of earlier that current lacks.
func ListMissingJobs(earlier, current []report.Report) (names []string) {
	_, missing := matchJobs(earlier, current)
	for _, index := range missing {
		names = append(names, earlier[index].Name)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
