package analysis

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"path/filepath"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/report"
)

// faultKind records and evaluates a range of the faults of one workload.
const faultKind job.Kind[faultArguments] = "faults"

// suiteFaultsKind is the join of a suite's other units, each of which has an output unless it passes. A bug that needs no
// fault would otherwise be attributed to many.
const suiteFaultsKind job.Kind[suiteRange] = "suite-faults"

func startSuiteFaults(_ context.Context, spec job.Spec, unit job.Unit, _ job.Environment, _ suiteRange) (result job.Result, _ error) {
	if len(unit.Blobs) > 0 {
		const text = "omitted until the other workloads pass"
		result.Summary.AddCoverage(report.CoverageEntry{Kind: report.SkippedScenarios, Text: text, Items: []string{"faults"}})
		return result, nil
	}
	for _, part := range listSuiteRanges(suite.GetFaultSuite(spec.Options.Suite)) {
		result.Children = append(result.Children, faultArguments{Workloads: part}.newUnit())
	}
	return result, nil
}

const failedBaselineReason = "faults are searched only in a workload that passes without them"

type faultArguments struct {
	// Trace has the script and the servers. If it is zero, Workloads is a range of the suite's workloads with faults.
	Trace     digest.Hash
	Workloads suiteRange
	// Faults is zero in the first unit of a workload. A unit has children for the faults that it leaves.
	Faults suiteRange
}

func (a faultArguments) newUnit() job.Unit {
	if a.Trace.IsZero() {
		return faultKind.NewUnit(a)
	}
	return faultKind.NewUnit(a, a.Trace)
}

// listFaultKinds returns the faults that spec selects. A suite has all by default.
func listFaultKinds(spec job.Spec) ([]string, error) {
	if spec.Options.Suite != "" {
		return faults.ParseKinds(cmp.Or(spec.Options.Faults, faults.AllKinds))
	}
	return faults.ParseKinds(spec.Options.Faults)
}

// addFaultUnit starts the faults of a job that is no suite, in the last root unit, which has the given result.
func addFaultUnit(spec job.Spec, result *job.Result) {
	continuesRoot := func(unit job.Unit) bool {
		_, err := storedFaultKind.DecodeArguments(unit)
		return len(unit.Payload) == 0 || err == nil
	}
	if result.Error != "" || slices.ContainsFunc(result.Children, continuesRoot) {
		return
	}
	if kinds, _ := listFaultKinds(spec); len(kinds) == 0 {
		result.Summary.AddCoverage(report.CoverageEntry{Kind: faults.Coverage, Text: "no server, disk call or rank fails before the crash"})
		return
	} else if spec.Options.Suite != "" {
		return
	}
	if recorded := result.Summary.Recording; recorded != nil {
		spec.Trace = recorded.Trace
	}
	for _, child := range result.Children {
		if selection, err := selectionKind.DecodeArguments(child); err == nil {
			spec.Trace = selection.Trace
		}
	}
	result.Subtrees = append(result.Subtrees, job.Subtree{Children: []job.Unit{faultArguments{Trace: spec.Trace}.newUnit()}})
}

func executeFaultUnit(ctx context.Context, spec job.Spec, _ job.Unit, environment job.Environment, a faultArguments) (result job.Result, err error) {
	for _, whole := range []*suiteRange{&a.Workloads, &a.Faults} {
		if whole.End-whole.Start > whole.LeafLength {
			for _, *whole = range whole.splitRange() {
				result.Children = append(result.Children, a.newUnit())
			}
			return result, nil
		}
	}
	u := &suiteUnit{ctx: ctx, spec: spec, environment: environment}
	var screened protocol.FaultResult
	err = u.useTarget(func() (err error) {
		for index := a.Workloads.Start; err == nil && index < max(1, a.Workloads.End); index++ {
			screened, err = u.evaluateFaults(a, index)
		}
		return err
	})
	if screenedCount := screened.Start - a.Faults.Start; screenedCount > 0 { // A range of several workloads leaves none.
		for _, a.Faults = range (suiteRange{Start: screened.Start, End: screened.End, LeafLength: screenedCount}).splitRange() {
			result.Children = append(result.Children, a.newUnit())
		}
	}
	result.Summary = u.summary
	return convertDisagreement(result, err)
}

func (u *suiteUnit) evaluateFaults(a faultArguments, index int) (protocol.FaultResult, error) {
	workload, request, err := a.buildRequest(u.ctx, u.spec, u.environment, index)
	if err != nil {
		return protocol.FaultResult{}, err
	}
	request.OutputPath = filepath.Join(u.client.GetDirectory(), fmt.Sprint("fault", index))
	screened, err := u.client.ScreenFaults(request)
	return screened, u.addFaults(index, workload, screened, err)
}

// buildRequest returns the zero workload for a job that is no suite.
func (a faultArguments) buildRequest(
	ctx context.Context, spec job.Spec, environment job.Environment, index int,
) (workload suite.Workload, request protocol.FaultRequest, err error) {
	request.Contract, request.RunBudget, request.Start, request.End = spec.Options.Contract, spec.Options.RunBudget, a.Faults.Start, a.Faults.End
	if request.Kinds, err = listFaultKinds(spec); err != nil {
		return workload, request, err
	}
	if a.Trace.IsZero() {
		workload = suite.GetFaultSuite(spec.Options.Suite).GetWorkload(index)
		workload = workload.ReplaceModels(spec.Options.SuiteMetadataModel, spec.Options.SuiteStorageModel)
		workload.Script = strings.Replace(workload.Script, "\n", " --faults "+strings.Join(request.Kinds, ",")+"\n", 1)
		request.Workload, request.Servers, request.SampleSize = workload.GetSource(), workload.ListServers(), workload.FaultSampleSize
		request.IsInSuite = true
		return workload, request, nil
	}
	tracePath, err := environment.GetBlobPath(ctx, a.Trace)
	if err != nil {
		return workload, request, err
	}
	source, err := trace.ReadFileWithoutData(tracePath)
	if err == nil {
		request.Workload, request.Servers = source.Workload, source.Servers
	}
	return workload, request, err
}

// addFaults is addWorkload for the results of ScreenFaults.
func (u *suiteUnit) addFaults(index int, workload suite.Workload, screened protocol.FaultResult, err error) error {
	if screened.HasFailedBaseline && workload.Name == "" {
		u.addUnexplorable(failedBaselineReason, big.NewInt(1))
	}
	findings, err := u.addWorkload(index, workload, nil, screened.ScreenResult, err)
	for _, repeated := range screened.Repetitions {
		count := report.NewCount(repeated.StateCount)
		isRepeated := func(found report.Finding) bool { return found.ID == repeated.ID || found.ID == repeated.CauseID }
		switch known := slices.IndexFunc(findings, isRepeated); {
		case repeated.ID == "":
			u.summary.States = u.summary.States.Add(report.States{Total: count, Passed: count})
		case known >= 0:
			contribution := report.Finding{ID: findings[known].ID, FailedStates: count}
			u.summary.Merge(report.Summary{States: report.States{Total: count, Failed: count}, Findings: report.Findings{contribution}})
		case !count.IsZero():
			u.addUnexplorable(repeatedCauseReason, repeated.StateCount)
		}
	}
	return err
}
