package lazy

import (
	"sync"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/class/collision"
	"lakemoor.example/crashcut/internal/class/sumformat"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
)

// Work is counted in steps of about nanosecondsPerWork.
const (
	nanosecondsPerWork = 20
	// workPerRun is the work that a call may take for each run in the budget of its task, up to shareFactor
	// times the share of the task. One enumeration gets enumerationWorkPerRun for each run in the share.
	workPerRun, shareFactor, enumerationWorkPerRun = 1 << 14, 8, 1 << 9
	// workPerVariant is granted in addition for each variant of a sector that the call reads, so that the budget grows with the input.
	workPerVariant = 1 << 16
	// minimumRunCount keeps a small budget from abandoning every flow, and maximumRunCount a large one from overflowing.
	minimumRunCount, maximumRunCount = 1 << 9, 1 << 40
	// conditionWork is the work of building a condition, and forkWork that of a flow or a solver call.
	conditionWork, forkWork = 16, 64
	bytesPerWork            = 64

	// DefaultEagerLimit is the number of contents up to which enumerating a text beats a lazy operation.
	DefaultEagerLimit = 16
)

// Host connects a call to the tasks of its check.
type Host interface {
	GetPattern(label string, length int) starlark.Bytes
	GetBlob(data string) *fsview.Blob
	// IsMarked reports whether the workload marks label.
	IsMarked(label string) bool
	// QueryMark returns the query of io.reached. Its result is "true" or "false".
	QueryMark(label, source string) fsview.Query
	GetExpectationKey(source, path string, offset int64, expected string) string
	// GetCallbackKey returns the key of the task that calls function with item. If item is nil, it returns
	// a prefix that a name completes.
	GetCallbackKey(function *starlark.Function, item starlark.Value, source string) (string, error)
	// IsTopLevel reports whether function is the value of a global, without which no task can call it.
	IsTopLevel(function *starlark.Function) bool
	// MayMutateItem reports whether function, a callback of for_each, may change a container that it receives.
	MayMutateItem(function *starlark.Function) bool
}

// Result is the outcome of a call in all states. The states of no path in Failures or Abandoned pass.
type Result struct {
	Failures []Failure
	Spawns   []Spawn
	// Abandoned holds the paths that the stock interpreter has to evaluate.
	Abandoned [][]task.Condition
	// AbandonedPositions and AbandonedReasons are parallel to Abandoned. A reason is empty if the run budget may be the cause.
	AbandonedPositions []syntax.Position
	AbandonedReasons   []string
	Coverage           []task.Coverage
	// HasExceededStepShare means that a flow was abandoned for the steps of one rank, which a restart of all ranks may be granted.
	HasExceededStepShare bool
	// UnknownSumCount is the number of stored checksums without a known preimage.
	UnknownSumCount int
	// IgnoredVerdicts holds the results that Program.DescribeVerdict describes.
	IgnoredVerdicts []IgnoredVerdict
	// UnmarkedQueries holds the calls of io.reached for labels that the workload never marks. HasMarkedQuery reports any other call.
	UnmarkedQueries []LabelQuery
	HasMarkedQuery  bool
}

// LabelQuery is a call of io.reached under Condition, which may have no state.
type LabelQuery struct {
	Condition task.Condition
	Label     string
	Position  syntax.Position
}

// IgnoredVerdict is a result that the function Name, which is defined at Position, has in some state on Path.
type IgnoredVerdict struct {
	Path     []task.Condition
	Name     string
	Position syntax.Position
	// Description is the result of Program.DescribeVerdict.
	Description string
}

// Failure is an error at Position. Message is that of one state on Path, and File the latest file that was read.
type Failure struct {
	Path          []task.Condition
	Position      syntax.Position
	File, Message string
	// continuesFlow means that the states on Path have stayed in the flow.
	continuesFlow bool
}

// Spawn is a task that the function spawns.
type Spawn struct {
	Path []task.Condition
	Key  string
}

// Program holds what the calls of one script share. It is safe for concurrent use.
type Program struct {
	// FailsOnVerdict puts a verdict of restart or of a sequential call in Result.Failures, and not in Result.IgnoredVerdicts.
	FailsOnVerdict bool
	eagerLimit     int

	mutex       sync.Mutex
	definitions map[string]*resolve.Function
	closures    map[*starlark.Function]*closure
	globals     map[*starlark.Module]starlark.StringDict
	// slicedInvariants memoizes listSlicedInvariants.
	slicedInvariants map[syntax.Stmt][]int
	// frozenValues maps the stock containers of the globals to their imported forms.
	frozenValues map[value]value
	registries   [checksum.AlgorithmCount]*collision.Registry
	// joinedTexts memoizes joinParts, which has returned joinedLengths new bytes in short and in long texts.
	joinedTexts   map[joinKey]joinedText
	joinedLengths [2]int
	// sums holds the checksums of long preimages, which each case of a restart computes again.
	sums map[sumKey]checksum.Sum
	// registeredBytes is the total length of the preimages that the checksum methods have added.
	registeredBytes int
	formats         sumformat.Cache
	// isFieldFormat holds the signatures of the formats that have mapped a checksum with a known preimage to a stored value.
	isFieldFormat map[string]bool
	// matchesOverlongField holds the checksums for which an overlongClaim has not been confirmed.
	matchesOverlongField map[storedSum]bool
}

// NewProgram prepares the evaluation of the functions of loaded. See DefaultEagerLimit for eagerLimit.
func NewProgram(loaded *script.Script, eagerLimit int) *Program {
	p := &Program{
		eagerLimit: eagerLimit, definitions: map[string]*resolve.Function{}, closures: map[*starlark.Function]*closure{},
		globals: map[*starlark.Module]starlark.StringDict{}, frozenValues: map[value]value{}, isFieldFormat: map[string]bool{},
		matchesOverlongField: map[storedSum]bool{}, slicedInvariants: map[syntax.Stmt][]int{}, joinedTexts: map[joinKey]joinedText{},
		sums: map[sumKey]checksum.Sum{},
	}
	for algorithm := range checksum.AlgorithmCount {
		p.registries[algorithm] = collision.NewRegistry(algorithm)
	}
	for _, module := range loaded.Modules {
		syntax.Walk(module.Syntax, func(node syntax.Node) bool {
			switch node := node.(type) {
			case *syntax.DefStmt:
				p.definitions[node.Def.String()] = node.Function.(*resolve.Function)
			case *syntax.LambdaExpr:
				p.definitions[node.Lambda.String()] = node.Function.(*resolve.Function)
			}
			return true
		})
	}
	return p
}

// Call is a call of Function with the arguments io and Arguments, which are plain data.
type Call struct {
	Function  *starlark.Function
	Arguments starlark.Tuple
	View      fsview.View
	Host      Host
	// Overlay is nil, or the changes that View shows.
	Overlay *Overlay
	// IsSequential makes io.expect end the flow where it fails, and io.for_each and io.for_each_name plain loops. Nothing is spawned.
	IsSequential bool
	// Filter may be nil.
	Filter Filter
	// ObserveLoop, unless nil, precedes each iteration of the loops of Function that have a known count.
	ObserveLoop func(loop *syntax.ForStmt, index, count int)
}

// evaluator is one pass over a call.
type evaluator struct {
	task.Symbolic
	*Program
	call   Call
	thread starlark.Thread
	result Result
	// restart is nil unless the call may write.
	restart *restartState
	// detached is nil, or the result of getDetached.
	detached *evaluator

	flowState
	sumState
	frame    *frame
	position syntax.Position
	// lastPath is the path of the latest read.
	lastPath string

	// whileDepth is the number of enclosing while statements. hasExceededSteps means that a flow has exceeded stepLimit in one.
	whileDepth       int
	hasExceededSteps bool

	work, workLimit int64
	// enumerationLimit is the work at which the outermost enumeration stops, or 0 outside enumerations.
	enumerationLimit int64
	// An enumeration gets enumerationBudget, divided by 4 for each earlier one at its position that has overflowed.
	enumerationBudget int64
	overflowCounts    map[syntax.Position]int

	files          map[string]*file
	listings       map[string]listing
	subjects       map[subjectKey]*subject
	claims         []claim
	searches       map[searchKey]occurrenceList
	comparisons    map[comparisonKey]condition
	scans          map[scanKey]scanResult
	overlongClaims map[storedSum]*overlongClaim
	pureResults    map[pureCall]pureResult
	// concatenations memoizes concatenateEncoded, so that all slices of one thunk have one source.
	concatenations map[[2]any]value
	// listedDirectories has the directory of each entry of listings, and of its complement.
	listedDirectories map[listedName]fsview.Node
	// storedFields has the fields of each split by their offset in the file.
	storedFields map[storedFieldKey]map[int64]*storedField
	// needsExactMatch holds the checksums that an earlier pass has found to lack a preimage.
	needsExactMatch map[storedSum]bool
}

const evaluatorLocalName = "lazy.evaluator"

// EvaluateCall evaluates call in all states of the task of symbolic.
func (p *Program) EvaluateCall(symbolic task.Symbolic, call Call) Result {
	return p.runPasses(symbolic, call, (*evaluator).callEntryFunction).result
}

// runPasses runs body in a new evaluator until its result stands, and returns that evaluator.
func (p *Program) runPasses(symbolic task.Symbolic, call Call, body func(*evaluator) value) *evaluator {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	needsExactMatch := map[storedSum]bool{}
	for searchesInFull, postponesSums := false, false; ; {
		e := p.newEvaluator(symbolic, call, needsExactMatch)
		e.searchesInFull, e.postponesSums = searchesInFull, postponesSums
		e.runFlow(func() value { return body(e) })
		if e.mustPostponeSums {
			postponesSums = true
			continue
		}
		// A branch that a skipped search would have ruled out may be what has spent the budget.
		searchesInFull = searchesInFull || len(e.result.Abandoned) > 0 && symbolic.HasSkippedSearch()
		if e.confirmClaims() && searchesInFull == e.searchesInFull {
			e.result.UnknownSumCount = len(needsExactMatch)
			return e
		}
	}
}

func (p *Program) newEvaluator(symbolic task.Symbolic, call Call, needsExactMatch map[storedSum]bool) *evaluator {
	budget, share := symbolic.GetRunBudget()
	budget, share = max(budget, minimumRunCount), min(max(share, minimumRunCount), maximumRunCount)
	e := &evaluator{
		Symbolic: symbolic, Program: p, call: call, position: call.Function.Position(), frame: &frame{}, needsExactMatch: needsExactMatch,
		workLimit:         symbolic.GetSolverWork() + min(budget, shareFactor*share)*workPerRun,
		enumerationBudget: share * enumerationWorkPerRun, overflowCounts: map[syntax.Position]int{},
		files: map[string]*file{}, listings: map[string]listing{}, subjects: map[subjectKey]*subject{},
		scans: map[scanKey]scanResult{}, comparisons: map[comparisonKey]condition{}, searches: map[searchKey]occurrenceList{},
		overlongClaims: map[storedSum]*overlongClaim{}, storedFields: map[storedFieldKey]map[int64]*storedField{},
	}
	e.isKnown, e.possibleOn, e.reduced = map[condition]bool{always: true}, map[condition]*stack{}, map[condition]reduction{}
	e.selectorStacks, e.decisionLists = map[condition]*stack{}, map[condition]*decisionList{}
	e.increments, e.ineffectiveCounts = map[condition]increment{}, map[forkSite]int{}
	e.pureResults, e.listedDirectories = map[pureCall]pureResult{}, map[listedName]fsview.Node{}
	e.concatenations = map[[2]any]value{}
	e.sumForms, e.isExclusive = map[any]*weightedSum{}, map[[2]condition]bool{}
	e.thread.SetLocal(evaluatorLocalName, e)
	e.thread.Print = func(*starlark.Thread, string) {}
	return e
}

func (e *evaluator) callEntryFunction() value {
	arguments := []value{ioModule}
	for _, argument := range e.call.Arguments {
		arguments = append(arguments, e.importValue(argument, nil))
	}
	return e.recordVerdict(e.call.Function, e.callValue(e.call.Function, arguments, nil))
}

func (e *evaluator) getWork() int64 { return e.work + e.GetSolverWork() }

// chargeWork abandons the flow, or the enclosing enumeration, once its budget is spent.
func (e *evaluator) chargeWork(work int) {
	e.ChargeWork(nanosecondsPerWork * int64(work))
	e.work += int64(work)
	if e.enumerationLimit > 0 && e.getEnumerationWork() > e.enumerationLimit {
		panic(enumerationOverflow{})
	}
	if e.getWork() > e.workLimit {
		e.abandonFlow()
	}
}

func (e *evaluator) getSource() string { return script.FormatSource(e.position) }
