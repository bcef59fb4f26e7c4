package secondcrash

import (
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/change"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/model/changelog"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// lossKey identifies a loss variable. Changes with one call index are never made after the same first crash, and share theirs.
type lossKey struct {
	callIndex int
	kind      changelog.Kind
	part      int64
	// file is set if part is negative, which belongs to a file and not to one call.
	file string
}

// loss is a use of a loss variable.
type loss struct {
	change *changelog.Change
	node   persistence.Node
	isTail bool
}

// crash implements changelog.Crash.
type crash struct {
	*history
	variables
	table *guard.Table
	scope
	// kill is nil unless the first crash is a kill of the job alone. The second crash then has to satisfy keepsForcedChanges.
	kill               *graph.JobKill
	keepsForcedChanges guard.Guard
	// isRedundant means that each such pair has the result of a pair without kill.
	isRedundant bool

	// cases, unless nil, partition the first crashes for the explorations that replace this one. With needsSingleRanks, one per rank does.
	cases             []task.Condition
	needsSingleRanks  bool
	hasDependentRanks bool
	changes           []*changelog.Change
	pathChanges       []changelog.PathChange
	losses            []loss
	lossIndexes       map[lossKey]int
	stepCount         int
	// placed is nil on a contract graph.
	placed fsview.PlacedFileSystem
}

func (c *crash) GetRanks() []int { return c.ranks }

func (c *crash) ReportDependence() { c.hasDependentRanks = true }

func (c *crash) GetSectorSize() int64 { return c.sectorSize }

func (c *crash) OrdersSector() bool { return c.guarantees.OrdersSector }

func (c *crash) FollowsPreviousSector(file fsview.Node, size, offset int64) bool {
	return c.truncateOrders[c.getID(file)].FollowsPreviousSector(size, offset)
}

func (c *crash) ListSizes(oldSize, start, end int64) []int64 {
	return change.ListSizes(oldSize, start, end, c.guarantees)
}

func (c *crash) ListWrittenEnds(file fsview.Node) []int64 { return c.writtenEnds[c.getID(file)] }

func (c *crash) TestLoss(lost *changelog.Change, part int64) task.Condition {
	key := lossKey{callIndex: lost.CallIndex, kind: lost.Kind, part: part}
	if part < 0 {
		key.file = lost.Object.Handle
	}
	index, isKnown := c.lossIndexes[key]
	if !isKnown {
		index = len(c.lossIndexes)
		c.lossIndexes[key] = index
	}
	if c.isExhausted() {
		return task.Never
	}
	c.losses = append(c.losses, loss{lost, c.getLossNode(c.reserved.losses + index), part < 0})
	return task.Condition(c.table.NewLiteral(c.getLossNode(c.reserved.losses + index)))
}

// testExecution returns the condition that the call with callIndex has been executed.
func (c *crash) testExecution(callIndex int) task.Condition {
	if c.stepCount = max(c.stepCount, callIndex+1); c.isExhausted() {
		return task.Never
	}
	return task.Condition(c.table.NewLiteral(c.getStepNode(c.reserved.steps + callIndex)))
}

// countUsedVariables includes the reserved ones.
func (c *crash) countUsedVariables() variableCounts {
	return variableCounts{c.reserved.steps + c.stepCount, c.reserved.losses + len(c.lossIndexes)}
}

func (c *crash) isExhausted() bool { return c.countUsedVariables().exceedsCounts(c.variableCounts) }

func (c *crash) IsVoid() bool {
	return c.isExhausted() || c.cases != nil || c.needsSingleRanks || c.onlyLogsChanges || c.isRedundant
}

func (c *crash) AddPathChanges(changes []changelog.PathChange) {
	for _, change := range changes {
		change.Selector = task.Condition(c.table.And(c.selection, guard.Guard(change.Selector)))
		c.pathChanges = append(c.pathChanges, change)
	}
}

func (c *crash) AcceptsCases() bool { return !c.isCase }

func (c *crash) ProposeCases(cases []task.Condition) {
	c.cases, c.needsSingleRanks = cases, len(c.ranks) > 1
}

// getID returns the trace.Call.FileID of node, or 0 if restart has created it.
func (c *crash) getID(node fsview.Node) uint64 {
	if c.placed != nil {
		return c.placed.GetFileID(node)
	}
	id, _ := strconv.ParseUint(node.Handle, 16, 64) // The handle of a new node is not a number, and gives 0.
	return id
}
