package triage

import (
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
)

// jobMatch relates a current job to an earlier batch.
type jobMatch struct {
	// predecessors indexes the earlier jobs that it may continue, ascending. It has several if equal names cannot be told apart.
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

// jobKey has the properties of a job that a criterion compares. The others are zero.
type jobKey struct {
	name, code, settings, seed string
}

// listJobKeys returns keys that are equal as by hasSameCode and hasSameSettings. code is empty without a WorkloadHash.
func listJobKeys(reports []report.Report) []jobKey {
	keys := make([]jobKey, len(reports))
	for index := range reports {
		c := &reports[index].Configuration
		keys[index] = jobKey{name: reports[index].Name, settings: fmt.Sprintf("%q %d %q", c.Models, c.SectorSize, c.Contract), seed: c.Seed}
		if c.WorkloadHash != "" {
			keys[index].code = fmt.Sprintf("%q %q", c.WorkloadHash, c.AssertionHash)
		}
	}
	return keys
}

// criterion selects the properties that related jobs share. Jobs with equal code are interchangeable: any one of them will do.
type criterion struct{ comparesName, comparesCode, comparesSettings, comparesSeed bool }

// groupJobs returns the ascending indexes of the selected keys, by the properties that c compares.
func (c criterion) groupJobs(keys []jobKey, isSelected func(index int) bool) map[jobKey][]int {
	groups := map[jobKey][]int{}
	for index, key := range keys {
		if isSelected(index) && (key.code != "" || !c.comparesCode) {
			groups[c.projectKey(key)] = append(groups[c.projectKey(key)], index)
		}
	}
	return groups
}

func (c criterion) projectKey(key jobKey) (projected jobKey) {
	if c.comparesName {
		projected.name = key.name
	}
	if c.comparesCode {
		projected.code = key.code
	}
	if c.comparesSettings {
		projected.settings = key.settings
	}
	if c.comparesSeed {
		projected.seed = key.seed
	}
	return projected
}

// matchJobs returns the match of each current job, and the indexes of the earlier jobs that may have no successor.
// A report has no path, so jobs are matched by their name, code and settings, by the strongest of those criteria first.
func matchJobs(earlier, current []report.Report) (matches []jobMatch, missing []int) {
	earlierKeys, currentKeys := listJobKeys(earlier), listJobKeys(current)
	matches, isMatched := make([]jobMatch, len(current)), make([]bool, len(earlier))
	sameJob := criterion{comparesCode: true, comparesSettings: true}
	for _, c := range []criterion{
		{comparesName: true, comparesCode: true, comparesSettings: true, comparesSeed: true},
		{comparesName: true, comparesCode: true, comparesSettings: true},
		{comparesName: true, comparesSettings: true},
		{comparesName: true},
		sameJob,
	} {
		earlierGroups := c.groupJobs(earlierKeys, func(index int) bool { return !isMatched[index] })
		currentGroups := c.groupJobs(currentKeys, func(index int) bool { return matches[index].predecessors == nil })
		for index, key := range currentKeys {
			key = c.projectKey(key)
			predecessors, successors := earlierGroups[key], currentGroups[key]
			if matches[index].predecessors != nil || len(predecessors) == 0 {
				continue
			}
			if c.comparesCode {
				predecessors, successors = predecessors[:1:1], []int{index}
			}
			earlierGroups[key] = earlierGroups[key][len(predecessors):]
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
	earlierGroups := sameJob.groupJobs(earlierKeys, func(int) bool { return true })
	for key, group := range earlierGroups { // The first job of another seed is one of the first two that remain.
		earlierGroups[key] = slices.CompactFunc(group, func(a, b int) bool { return earlierKeys[a].seed == earlierKeys[b].seed })
	}
	for index, key := range currentKeys { // A further seed continues the job of another seed.
		group := earlierGroups[sameJob.projectKey(key)]
		position := slices.IndexFunc(group, func(other int) bool { return earlierKeys[other].seed != key.seed })
		if matches[index].predecessors == nil && position >= 0 {
			matches[index].predecessors = []int{group[position]}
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
