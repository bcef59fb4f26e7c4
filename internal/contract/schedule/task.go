package schedule

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

// Task determines one execution. Tasks share their slices and maps, which nothing may change.
type Task struct {
	// IsBounded ends blocks only at Points, and where a rank waits or yields.
	IsBounded bool `cbor:",omitempty"`
	// Points are sorted by comparePoints.
	Points []Point `cbor:",omitempty"`
	// Orders are sorted by compareExchanges.
	Orders []RequestOrder `cbor:",omitempty"`
	// Branches are the decisions that differ from the default, in their order.
	Branches []Branch `cbor:",omitempty"`
	// Node is the key of the node whose last branch the task explores, or zero. PhaseKey is that of its phase.
	Node, PhaseKey Hash
	// Followers are tasks whose last branches are in distinct later phases. The execution also explores each one whose
	// PhaseKey it reaches.
	Followers []Task `cbor:",omitempty"`
	// Sample, unless nil, replaces the fields above.
	Sample *Sample `cbor:",omitempty"`
	// Loops is what earlier executions have shown, by the caller's ID of each loop.
	Loops map[uint64]Loop `cbor:",omitempty"`
	Reductions
	// MayReduce lets the result add reductions. Only the first task has it, because a later restart discards much work.
	MayReduce bool `cbor:",omitempty"`
	// Generation counts the restarts of the search.
	Generation int `cbor:",omitempty"`
}

// Reductions is constant between two restarts of a search.
type Reductions struct {
	// IsMerged has the idempotence keys whose steps are merged, and with false those that once were.
	IsMerged map[uint64]bool `cbor:",omitempty"`
	// Filters let the caller give a read a smaller footprint, if it also applies them to all changes.
	Filters []string `cbor:",omitempty"`
	// IsExact means that no step is merged or reads a counter, and that a sync reorders the requests that it covers.
	IsExact bool `cbor:",omitempty"`
	// HasOneJournal makes the search ignore Step.Journals.
	HasOneJournal bool `cbor:",omitempty"`
}

// Point preempts Rank once it has made StepCount steps in Phase, or with IsTimeout lets its loop time out there.
type Point struct {
	_                      struct{} `cbor:",toarray"`
	Phase, Rank, StepCount int
	IsTimeout              bool
}

// Branch selects Rank at the node with the index Depth in Phase.
type Branch struct {
	_                  struct{} `cbor:",toarray"`
	Phase, Depth, Rank int
	// IsUnfair is whether the branch prolongs a loop that has yielded. That counts as a preemption.
	IsUnfair bool
	// Siblings are the blocks that other tasks run at the node. They join the sleep set.
	Siblings []Block
}

// Block is the footprint of consecutive steps of Rank.
type Block struct {
	_        struct{} `cbor:",toarray"`
	Rank     int
	Accesses []Access
}

// Loop describes all executions of one loop of the program.
type Loop struct {
	// ProgressCount is the highest number of iterations of one execution of the loop that were not idle. A timeout
	// leaves that many iterations, so that it can follow any of them.
	ProgressCount int
	// IsShortened is whether an execution has relied on ProgressCount.
	IsShortened bool
	// IsEndless is whether the loop does not end while its rank runs alone, although its iterations are not idle.
	// Its rank yields after each of them.
	IsEndless bool
}

// Result is what a Search needs to know of one execution.
type Result struct {
	// Task includes the branches of the followers that were explored, and has only the others as Followers.
	Task Task
	// Signature is equal for executions with the same crash states. It is zero if the execution is no class, because
	// other tasks cover all of its continuations.
	Signature Hash
	Phases    []PhaseResult
	// Explored has an element for the last branch of the task, and for that of each explored follower.
	Explored  []ExploredBranch
	StepCount int
	Loops     map[uint64]Loop
	// SiteCounts has the number of steps with accesses at each Step.Site.
	SiteCounts map[uint64]int
	// IsMergeable and Filters are the changes to Task.Reductions. With any, the execution is no class.
	IsMergeable map[uint64]bool
	Filters     []string
	// IsRelaxed means that the order of the class omits conflicts, so it can permit a crash that no schedule has.
	IsRelaxed bool
	// HasIncompleteExchange means that the class also stands for other orders of its requests, so its own refutes nothing.
	HasIncompleteExchange bool `cbor:",omitempty"`
}

// ExploredBranch is the block that has run at the node with the key Node.
type ExploredBranch struct {
	Node  Hash
	Block Block
}

// PhaseResult holds the alternatives to one phase of an execution.
type PhaseResult struct {
	// Key is equal for executions with the same continuations and later crash states.
	Key Hash
	// Groups has, for each rank, the lowest rank that is interchangeable with it.
	Groups      []int
	Reversals   []Reversal
	Candidates  []Candidate
	Reorderings []Reordering `cbor:",omitempty"`
	// IdleReads has the isolated reads that have ended an idle iteration.
	IdleReads []IsolatedRead `cbor:",omitempty"`
}

// Reversal requires that one of Initials runs at the node with the index Depth, at which Executed has run.
type Reversal struct {
	_        struct{} `cbor:",toarray"`
	Depth    int
	Executed Block
	Initials []int
	IsUnfair bool
	// Read is nil, or the step that the reversal moves before Executed. The reversal is needless if that step is idle.
	Read *IsolatedRead
}

// Candidate is a point that can lead to another class.
type Candidate struct {
	_     struct{} `cbor:",toarray"`
	Point Point
	// BlockEnd is the Point.StepCount at which the block of Point has ended.
	BlockEnd int
}

// The results of getLevel. Each preemption adds 1 to firstBoundedLevel.
const unboundedLevel, firstBoundedLevel = 0, 1

func (t Task) getLevel() int {
	if !t.IsBounded {
		return unboundedLevel
	}
	level := firstBoundedLevel + len(t.Points)
	for _, branch := range t.Branches {
		if branch.IsUnfair {
			level++
		}
	}
	return level
}

// getLastBranch requires that t has a Node.
func (t Task) getLastBranch() Branch { return t.Branches[len(t.Branches)-1] }

// getPrefix returns the task that agrees with t before one node, and has no point or order in a later phase.
func (t Task) getPrefix(phase, depth int) Task {
	if end := slices.IndexFunc(t.Points, func(point Point) bool { return point.Phase > phase }); end >= 0 {
		t.Points = t.Points[:end]
	}
	if end := slices.IndexFunc(t.Orders, func(exchange RequestOrder) bool { return exchange.Phase > phase }); end >= 0 {
		t.Orders = t.Orders[:end]
	}
	isLater := func(branch Branch) bool { return cmp.Or(branch.Phase-phase, branch.Depth-depth) >= 0 }
	if end := slices.IndexFunc(t.Branches, isLater); end >= 0 {
		t.Branches = t.Branches[:end]
	}
	t.Node, t.PhaseKey, t.Followers = Hash{}, Hash{}, nil
	return t
}

func (p Point) getPosition() int {
	if p.IsTimeout {
		return 2 * p.StepCount
	}
	return 2*p.StepCount + 1
}

func comparePoints(a, b Point) int {
	return cmp.Or(a.Phase-b.Phase, a.Rank-b.Rank, a.getPosition()-b.getPosition())
}

// hashNode returns the key of the node at which the result of getPrefix(phase, depth) ends.
func (t Task) hashNode(phase, depth int, phaseKey Hash) Hash {
	data := appendIntegers(phaseKey[:], t.getLevel(), depth)
	for _, point := range t.Points {
		if point.Phase == phase {
			data = appendIntegers(data, ^point.Rank, point.getPosition())
		}
	}
	for _, exchange := range t.Orders {
		if exchange.Phase == phase {
			data = appendIntegers(appendIntegers(data, ^exchange.Rank, ^exchange.StepCount, len(exchange.Indexes)), exchange.Indexes...)
		}
	}
	for _, branch := range t.Branches {
		if branch.Phase == phase {
			data = appendIntegers(data, branch.Rank, branch.Depth)
		}
	}
	return HashBytes(data)
}

// hashPoints returns a key of the points and orders of t in one phase that no permutation of interchangeable ranks changes.
func (t Task) hashPoints(phase int, start PhaseResult) Hash {
	positions := map[int][]byte{}
	for _, point := range t.Points {
		if point.Phase == phase {
			positions[point.Rank] = appendIntegers(positions[point.Rank], start.Groups[point.Rank], point.getPosition())
		}
	}
	for _, exchange := range t.Orders {
		if exchange.Phase == phase {
			encoded := appendIntegers(positions[exchange.Rank], start.Groups[exchange.Rank], ^exchange.StepCount, len(exchange.Indexes))
			positions[exchange.Rank] = appendIntegers(encoded, exchange.Indexes...)
		}
	}
	data := appendIntegers(start.Key[:], t.getLevel())
	for _, encoded := range slices.SortedFunc(maps.Values(positions), bytes.Compare) {
		data = append(appendIntegers(data, len(encoded)), encoded...)
	}
	return HashBytes(data)
}
