package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/fault/history"
)

const (
	pollWait = 10 * time.Second
	// overloadFactor is the ratio of a burst's jobs to the admission limit.
	overloadFactor = 10
	// floodJobCount is the number of jobs that SubmitFlood queues before the probe.
	floodJobCount = 4
)

// faultyTargets never answer a request. They crash, leak memory or spin.
var faultyTargets = map[string]string{"crash": "kill -SEGV $$", "leak": "exec tail /dev/zero", "spin": "while :; do :; done"}

// plan is one or more jobs of a workload and a build.
type plan struct {
	workload                         workload
	build                            build
	trace                            []byte
	hasFaultyTarget, isFairnessProbe bool
	submissions                      []api.Submission
}

func (l *Load) planJobs(w workload, b build, jobCount int) (p plan, err error) {
	if w.isScript && l.config.HasUpgrade && !b.isEarlierRelease {
		w.name += nextScriptSuffix
	}
	p = plan{workload: w, build: b}
	var content []byte
	if w.isScript {
		p.trace, err = w.getScript()
	} else if content, err = os.ReadFile(w.tracePath); err == nil {
		p.trace, err = trace.ReplaceTarget(content, b.hash.String())
	}
	for range jobCount {
		serial := l.serial.Add(1)
		p.submissions = append(p.submissions, api.Submission{Name: fmt.Sprintf("%s%d-%s", l.prefix, serial, w.name), Cost: w.cost,
			Spec: job.Spec{Trace: digest.HashBytes(p.trace), IsScript: w.isScript, Target: b.hash, Options: w.getOptions(serial)}})
	}
	return p, err
}

// planCurrentJobs is planJobs for the current build. It records a failure.
func (l *Load) planCurrentJobs(w workload, jobCount int) (p plan, isValid bool) {
	b, err := l.getBuild()
	if err == nil {
		p, err = l.planJobs(w, b, jobCount)
	}
	l.recordFailure(err)
	return p, err == nil
}

// submitPlan makes one request, and returns the indexes of the submissions that were acknowledged.
func (l *Load) submitPlan(ctx context.Context, d *developer, p plan) (acknowledged []int32) {
	batch := d.batch
	if batch != "" && l.config.Retention > 0 {
		batch += "-" + p.build.hash.String() // A batch expires whole, so one that never ends would retain every build.
	}
	// The command names a job after its file, and the findings of a script depend on that name.
	if l.config.HasUpgrade && !p.workload.isScript {
		return l.recordSubmissions(l.runSubmitCommand(ctx, d, batch, true, p))
	}
	start := time.Now()
	results, err := d.NewSubmitter(ctx, batch).SubmitJobs(
		ctx,
		submit.Blob{Content: p.trace},
		submit.Blob{Path: p.build.path},
		p.submissions...)
	if err != nil && ctx.Err() != nil {
		return nil // The run has been aborted.
	}
	records := p.newRecords(d, history.Interval{Start: start, End: time.Now()})
	for index := range records {
		if err != nil {
			records[index].Error = api.ToError(err)
		} else if index < len(results) {
			records[index].JobID, records[index].Error = results[index].JobID, results[index].Error
		}
	}
	return l.recordSubmissions(records)
}

// newRecords returns the plan's submissions without their outcomes.
func (p plan) newRecords(d *developer, interval history.Interval) (records []history.Submission) {
	for _, submission := range p.submissions {
		records = append(records, history.Submission{Interval: interval, Developer: d.name, Name: submission.Name, Workload: p.workload.name,
			HasFaultyTarget: p.hasFaultyTarget, IsFairnessProbe: p.isFairnessProbe, HasEarlierRelease: p.build.isEarlierRelease,
			IsScript: p.workload.isScript})
	}
	return records
}

// recordSubmissions returns the indexes of the submissions that were acknowledged.
func (l *Load) recordSubmissions(records []history.Submission) (acknowledged []int32) {
	for _, record := range records {
		if index := l.recordSubmission(record); record.JobID != "" {
			acknowledged = append(acknowledged, index)
		}
	}
	return acknowledged
}

// submitWorkload is submitPlan for one new job of the current build. A worker records every second job of a workload.
func (l *Load) submitWorkload(ctx context.Context, d *developer, w workload) (acknowledged []int32) {
	w.isScript = !l.config.Night.OmitsScripts && w.submissionCount.Add(1)%2 == 0
	if p, isValid := l.planCurrentJobs(w, 1); isValid {
		if acknowledged = l.submitPlan(ctx, d, p); len(acknowledged) > 0 && d.batch != "" {
			l.submitPlan(ctx, d, p) // A repetition must find the same job.
		}
	}
	return acknowledged
}

// admitJob submits the workload until it is admitted, and returns the index of that submission.
func (l *Load) admitJob(ctx context.Context, d *developer, w workload) (submission int32, isAdmitted bool) {
	for {
		if acknowledged := l.submitWorkload(ctx, d, w); len(acknowledged) > 0 {
			return acknowledged[0], true
		}
		if !Sleep(ctx, retryDelay) {
			return 0, false
		}
	}
}

// runJob submits the workload until it is admitted, and follows its job to the end.
func (l *Load) runJob(ctx context.Context, d *developer, w workload) {
	if submission, isAdmitted := l.admitJob(ctx, d, w); isAdmitted {
		l.followJob(ctx, d, submission, math.MaxInt64)
	}
}

// followJob waits until the job is final or has unitCount committed units. It returns the job only if it
// is not final.
func (l *Load) followJob(ctx context.Context, d *developer, submission int32, unitCount int64) *api.Job {
	read := history.Read{Developer: d.name, Submissions: []int32{submission}}
	for {
		list, err := l.readJobs(ctx, read, pollWait, d.GetJobs)
		if err != nil || len(list.Jobs) > 0 && list.Jobs[0].IsFinal() {
			return nil
		} else if len(list.Jobs) > 0 && list.Jobs[0].CommittedUnitCount >= unitCount {
			return &list.Jobs[0]
		}
		read.ChangedAfter = list.Revision
	}
}

// submitCycle keeps one job unfinished. It ends after Finish, once every workload has had a job.
func (l *Load) submitCycle(d *developer) {
	for l.ctx.Err() == nil {
		index := int(l.cycleIndex.Add(1) - 1)
		if l.isFinishing.Load() && index >= int(l.lastCycleStart.Load())+len(l.workloads) {
			return
		}
		l.runJob(l.ctx, d, l.workloads[index%len(l.workloads)])
	}
}

// RepeatNight makes Finish wait for a new job of every workload.
func (l *Load) RepeatNight() { l.lastCycleStart.Store(l.cycleIndex.Load()) }

// RunSmallJob returns when a new job has been admitted and is final, or when ctx ends.
func (l *Load) RunSmallJob(ctx context.Context) {
	l.runJob(ctx, l.prober, l.smallest)
}

// SubmitBurst submits ten times Config.ActiveJobLimit jobs at once, and does not retry the refused ones.
func (l *Load) SubmitBurst(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for index := range overloadFactor {
		if p, isValid := l.planCurrentJobs(l.smallest, l.config.ActiveJobLimit); isValid {
			requests.Go(func() { l.submitPlan(ctx, l.developers[index%l.config.DeveloperCount], p) })
		}
	}
}

// SubmitFlood queues jobs of the highest cost for one developer, and then the fairness probe of another.
// No worker may be running. It returns a function that waits for the probe, or nil if a job was refused.
func (l *Load) SubmitFlood(ctx context.Context) (waitForProbe func()) {
	costly := l.smallest
	costly.cost = math.MaxInt32
	flood, isFloodValid := l.planCurrentJobs(costly, floodJobCount)
	probe, isProbeValid := l.planCurrentJobs(l.smallest, 1)
	if !isFloodValid || !isProbeValid || len(l.submitPlan(ctx, l.developers[0], flood)) < floodJobCount {
		return nil
	}
	probe.isFairnessProbe = true
	for _, submission := range l.submitPlan(ctx, l.prober, probe) {
		waitForProbe = func() { l.followJob(ctx, l.prober, submission, math.MaxInt64) }
	}
	return waitForProbe
}

// SubmitFaultyTargets returns when a job with each of faultyTargets has been admitted.
func (l *Load) SubmitFaultyTargets(ctx context.Context) error {
	for name := range faultyTargets {
		if _, err := l.admitFaultyJob(ctx, l.developers[0], name, l.smallest); err != nil {
			return err
		}
	}
	return nil
}

// StopFaultyJobs stops those jobs of SubmitFaultyTargets that have not ended.
func (l *Load) StopFaultyJobs(ctx context.Context) error {
	h, _ := l.GetHistory()
	for _, submission := range h.Submissions {
		if submission.HasFaultyTarget && submission.JobID != "" {
			if _, err := l.operator.Stop(ctx, api.JobSelection{JobIDs: []string{submission.JobID}}, "the run has ended"); err != nil {
				return err
			}
		}
	}
	return nil
}

// RevokeDeveloper lets a new developer run a job and revokes the credential. The developer then submits
// once more, and goes on reading from every coordinator until Close. It needs Config.Authority.
func (l *Load) RevokeDeveloper(ctx context.Context) error {
	d, err := l.createDeveloper(fmt.Sprintf("revoked-%d", l.serial.Add(1)))
	if err != nil {
		return err
	}
	l.runJob(ctx, d, l.smallest)
	revocation := history.Revocation{Interval: history.Interval{Start: time.Now()}, Developer: d.name}
	if err := l.operator.RevokeCredentials(ctx, api.RevokeRequest{Keys: []string{api.GetNameKey(d.name)}}); err != nil {
		return err
	}
	revocation.End = time.Now()
	l.Append(func(h *history.History) { h.Revocations = append(h.Revocations, revocation) })
	if p, isValid := l.planCurrentJobs(l.smallest, 1); isValid {
		l.submitPlan(ctx, d, p)
	}
	l.observers.Go(func() { l.observeCoordinators(d) })
	return ctx.Err()
}
