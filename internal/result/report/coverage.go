package report

import (
	"cmp"
	"encoding/json"
	"slices"
)

// CoverageKind is the stable name by which scripts select coverage entries.
type CoverageKind string

// The coverage kinds. A package may declare more.
const (
	// NoCheck means that the workload has no check, so the application layer was not evaluated.
	NoCheck CoverageKind = "no_check"
	// UnmarkedLabels lists in Items the labels that the check asked for and that some execution never marked.
	UnmarkedLabels CoverageKind = "unmarked_labels"
	// SearchLevel gives in Level the number of lost operations up to which the search past a budget is complete.
	SearchLevel CoverageKind = "search_level"
	// Executions gives in Count the number of schedules and placements that were recorded.
	Executions CoverageKind = "executions"
	// SecondCrashes describes the search for failures after a crash during or after recovery.
	SecondCrashes CoverageKind = "second_crashes"
	// SkippedScenarios lists in Items the restart scenarios that a finding has left without a verdict. Such a job is never accepted.
	SkippedScenarios CoverageKind = "skipped_scenarios"
	// HidingFindings lists in Items the findings past whose failure the check was not evaluated.
	HidingFindings CoverageKind = "hiding_findings"
	// CheckerFiles lists in Items, as NAME@HASH, the files other than installed software that a checker program has opened or looked up.
	CheckerFiles CoverageKind = "checker_files"
	// CheckerVariables lists in Items the names of the variables that submit has sent, or for a local job would send.
	CheckerVariables CoverageKind = "checker_variables"
	// DeclaredFiles lists in Items the flags, such as --checksummed, on which the verdict rests. Count is the states that have tested them.
	DeclaredFiles CoverageKind = "declared_files"
	// SuggestedDeclaration lists in Items such flags for the files that have kept a job from its verdict.
	SuggestedDeclaration CoverageKind = "suggested_declaration"
	// OtherBuild has in Items the hash of the build that recorded the trace, if that is not the job's target.
	OtherBuild CoverageKind = "other_build"
	// Suite describes the generated workloads that a job belongs to.
	Suite CoverageKind = "suite"
)

// CoverageEntry is one dimension that was bounded, sampled or assumed. Entries with equal Kind and Text
// merge into one. A report prints "Text: Count, Level, Items" without the values that are not set.
type CoverageEntry struct {
	Kind CoverageKind `json:"kind"`
	// Text is a short phrase that holds no value which differs between the units of a job.
	Text string `json:"text"`
	// Count merges to the sum.
	Count int64 `json:"count,omitempty"`
	// Level merges to the minimum of those that are not nil.
	Level *int `json:"level,omitempty"`
	// Items merges to the sorted union.
	Items []string `json:"items,omitempty"`
}

// Coverage is a list whose JSON form is [] when it is nil. In a merged summary it is sorted by Kind and Text.
type Coverage []CoverageEntry

// MarshalJSON implements json.Marshaler.
func (c Coverage) MarshalJSON() ([]byte, error) { return json.Marshal(replaceNil([]CoverageEntry(c))) }

// HasKind reports whether an entry has the given kind.
func (c Coverage) HasKind(kind CoverageKind) bool {
	return slices.ContainsFunc(c, func(entry CoverageEntry) bool { return entry.Kind == kind })
}

// ListItems returns the items of all entries with the given kind.
func (c Coverage) ListItems(kind CoverageKind) (items []string) {
	for _, entry := range c {
		if entry.Kind == kind {
			items = append(items, entry.Items...)
		}
	}
	return items
}

// AddCoverage merges entries into s.Coverage.
func (s *Summary) AddCoverage(entries ...CoverageEntry) {
	s.Coverage = mergeLists(s.Coverage, entries, compareCoverageKeys, cloneCoverageEntry, mergeCoverageEntries)
}

func compareCoverageKeys(a, b CoverageEntry) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Text, b.Text))
}

func cloneCoverageEntry(entry CoverageEntry) CoverageEntry {
	entry.Items = uniteStrings(entry.Items, nil)
	if entry.Level != nil {
		entry.Level = new(*entry.Level)
	}
	return entry
}

func mergeCoverageEntries(a, b CoverageEntry) CoverageEntry {
	a.Count, a.Items = a.Count+b.Count, uniteStrings(a.Items, b.Items)
	if a.Level == nil || b.Level != nil && *b.Level < *a.Level {
		a.Level = b.Level
	}
	return a
}
