package analysis

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// earlierTraceFormat marks a trace of version 1 on a model whose rules have changed since.
const earlierTraceFormat report.CoverageKind = "earlier_trace_format"

// workloadNames are the globals of a script that a recording reads: all that have a meaning, except check.
var workloadNames = []string{"ranks", "idle_seconds", "setup", "run", "restart"}

// SummarizeInputs returns the configuration of a job, and the coverage entries that follow from its trace alone.
// The first execution of a script must have its data.
func SummarizeInputs(recorded *trace.Trace, spec job.Spec) (summary report.Summary) {
	source := sourcetext.ParseWorkload(recorded.Workload).IncludeIndirectWrites()
	var checker []byte
	if recorded.HasCheckerProgram() {
		checker = recorded.Checker
	}
	if recorded.System.ProgramPath != "" {
		files := recorded.Workload.Files
		checker = slices.Concat(checker, spec.Target[:], files[invocation.ArgumentsFile], files[invocation.LocalFilesFile], files[invocation.EnvironmentFile])
	}
	checkerHash, workload := hashCode(checker), []byte(source.FormatUndocumentedCode(workloadNames...))
	if !sourcetext.IsRecordingOfRun(recorded) {
		workload = append(workload, formatCalls(recorded)...)
	}
	configuration := report.Configuration{
		Engine:         spec.Options.Engine,
		Seed:           strconv.FormatUint(recorded.Workload.Seed, 10),
		ExecutionLimit: recorded.Workload.ExecutionLimit,
		Models:         map[string]string{},
		Contract:       spec.Options.Contract,
		CheckHash:      hashCode([]byte(source.FormatReachableCode("check", "restart") + checkerHash)),
		AssertionHash:  hashCode([]byte(source.FormatUndocumentedCode("check") + checkerHash)),
		WorkloadHash:   digest.HashBytes(workload).String(),
		IsScript:       sourcetext.IsRecordingOfRun(recorded),
	}
	if configuration.IsScript {
		unsynchronized := source.OmitSynchronization().IncludeIndirectWrites()
		configuration.UnsynchronizedHash = hashCode([]byte(unsynchronized.FormatUndocumentedCode(workloadNames...)))
		if recorded.Execution.Index == 0 {
			changes, syncCount := formatChanges(recorded)
			changes = append(changes, unsynchronized.FormatUndocumentedCode("restart")...)
			configuration.ChangesHash, configuration.SyncCount = hashCode(changes), syncCount
		}
	}
	if recorded.Target != "" {
		configuration.RankCount = len(recorded.Processes) - len(recorded.Servers)
	}
	configuration.AssertionSources = source.ListAssertionSources("check")
	if source.FormatReachableCode("restart") != "" {
		configuration.RestartAssertionHash = hashCode([]byte(source.OmitFileChanges().IncludeIndirectWrites().FormatUndocumentedCode("ranks", "restart")))
	}
	configuration.HasCheckerProgram = checkerHash != ""
	if spec.Target != (digest.Hash{}) {
		configuration.Target = spec.Target.String()
		summary.AddCoverage(finding.ListExecutionCoverage(recorded)...)
		if recorded.Target != configuration.Target {
			const text = "the target supplied only recovery and the oracle; the calls before the crash are those of the build"
			summary.AddCoverage(report.CoverageEntry{Kind: report.OtherBuild, Text: text, Items: []string{recorded.Target}})
		}
	} else {
		summary.AddCoverage(finding.ListScheduleCoverage(recorded.Execution)...)
	}
	summary.Merge(finding.DecodeContractSummary(recorded.Execution))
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

// ListMarkedLabels returns the label of each mark in recorded, including those of its setup.
func ListMarkedLabels(recorded *trace.Trace) (labels []string) {
	for index := range recorded.Calls {
		if call := &recorded.Calls[index]; call.Name == "mark" && call.Begin == trace.None {
			labels = append(labels, call.Path)
		}
	}
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op == trace.Mark {
			labels = append(labels, event.Name)
		}
	}
	return labels
}

// formatCalls returns the program's own calls and waits, process by process, so that their interleaving does not change it.
func formatCalls(recorded *trace.Trace) []byte {
	byProcess, senders, hasCalls := make([][]byte, len(recorded.Processes)), map[int32]int32{}, len(recorded.Calls) > 0
	for _, event := range recorded.Events {
		switch text := &byProcess[event.Process]; {
		case event.Op == trace.Send && (!hasCalls || int(event.Process) >= len(recorded.Servers)):
			senders[event.Message] = event.Process
		case event.Op == trace.Receive && (!hasCalls || int(event.Process) >= len(recorded.Servers) && !isInLibraryCall(recorded, event)):
			if sender, isOfProgram := senders[event.Message]; isOfProgram {
				*text = fmt.Appendln(*text, event.Op, sender)
			}
		case !hasCalls && (event.Op.IsDiskCall() || event.Op == trace.Mark):
			*text = fmt.Appendln(*text, event.Op, event.Path, event.NewPath, event.Name, event.Offset, len(event.Data))
		case event.Op == trace.CallBegin && recorded.Calls[event.Call].Parent == trace.None:
			call := &recorded.Calls[event.Call]
			*text = fmt.Appendln(*text, call.Name, call.Path, call.NewPath, call.Offset, len(call.Data))
		}
	}
	return slices.Concat(byProcess...)
}

// isInLibraryCall reports whether event belongs to a call that a library has made for the program.
func isInLibraryCall(recorded *trace.Trace, event trace.Event) bool {
	return event.Call != trace.None && recorded.Calls[event.Call].Parent != trace.None
}

// formatChanges returns the changes and marks of a script, rank by rank, and the number of its syncs and barriers.
func formatChanges(recorded *trace.Trace) (changes []byte, syncCount int) {
	byRank := map[int32][]byte{}
	for index := range recorded.Calls {
		switch call := &recorded.Calls[index]; {
		case call.Parent != trace.None, call.Name == "open", call.Name == "close", call.Name == "read":
		case call.Name == "fsync", call.Name == "fsync_dir", call.Name == "syncfs", call.Name == "barrier":
			syncCount++
		default:
			isInSetup := call.Begin == trace.None
			byRank[call.Rank] = fmt.Appendln(
				byRank[call.Rank], call.Rank, isInSetup, call.Name, call.Path, call.NewPath, call.Offset, digest.HashBytes(call.Data))
		}
	}
	for _, rank := range slices.Sorted(maps.Keys(byRank)) {
		changes = append(changes, byRank[rank]...)
	}
	return changes, syncCount
}
