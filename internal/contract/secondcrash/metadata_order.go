package secondcrash

import (
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/changelog"
)

// placementLimit bounds the placements of testMetadataViolation, which ignores the directories that would exceed it.
const placementLimit = 64

// journaledChange is a change of a name or a size, with the indexes of the directories whose journals have it.
type journaledChange struct {
	*changelog.Change
	directories []int
}

// testMetadataViolation returns the condition that, in each placement of the directories on serverCount servers, some server has
// kept a change of a name or a size and lost an earlier one. It ignores the directories that restart makes.
func (c *crash) testMetadataViolation(serverCount int) guard.Guard {
	var directories []string
	var changes []journaledChange
	placementCount := 1 // The first directory needs only one server.
	for _, change := range c.changes {
		joined, _ := c.listSequences(change, c.journals)
		added := journaledChange{Change: change}
		for _, current := range joined {
			if _, err := strconv.ParseUint(current.object, 16, 64); current.kind != journalSequence || err != nil {
				continue
			}
			if len(directories) == 0 {
				directories = append(directories, current.object)
			} else if !slices.Contains(directories, current.object) && placementCount*serverCount <= placementLimit {
				directories, placementCount = append(directories, current.object), placementCount*serverCount
			}
			if index := slices.Index(directories, current.object); index >= 0 {
				added.directories = append(added.directories, index)
			}
		}
		if len(added.directories) > 0 {
			changes = append(changes, added)
		}
	}
	if len(directories) <= serverCount { // Each can have a server of its own, and the graph orders its changes already.
		return guard.False
	}
	violations, servers := make([]guard.Guard, placementCount), make([]int, len(directories))
	for placement := range violations {
		for index, digits := 1, placement; index < len(servers); index, digits = index+1, digits/serverCount {
			servers[index] = digits % serverCount
		}
		violations[placement] = c.testPlacedViolation(changes, servers, serverCount)
	}
	return c.table.And(violations...)
}

// testPlacedViolation is testMetadataViolation for one placement. servers has the server of each directory.
func (c *crash) testPlacedViolation(changes []journaledChange, servers []int, serverCount int) guard.Guard {
	t, hasLoss := c.table, slices.Repeat([]guard.Guard{guard.False}, serverCount)
	var violations []guard.Guard
	for _, change := range changes {
		selector, isPersisted := guard.Guard(change.Selector), guard.Guard(change.IsPersisted)
		for _, directory := range change.directories {
			violations = append(violations, t.And(selector, isPersisted, hasLoss[servers[directory]]))
		}
		for _, directory := range change.directories {
			hasLoss[servers[directory]] = t.Or(hasLoss[servers[directory]], t.And(selector, isPersisted.Not()))
		}
	}
	return t.Or(violations...)
}
