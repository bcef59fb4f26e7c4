package explore

import (
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// coverageSet holds distinct values in the order of their first addition.
type coverageSet struct {
	values  []task.Coverage
	isKnown map[task.Coverage]bool
}

func (s *coverageSet) addValue(value task.Coverage) {
	if s.isKnown == nil {
		s.isKnown = map[task.Coverage]bool{}
	}
	if !s.isKnown[value] {
		s.isKnown[value], s.values = true, append(s.values, value)
	}
}

func (x *explorer) AddCoverage(value task.Coverage) { x.coverage.addValue(value) }

// GetCoverage returns what the tasks have added for all images so far.
func (j *ImageJudge) GetCoverage() []task.Coverage { return j.explorer.coverage.values }

// ConvertCoverage returns the report entries for the distinct elements of values.
func ConvertCoverage(values []task.Coverage) (entries []report.CoverageEntry) {
	var distinct coverageSet
	for _, value := range values {
		distinct.addValue(value)
	}
	for _, value := range distinct.values {
		entry := report.CoverageEntry{Kind: report.CoverageKind(value.Kind), Text: value.Text, Count: value.Count}
		if value.Item != "" {
			entry.Items = []string{value.Item}
		}
		if value.HasLevel {
			entry.Level = &value.Level
		}
		entries = append(entries, entry)
	}
	return entries
}
