// Package listing lists the states of a complete job by verdict, whichever engine judged them.
package listing

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/explicit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/report"
)

// Request selects consecutive states of one verdict.
type Request struct {
	Verdict tally.Verdict
	// Offset is the index of the first state.
	Offset *big.Int
	// Limit is the largest number of entries.
	Limit int
	// ListsClasses asks for an entry per class, starting with the class that holds the state Offset.
	ListsClasses bool
}

// Entry is one state, or a class and its first state.
type Entry struct {
	Index report.Count `json:"index"`
	// Count is the number of states, which have consecutive indexes.
	Count     report.Count  `json:"count"`
	Verdict   tally.Verdict `json:"verdict"`
	FindingID string        `json:"finding_id,omitempty"`
	Reason    string        `json:"reason,omitempty"`
	Source    string        `json:"source,omitempty"`
	Crash     report.Crash  `json:"crash"`
	// Fault describes the fault of the execution, if it has one. Crash then refers to that execution alone.
	Fault string `json:"fault,omitempty"`
	// Execution is the one that has the state.
	Execution Execution `json:"-"`
}

// maxNameDigitCount is the number of digits of an index up to which a name holds them all.
const maxNameDigitCount = 40

// FormatName returns a name for the files of the entry. A long index is shortened to its magnitude and its hash.
func (e Entry) FormatName() string {
	index := e.Index.String()
	if len(index) > maxNameDigitCount {
		index = fmt.Sprintf("%s.%se%d-%.16s", index[:1], index[1:3], len(index)-1, digest.HashBytes([]byte(index)))
	}
	return string(e.Verdict) + "-" + index
}

// Job is a complete job.
type Job struct {
	Summary    report.Summary
	IsExplicit bool
	// Executions are listed one after another.
	Executions []Execution
	// OmittedCount is the number of unexplorable states of Summary that stand for omitted executions, and cannot be listed.
	OmittedCount int64
	// catalogs holds one per execution, after RepeatTally.
	catalogs []*tally.Catalog
}

// Execution is one execution of a Job.
type Execution struct {
	Spec  job.Spec
	Graph *persistence.Graph
	// Environment provides the artifacts and, for the explicit engine, the trace and the target.
	Environment job.Environment
	// IsSeparate means that Spec.Trace is no part of the trace of the job, and that Artifacts replaces those of the job.
	IsSeparate bool
	Artifacts  map[string]string
}

// slowSubproblemCount is the size of a tally that takes seconds to repeat.
const slowSubproblemCount = 100_000

// getClassesHash returns the zero hash for an execution without the artifact, in which every state passed.
func getClassesHash(summary report.Summary, execution int) (hash digest.Hash, err error) {
	return getArtifactHash(summary, tally.ClassesArtifact, execution)
}

func getArtifactHash(summary report.Summary, name string, execution int) (hash digest.Hash, err error) {
	if text, exists := summary.Artifacts[job.GetArtifactName(name, execution)]; exists {
		err = hash.UnmarshalText([]byte(text))
	}
	return hash, err
}

// ListBlobs returns the blobs that a listing reads, apart from the target.
func ListBlobs(spec job.Spec, summary report.Summary) ([]digest.Hash, error) {
	hashes := []digest.Hash{spec.Trace}
	for execution := range trace.MaxStoredExecutionCount {
		for _, name := range []string{tally.ClassesArtifact, explicit.SecondCrashesArtifact} {
			hash, err := getArtifactHash(summary, name, execution)
			if err != nil {
				return nil, err
			}
			hashes = append(hashes, hash)
		}
	}
	return slices.DeleteFunc(hashes, digest.Hash.IsZero), nil
}

// AddExecution appends the execution in spec.Trace. Only the explicit engine needs the data that was written.
func (j *Job) AddExecution(ctx context.Context, spec job.Spec, environment job.Environment) error {
	tracePath, err := environment.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return err
	}
	readGraph := persistence.ReadGraphWithoutData
	if j.IsExplicit {
		readGraph = persistence.ReadGraph
	}
	graph, err := readGraph(tracePath)
	j.Executions = append(j.Executions, Execution{Spec: spec, Graph: graph, Environment: environment})
	return err
}

// AddSeparateExecution is AddExecution for an execution with a trace and artifacts of its own.
func (j *Job) AddSeparateExecution(ctx context.Context, spec job.Spec, environment job.Environment, artifacts map[string]string) error {
	if err := j.AddExecution(ctx, spec, environment); err != nil {
		return err
	}
	added := &j.Executions[len(j.Executions)-1]
	added.IsSeparate, added.Artifacts = true, artifacts
	return nil
}

// IsSlow reports whether List takes seconds or more before its first entry.
func (j *Job) IsSlow() bool {
	return j.IsExplicit || j.Summary.Statistics.SubproblemCount > slowSubproblemCount
}

// GetCount returns the reported number of states with the verdict.
func (j *Job) GetCount(verdict tally.Verdict) report.Count {
	return selectCount(j.Summary.States, verdict)
}

func selectCount(states report.States, verdict tally.Verdict) report.Count {
	return map[tally.Verdict]report.Count{
		tally.Passed: states.Passed, tally.Failed: states.Failed, tally.Unexplorable: states.Unexplorable,
	}[verdict]
}

// List passes the entries of request to emit in index order. It stops at the first error of emit.
func (j *Job) List(ctx context.Context, request Request, emit func(Entry) error) error {
	if request.Limit <= 0 || request.Offset.Cmp(j.GetCount(request.Verdict).ToInt()) >= 0 {
		return nil
	}
	var emitErr error
	visitClass := func(execution Execution, class tally.StateRange) bool {
		entry := Entry{Verdict: request.Verdict, FindingID: class.Category.FindingID, Reason: class.Category.Reason, Source: class.Category.Source}
		if entry.Execution = execution; execution.Graph.Trace.FindFault() != trace.None {
			entry.Fault = string(execution.Graph.Trace.Events[execution.Graph.Trace.FindFault()].Data)
		}
		var restartWitness *report.Crash
		for _, found := range j.Summary.Findings {
			if slices.Contains(found.OtherIDs, entry.FindingID) {
				entry.FindingID = found.ID
			}
			if found.ID == entry.FindingID && found.Crash != nil && found.Crash.Restart != nil {
				restartWitness = found.Crash
			}
		}
		position, step := new(big.Int).Sub(request.Offset, class.First), big.NewInt(1)
		if request.ListsClasses {
			step = class.Count
		}
		if position.Sign() < 0 || request.ListsClasses {
			position.SetInt64(0)
		}
		for ; position.Cmp(class.Count) < 0; position.Add(position, step) {
			entry.Index, entry.Count = report.NewCount(new(big.Int).Add(class.First, position)), report.NewCount(step)
			entry.Crash = execution.Graph.EncodeCrash(class.GetCrash(position))
			entry.Crash.Execution = execution.Spec.Execution
			if restartWitness != nil { // Such a finding counts only the state of its witness, which fails only with that restart.
				entry.Crash = *restartWitness
			}
			if emitErr = context.Cause(ctx); emitErr == nil {
				emitErr = emit(entry)
			}
			if request.Limit--; request.Limit == 0 || emitErr != nil {
				return false
			}
		}
		return true
	}
	visitClasses := j.visitTalliedClasses
	if j.IsExplicit {
		visitClasses = j.visitExplicitClasses
	}
	if err := visitClasses(ctx, request, visitClass); err != nil {
		return err
	}
	return emitErr
}

// classVisitor receives classes whose First is an index of the job, and returns false to stop.
type classVisitor func(Execution, tally.StateRange) bool

// visitTalliedClasses returns when ctx ends. A count cannot be interrupted, so it continues until its end or that of the process.
func (j *Job) visitTalliedClasses(ctx context.Context, request Request, visit classVisitor) error {
	result := make(chan error, 1)
	go func() { result <- j.visitCatalogs(ctx, request, visit) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (j *Job) visitCatalogs(ctx context.Context, request Request, visit classVisitor) error {
	if err := j.RepeatTally(ctx); err != nil {
		return err
	}
	first := new(big.Int)
	for index, catalog := range j.catalogs {
		offset := new(big.Int).Sub(request.Offset, first)
		if offset.Sign() < 0 {
			offset.SetInt64(0)
		}
		for class := range catalog.ListClasses(request.Verdict, offset) {
			if class.First = new(big.Int).Add(class.First, first); !visit(j.Executions[index], class) {
				return nil
			}
		}
		first.Add(first, selectCount(catalog.GetStates(), request.Verdict).ToInt())
	}
	return nil
}

// visitExplicitClasses evaluates the job's states again. Each is a class of its own, and the states of an execution
// past the state budget are one class after them.
func (j *Job) visitExplicitClasses(ctx context.Context, request Request, visit classVisitor) (err error) {
	next, continues := new(big.Int), true
	for index := 0; index < len(j.Executions) && continues && err == nil; index++ {
		execution := j.Executions[index]
		err = execution.visitExplicitClasses(ctx, j.Summary, request.Verdict, func(class tally.StateRange) bool {
			class.First, next = next, new(big.Int).Add(next, class.Count)
			continues = next.Cmp(request.Offset) <= 0 || visit(execution, class)
			return continues
		})
	}
	return err
}

// visitExplicitClasses does not set the First of a class.
func (e Execution) visitExplicitClasses(
	ctx context.Context, summary report.Summary, verdict tally.Verdict, visit func(tally.StateRange) bool,
) error {
	secondCrashes, err := getArtifactHash(summary, explicit.SecondCrashesArtifact, e.Spec.Execution)
	if err != nil {
		return err
	}
	blobs := slices.DeleteFunc([]digest.Hash{secondCrashes}, digest.Hash.IsZero)
	unjudged := statespace.NewSpace(e.Graph, nil, nil).NewList(statespace.Selection{})
	judgedCount, continues := int64(0), true
	err = explicit.VisitJudgedStates(ctx, e.Graph, e.Spec, e.Environment, func(judged explicit.JudgedState) bool {
		category := tally.Category{FindingID: judged.FindingID}
		if judged.FindingID == "" && judged.Limit != nil {
			category.Reason, category.Source = judged.Limit.Reason, judged.Limit.Source
		}
		if judgedCount++; verdict == tally.Unexplorable {
			unjudged.Omit(judged.State)
		}
		getCrash := func(*big.Int) persistence.Set { return judged.GetCrash() }
		continues = category.GetVerdict() != verdict || visit(tally.StateRange{Category: category, Count: big.NewInt(1), GetCrash: getCrash})
		return continues
	}, blobs...)
	index := slices.IndexFunc(summary.Unexplorable, func(entry report.Unexplorable) bool { return entry.Reason == explicit.BudgetReason })
	if err != nil || !continues || index < 0 || verdict != tally.Unexplorable {
		return err
	}
	if count := new(big.Int).Sub(statespace.CountStates(e.Graph), big.NewInt(judgedCount)); count.Sign() > 0 {
		visit(tally.StateRange{
			Category: tally.Category{Reason: explicit.BudgetReason, Source: summary.Unexplorable[index].Source}, Count: count,
			GetCrash: func(position *big.Int) persistence.Set {
				crash := unjudged.GetState(position)
				e.Graph.CloseDownward(crash)
				return crash
			},
		})
	}
	return nil
}
