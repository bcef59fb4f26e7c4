package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/internal/result/web"
	"lakemoor.example/crashcut/internal/result/witness"
)

// witnessParallelism is the number of jobs whose witnesses are written at once.
const witnessParallelism = 8

var verdictStatuses = map[report.Verdict]exitStatus{
	report.VerdictPassed: exitPassed, report.VerdictBounded: exitPassed, report.VerdictAccepted: exitPassed,
	report.VerdictFailed: exitFailed, report.VerdictUnknown: exitIncomplete, report.VerdictError: exitError,
}

// jobOrigin is what differs between the reports of local and of remote jobs.
type jobOrigin struct {
	blobs web.Blobs
	// replayFlags tell replay where the build is.
	replayFlags []string
	// describeWitnessCommand says how to get the witnesses of a job without --witness-directory.
	describeWitnessCommand func(jobID string) string
	// describeContinueCommand says how to raise the run budget of a job.
	describeContinueCommand func(jobID string) string
}

// formatOptionalFlag returns the arguments that set a flag, or none if value is empty.
func formatOptionalFlag(name, value string) []string {
	if value == "" {
		return nil
	}
	return []string{"--" + name, value}
}

// writeReports writes all outputs, and returns the result of the command.
func (r *reporter) writeReports(ctx context.Context, origin jobOrigin) error {
	r.endRun()
	jobs := slices.DeleteFunc(r.getJobs(), func(current api.Job) bool { return current.Report.Status == "" })
	batch := r.newBatch(origin)
	for _, current := range jobs {
		batch.Reports = append(batch.Reports, current.Report)
	}
	if batch.Causes = triage.GroupCauses(batch.Reports); r.baseline != nil {
		batch.Causes = triage.CompareBatches(r.baseline, batch.Reports)
	}
	for _, jobReport := range batch.Reports {
		r.status = combineStatuses(r.status, verdictStatuses[batch.GetGateVerdict(jobReport)])
	}
	gaps := batch.ListGateGaps()
	for _, gap := range gaps {
		r.addErrors(withExitStatus(exitIncomplete, fmt.Errorf("--fail-on %s: %s: %s", render.FailOnNew, gap.Name, gap.Error)))
	}
	for _, note := range r.risks.ListNotes(batch.Reports) {
		fmt.Fprintln(r, "crashcut: note:", terminal.EscapeLines(note))
	}
	if r.flags.witnessDirectory != "" {
		r.assignWitnessNames(jobs)
		r.writeWitnesses(ctx, origin.blobs, jobs)
	}
	if r.flags.isJSON {
		r.addErrors(writeJSON(r.stdout, batch))
	}
	// JSON has one line per job. The other outputs have totals, which count every input.
	slices.SortFunc(r.rejectedInputs, func(a, b api.Job) int { return cmp.Compare(a.Report.Error, b.Report.Error) })
	for _, rejected := range r.rejectedInputs {
		jobs, batch.Reports = append(jobs, rejected), append(batch.Reports, rejected.Report)
	}
	if !r.flags.isJSON && len(jobs) > len(r.rejectedInputs) {
		r.addErrors(render.WriteText(r.stdout, batch, r.hasColor()))
	}
	junitBatch := batch
	junitBatch.Reports = slices.Concat(batch.Reports, gaps)
	r.writeFile(r.flags.junitPath, func(output io.Writer) error { return render.WriteJUnit(output, junitBatch) })
	r.writeFile(r.flags.htmlPath, func(output io.Writer) error { return web.WriteFile(ctx, output, r.title, batch, jobs, origin.blobs) })
	return withExitStatus(r.status, nil)
}

func createOutputDirectories(flags reportFlags) error {
	for _, directory := range []string{flags.witnessDirectory, filepath.Dir(flags.junitPath), filepath.Dir(flags.htmlPath)} {
		if err := os.MkdirAll(filepath.Clean(directory), 0o755); err != nil {
			return err
		}
	}
	return nil
}

// invalidateJUnitFile replaces the results of an earlier command in the file at path with an error, which remains if this
// command ends without its reports. writeReports reports a file that cannot be written.
func invalidateJUnitFile(path string) {
	if info, err := os.Stat(path); err != nil || isAppendedTo(path, info) || findStandardStream(info) != nil {
		return
	}
	unfinished := report.Report{Name: "crashcut", Status: report.Incomplete, Error: "the command has ended without its reports"}
	var content bytes.Buffer
	if render.WriteJUnit(&content, render.Batch{Reports: []report.Report{unfinished}}) == nil {
		_ = replaceOutputFile(path, content.Bytes())
	}
}

// writeFile does nothing if path is empty.
func (r *reporter) writeFile(path string, write func(io.Writer) error) {
	if path == "" {
		return
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		r.addErrors(fmt.Errorf("%s: %w", path, err))
		return
	}
	if err := replaceOutputFile(path, content.Bytes()); err != nil {
		r.addErrors(fmt.Errorf("%s: %w", path, err))
	}
}

// replaceOutputFile leaves the previous content of a regular file intact if it fails. It follows a symbolic link,
// keeps the file's permissions, and appends to a standard stream, a device or a pipe.
func replaceOutputFile(path string, content []byte) error {
	mode := os.FileMode(0o644)
	if info, err := os.Stat(path); err == nil {
		if stream := findStandardStream(info); stream != nil {
			_, err = stream.Write(content)
			return err
		}
		if mode = info.Mode(); isAppendedTo(path, info) {
			return appendToFile(path, content)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	return durable.ReplaceFile(path, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chmod(mode), file.Sync(), file.Close())
	})
}

// findStandardStream returns the standard output or error if that is the file of info, and otherwise nil.
func findStandardStream(info os.FileInfo) *os.File {
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); err == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

func isAppendedTo(path string, info os.FileInfo) bool {
	return !info.Mode().IsRegular() || slices.Contains([]string{"/dev", "/dev/fd", "/proc/self/fd"}, filepath.Dir(path))
}

func appendToFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// assignWitnessNames gives each witness file name to the first job that needs it.
func (r *reporter) assignWitnessNames(jobs []api.Job) {
	r.witnessOwners = map[string]string{}
	for _, current := range slices.Backward(jobs) {
		for _, finding := range current.Report.Findings {
			r.witnessOwners[witness.GetFileName(current.Report.Name, finding.ID)] = current.Report.JobID
		}
	}
}

// getWitnessPath adds the job's ID to a file name that belongs to another job of the same name.
func (r *reporter) getWitnessPath(jobReport report.Report, finding report.Finding) string {
	fileName := witness.GetFileName(jobReport.Name, finding.ID)
	if owner, isAssigned := r.witnessOwners[fileName]; isAssigned && owner != jobReport.JobID {
		fileName = witness.GetFileName(jobReport.Name+"."+jobReport.JobID, finding.ID)
	}
	return filepath.Join(cmp.Or(r.flags.witnessDirectory, render.DefaultWitnessDirectory), fileName)
}

func (r *reporter) formatReplayCommand(origin jobOrigin, jobReport report.Report, finding report.Finding) string {
	command := render.FormatReplayCommand(r.getWitnessPath(jobReport, finding), origin.replayFlags...)
	if r.flags.witnessDirectory == "" {
		return origin.describeWitnessCommand(jobReport.JobID) + "\n" + command
	}
	return command
}

func (r *reporter) writeWitnesses(ctx context.Context, blobs web.Blobs, jobs []api.Job) {
	var group errgroup.Group
	group.SetLimit(witnessParallelism)
	for _, current := range jobs {
		if len(current.Report.Findings) == 0 || r.printedJobIDs[current.Report.JobID] {
			continue
		}
		group.Go(func() error {
			for _, finding := range current.Report.Findings {
				if err := r.writeWitness(ctx, blobs, current, finding); err != nil {
					r.addErrors(fmt.Errorf("witnesses of %s: %w", current.Report.Name, err))
					break
				}
			}
			return nil
		})
	}
	_ = group.Wait() // The functions return nil.
}

// writeWitness also writes the script of a generated workload, beside the witness.
func (r *reporter) writeWitness(ctx context.Context, blobs web.Blobs, current api.Job, finding report.Finding) error {
	path, spec := r.getWitnessPath(current.Report, finding), current.Spec
	if finding.Workload != nil {
		spec.Trace, spec.Options.Suite = finding.Workload.Trace, ""
	}
	if finding.IsOfSuite() && finding.Fault != "" {
		spec.Options.Faults = cmp.Or(spec.Options.Faults, faults.AllKinds)
	}
	if finding.IsOfSuite() {
		scriptPath := strings.TrimSuffix(path, witness.Extension) + input.WorkloadExtension
		if err := replaceOutputFile(scriptPath, []byte(finding.Workload.Script)); err != nil {
			return err
		}
	}
	tracePath, err := blobs.GetBlobPath(ctx, spec.Trace)
	if err != nil {
		return err
	}
	return witness.WriteFile(path, witness.Witness{Name: current.Report.Name, Spec: spec, Finding: finding}, tracePath)
}

// jsonReport adds to a report what depends on the flags. States and findings stay as they are.
type jsonReport struct {
	report.Report
	// Changes maps finding IDs to their marks.
	Changes       map[string]triage.Change `json:"changes,omitempty"`
	AcceptedRisks []jsonRisk               `json:"accepted_risks,omitempty"`
}

type jsonRisk struct {
	FindingID string `json:"finding_id"`
	triage.Risk
	// UncheckedStates counts the states that have no verdict past the failure of the finding.
	UncheckedStates report.Count `json:"unchecked_states"`
}

func writeJSON(output io.Writer, batch render.Batch) error {
	encoder := json.NewEncoder(output)
	var failures error
	for _, jobReport := range batch.Reports {
		if batch.PrintedJobIDs[jobReport.JobID] {
			continue
		}
		line := jsonReport{Report: jobReport, Changes: map[string]triage.Change{}}
		line.Verdict = batch.Risks.GetVerdict(jobReport)
		for _, earlier := range batch.Baseline {
			for index := 0; earlier.Name == jobReport.Name && index < len(earlier.Findings); index++ {
				line.Changes[earlier.Findings[index].ID] = triage.Known // batch.Causes has the earlier findings with any other mark.
			}
		}
		for _, cause := range slices.Backward(batch.Causes) { // Jobs of equal name get the first of their marks, as in the gate.
			for _, id := range cause.ListFindingIDs(jobReport.Name) {
				if cause.Change != "" {
					line.Changes[id] = cause.Change
				}
			}
		}
		for _, finding := range jobReport.Findings {
			risks, _ := batch.Risks.MatchFinding(finding)
			for _, risk := range risks {
				line.AcceptedRisks = append(line.AcceptedRisks, jsonRisk{finding.ID, risk, finding.FailedStates})
			}
		}
		failures = errors.Join(failures, encoder.Encode(line))
	}
	return failures
}
