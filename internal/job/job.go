// Package job is the boundary between exploration and the cluster: a job is a tree of
// deterministic work units whose results add up to its report.
package job

import (
	"bytes"
	"context"
	"os/exec"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/process"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/step"
)

// Spec determines a job's final states and findings.
type Spec struct {
	Trace digest.Hash `json:"trace"`
	// IsScript means that Trace is the blob of a script, which the root unit records. All other units have the result of Resolve.
	IsScript bool `json:"is_script,omitempty"`
	// Target is zero for a trace that carries a checker.
	Target  digest.Hash `json:"target"`
	Options Options     `json:"options"`
	// EngineVersion is the version.Engine of the submitter. A job that has one refuses a target with an older engine.
	// It is empty in the jobs and witnesses of releases up to engine version 3.
	EngineVersion string `json:"engine_version,omitempty"`
	// HasChecker is set if the trace carries a checker in addition to Target.
	HasChecker bool `json:"has_checker,omitempty"`
	// IsProgram is set if Target is a Go program with its own check, which may read files of the machine.
	IsProgram bool `json:"is_program,omitempty"`
	// Continuation, unless zero, is a blob with what an earlier job has explored of the same trace.
	Continuation digest.Hash `json:"continuation,omitzero"`
	// Environment, unless zero, is a blob with the variables and the versions of programs that the checker needs.
	// EnvironmentArchive, unless zero, is a tar file with such programs.
	Environment        digest.Hash `json:"environment,omitzero"`
	EnvironmentArchive digest.Hash `json:"environment_archive,omitzero"`
	// Execution is set only inside the units of a further execution, where Trace holds that execution alone.
	Execution int `json:"-"`
}

// IsHermetic reports whether the spec names all the code that produces its verdicts. A checker calls
// programs of the machine, which can change, so its results are valid only within one job.
func (s Spec) IsHermetic() bool { return !s.Target.IsZero() && !s.HasChecker && !s.IsProgram }

// ListBlobs returns the blobs that s names. Some of them may be zero.
func (s Spec) ListBlobs() []digest.Hash {
	return []digest.Hash{s.Trace, s.Target, s.Continuation, s.Environment, s.EnvironmentArchive}
}

// Resolve returns the spec of the same job with the trace that summary has recorded, or else s.
func (s Spec) Resolve(summary *report.Summary) Spec {
	if hash := summary.GetRecordedTrace(); !hash.IsZero() {
		s.Trace, s.IsScript = hash, false
	}
	return s
}

// Options selects the engine, the contract and the logical budgets. A zero field means its default.
type Options struct {
	Engine   string `json:"engine,omitempty"`
	Contract string `json:"contract,omitempty"`
	// Suite names the generated workloads that take the place of the trace.
	Suite string `json:"suite,omitempty"`
	// SuiteMetadataModel and SuiteStorageModel, unless empty, replace the models that the suite varies.
	SuiteMetadataModel string `json:"suite_metadata_model,omitempty"`
	SuiteStorageModel  string `json:"suite_storage_model,omitempty"`
	// Faults is the value of --faults.
	Faults string `json:"faults,omitempty"`
	// Declarations encodes the values of --checksummed and --append-only.
	Declarations string `json:"declarations,omitempty"`
	// RunBudget limits the runs of one task in the class engine.
	RunBudget int64 `json:"run_budget,omitempty"`
	// TallyBudget limits the work that splits the total into passed and failed.
	TallyBudget int64 `json:"tally_budget,omitempty"`
	// StateBudget limits the states that the explicit engine judges.
	StateBudget int64 `json:"state_budget,omitempty"`
	// DisableSharedTable makes workers ignore each other's image verdicts. It saves the wait for
	// look-ups, and is off because it repeats replays. Set it to measure the shared table, or if images
	// are cheap and mostly distinct; see journal/shared-table.md.
	DisableSharedTable bool `json:"disable_shared_table,omitempty"`
	// SkipFixTests leaves every fix untested. It saves one or more evaluations of each failing workload, and is off because
	// untested advice is often wrong. Set it where only the verdicts matter; see journal/tested-fixes.md.
	SkipFixTests bool `json:"skip_fix_tests,omitempty"`
	// SkipCounting makes the class engine report findings and limits without counts. Only the test of a fix sets it.
	SkipCounting bool `json:"-"`
	// SkipBuiltinScenarios omits the scenarios that test only the storage system. Only the test of a fix sets it.
	SkipBuiltinScenarios bool `json:"-"`
}

// Unit is a few seconds of work at most. The root unit of every job is the zero Unit. A unit's ID is
// its job and its path of child indexes in the tree.
type Unit struct {
	// Payload is opaque to the cluster, and small.
	Payload []byte `json:"payload,omitempty"`
	// Blobs are read by the unit in addition to the trace and the target.
	Blobs []digest.Hash `json:"blobs,omitempty"`
	// PredictedWork is 0 if it is unknown. It may order units and detect stragglers, and never changes a result.
	PredictedWork step.Work `json:"predicted_work,omitempty"`
	// Nested, unless nil in a Result.Join, makes the subtree of that result a job of its own. The join then receives
	// the summaries and errors of those units here, instead of the job's report.
	Nested *NestedJob `json:"nested,omitempty"`
	// IsFixInput, in a join with Nested, means that the join does not run. The unit of FixKind receives it in FixInputs.
	IsFixInput bool   `json:"is_fix_input,omitempty"`
	FixInputs  []Unit `json:"fix_inputs,omitempty"`
	// OnlyCounts means that neither the unit nor its descendants describe a finding.
	OnlyCounts bool `json:"only_counts,omitempty"`
	// Group is that of the result whose FinalJoin the unit is. In a waiting unit, OtherGroups has the joins of the other groups.
	Group       int    `json:"group,omitempty"`
	OtherGroups []Unit `json:"other_groups,omitempty"`
}

// ListBlobs returns the blobs that must exist while the unit has no result.
func (u Unit) ListBlobs() []digest.Hash {
	hashes := slices.Clip(u.Blobs)
	if u.Nested != nil {
		hashes = append(hashes, u.Nested.Summary.ListBlobs()...)
	}
	for _, input := range u.FixInputs {
		hashes = append(hashes, input.ListBlobs()...)
	}
	return hashes
}

// Result is a deterministic function of a Spec and a Unit, apart from Summary.Statistics.
type Result struct {
	// Summary is added to the job's report exactly once.
	Summary report.Summary `json:"summary"`
	// Children partition the work that remains of the unit.
	Children []Unit `json:"children,omitempty"`
	// Subtrees are further children with joins of their own.
	Subtrees []Subtree `json:"subtrees,omitempty"`
	// Join, if not nil, is a unit that waits for Children, Subtrees and all their descendants, and then takes the place of
	// this unit. Its Blobs then also hold their Outputs and those of this result, sorted.
	Join *Unit `json:"subtree_join,omitempty"`
	// FinalJoin, if not nil, is a unit that waits until the job has no other. It is ignored if Group has a waiting one.
	// Up to ledger version 2, every join was of this kind.
	FinalJoin *Unit `json:"join,omitempty"`
	// Outputs go to FinalJoin if it is set, or else to the nearest Join, or else to the waiting final join of Group.
	Outputs []digest.Hash `json:"outputs,omitempty"`
	Group   int           `json:"group,omitempty"`
	// Advice replaces that of the job's findings, by their IDs.
	Advice map[string]report.Advice `json:"advice,omitempty"`
	// Error, if not empty, ends the job with the status error after Summary is added.
	Error string `json:"error,omitempty"`
	// ErrorCode classifies Error, or else Summary.DeferredError. It is zero up to engine version 9.
	ErrorCode step.FailureCode `json:"error_code,omitempty"`
	// KeepsOtherUnits postpones that end until the units that do not depend on this one have their results, so that the
	// final report does not depend on their order. It is false up to engine version 6.
	KeepsOtherUnits bool `json:"keeps_other_units,omitempty"`
}

// SetError sets r.Error and r.ErrorCode.
func (r *Result) SetError(err error) {
	r.Error = err.Error()
	r.ErrorCode = step.GetFailureCode(err)
}

// NewErrorResult returns the result that ends a job with err, after adding summary.
func NewErrorResult(summary report.Summary, err error) Result {
	result := Result{Summary: summary}
	result.SetError(err)
	return result
}

// IsDisagreement reports whether the result has the error of a failed audit or of detected nondeterminism.
func (r Result) IsDisagreement() bool { return r.ErrorCode == step.Disagreement }

// HasRetryableError reports whether the result has an error that an attempt without one refutes. That excludes a
// disagreement between two runs, which a nondeterministic target need not repeat.
func (r Result) HasRetryableError() bool {
	return r.Error+r.Summary.DeferredError != "" && !r.IsDisagreement()
}

// GetArtifactName returns the name under which a job stores an artifact of one execution.
func GetArtifactName(name string, execution int) string {
	if execution == 0 {
		return name
	}
	return name + "." + strconv.Itoa(execution)
}

// ListBlobs returns each blob that the result names, once.
func (r Result) ListBlobs() []digest.Hash {
	hashes := append(r.Summary.ListBlobs(), r.Outputs...)
	for _, unit := range slices.Concat(r.Children, r.Join.listGroups(), r.FinalJoin.listGroups()) {
		hashes = append(hashes, unit.Blobs...)
	}
	for _, subtree := range r.Subtrees {
		hashes = append(hashes, subtree.convertToResult().ListBlobs()...)
	}
	slices.SortFunc(hashes, func(a, b digest.Hash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(hashes)
}

// Executor computes one unit. It returns an error only for a cause that a retry may remove, such as
// a timeout, a crashed child process or a full disk. A unit that keeps failing leaves its job incomplete.
type Executor func(ctx context.Context, spec Spec, unit Unit, environment Environment) (Result, error)

// Environment is what a worker, or a local run, provides to one execution of one unit.
type Environment interface {
	// GetBlobPath returns a local, verified, read-only, executable file that holds the blob.
	GetBlobPath(ctx context.Context, hash digest.Hash) (string, error)
	// PutBlob stores data durably, so that the result may name it.
	PutBlob(ctx context.Context, data []byte) (digest.Hash, error)
	// GetScratchDirectory returns an empty directory that is removed after the execution.
	GetScratchDirectory() string
	// NewCommand prepares a process for submitted code. It can read the files from GetBlobPath and
	// the system's programs, and write only to the scratch directory.
	NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd
	// AcquireProcess is like NewCommand for a process that answers requests, and starts it or reuses one. The process reads only
	// the two files of request, and writes only to its own directory.
	AcquireProcess(ctx context.Context, request process.Request) (*process.Process, error)
	// AcquireResident returns one that an earlier unit of this job has released with the same key, or else a new one.
	AcquireResident(key string) (*process.Resident, error)
	// ListCheckerVariables returns the submitter's variables, which only a checker gets.
	ListCheckerVariables() []string
	// HidesPath reports whether absolutePath exists on the machine, but not for such a process.
	HidesPath(absolutePath string) bool
	Table
}

// Table is a cache that all workers share. It may lose any entry at any time.
type Table interface {
	// Exchange returns one value per element of request.Keys, nil where there is none. It waits for
	// other workers only to get those values. The caller must not modify any value afterwards.
	Exchange(ctx context.Context, request TableRequest) [][]byte
}

// TableRequest combines stores and look-ups, so that a batch of work costs one round trip.
type TableRequest struct {
	// StoredValues[i] is set for StoredKeys[i], before any look-up.
	StoredKeys   []digest.Hash
	StoredValues [][]byte
	// Keys are looked up. A key without a value atomically receives DefaultValue, unless that is empty,
	// so that one of several concurrent requests gets nil and the others get DefaultValue.
	Keys         []digest.Hash
	DefaultValue []byte
	// IsPerBuild selects the entries that all hermetic jobs of one target share, instead of those of one trace.
	IsPerBuild bool
}
