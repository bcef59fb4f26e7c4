package explicit

import (
	"context"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// Judge recovers whole images and judges the results. A *protocol.TargetError from a method ends
// the job; any other error causes a retry.
type Judge interface {
	// ListProbes returns the sets that must be judged to cover every cut that permits state, and a
	// limit if that list is incomplete. Each has exactly the persist nodes of state, and may alias it.
	ListProbes(state persistence.Set) ([]persistence.Set, *task.LimitError)
	// AppendInput appends to key whatever the outcome of probe depends on apart from its image.
	AppendInput(key []byte, probe persistence.Set) []byte
	// JudgeImages returns one outcome per probe, and never changes it. With no probes it only starts its processes.
	JudgeImages(ctx context.Context, probes []persistence.Set) ([]explore.Outcome, error)
	// Replay writes the image of a down-closed set to the empty directory, recovers it there and
	// judges it for that cut.
	Replay(ctx context.Context, crash persistence.Set, directory string) (protocol.ReplayResult, error)
	// Close ends the judge's processes, and returns the processor time that they used.
	Close() (cpuSeconds float64)
}

// targetJudge is the Judge of a trace with a target. It starts the target at its first use.
type targetJudge struct {
	spec        job.Spec
	graph       *persistence.Graph
	environment job.Environment
	client      *protocol.Client
	probes      [1]persistence.Set
	// cpuSeconds is the processor time of the processes that have ended.
	cpuSeconds float64
}

// ListProbes returns state alone, because a target's outcome covers all cuts.
func (j *targetJudge) ListProbes(state persistence.Set) ([]persistence.Set, *task.LimitError) {
	j.probes[0] = state
	return j.probes[:], nil
}

func (j *targetJudge) AppendInput(key []byte, _ persistence.Set) []byte { return key }

func (j *targetJudge) JudgeImages(ctx context.Context, probes []persistence.Set) (outcomes []explore.Outcome, err error) {
	if j.client == nil {
		if j.client, err = protocol.AcquireTrace(ctx, j.environment, j.spec, j.graph, protocol.Explorer); err != nil {
			return nil, err
		}
	}
	return j.client.JudgeImages(probes)
}

// Replay uses a new process, so that state which a target keeps between images cannot confirm its own failures.
func (j *targetJudge) Replay(ctx context.Context, crash persistence.Set, directory string) (protocol.ReplayResult, error) {
	return j.sendReplay(ctx, protocol.ReplayRequest{Set: crash, Directory: directory})
}

func (j *targetJudge) sendReplay(ctx context.Context, request protocol.ReplayRequest) (protocol.ReplayResult, error) {
	client, err := protocol.AcquireTrace(ctx, j.environment, j.spec, j.graph, protocol.Witness)
	if err != nil {
		return protocol.ReplayResult{}, err
	}
	defer j.closeTarget(client)
	return client.Replay(request)
}

func (j *targetJudge) Close() float64 {
	if j.client != nil {
		j.closeTarget(j.client)
		j.client = nil
	}
	return j.cpuSeconds
}

func (j *targetJudge) closeTarget(client *protocol.Client) {
	client.Close()
	j.cpuSeconds += client.GetCPUSeconds()
}

// coverageSource is a Judge whose tasks can add coverage, which an outcome does not hold.
type coverageSource interface {
	// listCoverage returns what the tasks have added for all images so far.
	listCoverage() (report.Coverage, error)
}

func (j *targetJudge) listCoverage() (report.Coverage, error) {
	if j.client == nil {
		return nil, nil
	}
	values, err := j.client.GetCoverage()
	return explore.ConvertCoverage(values), err
}

// addCoverage adds to summary what the tasks of a target have added for the images that judge has evaluated.
func addCoverage(summary *report.Summary, judge Judge) error {
	if target, isTarget := judge.(*targetJudge); isTarget && target.client != nil {
		summary.Merge(target.client.SummarizeDeclarations())
	}
	source, isSource := judge.(coverageSource)
	if !isSource {
		return nil
	}
	coverage, err := source.listCoverage()
	summary.AddCoverage(coverage...)
	return err
}
