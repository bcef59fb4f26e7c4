package confirm

import (
	"container/heap"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
)

// searchStepBudget limits one call of problem.solveConstraints. A step visits one step of the problem, or one
// assignment.
const searchStepBudget = 1 << 24

// outcome is what a crash requires of a change.
type outcome uint8

const (
	unconstrained outcome = iota
	persisted
	lost
)

// location is the server that follows that of a directory, or the first storage server of a file, by offset.
type location struct {
	object object
	offset int
}

// object is a variable of the placement. Its values are below serverCount.
type object struct {
	id     uint64
	isFile bool
	// recordedServer is its value unless a constraint needs another.
	recordedServer, serverCount int
}

// change is an atomic effect of a step. It persists if a later change at one of its locations does.
type change struct {
	outcome outcome
	// locations has two elements for a rename across directories, which is durable on return if their servers differ.
	locations []location
	// syncTargets are those of which each sync forces the change.
	syncTargets []syncTarget
}

// syncTarget is a file or a directory, or a part of one that a sync reaches before it returns.
type syncTarget struct {
	id   uint64
	part int
}

// The values of syncTarget.part. The chunk at a location.offset is firstChunkPart + offset.
const (
	wholeObject = iota
	// restartPart is a directory after the first crash, beyond which no sync reaches back.
	restartPart
	sizePart
	firstChunkPart
)

// step is a part of a rank that runs before the crash.
type step struct {
	// predecessors are lower indexes in problem.steps.
	predecessors []int
	// changes take effect in their order.
	changes []change
	// hasReturned is whether its call has returned, or a later step has seen its changes and so counts as after that.
	hasReturned bool
	// isRestart means that the step runs between two crashes. It forces only other such steps.
	isRestart bool
	// synced is what the step makes durable, unless it syncsAll.
	synced   []syncTarget
	syncsAll bool
}

func (s *step) hasLoss() bool {
	return slices.ContainsFunc(s.changes, func(c change) bool { return c.outcome == lost })
}

// literal states that the step earlier precedes the step later or, if they are equal, whether two locations share a
// server.
type literal struct {
	earlier, later int
	first, second  location
	isShared       bool
}

func (l literal) isOrder() bool { return l.earlier != l.later }

func (l literal) negateLiteral() literal {
	if l.isOrder() {
		return literal{earlier: l.later, later: l.earlier}
	}
	return literal{first: l.first, second: l.second, isShared: !l.isShared}
}

// problem asks for an order of steps and a placement in which no lost change is forced.
type problem struct {
	steps []step
	// assumptions hold in every solution.
	assumptions []literal
	// rootID is the directory that cannot move.
	rootID uint64
	// remainingStepCount is the rest of searchStepBudget.
	remainingStepCount int
}

// solution is a permutation of the indexes of problem.steps, and the servers of the constrained objects.
type solution struct {
	order   []int
	servers map[object]int
}

func (s solution) getServer(at location) int {
	server, isAssigned := s.servers[at.object]
	if !isAssigned {
		server = at.object.recordedServer
	}
	return (server + at.offset) % at.object.serverCount
}

func (s solution) sharesServer(first, second location) bool {
	return first.object.isFile == second.object.isFile && s.getServer(first) == s.getServer(second)
}

func (p *problem) solveConstraints() (solution, guard.Answer) {
	p.remainingStepCount = searchStepBudget
	switch found, isFound := p.searchSolution(p.assumptions); {
	case isFound:
		return found, guard.Satisfiable
	case p.remainingStepCount < 0:
		return solution{}, guard.Unknown
	}
	return solution{}, guard.Unsatisfiable
}

// searchSolution builds one candidate. If that forces a lost change, every solution negates a literal of the reason.
func (p *problem) searchSolution(assumptions []literal) (candidate solution, isFound bool) {
	if p.remainingStepCount -= len(p.steps); p.remainingStepCount < 0 {
		return candidate, false
	}
	candidate = solution{order: p.sortSteps(assumptions), servers: map[object]int{}}
	if len(candidate.order) < len(p.steps) ||
		!p.assignServers(candidate, slices.DeleteFunc(slices.Clone(assumptions), literal.isOrder)) {
		return candidate, false
	}
	reason, isForced := p.findForcedLoss(candidate, assumptions)
	if !isForced {
		return candidate, true
	}
	for index, negated := range reason {
		if candidate, isFound = p.searchSolution(slices.Concat(assumptions, reason[:index], []literal{negated.negateLiteral()})); isFound {
			break
		}
	}
	return candidate, isFound
}

// stepQueue is a min-heap.
type stepQueue []int

func (q stepQueue) Len() int           { return len(q) }
func (q stepQueue) Less(a, b int) bool { return q[a] < q[b] }
func (q stepQueue) Swap(a, b int)      { q[a], q[b] = q[b], q[a] }
func (q *stepQueue) Push(value any)    { *q = append(*q, value.(int)) }

func (q *stepQueue) Pop() (last any) {
	last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return last
}

// sortSteps returns a topological order that postpones the steps with a loss. It omits steps if there is a cycle.
func (p *problem) sortSteps(assumptions []literal) (order []int) {
	count := len(p.steps)
	successors, waitCounts := make([][]int, count), make([]int, count)
	addEdge := func(earlier, later int) {
		successors[earlier] = append(successors[earlier], later)
		waitCounts[later]++
	}
	for index := range p.steps {
		for _, earlier := range p.steps[index].predecessors {
			addEdge(earlier, index)
		}
	}
	for _, assumed := range assumptions {
		if assumed.isOrder() {
			addEdge(assumed.earlier, assumed.later)
		}
	}
	var enabled stepQueue
	enableStep := func(index int) {
		if waitCounts[index] == 0 && p.steps[index].hasLoss() {
			heap.Push(&enabled, count+index)
		} else if waitCounts[index] == 0 {
			heap.Push(&enabled, index)
		}
	}
	for index := range count {
		enableStep(index)
	}
	for len(enabled) > 0 {
		index := heap.Pop(&enabled).(int) % count
		order = append(order, index)
		for _, later := range successors[index] {
			waitCounts[later]--
			enableStep(later)
		}
	}
	return order
}

// assignServers extends candidate.servers until it satisfies literals, of which none is an order.
func (p *problem) assignServers(candidate solution, literals []literal) bool {
	isFixed := func(at location) bool {
		_, isAssigned := candidate.servers[at.object]
		return isAssigned || at.object.id == p.rootID
	}
	// A rotation of all servers preserves the literals, so the first object of a connected component needs only one value.
	var next object
	valueCount := 0
	for _, current := range literals {
		switch isFirstFixed, isSecondFixed := isFixed(current.first), isFixed(current.second); {
		case isFirstFixed && isSecondFixed:
			if candidate.sharesServer(current.first, current.second) != current.isShared {
				return false
			}
		case isFirstFixed:
			next, valueCount = current.second.object, current.second.object.serverCount
		case isSecondFixed:
			next, valueCount = current.first.object, current.first.object.serverCount
		case valueCount == 0:
			next, valueCount = current.first.object, 1
		}
	}
	for shift := 0; shift < valueCount && p.remainingStepCount >= 0; shift++ {
		p.remainingStepCount -= len(literals)
		candidate.servers[next] = (next.recordedServer + shift) % next.serverCount
		if p.assignServers(candidate, literals) {
			return true
		}
	}
	delete(candidate.servers, next)
	return valueCount == 0
}
