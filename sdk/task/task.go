// Package task structures recovery and the oracle as phases of small keyed tasks.
//
// The same tasks run on real disks in production and on lazy disks in the class engine, which
// re-executes a task once per distinct sequence of results. A task must therefore be a
// deterministic function of its key and of the results of its Context, and keep nothing in memory
// between runs.
package task

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
)

// Layer names the part of the storage stack whose contract a task checks.
type Layer string

// The layers, from the lowest to the highest.
const (
	Filesystem  Layer = "filesystem"
	Checkpoint  Layer = "checkpoint"
	Application Layer = "application"
)

// GetIndex returns the position of l among the layers, from 0 for the lowest, or -1 if it is unknown.
func (l Layer) GetIndex() int { return slices.Index(layers[:], l) }

// LayerCount is the number of layers.
const LayerCount = len(layers)

var layers = [...]Layer{Filesystem, Checkpoint, Application}

// Phase is a set of tasks that share one function. Its tasks run one at a time in rounds, in key
// order within a round, and each sees the writes of all earlier tasks. A key runs once per round
// however often it was spawned.
type Phase struct {
	Name string
	// Layer is that of the phase's failures. It defaults to Filesystem.
	Layer Layer
	// IsPrerequisite marks an oracle phase whose scratch tables later phases read. A limit in it ends
	// the program, as one in recovery does: they would otherwise judge incomplete tables.
	IsPrerequisite bool
	// IsIndependent marks an oracle phase whose tasks write nothing, not even to scratch tables, and
	// spawn only into this phase. The class engine spreads its tasks over several workers.
	IsIndependent bool
	// SharesQueries means that each index of a Context.ForEach depends on most cached queries of the earlier ones. Each worker would
	// repeat those, so the class engine divides such a loop only if they are a small part of its work. It affects no verdict.
	SharesQueries bool
	// AllowsWrites lets the tasks of an oracle phase write to the disks. They may not call HasExecutedAny.
	AllowsWrites bool
	// ZeroesCutPages makes each Trim first overwrite the bytes that it cuts from its last page with zeros, because some
	// models reveal them after an extension and a crash. No read can observe that write, so lazy disks omit it.
	ZeroesCutPages bool
	// Keys are the tasks that run without being spawned.
	Keys []string
	// FallbackPrefix, unless empty, precedes the key of a task that evaluates the crashes which SymbolicContext.RunSymbolically
	// has left over in the task with the rest of that key. Which crashes those are depends on the budget.
	FallbackPrefix string
	// Run executes one task. A *LimitError makes the state unexplorable. Any other error, or a
	// panic, fails the state; a *Failure describes the damage.
	Run func(context Context, key string) error
	// RunReference, if set in an independent phase, is Run without SymbolicContext.RunSymbolically. The audit compares the two on
	// single crashes. cost is the work of the task apart from its calls of context, in units of about 1 µs on any machine.
	RunReference func(context Context, key string) (cost int64, err error)
	// ExportTask and ImportTask are set if a task needs more than its key: something that its spawn has left in memory. The first
	// returns that as state, and the second restores it in another process. A task that is not portable runs where it was spawned.
	ExportTask func(key string) (state string, isPortable bool)
	ImportTask func(key, state string) error
	// Validate, if set in an oracle phase, returns an error if the tasks that have run in this process
	// show that the phase is misused, such as a check that cannot fail. A job ends with the error if it
	// remains after all tasks have run.
	Validate func() error
	// HashFiles, if set in the phase of an application's check, returns a digest of each of its files by path.
	// The path of a directory ends with a slash.
	// CheckMixedFiles then reports whether the check fails on the files of base, with those of other at paths.
	HashFiles       func(context Context) (map[string]string, error)
	CheckMixedFiles func(base, other Context, paths []string) (fails bool)
}

// Program is what runs on a crashed image. The first recovery task that does not return nil ends
// the program. Oracle tasks all run, whatever the others return. Of the oracle, only the last phase
// and those with AllowsWrites may write to the disks, and a task that does must not call HasExecutedAny.
type Program struct {
	Recovery []Phase
	Oracle   []Phase
	// Scenarios use the system after Recover.
	Scenarios []Scenario
	// SelectRanks, if not nil, returns the group of the given ranks, which are ascending.
	SelectRanks func(ranks []int) RankGroup
	// BuildContinuedOracle, if not nil, returns the application's oracle with the phases that it needs. Where
	// it can, that oracle continues past each StopError whose Source is among skippedSources.
	BuildContinuedOracle func(skippedSources []string) ([]Phase, error)
}

// Context is everything that a task may observe or change.
type Context interface {
	// GetDisk returns the disk of a server, by its index in the trace.
	GetDisk(server int) disk.Disk

	// Spawn adds a task to a later phase, or to the next round of the current phase.
	Spawn(phase, key string)
	// SpawnForEachName spawns the task keyPrefix+name for each name in a directory, without making
	// the calling task depend on the listing. It returns the errors of disk.Disk.List.
	SpawnForEachName(phase, keyPrefix string, server int, directory string) error

	// Insert adds key to a scratch set, and Contains tests for it.
	Insert(table, key string)
	Contains(table, key string) bool
	// RaiseMaximum sets a scratch integer, initially 0, to value if that is larger.
	RaiseMaximum(table, key string, value int64)
	GetMaximum(table, key string) int64

	// HasExecutedAny reports whether the cut contains at least one of the events, given by their
	// indexes in the trace. Only the oracle may call it.
	HasExecutedAny(events ...int32) bool
	// SetSource names the source line that is reported if the task exceeds a budget.
	SetSource(source string)
	// AddCoverage adds to the coverage of the job's report. Queries may call it too.
	AddCoverage(coverage Coverage)

	Queries
}

// Queries run read-only functions whose choices add to the caller's instead of multiplying them.
// A function must use only the Context that it receives, and may not write or spawn. Where there is
// a key, results are cached under it, so equal keys must mean equivalent functions.
type Queries interface {
	// Evaluate returns function's result. The caller branches once per distinct result.
	Evaluate(key string, function func(Context) (string, error)) (string, error)
	// IsAtLeast reports whether function's result is at least threshold. The key identifies
	// function alone, so that all thresholds share one exploration.
	IsAtLeast(key string, function func(Context) (int64, error), threshold int64) (bool, error)
	// HoldsForAll reports whether predicate is true for every index below count. An error of any
	// index takes precedence over a false result, and the lowest such index is returned.
	HoldsForAll(key string, count int, predicate func(Context, int) (bool, error)) (bool, error)
	// EvaluateElement returns the result of element. The caller branches once per distinct result.
	EvaluateElement(element Element) (string, error)
	// AreAllEqual is HoldsForAll for the predicate that an element's result is the expected one. All
	// comparisons share one exploration of each element, so a short one needs no key.
	AreAllEqual(key string, count int, getPair func(index int) (element Element, expected string)) (bool, error)
	// ForEach runs check for every index below count as an independent task of the caller's layer,
	// in the states that reach this call. Errors are reported as a task's are, not to the caller.
	ForEach(count int, check func(Context, int) error)
}

// Element is one of a family of query functions, such as those that read the sectors of a file. Its
// result is cached under Key and Index.
type Element struct {
	Key   string
	Index int64
	// Read receives Index. It must not call HasExecutedAny.
	Read func(context Context, index int64) (string, error)
	// IsInOverlay means that Read only branches on the conditions of an OverlayContext. On one crash it needs no exploration.
	IsInOverlay bool
	// ListCases, unless nil, returns nil or the distinct results of Read, with conditions that partition all crashes.
	ListCases func(index int64) []Case
}

// Failure is a broken contract.
type Failure struct {
	// Layer defaults to that of the phase.
	Layer Layer
	// Damage is a short, stable phrase without names or numbers, such as "durable data lost".
	// It is part of the finding ID.
	Damage string
	// File is the path that users know the damaged file by, if there is one.
	File string
	// Message says what was expected and what was found.
	Message string
	// Expected and Recovered, if not empty, are short descriptions of the content that the contract
	// requires and of the content that was found. Reports show them side by side.
	Expected, Recovered string
	// IsInterpreterError means that a script has stopped with an error of neither fail nor the file system, such as
	// a missing key. It is reliable only in the replay of a whole image.
	IsInterpreterError bool `cbor:",omitempty"`
	// Site, unless zero, is the code that ran after the crash and gave the wrong result. The finding
	// names it instead of the calls before the crash: with IsSiteTentative, only if no operation must be lost.
	Site            trace.Site
	IsSiteTentative bool
	// IsSampled means that the classes test for this damage in only some of the states where a whole image shows it.
	IsSampled bool
}

func (f *Failure) Error() string { return f.Message }

// StopError is a Failure that has stopped a check at the script line Source, so that its later statements have not run.
type StopError struct {
	*Failure
	Source string
}

func (e StopError) Unwrap() error { return e.Failure }

// LimitError reports that a logical budget ended a task before it reached a verdict.
type LimitError struct {
	// Reason names the budget, and Source the line that exceeded it.
	Reason, Source string
	// EndsPhase makes the class engine give up the phase for all states, because each further run might take as long.
	EndsPhase bool `cbor:"-"`
}

func (e *LimitError) Error() string { return e.Reason + " at " + e.Source }

// CompareLimits orders limits by reason, and then by source.
func CompareLimits(a, b LimitError) int {
	return cmp.Or(cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Source, b.Source))
}
