package report

import "slices"

// OlderEngine marks a stored job that was submitted before an upgrade, and ran after it. Such a job does not pass.
const OlderEngine CoverageKind = "older_engine"

// MergeFormerFindings adds each finding to the one that a release without cause IDs has stored for the same cause,
// in a job that spans an upgrade. A copy of s that was made before the call stays unchanged.
func (s *Summary) MergeFormerFindings() {
	isFormerID := map[string]bool{}
	for index := range s.Findings {
		if finding := &s.Findings[index]; finding.CauseID == "" {
			isFormerID[finding.ID] = true
		}
	}
	if len(isFormerID) == 0 {
		return
	}
	renamed := slices.Clone(s.Findings)
	for index, finding := range renamed {
		if isFormerID[finding.GetFormerID()] {
			renamed[index].ID = finding.GetFormerID()
		}
	}
	s.Findings = mergeLists(nil, renamed, compareFindingIDs, cloneFinding, mergeFindings)
}
