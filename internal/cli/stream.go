package cli

import (
	"context"
	"io"
	"os"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// canStream reports whether each job can be printed as soon as it is final. The text by cause, the comparison with a baseline,
// and the witness file names of jobs with equal names, depend on the whole batch.
func (r *reporter) canStream() bool {
	names := map[string]bool{}
	for _, current := range r.getJobs() {
		if names[current.Report.Name] {
			return false
		} else if current.Report.Name != "" {
			names[current.Report.Name] = true
		}
	}
	return r.isSubmission && (r.flags.isJSON || r.flags.hasDetails) && r.baseline == nil && len(names) > 1
}

// streamReports prints the final jobs that it has not printed. JSON lines keep the order of the inputs, by which
// programs match them. Its calls must not overlap with each other or with observeJob.
func (r *reporter) streamReports(ctx context.Context, origin jobOrigin) {
	for index := range r.jobs {
		switch jobReport := &r.jobs[index].Report; {
		case jobReport.Status == "" || r.printedJobIDs[jobReport.JobID]:
		case jobReport.Status.IsFinal() && jobReport.JobID != "":
			r.streamReport(ctx, origin, r.jobs[index])
		case r.flags.isJSON:
			return
		}
	}
}

// streamReport prints a final job after it has written its witnesses.
func (r *reporter) streamReport(ctx context.Context, origin jobOrigin, current api.Job) {
	if r.flags.witnessDirectory != "" {
		r.writeWitnesses(ctx, origin.blobs, []api.Job{current})
	}
	var output io.Writer = r // It keeps the progress bar intact.
	if !render.IsTerminal(r.stdout) || !render.IsTerminal(r.stderr) {
		output = r.stdout
	}
	batch := r.newBatch(origin)
	if batch.Reports = []report.Report{current.Report}; r.flags.isJSON {
		r.addErrors(writeJSON(output, batch))
	} else {
		r.addErrors(render.WriteJobText(output, batch, current.Report, r.hasColor()))
	}
	r.printedJobIDs[current.Report.JobID] = true
}

// newBatch returns a batch without reports.
func (r *reporter) newBatch(origin jobOrigin) render.Batch {
	getReplayCommand := func(jobReport report.Report, finding report.Finding) string {
		return r.formatReplayCommand(origin, jobReport, finding)
	}
	return render.Batch{
		Gate: r.flags.gate, HasDetails: r.flags.hasDetails, Baseline: r.baseline, BaselineName: r.baselineName,
		Risks: r.risks, PrintedJobIDs: r.printedJobIDs,
		GetReplayCommand: getReplayCommand, GetContinueCommand: origin.describeContinueCommand,
	}
}

func (r *reporter) hasColor() bool { return render.IsTerminal(r.stdout) && os.Getenv("NO_COLOR") == "" }
