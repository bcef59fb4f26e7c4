package explicit

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// maxBisectionCount bounds the work of one split.
const maxBisectionCount = 512

// hashRange selects the states in which the hash of one server's image is in [Low, High].
type hashRange struct {
	Server int32  `json:"server"`
	Low    uint64 `json:"low"`
	High   uint64 `json:"high"`
}

// localState is an assignment of all micro-operations of one server.
type localState struct {
	imageHash uint64
	decisions []decision
}

// serverStates is a non-empty list of local states of one server, sorted by imageHash.
type serverStates struct {
	server int32
	states []localState
}

// lattice is a region of the whole state space: the states that agree with decisions and with one
// local state of each constraint.
//
// A lattice is bisected by the hash of one server's image wherever that server has few enough local
// states to list. Equal images then stay in one part, so that no two units replay the same image.
type lattice struct {
	*closures
	builder     *image.Builder
	limits      limits
	decisions   []decision
	constraints []serverStates
	// localStates caches listLocalStates. All lattices with the same decisions share it.
	localStates map[int32][]localState
}

func newLattice(c *closures, builder *image.Builder, limits limits, decisions []decision, ranges []hashRange) *lattice {
	l := &lattice{closures: c, builder: builder, limits: limits, decisions: decisions, localStates: map[int32][]localState{}}
	for _, r := range ranges {
		states := l.listLocalStates(r.Server)
		first := sort.Search(len(states), func(index int) bool { return states[index].imageHash >= r.Low })
		end := sort.Search(len(states), func(index int) bool { return states[index].imageHash > r.High })
		l.constraints = append(l.constraints, serverStates{r.Server, states[first:end]})
	}
	return l
}

func (l *lattice) getRanges() []hashRange {
	var ranges []hashRange
	for _, c := range l.constraints {
		ranges = append(ranges, hashRange{c.server, c.states[0].imageHash, c.states[len(c.states)-1].imageHash})
	}
	return ranges
}

// isExclusive holds unless a split on a micro-operation has put equal images in different regions.
func (l *lattice) isExclusive() bool { return len(l.decisions) == 0 }

func (l *lattice) getPayload() payload {
	return payload{Decisions: l.decisions, Ranges: l.getRanges()}
}

// getAssignment returns the result of l.decisions, which are never contradictory, on the micro-operations
// of server, or on all if server is negative.
func (l *lattice) getAssignment(server int32) assignment {
	a := l.newAssignment()
	l.applyDecisions(a, l.decisions)
	if server >= 0 {
		for _, node := range l.persistNodes {
			if l.graph.GetProcess(node) != server {
				a.in.Remove(node)
				a.undecided.Remove(node)
			}
		}
	}
	return a
}

func (l *lattice) iterateStates() iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		// levels[i] agrees with one local state of each of the first i constraints.
		levels := []assignment{l.getAssignment(-1)}
		for range l.constraints {
			levels = append(levels, l.newAssignment())
		}
		w, last := walker{closures: l.closures}, levels[len(l.constraints)]
		visit := func() bool { return yield(last.in) }
		var join func(depth int) bool
		join = func(depth int) bool {
			if depth == len(l.constraints) {
				return w.visitStates(last, visit)
			}
			current, next := levels[depth], levels[depth+1]
			for _, local := range l.constraints[depth].states {
				if !current.permitsDecisions(local.decisions) {
					continue
				}
				copy(next.in, current.in)
				copy(next.undecided, current.undecided)
				if l.applyDecisions(next, local.decisions); !join(depth + 1) {
					return false
				}
			}
			return true
		}
		join(0)
	}
}

// listLocalStates returns the local states of server that agree with l.decisions, sorted by
// imageHash, or nil if there are more than l.limits.localStateCount.
func (l *lattice) listLocalStates(server int32) []localState {
	if states, isCached := l.localStates[server]; isCached {
		return states
	}
	w, a := walker{closures: l.closures}, l.getAssignment(server)
	var states []localState
	remainingCount := l.limits.localStateCount
	if w.visitStates(a, func() bool { remainingCount--; return remainingCount >= 0 }) {
		w.visitStates(a, func() bool {
			hash := l.builder.Hash(a.in)
			states = append(states, localState{binary.LittleEndian.Uint64(hash[:]), slices.Clone(w.path)})
			return true
		})
		slices.SortStableFunc(states, func(a, b localState) int { return cmp.Compare(a.imageHash, b.imageHash) })
	}
	l.localStates[server] = states
	return states
}

// bisectRegion returns two lattices that partition l, which must have at least two states. Either may be
// empty. It returns nil if l has one image, and few enough states for one unit.
func (l *lattice) bisectRegion() []*lattice {
	var unlistedServers []int32
	for server := range int32(len(l.graph.Trace.Servers)) {
		index := slices.IndexFunc(l.constraints, func(c serverStates) bool { return c.server == server })
		var states []localState
		if index >= 0 {
			states = l.constraints[index].states
		} else if states = l.listLocalStates(server); states == nil {
			unlistedServers = append(unlistedServers, server)
			continue
		}
		if middle := findImageBoundary(states); middle > 0 {
			return []*lattice{l.constrainServer(index, server, states[:middle]), l.constrainServer(index, server, states[middle:])}
		}
	}
	if len(unlistedServers) == 0 && countStates(l.iterateStates(), l.limits.stateCount) <= l.limits.stateCount {
		return nil
	}
	pivot := l.choosePivot(unlistedServers)
	halves := make([]*lattice, 2)
	for index := range halves {
		decisions := append(slices.Clone(l.decisions), decision{Node: pivot, IsIn: index == 1})
		halves[index] = newLattice(l.closures, l.builder, l.limits, decisions, l.getRanges())
	}
	return halves
}

// constrainServer returns a copy of l in which l.constraints[index], or a new constraint if index is negative, is states.
func (l *lattice) constrainServer(index int, server int32, states []localState) *lattice {
	result := *l
	result.constraints = slices.Clone(l.constraints)
	if index < 0 {
		result.constraints = append(result.constraints, serverStates{server, states})
	} else {
		result.constraints[index].states = states
	}
	return &result
}

// findImageBoundary returns an index near the middle of states at which imageHash changes, or 0 if there is none.
func findImageBoundary(states []localState) int {
	middle := len(states) / 2
	for distance := 0; distance <= middle; distance++ {
		for _, index := range []int{middle - distance, middle + distance} {
			if index > 0 && index < len(states) && states[index-1].imageHash != states[index].imageHash {
				return index
			}
		}
	}
	return 0
}

// choosePivot returns an undecided micro-operation, on one of servers unless that list is empty.
// It prefers names and sizes to sectors: they decide which sectors an image shows, so the two
// halves share fewer images.
func (l *lattice) choosePivot(servers []int32) persistence.Node {
	server := int32(-1)
	if len(servers) > 0 {
		server = servers[0]
	}
	candidates := slices.Collect(l.getAssignment(server).undecided.GetNodes())
	metadataNodes := slices.DeleteFunc(slices.Clone(candidates), func(node persistence.Node) bool {
		return !slices.ContainsFunc(l.graph.GetEffects(node), func(e persistence.Effect) bool { return e.Kind != persistence.SetSector })
	})
	if len(metadataNodes) > 0 {
		candidates = metadataNodes
	}
	return candidates[len(candidates)/2]
}

// splitRegion bisects breadth first until partCount parts have more than smallStateCount states. Only
// such parts are bisected, so a heavy subtree receives most of the parts.
func (l *lattice) splitRegion(partCount int, smallStateCount int64) []region {
	var parts []region
	large := []*lattice{l}
	for bisectionCount := 0; len(large) > 0 && len(large) < partCount && bisectionCount < maxBisectionCount; bisectionCount++ {
		halves := large[0].bisectRegion()
		if halves == nil {
			parts = append(parts, large[0])
		}
		large = large[1:]
		for _, half := range halves {
			switch stateCount := countStates(half.iterateStates(), smallStateCount); {
			case stateCount > smallStateCount:
				large = append(large, half)
			case stateCount > 0:
				parts = append(parts, half)
			}
		}
	}
	// Large parts come first, so that workers start on them first.
	for index, part := range large {
		parts = slices.Insert(parts, index, region(part))
	}
	return parts
}
