package explicit

import (
	"context"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/checker"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// maxOutputCount bounds the outputs with which one state is judged.
const maxOutputCount = 1024

var outputLimit = task.LimitError{Reason: "more than 1,024 possible outputs", Source: "the marks of the trace"}

// checkerJudge is the Judge of a trace with a checker. The checker sees the cut only through what
// the program had printed, so a state has one probe per set of marks that a permitting cut can have.
type checkerJudge struct {
	*closures
	environment job.Environment
	builder     *image.Builder
	marks       []persistence.Node
	class       *persistence.Class
	runner      *checker.Runner
}

func newCheckerJudge(g *persistence.Graph, environment job.Environment) *checkerJudge {
	return &checkerJudge{
		closures: newClosures(g), environment: environment,
		builder: image.NewBuilder(g), marks: checker.ListMarks(g), class: g.NewClass(),
	}
}

func (j *checkerJudge) ListProbes(state persistence.Set) ([]persistence.Set, *task.LimitError) {
	defer j.class.Undo(0)
	for _, mark := range j.marks {
		if j.getAbove(mark).HasIntersection(state) {
			j.class.Include(mark)
		} else if !j.getBelow(mark).IsSubsetOf(state) {
			j.class.Exclude(mark)
		}
	}
	probes := j.appendProbes(nil, slices.Clone(state), j.marks)
	if len(probes) > maxOutputCount {
		return probes[:maxOutputCount], &outputLimit
	}
	return probes, nil
}

// appendProbes appends probe with each assignment of marks that j.class allows, until there are more than maxOutputCount.
func (j *checkerJudge) appendProbes(probes []persistence.Set, probe persistence.Set, marks []persistence.Node) []persistence.Set {
	for index, mark := range marks {
		if len(probes) > maxOutputCount {
			return probes
		}
		probe.Remove(mark)
		if j.class.GetValue(mark) == persistence.Undecided {
			checkpoint := j.class.GetMark()
			j.class.Exclude(mark)
			probes = j.appendProbes(probes, probe, marks[index+1:])
			j.class.Undo(checkpoint)
			j.class.Include(mark)
		}
		if j.class.GetValue(mark) == persistence.In {
			probe.Add(mark)
		}
	}
	return append(probes, slices.Clone(probe))
}

func (j *checkerJudge) AppendInput(key []byte, probe persistence.Set) []byte {
	return checker.AppendOutput(key, j.graph, j.marks, probe)
}

func (j *checkerJudge) JudgeImages(ctx context.Context, probes []persistence.Set) ([]explore.Outcome, error) {
	if j.runner == nil {
		runner, err := checker.Start(ctx, j.environment, j.graph.Trace.Checker, filepath.Join(j.environment.GetScratchDirectory(), "image"))
		if err != nil {
			return nil, err
		}
		j.runner, runner.Reference = runner, checker.Reference{Graph: j.graph, BuildFiles: j.builder.Build}
	}
	outcomes := make([]explore.Outcome, len(probes))
	for index, probe := range probes {
		failure, err := j.runner.Run(j.builder.Build(probe), j.AppendInput(nil, probe))
		if err != nil {
			return nil, err
		}
		if failure != nil {
			outcomes[index] = explore.Outcome{{Failure: failure}}
		}
	}
	return outcomes, nil
}

func (j *checkerJudge) Replay(ctx context.Context, crash persistence.Set, directory string) (protocol.ReplayResult, error) {
	return checker.Replay(ctx, j.environment, j.graph, crash, directory)
}

func (j *checkerJudge) listCoverage() (report.Coverage, error) { return j.runner.ListCoverage(), nil }

func (j *checkerJudge) Close() float64 {
	if j.runner == nil {
		return 0
	}
	return j.runner.Close()
}
