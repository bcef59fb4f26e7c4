package lifecycle

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// dependentRanksReason is the task.LimitError.Reason of a second exploration whose task.RankGroup is not independent.
const dependentRanksReason = "the ranks of a restart depend on each other"

// rankGroupSize is the sum of rankIndex.sizes up to which ranks restart together.
const rankGroupSize = 12_000

// scenarioView is a scenario for all ranks or for a group of them.
type scenarioView struct {
	*task.Scenario
	// ranks is nil for all ranks. oracle holds the application's phases.
	ranks         []int
	oracle        []task.Phase
	isIndependent func() bool
	// placementIndex is 0 for Scenario.Run, and otherwise 1 more than the index in the result of Scenario.ListPlacements.
	placementIndex int
	// placedRun is that element for the second trace of placedCrash.
	placedRun   func(task.Restart) (*trace.Trace, error)
	placedCrash persistence.Set
}

// selectRanks returns scenario for ranks, or for all ranks if that is nil.
func (r *Runner) selectRanks(scenario *task.Scenario, ranks []int) *scenarioView {
	if ranks == nil || r.program.SelectRanks == nil {
		return &scenarioView{Scenario: scenario, oracle: listApplicationPhases(r.program.Oracle), isIndependent: func() bool { return true }}
	}
	group := r.program.SelectRanks(ranks)
	return &scenarioView{Scenario: &group.Scenario, ranks: ranks, oracle: group.Oracle, isIndependent: group.IsIndependent}
}

// rankIndex divides the nodes that a restart or a check can observe among the ranks.
type rankIndex struct {
	// nodes holds the micro-operations and marks of each rank, and lastly the shared ones.
	nodes [][]persistence.Node
	// sizes holds for each rank a number to which the cost of its second crashes is about proportional.
	sizes []int64
}

// newRankIndex returns nil unless the ranks of graph have paths of their own.
func newRankIndex(graph *persistence.Graph) *rankIndex {
	t, owners := graph.Trace, ownership.NewTable(graph.Trace)
	if owners == nil {
		return nil
	}
	index := &rankIndex{nodes: make([][]persistence.Node, owners.RankCount+1), sizes: owners.MeasureRanks(t)}
	callOwners, hasPersistNode := make([]int, len(t.Calls)), make([]bool, len(t.Calls))
	for call := range t.Calls {
		callOwners[call] = owners.GetCallOwner(&t.Calls[call])
	}
	for event := range int32(len(t.Events)) {
		first, end := graph.GetPersistNodes(event)
		owner, call := ownership.Shared, t.Events[event].Call
		if t.Events[event].Op == trace.Mark {
			first, owner = graph.GetEventNode(event), owners.GetLabelOwner(t.Events[event].Name)
		} else if call != trace.None && first < end {
			owner, hasPersistNode[call] = callOwners[call], true
		}
		if owner == ownership.Shared {
			owner = owners.RankCount
		}
		for node := first; node < end; node++ {
			index.nodes[owner] = append(index.nodes[owner], node)
		}
	}
	for call := range t.Calls {
		// A system that defers a change may write it during the call of another rank.
		if current := &t.Calls[call]; current.Begin != trace.None && !hasPersistNode[call] && slices.Contains(changingCalls, current.Name) {
			index.nodes = append(make([][]persistence.Node, owners.RankCount), slices.Concat(index.nodes...))
			break
		}
	}
	return index
}

var changingCalls = []string{"write", "rename", "unlink", "mkdir", "rmdir"}

// rankState is equal for first crashes after which a rank finds the same files and marks.
type rankState struct {
	rank        int
	own, shared xxh3.Uint128
}

// listStates returns the state of each rank after crash.
func (index *rankIndex) listStates(crash persistence.Set) []rankState {
	var buffer []byte
	hashNodes := func(nodes []persistence.Node) xxh3.Uint128 {
		buffer = buffer[:0]
		for _, node := range nodes {
			if crash.Contains(node) {
				buffer = binary.LittleEndian.AppendUint32(buffer, uint32(node))
			}
		}
		return xxh3.Hash128(buffer)
	}
	states, shared := make([]rankState, len(index.sizes)), hashNodes(index.nodes[len(index.sizes)])
	for rank := range states {
		states[rank] = rankState{rank, hashNodes(index.nodes[rank]), shared}
	}
	return states
}

// iterateAllCrashes yields a crash for each state of each rank that has at most limit, counting the shared nodes.
// The first crashes combine one state of every rank, which covers most states of ranks that make the same calls.
func (index *rankIndex) iterateAllCrashes(graph *persistence.Graph, limit int) iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		var combined, single [][]persistence.Node
		for rank := range index.sizes {
			for position, subset := range listAllSubsets(graph, slices.Concat(index.nodes[rank], index.nodes[len(index.sizes)]), limit) {
				if position == len(combined) {
					combined = append(combined, nil)
				}
				combined[position], single = append(combined[position], subset...), append(single, subset)
			}
		}
		for _, subset := range slices.Concat(combined, single) {
			if !yield(buildSmallestCrash(graph, subset)) {
				return
			}
		}
	}
}

// hasNewRankState reports whether divideByRank would keep a member with crash.
func (c *classSearch) hasNewRankState(crash persistence.Set) bool {
	return c.ranks == nil || slices.ContainsFunc(c.ranks.listStates(crash), func(state rankState) bool { return !c.hasRankState[state] })
}

// divideByRank replaces each member by members for groups of the ranks whose state no earlier member has, of any call.
func (c *classSearch) divideByRank(members []classMember) (divided []classMember) {
	if c.ranks == nil {
		return members
	}
	for _, member := range members {
		size := int64(rankGroupSize)
		for rank, state := range c.ranks.listStates(member.crash) {
			if c.hasRankState[state] {
				continue
			}
			if c.hasRankState[state], size = true, size+c.ranks.sizes[rank]; size >= rankGroupSize {
				divided, size = append(divided, member), c.ranks.sizes[rank]
			}
			divided[len(divided)-1].ranks = append(divided[len(divided)-1].ranks, rank)
		}
	}
	return divided
}

func mayChangeFiles(call trace.Call) bool {
	return !slices.Contains([]string{"open", "close", "read"}, call.Name)
}
