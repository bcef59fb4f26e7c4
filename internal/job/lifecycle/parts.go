package lifecycle

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// partCost is the estimated cost of one part. The first request, which delays the whole job, splits above it, and
	// a part splits again if the members that it has not searched yet exceed partSplitCost.
	partCost, partSplitCost = 300_000, 600_000
	// fixedMemberSize is the part of the size of a member that stands for the start of the servers.
	fixedMemberSize = 2000
	// costPerSize estimates the cost of members before any has been searched.
	costPerSize = 4
	// hashingCostFactor applies to a restart that computes the SHA-256 of whole images.
	hashingCostFactor = 3
	// loadCostPerNode is what each part pays for the trace and its graph.
	loadCostPerNode = 3
	// unreadImageDivisor reduces the size of an image of which only some ranks read their files.
	unreadImageDivisor = 8
)

func (c *classSearch) getImageSize(member classMember) int64 {
	return fixedMemberSize + c.initialSize + int64(member.crash.CountNodes())
}

// getMemberSize returns a number to which the cost of member is about proportional within one workload.
func (c *classSearch) getMemberSize(member classMember) int64 {
	size := c.getImageSize(member)
	if member.ranks != nil {
		size = fixedMemberSize + size/unreadImageDivisor
	}
	for _, rank := range member.ranks {
		size += 3 * c.ranks.sizes[rank]
	}
	return size
}

// getPartCost returns the estimated cost that a part should have. It is not less than that of loading the trace.
func (s *search) getPartCost() int64 {
	return min(max(partCost, loadCostPerNode*int64(s.graph.GetNodeCount())), partSplitCost)
}

// addParts leaves members to other requests, which share the remaining budget.
// Each gets early and late crashes alike, or a range of ranks.
func (c *classSearch) addParts(members []classMember, estimatedCost int64) {
	var context *protocol.PartContext
	if !c.isPart {
		var classes []guard.Guard
		for index, member := range members {
			if !slices.Contains(classes, member.class) {
				classes = append(classes, member.class)
			}
			members[index].classIndex = slices.Index(classes, member.class)
		}
		context = &protocol.PartContext{Classes: c.table.Export(classes)}
	}
	count := min(len(members), int(estimatedCost/c.getPartCost())+1)
	offsets := make([]int64, len(members)+1)
	for index, member := range members {
		offsets[index+1] = offsets[index] + c.getMemberSize(member)
	}
	for first := range count {
		part := protocol.LifecyclePart{Scenario: c.scenario.Name, Budget: (c.budget - c.cost) / int64(count), LayerLimit: c.layerLimit}
		for _, found := range c.result.Findings {
			part.KnownIDs = append(part.KnownIDs, found.ID)
		}
		part.RunsClassifier = c.needsPreimages
		for index, member := range members {
			if c.ranks == nil && index%count == first || c.ranks != nil && offsets[index]*int64(count)/offsets[len(members)] == int64(first) {
				part.Crashes, part.Ranks = append(part.Crashes, member.crash), append(part.Ranks, member.ranks)
				part.ClassIndexes = append(part.ClassIndexes, member.classIndex)
			}
		}
		if part.Crashes == nil {
			continue
		}
		part.KnownIDs, part.Context, context = append(part.KnownIDs, c.knownIDs...), context, nil
		c.result.Parts = append(c.result.Parts, part)
	}
}

func (s *search) searchPart(part *protocol.LifecyclePart) {
	if s.isPart = true; len(part.MaskingFindings) > 0 {
		s.searchMaskedFailures(part.MaskingFindings)
		return
	}
	index := slices.IndexFunc(s.program.Scenarios, func(scenario task.Scenario) bool { return scenario.Name == part.Scenario })
	if index < 0 || len(part.ClassIndexes) != len(part.Crashes) {
		s.err = fmt.Errorf("the part of the scenario %q does not belong to this trace", part.Scenario)
		return
	}
	members := make([]classMember, len(part.Crashes))
	for position, crash := range part.Crashes {
		members[position] = classMember{crash: crash, classIndex: part.ClassIndexes[position]}
		if position < len(part.Ranks) && len(part.Ranks[position]) > 0 {
			members[position].ranks = part.Ranks[position]
		}
	}
	s.layerLimit, s.knownIDs = part.LayerLimit, part.KnownIDs
	c := s.newClassSearch(&s.program.Scenarios[index], part.Budget)
	if c.needsPreimages = part.RunsClassifier; len(members) > 0 && members[0].ranks != nil {
		c.ranks = newRankIndex(s.graph)
	}
	c.searchMembers(members)
}
