package analysis

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// otherBuild has in Items the hash of the build that recorded the trace, if that is not the job's target.
const otherBuild report.CoverageKind = "other_build"

// earlierTraceFormat marks a trace of version 1 on a model whose rules have changed since.
const earlierTraceFormat report.CoverageKind = "earlier_trace_format"

// SummarizeInputs returns the configuration of a job, and the coverage entries that follow from its trace alone.
func SummarizeInputs(recorded *trace.Trace, spec job.Spec) (summary report.Summary) {
	source := script.ParseWorkload(recorded.Workload)
	configuration := report.Configuration{
		Engine:       spec.Options.Engine,
		Models:       map[string]string{},
		Contract:     spec.Options.Contract,
		CheckHash:    hashCode(append([]byte(source.FormatReachableCode("check", "restart")), recorded.Checker...)),
		WorkloadHash: hashCode([]byte(source.FormatReachableCode("ranks", "setup", "run"))),
	}
	if recorded.System.ProgramPath != "" {
		configuration.CheckHash = hashCode([]byte(configuration.CheckHash + spec.Target.String()))
	}
	if configuration.WorkloadHash == "" {
		configuration.WorkloadHash = digest.HashBytes(formatCalls(recorded)).String()
	}
	if spec.Target != (digest.Hash{}) {
		configuration.Target = spec.Target.String()
		summary.AddCoverage(finding.ListExecutionCoverage(recorded)...)
		if recorded.Target != configuration.Target {
			const text = "the target supplied only recovery and the oracle; the calls before the crash are those of the build"
			summary.AddCoverage(report.CoverageEntry{Kind: otherBuild, Text: text, Items: []string{recorded.Target}})
		}
	}
	for _, server := range recorded.Servers {
		configuration.Models[server.Name] = server.Model
		if recorded.IsVersion1 && persistence.ExposesStaleData(server.Model) {
			const text = "a trace of format version 1 omits the reuse of freed blocks; record or import it again"
			summary.AddCoverage(report.CoverageEntry{Kind: earlierTraceFormat, Text: text})
		}
		if configuration.SectorSize == 0 || server.SectorSize < configuration.SectorSize {
			configuration.SectorSize = server.SectorSize
		}
	}
	if summary.Configuration = configuration; configuration.CheckHash == "" {
		summary.AddCoverage(report.CoverageEntry{Kind: report.NoCheck, Text: "the workload has no check, so only the built-in contracts apply"})
	}
	return summary
}

// hashCode returns the hexadecimal hash of code, or "" if code is empty.
func hashCode(code []byte) string {
	if len(code) == 0 {
		return ""
	}
	return digest.HashBytes(code).String()
}

// formatCalls returns the program's own calls, process by process, so that the schedule does not change the result.
func formatCalls(recorded *trace.Trace) []byte {
	byProcess := make([][]byte, len(recorded.Processes))
	for _, event := range recorded.Events {
		if len(recorded.Calls) == 0 && event.Op.IsDiskCall() {
			byProcess[event.Process] = fmt.Appendln(byProcess[event.Process], event.Op, event.Offset)
		} else if event.Op == trace.CallBegin && recorded.Calls[event.Call].Parent == trace.None {
			call := &recorded.Calls[event.Call]
			byProcess[event.Process] = fmt.Appendln(byProcess[event.Process], call.Name, call.Offset)
		}
	}
	return slices.Concat(byProcess...)
}
