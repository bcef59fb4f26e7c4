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
	Spec    job.Spec
	Summary report.Summary
	Graph   *persistence.Graph
	// Environment provides the artifacts and, for the explicit engine, the trace and the target.
	Environment job.Environment
	IsExplicit  bool
}

// slowSubproblemCount is the size of a tally that takes seconds to repeat.
const slowSubproblemCount = 100_000

// getClassesHash returns the zero hash for a job without the artifact, in which every state passed.
func getClassesHash(summary report.Summary) (hash digest.Hash, err error) {
	if text, exists := summary.Artifacts[tally.ClassesArtifact]; exists {
		err = hash.UnmarshalText([]byte(text))
	}
	return hash, err
}

// ListBlobs returns the blobs that a listing reads, apart from the target.
func ListBlobs(spec job.Spec, summary report.Summary) ([]digest.Hash, error) {
	classesHash, err := getClassesHash(summary)
	return slices.DeleteFunc([]digest.Hash{spec.Trace, classesHash}, digest.Hash.IsZero), err
}

// Open sets the Environment and the Graph. Only the explicit engine needs the data that was written.
func (j *Job) Open(ctx context.Context, environment job.Environment) error {
	tracePath, err := environment.GetBlobPath(ctx, j.Spec.Trace)
	if err != nil {
		return err
	}
	readGraph := persistence.ReadGraphWithoutData
	if j.IsExplicit {
		readGraph = persistence.ReadGraph
	}
	j.Environment = environment
	j.Graph, err = readGraph(tracePath)
	return err
}

// IsSlow reports whether List takes seconds or more before its first entry.
func (j *Job) IsSlow() bool {
	return j.IsExplicit || j.Summary.Statistics.SubproblemCount > slowSubproblemCount
}

// GetCount returns the reported number of states with the verdict.
func (j *Job) GetCount(verdict tally.Verdict) report.Count {
	states := j.Summary.States
	return map[tally.Verdict]report.Count{tally.Passed: states.Passed, tally.Failed: states.Failed, tally.Unexplorable: states.Unexplorable}[verdict]
}

// List passes the entries of request to emit in index order. It stops at the first error of emit.
func (j *Job) List(ctx context.Context, request Request, emit func(Entry) error) error {
	if request.Limit <= 0 || request.Offset.Cmp(j.GetCount(request.Verdict).ToInt()) >= 0 {
		return nil
	}
	var emitErr error
	visitClass := func(class tally.StateRange) bool {
		entry := Entry{Verdict: request.Verdict, FindingID: class.Category.FindingID, Reason: class.Category.Reason, Source: class.Category.Source}
		position, step := new(big.Int).Sub(request.Offset, class.First), big.NewInt(1)
		if request.ListsClasses {
			step = class.Count
		}
		if position.Sign() < 0 || request.ListsClasses {
			position.SetInt64(0)
		}
		for ; position.Cmp(class.Count) < 0; position.Add(position, step) {
			entry.Index, entry.Count = report.NewCount(new(big.Int).Add(class.First, position)), report.NewCount(step)
			entry.Crash = j.Graph.EncodeCrash(class.GetCrash(position))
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

func (j *Job) visitTalliedClasses(ctx context.Context, request Request, visit func(tally.StateRange) bool) error {
	classesHash, err := getClassesHash(j.Summary)
	if err != nil {
		return err
	}
	classes, err := tally.LoadClasses(ctx, j.Environment, classesHash)
	if err != nil {
		return err
	}
	catalog, err := tally.NewCatalog(ctx, j.Graph, classes, j.Spec.Options)
	if err != nil {
		return err
	}
	if actual, reported := catalog.GetStates(), j.Summary.States; fmt.Sprint(actual) != fmt.Sprint(reported) {
		return fmt.Errorf("this build of crashcut tallies the states as %.200v, but the job reported %.200v", actual, reported)
	}
	catalog.ListClasses(request.Verdict, request.Offset)(visit)
	return nil
}

// visitExplicitClasses judges the job's states again. Each is a class of its own, and the states past the
// state budget are one class after them.
func (j *Job) visitExplicitClasses(ctx context.Context, request Request, visit func(tally.StateRange) bool) error {
	unjudged := statespace.NewSpace(j.Graph, nil, nil).NewList(statespace.Selection{})
	next, one, continues := new(big.Int), big.NewInt(1), true
	err := explicit.VisitJudgedStates(ctx, j.Graph, j.Spec, j.Environment, func(judged explicit.JudgedState) bool {
		category := tally.Category{FindingID: judged.FindingID}
		if judged.FindingID == "" && judged.Limit != nil {
			category.Reason, category.Source = judged.Limit.Reason, judged.Limit.Source
		}
		if request.Verdict == tally.Unexplorable {
			unjudged.Omit(judged.State)
		}
		if category.GetVerdict() != request.Verdict {
			return true
		}
		if next.Cmp(request.Offset) >= 0 {
			continues = visit(tally.StateRange{Category: category, First: next, Count: one, GetCrash: func(*big.Int) persistence.Set { return judged.GetCrash() }})
		}
		next.Add(next, one)
		return continues
	})
	index := slices.IndexFunc(j.Summary.Unexplorable, func(entry report.Unexplorable) bool { return entry.Reason == explicit.BudgetReason })
	if err != nil || !continues || index < 0 || request.Verdict != tally.Unexplorable {
		return err
	}
	entry := j.Summary.Unexplorable[index]
	visit(tally.StateRange{
		Category: tally.Category{Reason: entry.Reason, Source: entry.Source}, First: next, Count: entry.States.ToInt(),
		GetCrash: func(position *big.Int) persistence.Set {
			crash := unjudged.GetState(position)
			j.Graph.CloseDownward(crash)
			return crash
		},
	})
	return nil
}
