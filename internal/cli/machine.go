package cli

import (
	"errors"
	"fmt"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/local"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/report"
)

// machine connects a local.Machine to a reporter.
type machine struct{ *local.Machine }

// openMachine completes config with the sandbox that confinement selects.
func openMachine(config local.Config, confinement sandboxFlags) (_ *machine, err error) {
	if config.Sandbox, err = confinement.getLimits(); err != nil {
		return nil, err
	}
	opened, err := local.OpenMachine(config)
	if errors.Is(err, execution.ErrEnvironment) {
		return nil, wrapServiceError(err)
	}
	return &machine{opened}, err
}

func (m *machine) getOrigin(targetPath string) jobOrigin {
	return jobOrigin{
		blobs: m, replayFlags: formatOptionalFlag("target", targetPath),
		describeWitnessCommand: func(string) string {
			return "# repeat this command with --witness-directory " + render.DefaultWitnessDirectory + ", then:"
		},
		describeContinueCommand: func(string) string {
			return fmt.Sprintf("# repeat this command with a higher --run-budget, such as %d; on a cluster: crashcut continue JOB",
				defaultBudgetFactor*explore.DefaultRunBudget)
		},
	}
}

func (m *machine) exploreSources(output *reporter, preparer input.Preparer, sources []input.Source, parallelism int) {
	m.ExploreSources(output.runContext, output, preparer, sources, parallelism)
}

// ObserveReport implements local.Observer.
func (r *reporter) ObserveReport(index int, spec job.Spec, jobReport report.Report) {
	r.observeJob(index, api.Job{Report: jobReport, Spec: spec})
}

// RejectSource implements local.Observer.
func (r *reporter) RejectSource(index int, source input.Source, err error) {
	if _, isSandboxError := errors.AsType[local.SandboxError](err); isSandboxError {
		err = wrapServiceError(err)
	} else if local.IsMemoryLimit(err) {
		err = withExitStatus(exitIncomplete, err)
	}
	r.rejectInput(index, source.Name, err)
}
