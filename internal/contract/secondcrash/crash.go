package secondcrash

import (
	"strconv"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/change"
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
}

// crash implements changelog.Crash.
type crash struct {
	*history
	variables
	table *guard.Table
	ranks []int

	hasDependentRanks bool
	changes           []*changelog.Change
	losses            []loss
	lossIndexes       map[lossKey]int
	stepCount         int
	// placed is nil on a contract graph.
	placed fsview.PlacedFileSystem
}

func (c *crash) GetRanks() []int { return c.ranks }

func (c *crash) ReportDependence() { c.hasDependentRanks = true }

func (c *crash) GetSectorSize() int64 { return c.sectorSize }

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
	if c.IsExhausted() {
		return task.Never
	}
	c.losses = append(c.losses, loss{lost, c.getLossNode(index)})
	return task.Condition(c.table.NewLiteral(c.getLossNode(index)))
}

// testExecution returns the condition that the call with callIndex has been executed.
func (c *crash) testExecution(callIndex int) task.Condition {
	if c.stepCount = max(c.stepCount, callIndex+1); c.IsExhausted() {
		return task.Never
	}
	return task.Condition(c.table.NewLiteral(c.getStepNode(callIndex)))
}

func (c *crash) IsExhausted() bool {
	return c.stepCount > c.steps || len(c.lossIndexes) > c.variables.losses
}

// getID returns the trace.Call.FileID of node, or 0 if restart has created it.
func (c *crash) getID(node fsview.Node) uint64 {
	if c.placed != nil {
		return c.placed.GetFileID(node)
	}
	id, _ := strconv.ParseUint(node.Handle, 16, 64) // The handle of a new node is not a number, and gives 0.
	return id
}
