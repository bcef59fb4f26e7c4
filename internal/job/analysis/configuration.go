package analysis

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/invocation"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
)

// earlierTraceFormat marks a trace of version 1 on a model whose rules have changed since.
const earlierTraceFormat report.CoverageKind = "earlier_trace_format"

// SummarizeInputs returns the configuration of a job, and the coverage entries that follow from its trace alone.
func SummarizeInputs(recorded *trace.Trace, spec job.Spec) (summary report.Summary) {
	source := script.ParseWorkload(recorded.Workload).IncludeIndirectWrites()
	var checker []byte
	if recorded.HasCheckerProgram() {
		checker = recorded.Checker
	}
	if recorded.System.ProgramPath != "" {
		files := recorded.Workload.Files
		checker = slices.Concat(checker, spec.Target[:], files[invocation.ArgumentsFile], files[invocation.LocalFilesFile], files[invocation.ProbeFile])
	}
	checkerHash, workload := hashCode(checker), []byte(source.FormatUndocumentedCode("ranks", "setup", "run", "restart"))
	if !script.IsRecordingOfRun(recorded) {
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
		IsScript:       script.IsRecordingOfRun(recorded),
	}
	if !configuration.IsScript || configuration.CheckHash != "" {
		configuration.ChangedFiles = finding.ListChangedPatterns(recorded)
	}
	if recorded.Target != "" {
		configuration.RankCount = len(recorded.Processes) - len(recorded.Servers)
	}
	configuration.AssertionSources = source.ListAssertionSources("check")
	if source.FormatReachableCode("restart") != "" {
		configuration.RestartAssertionHash = hashCode([]byte(source.OmitFileChanges().IncludeIndirectWrites().FormatUndocumentedCode("ranks", "restart")))
	}
	if checkerHash != "" {
		configuration.MarksHash = hashLabels(append(ListMarkedLabels(recorded), listAbbreviatedOutputs(recorded)...))
	}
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

// listAbbreviatedOutputs returns the printed text of each mark whose label has only a part of it.
func listAbbreviatedOutputs(recorded *trace.Trace) (outputs []string) {
	for index := range recorded.Events {
		if event := &recorded.Events[index]; event.Op == trace.Mark && !event.IsRankError() {
			if output := strings.TrimSpace(string(event.Data)); output != "" && output != strings.TrimSpace(event.Name) {
				outputs = append(outputs, output)
			}
		}
	}
	return outputs
}

// hashLabels ignores order and digits, because a traced program's labels are its output, which may have times. It modifies labels.
func hashLabels(labels []string) string {
	for index, label := range labels {
		labels[index] = removeDigits(label)
	}
	slices.Sort(labels)
	return hashCode(fmt.Appendf(nil, "%q", labels))
}

// formatCalls returns the program's own calls, process by process, each with the other processes of the program that it
// has waited for. The interleaving of the processes does not change the result. Each process numbers its paths by their first
// use, because temporary names differ between runs. Paths that differ only in digits have one finding ID, so their order is included.
func formatCalls(recorded *trace.Trace) []byte {
	byProcess, awaited := make([][]byte, len(recorded.Processes)), make([][]int32, len(recorded.Processes))
	senders, hasCalls := map[int32]int32{}, len(recorded.Calls) > 0
	pathNumbers := make([]map[string]int, len(recorded.Processes))
	siblingIndexes := indexNumberedSiblings(recorded)
	addCall := func(process int32, name any, filePath, newPath string, offset int64) {
		if pathNumbers[process] == nil {
			pathNumbers[process] = map[string]int{}
		}
		pathNumber := cmp.Or(pathNumbers[process][filePath], len(pathNumbers[process])+1)
		pathNumbers[process][filePath] = pathNumber
		var indexes []int
		for _, prefix := range slices.Concat(listPathPrefixes(filePath), listPathPrefixes(newPath)) {
			indexes = append(indexes, siblingIndexes[prefix])
		}
		slices.Sort(awaited[process])
		byProcess[process] = fmt.Appendln(byProcess[process], name, pathNumber, indexes, offset, slices.Compact(awaited[process]))
		awaited[process] = nil
	}
	for _, event := range recorded.Events {
		switch {
		case event.Op == trace.Send && (!hasCalls || int(event.Process) >= len(recorded.Servers)):
			senders[event.Message] = event.Process
		case event.Op == trace.Receive:
			if sender, isOfProgram := senders[event.Message]; isOfProgram {
				awaited[event.Process] = append(awaited[event.Process], sender)
			}
		case !hasCalls && (event.Op.IsDiskCall() || event.Op == trace.Mark):
			addCall(event.Process, event.Op, event.Path, event.NewPath, event.Offset)
		case event.Op == trace.CallBegin && recorded.Calls[event.Call].Parent == trace.None:
			call := &recorded.Calls[event.Call]
			addCall(event.Process, call.Name, call.Path, call.NewPath, call.Offset)
		}
	}
	return slices.Concat(byProcess...)
}

// listPathPrefixes returns filePath and its ancestors below the root.
func listPathPrefixes(filePath string) (prefixes []string) {
	for ; path.IsAbs(filePath) && filePath != "/"; filePath = path.Dir(filePath) {
		prefixes = append(prefixes, filePath)
	}
	return prefixes
}

// indexNumberedSiblings returns the position of each path that the program uses among the entries of its directory that differ from it only
// in digits. It omits the paths that the program has removed by its end, because the numbers of those may be random.
func indexNumberedSiblings(recorded *trace.Trace) map[string]int {
	isRemoved := map[string]bool{}
	addCall := func(name, filePath, newPath string) {
		for _, prefix := range slices.Concat(listPathPrefixes(filePath), listPathPrefixes(newPath)) {
			isRemoved[prefix] = isRemoved[prefix] && prefix != newPath && name != "create" && name != "mkdir"
		}
		if name == "unlink" || name == "rmdir" || name == "rename" {
			isRemoved[filePath] = true
		}
	}
	for _, event := range recorded.Events {
		if len(recorded.Calls) == 0 {
			addCall(event.Op.String(), event.Path, event.NewPath)
		} else if event.Op == trace.CallBegin && recorded.Calls[event.Call].Name != "mark" {
			addCall(recorded.Calls[event.Call].Name, recorded.Calls[event.Call].Path, recorded.Calls[event.Call].NewPath)
		}
	}
	indexes, siblingCounts := map[string]int{}, map[string]int{}
	compareNumerically := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	for _, filePath := range slices.SortedFunc(maps.Keys(isRemoved), compareNumerically) {
		if directory, name := path.Split(filePath); !isRemoved[filePath] {
			pattern := directory + removeDigits(name)
			indexes[filePath] = siblingCounts[pattern]
			siblingCounts[pattern]++
		}
	}
	return indexes
}

func removeDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}
