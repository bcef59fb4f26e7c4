package task

// Condition is a set of crashes, each a cut with a state. It is valid for the Symbolic that returned it.
type Condition int32

// The conditions that hold for every crash and for none.
const (
	Always Condition = 0
	Never  Condition = 1
)

// Not returns the complement of c.
func (c Condition) Not() Condition { return c ^ 1 }

// SymbolicContext is the Context of the engines that evaluate many crashes in one run.
type SymbolicContext interface {
	Context
	// HasLazyDisks reports whether the disks hold all images. If not, they hold one, and only the cut varies.
	HasLazyDisks() bool
	// RunSymbolically calls function once for all crashes that reach the call. It requires lazy disks,
	// and only a task may call it.
	RunSymbolically(function func(Symbolic))
	// ChargeWork counts the task's own computation, by which an exploration is divided among workers. nanoseconds is
	// derived from a count of operations, never from a clock.
	ChargeWork(nanoseconds int64)
}

// HasLazyDisks reports whether context is a SymbolicContext with lazy disks. A task may use the result to
// choose how it computes its verdict, which must not depend on it.
func HasLazyDisks(context Context) bool {
	symbolic, isSymbolic := context.(SymbolicContext)
	return isSymbolic && symbolic.HasLazyDisks()
}

// ChargeWork calls SymbolicContext.ChargeWork, if context is one. No other context divides its work.
func ChargeWork(context Context, nanoseconds int64) {
	if symbolic, isSymbolic := context.(SymbolicContext); isSymbolic {
		symbolic.ChargeWork(nanoseconds)
	}
}

// Case is what a query returns where Condition holds.
type Case struct {
	Condition Condition
	Value     string
}

// Thresholds is an integer that depends on the crash.
type Thresholds struct {
	// Values is ascending, and AtLeast[i] is the condition that the integer is at least Values[i].
	Values  []int64
	AtLeast []Condition
}

// Symbolic lets a task compute with the conditions of results instead of branching on them. A path is
// the conjunction of its elements. In each List method, failed is the condition that the query
// returns an error or exceeds a limit; the cases exclude it.
type Symbolic interface {
	And(operands ...Condition) Condition
	Or(operands ...Condition) Condition
	// Unite is an Or that takes longer, and returns a smaller formula where neighboring operands merge.
	Unite(operands ...Condition) Condition
	// Intersect is an And that takes longer, and omits the parts of earlier that the literals of later decide.
	Intersect(earlier, later Condition) Condition
	// RelaxCondition returns condition without the conjuncts that need a search.
	RelaxCondition(condition Condition) Condition

	// ListCases, ListElementCases and ListThresholds share their caches with Queries.Evaluate,
	// Queries.EvaluateElement and Queries.IsAtLeast.
	ListCases(key string, function func(Context) (string, error)) (cases []Case, failed Condition)
	ListElementCases(element Element) (cases []Case, failed Condition)
	ListThresholds(key string, function func(Context) (int64, error)) (thresholds Thresholds, failed Condition)
	// ListSpawns returns the sorted keys that the query function spawns, and does not spawn them. Their conditions overlap.
	ListSpawns(function func(Context) error) (keys []Case, failed Condition)
	// ListKillTimes returns the ascending times at which condition, initially false, changes its value. Time t
	// is a process kill after the first t events of the trace.
	ListKillTimes(condition Condition) []int32

	// FilterPossible returns the indexes of the conditions that may hold on path, which they must partition.
	// Calls with the same site are alike, and search less if that has ruled nothing out. Site 0 always searches in full.
	FilterPossible(path, partition []Condition, site int) []int32
	// IsFeasible reports whether some state of the task satisfies path. Unlike FilterPossible, it searches until it knows.
	IsFeasible(path []Condition) bool
	// HasSkippedSearch reports whether FilterPossible has searched less than it does for site 0.
	HasSkippedSearch() bool
	// ReduceCondition returns a condition that is equivalent to condition on path, and no larger.
	ReduceCondition(path []Condition, condition Condition) Condition
	// GetSolverWork returns the steps of all calls of FilterPossible and ReduceCondition so far.
	GetSolverWork() int64
	// ChargeWork is SymbolicContext.ChargeWork. It may end the task with a panic, and other workers then run the task again.
	ChargeWork(nanoseconds int64)
	// BeginIteration precedes each of count independent iterations with which the task ends. The tasks that getSliceKey returns,
	// for ranges that partition the iterations, can together replace the current one.
	BeginIteration(index, count int, getSliceKey func(first, end int) string)
	// GetRunBudget returns the runs that a task may take, and the part of them that remains if its siblings need theirs too.
	GetRunBudget() (budget, share int64)

	// ReturnError makes err the result of the task on path, and Spawn spawns a task there. The classes are
	// simplest if the paths arrive in the depth-first order of their common prefixes.
	ReturnError(path []Condition, err error)
	Spawn(path []Condition, phase, key string)
}
