package triage

import (
	"cmp"
	"maps"
	"slices"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// ExplainMissingEvidence returns why the absence of finding from current does not prove that it was fixed,
// or "" if it does. earlier is the result that had the finding.
func ExplainMissingEvidence(finding report.Finding, earlier report.Summary, current report.Report) string {
	if !HasAllFindings(current) {
		return "some states were not judged"
	}
	return cmp.Or(
		compareConfigurations(task.Layer(finding.Layer), earlier.Configuration, current.Configuration),
		compareCoverage(earlier.Coverage, current.Coverage),
		findSuccessor(finding, earlier.Findings, current.Findings),
		explainHiding(finding, current.Summary),
	)
}

func compareConfigurations(layer task.Layer, earlier, current report.Configuration) string {
	switch isSameWorkload := earlier.WorkloadHash == current.WorkloadHash; {
	case earlier.WorkloadHash == "" || current.WorkloadHash == "":
		return "one report comes from a release that recorded no configuration"
	case !maps.Equal(earlier.Models, current.Models):
		return "the persistence model differs"
	case earlier.SectorSize != current.SectorSize:
		return "the sector size differs"
	case earlier.Contract != current.Contract:
		return "the contract differs"
	case layer == task.Application && earlier.CheckHash != "" && current.CheckHash == "":
		return "the check was deleted"
	case layer == task.Application && earlier.CheckHash != current.CheckHash:
		return "the check differs"
	case layer != task.Application && earlier.Target == current.Target:
		return "the target is the same build"
	case layer != task.Application && !isSameWorkload:
		return "the workload differs"
	case earlier.Target == current.Target && isSameWorkload:
		return "neither the workload nor the target has changed"
	}
	return ""
}

// compareCoverage detects a deleted mark, which disables the part of the check that asks for it.
func compareCoverage(earlier, current report.Coverage) string {
	for _, label := range current.ListItems(report.UnmarkedLabels) {
		if !slices.Contains(earlier.ListItems(report.UnmarkedLabels), label) {
			return "the check asks for the unmarked label " + label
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
