package report

import (
	"slices"
	"strings"
)

// ContractSummary is the part of a Summary that comes from the contract graphs of a script.
type ContractSummary struct {
	// LatentFindings is sorted by title.
	LatentFindings []LatentFinding `json:"latent_findings,omitempty"`
	// Contributions is sorted by ID, and has only those whose finding is not in the summary.
	Contributions []Contribution `json:"further_assumptions,omitempty"`
}

// Contribution is what the schedules and placements beyond the recorded executions add to a finding.
type Contribution struct {
	FindingID   string   `json:"finding_id"`
	Files       []string `json:"files,omitempty"`
	Assumptions []string `json:"assumptions"`
}

// addContributions moves each of added and s.Contributions to its finding, and keeps those that have none yet.
func (s *Summary) addContributions(added []Contribution) {
	merged := mergeLists(s.Contributions, added,
		func(a, b Contribution) int { return strings.Compare(a.FindingID, b.FindingID) },
		func(c Contribution) Contribution { return uniteContributions(c, c) }, uniteContributions)
	s.Contributions = nil
	for _, c := range merged {
		if index := slices.IndexFunc(s.Findings, func(found Finding) bool { return found.ID == c.FindingID }); index < 0 {
			s.Contributions = append(s.Contributions, c)
		} else {
			s.Findings = slices.Clone(s.Findings)
			found := &s.Findings[index]
			found.Files, found.Assumptions = uniteStrings(found.Files, c.Files), uniteStrings(found.Assumptions, c.Assumptions)
		}
	}
}

func uniteContributions(a, b Contribution) Contribution {
	return Contribution{a.FindingID, uniteStrings(a.Files, b.Files), uniteStrings(a.Assumptions, b.Assumptions)}
}
