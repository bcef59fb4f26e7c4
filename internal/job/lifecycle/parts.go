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
	// a part splits again above partSplitCost.
	partCost, partSplitCost = 300_000, 600_000
	// fixedMemberSize is the part of the size of a member that stands for the start of the servers.
	fixedMemberSize = 2000
	// costPerSize estimates the cost of members before any has been searched.
	costPerSize = 4
)

// getMemberSize returns a number to which the cost of member is about proportional within one workload.
func (c *classSearch) getMemberSize(member classMember) int64 {
	return fixedMemberSize + c.initialSize + int64(member.crash.CountNodes())
}

// addParts leaves members to other requests, which share the remaining budget. Each gets early and late crashes alike.
func (c *classSearch) addParts(members []classMember, estimatedCost int64) {
	count := min(len(members), int(estimatedCost/partCost)+1)
	for first := range count {
		part := protocol.LifecyclePart{Scenario: c.scenario.Name, Budget: (c.budget - c.cost) / int64(count), LayerLimit: c.layerLimit}
		for _, found := range c.result.Findings {
			part.KnownIDs = append(part.KnownIDs, found.ID)
		}
		part.RunsClassifier = c.needsPreimages
		var classes []guard.Guard
		for index := first; index < len(members); index += count {
			part.Crashes, classes = append(part.Crashes, members[index].crash), append(classes, members[index].class)
		}
		part.Classes, part.KnownIDs = c.table.Export(classes), append(part.KnownIDs, c.knownIDs...)
		c.result.Parts = append(c.result.Parts, part)
	}
}

func (s *search) searchPart(part *protocol.LifecyclePart) {
	classes, err := s.table.Import(part.Classes)
	index := slices.IndexFunc(s.program.Scenarios, func(scenario task.Scenario) bool { return scenario.Name == part.Scenario })
	if s.err = err; err == nil && (index < 0 || len(classes) != len(part.Crashes)) {
		s.err = fmt.Errorf("the part of the scenario %q does not belong to this trace", part.Scenario)
	}
	if s.err != nil {
		return
	}
	members := make([]classMember, len(classes))
	for position, class := range classes {
		members[position] = classMember{part.Crashes[position], class}
	}
	s.layerLimit, s.knownIDs, s.splitCost = part.LayerLimit, part.KnownIDs, partSplitCost
	c := s.newClassSearch(&s.program.Scenarios[index], part.Budget)
	if part.RunsClassifier {
		c.exploreClassifier()
	}
	c.searchMembers(members)
}
