package triage

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// classEngine searches all that the explicit engine does, and also second crashes and masked failures.
	classEngine = "classes"
	// checkDamage is the damage of a failure in check, as opposed to one in restart.
	checkDamage = "check failed"
)

// ExplainMissingEvidence returns why the absence of finding from current does not prove that it was fixed,
// or "" if it does. earlier is the result that had the finding.
func ExplainMissingEvidence(finding report.Finding, earlier report.Summary, current report.Report) string {
	if !HasAllFindings(current) {
		return "some states were not judged"
	}
	return cmp.Or(
		compareSettings(earlier.Configuration, current.Configuration),
		compareCode(finding, earlier.Configuration, current.Configuration),
		compareCoverage(earlier.Coverage, current.Coverage),
		findUnjudgedFile(finding.Files, earlier.Configuration, current.Configuration),
		findSuccessor(finding, earlier.Findings, current.Findings),
		explainHiding(finding, earlier, current.Summary),
	)
}

// compareSettings returns why the search of current is not known to be at least as strong as that of earlier, or "".
func compareSettings(earlier, current report.Configuration) string {
	switch {
	case earlier.WorkloadHash == "" || current.WorkloadHash == "":
		return "one report comes from a release that recorded no configuration"
	case earlier.Seed == "" || current.Seed == "":
		return "one report comes from a release that did not record --seed and --executions"
	case current.EngineVersion != "" && version.IsOlderEngine(current.EngineVersion):
		return "the target links an older engine"
	case !maps.Equal(earlier.Models, current.Models):
		return "the persistence model differs"
	case earlier.SectorSize != current.SectorSize:
		return "the sector size differs"
	case earlier.Contract != current.Contract:
		return "the contract differs"
	case earlier.Engine != current.Engine && current.Engine != classEngine:
		return "the engine differs"
	case !coversSchedules(current, earlier):
		return "--seed or --executions differs"
	case current.RankCount < earlier.RankCount:
		return "the workload has fewer ranks"
	case !reflect.DeepEqual(omitComparedFields(earlier), omitComparedFields(current)):
		return "the configuration differs"
	}
	return ""
}

// coversSchedules reports whether a job with configuration records all the executions that one with other does.
func coversSchedules(configuration, other report.Configuration) bool {
	limit, otherLimit := configuration.ExecutionLimit, other.ExecutionLimit
	return configuration.Seed == other.Seed && (limit == otherLimit || otherLimit == 1 || otherLimit > 0 && limit > otherLimit)
}

// omitComparedFields clears the fields that may differ under a rule of compareSettings or compareCode. All others must be equal.
func omitComparedFields(c report.Configuration) report.Configuration {
	c.Engine, c.EngineVersion, c.ExecutionLimit, c.AssertionSources = "", "", 0, nil
	c.RankCount, c.ChangedFiles, c.IsScript = 0, nil, false
	c.Target, c.WorkloadHash, c.CheckHash, c.AssertionHash, c.RestartAssertionHash, c.MarksHash = "", "", "", "", "", ""
	return c
}

// compareCode requires a change in the code at fault, and none in the code that has detected finding.
func compareCode(finding report.Finding, earlier, current report.Configuration) string {
	isSameTarget, isSameWorkload := earlier.Target == current.Target, earlier.WorkloadHash == current.WorkloadHash
	switch isLowerLayer := task.Layer(finding.Layer) != task.Application; {
	case isLowerLayer && isSameTarget:
		return "the target is the same build"
	case isLowerLayer && !isSameWorkload:
		return "the workload differs"
	case isLowerLayer:
		return ""
	case earlier.AssertionHash != "" && current.AssertionHash == "":
		return "the check was deleted"
	case earlier.AssertionHash != current.AssertionHash:
		return "the check differs"
	case earlier.RestartAssertionHash != "" && current.RestartAssertionHash == "":
		return "restart was deleted"
	case finding.Damage != checkDamage && earlier.RestartAssertionHash != current.RestartAssertionHash:
		return "restart, which has detected the failure, differs in more than its writes and syncs"
	case earlier.MarksHash != current.MarksHash:
		return "the marks that the checker receives differ"
	case isSameTarget && isSameWorkload:
		return "neither the workload nor the target has changed"
	}
	return ""
}

// explainWeakerSearch returns why earlier has not searched for finding, which current has found, or "".
func explainWeakerSearch(finding report.Finding, earlier, current report.Configuration) string {
	switch {
	case finding.Crash == nil:
		return ""
	case finding.Crash.Restart != nil && earlier.Engine != "" && earlier.Engine != classEngine:
		return "the engine of the earlier job does not search for it"
	case earlier.Seed != "" && earlier.Seed == current.Seed && finding.Crash.Execution > 0 && !coversSchedules(earlier, current):
		return "the earlier job had another --executions"
	}
	return ""
}

// traceLimitKinds are the coverage kinds with which "trace" describes the files and the missing waits that it cannot judge.
var traceLimitKinds = []report.CoverageKind{
	trace.ExcludedNames, "unverified_waits", "shared_memory_processes", "unprofiled_mpi_ranks", "untried_leading_ranks",
}

// compareCoverage detects a weaker trace, and a deleted mark, which disables the part of the check that asks for it.
func compareCoverage(earlier, current report.Coverage) string {
	for _, entry := range current {
		isCovering := func(other report.CoverageEntry) bool { return other.Text == entry.Text && other.Count >= entry.Count }
		if slices.Contains(traceLimitKinds, entry.Kind) && !slices.ContainsFunc(earlier, isCovering) {
			return entry.Text
		}
	}
	earlierFiles, currentFiles := earlier.ListItems(report.CheckerFiles), current.ListItems(report.CheckerFiles)
	for _, item := range slices.Concat(earlierFiles, currentFiles) {
		if !slices.Contains(earlierFiles, item) || !slices.Contains(currentFiles, item) {
			return "the checker has used the file " + item + " in only one of the two jobs"
		}
	}
	for _, label := range current.ListItems(report.UnmarkedLabels) {
		if !slices.Contains(earlier.ListItems(report.UnmarkedLabels), label) {
			return "the check asks for the unmarked label " + label
		}
	}
	return ""
}

// findUnjudgedFile detects a trace that lacks the changes to one of files, as after a narrower --server.
// A script may stop to leave a file, unless it has a new one, which may be that file under a name that the check ignores.
func findUnjudgedFile(files []string, earlier, current report.Configuration) string {
	isNew := func(pattern string) bool { return !slices.Contains(earlier.ChangedFiles, pattern) }
	if current.IsScript && !slices.ContainsFunc(current.ChangedFiles, isNew) {
		return ""
	}
	for _, file := range files {
		pattern := finding.GetPathPattern(file)
		if slices.Contains(earlier.ChangedFiles, pattern) && !slices.Contains(current.ChangedFiles, pattern) {
			return "the trace has no change of " + file
		}
	}
	return ""
}

// findSuccessor looks for a current finding that can hide finding, or be finding under another ID.
func findSuccessor(finding report.Finding, earlier, current report.Findings) string {
	layer := task.Layer(finding.Layer)
	for _, other := range current {
		isNew := !slices.ContainsFunc(earlier, func(known report.Finding) bool { return known.ID == other.ID })
		sharesFile := slices.ContainsFunc(other.Files, func(file string) bool { return slices.Contains(finding.Files, file) })
		isSimilar := layer != task.Application || sharesFile || sharesOrdering(finding, other, hasSameCalls)
		switch {
		case task.Layer(other.Layer).GetIndex() < layer.GetIndex():
			return "the finding " + other.ID + " of a lower layer can hide it"
		case isNew && isSimilar, sharesOrdering(finding, other, hasSameCallsAndPaths):
			return "it may now have the ID " + other.ID
		}
	}
	return ""
}

func sharesOrdering(a, b report.Finding, isEqual func(x, y report.Ordering) bool) bool {
	return slices.ContainsFunc(a.Orderings, func(x report.Ordering) bool {
		return slices.ContainsFunc(b.Orderings, func(y report.Ordering) bool { return isEqual(x, y) })
	})
}

func hasSameCalls(x, y report.Ordering) bool {
	return x.Kind == y.Kind && x.First.Call == y.First.Call && x.Second.Call == y.Second.Call
}

func hasSameCallsAndPaths(x, y report.Ordering) bool {
	return hasSameCalls(x, y) && x.First.Path == y.First.Path && x.Second.Path == y.Second.Path
}
