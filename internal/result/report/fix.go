package report

import "cmp"

// Advice says what removes a finding.
type Advice struct {
	// Fix is the change, in words.
	Fix string `json:"fix"`
	// IsFixVerified is whether the workload was evaluated again with Fix applied, and the finding was gone with no new one.
	IsFixVerified bool `json:"is_fix_verified"`
	// IsFixPending is whether the job has yet to test a fix. It is false in a complete job.
	IsFixPending bool `json:"is_fix_pending,omitempty"`
	// FixEdits apply Fix to the workload's script. They are sorted by position, and immutable.
	FixEdits []SourceEdit `json:"fix_edits,omitempty"`
}

// SourceEdit inserts Text before the character at Line and Column of File. Both count from 1, and refer to the unedited file.
type SourceEdit struct {
	File   string `json:"file"`
	Line   int    `json:"line"`
	Column int    `json:"column"`
	Text   string `json:"text"`
}

// ComparePositions orders edits by file, line and column.
func (e SourceEdit) ComparePositions(other SourceEdit) int {
	return cmp.Or(cmp.Compare(e.File, other.File), cmp.Compare(e.Line, other.Line), cmp.Compare(e.Column, other.Column))
}

// ReplaceAdvice sets the advice of each finding whose ID is a key of advice. A copy of s that was made before stays unchanged.
func (s *Summary) ReplaceAdvice(advice map[string]Advice) {
	if len(advice) == 0 {
		return
	}
	s.Findings = append(Findings(nil), s.Findings...)
	for index, finding := range s.Findings {
		if replacement, exists := advice[finding.ID]; exists {
			s.Findings[index].Advice = replacement
		}
	}
}
