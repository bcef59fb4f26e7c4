// Package triage relates findings to each other, to an earlier batch and to accepted risks.
package triage

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lakemoor.example/crashcut/internal/result/report"
)

// Risk is a finding that does not fail a run until it expires.
type Risk struct {
	FindingID string `json:"finding_id"`
	// Expiry is the last day of the acceptance, as YYYY-MM-DD in UTC.
	Expiry    string `json:"expiry"`
	Reason    string `json:"reason"`
	IsExpired bool   `json:"is_expired"`
}

// Risks maps finding IDs to their entries in a file of accepted risks. A nil map accepts nothing.
type Risks map[string]Risk

// IsAccepted reports whether the finding has an entry that has not expired.
func (r Risks) IsAccepted(findingID string) bool {
	risk, exists := r[findingID]
	return exists && !risk.IsExpired
}

// FindRisk returns the entry that names acceptance, preferably one that has not expired.
func (r Risks) FindRisk(acceptance report.Acceptance) (found Risk, exists bool) {
	for id, risk := range r {
		if acceptance.IsNamedBy(id) && (!exists || risk.Expiry+id > found.Expiry+found.FindingID) {
			found, exists = risk, true
		}
	}
	return found, exists
}

// AcceptsFinding reports whether a finding of jobReport has an entry that has not expired.
func (r Risks) AcceptsFinding(jobReport report.Report, finding report.Finding) bool {
	if len(r) == 0 {
		return false
	}
	risk, exists := r.FindRisk(jobReport.GetAcceptance(finding))
	return exists && !risk.IsExpired
}

// ListUnusedIDs returns the sorted IDs of the entries that match none of causes.
func (r Risks) ListUnusedIDs(causes []Cause) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(id string) bool {
		return slices.ContainsFunc(causes, func(cause Cause) bool {
			return cause.Change != Unverified && slices.ContainsFunc(cause.occurrences, func(o occurrence) bool {
				return o.acceptance.IsNamedBy(id) || cause.Change == Fixed && o.printedAcceptanceID == id
			})
		})
	})
}

// ListReplacements returns "OLD is now NEW (TITLE)" for each finding of reports that has an entry only under the ID of an
// earlier release, or under that of the same call with other consequences. Such an ID may be another bug's, so it accepts nothing.
func (r Risks) ListReplacements(reports []report.Report) (replacements []string) {
	for _, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			acceptance := jobReport.GetAcceptance(finding)
			for id := range r {
				isReplaced := id == finding.GetFormerID() || id == finding.Engine4ID || report.IsSameSite(id, finding.GetAcceptanceID())
				if isReplaced && r.IsAccepted(id) && !r.AcceptsFinding(jobReport, finding) {
					replacements = append(replacements, fmt.Sprintf("%s is now %s (%s)", id, acceptance.ID, finding.Title))
				}
			}
		}
	}
	slices.Sort(replacements)
	return slices.Compact(replacements)
}

var (
	findingIDPattern = regexp.MustCompile(`^[0-9a-f]{12}((-[0-9a-f]{12}){2})?$`)
	lineEnding       = regexp.MustCompile(`\r\n?|\n`)
)

// ReadRisks reads lines of the form "FINDING_ID YYYY-MM-DD REASON". It skips blank lines and lines
// that start with #. Entries that end before the day of now are marked as expired.
func ReadRisks(path string, now time.Time) (Risks, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	risks := Risks{}
	for index, line := range lineEnding.Split(text, -1) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		risk, err := parseRisk(fields, now)
		if _, exists := risks[risk.FindingID]; exists {
			err = fmt.Errorf("finding %s is listed twice", risk.FindingID)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		risks[risk.FindingID] = risk
	}
	return risks, nil
}

func parseRisk(fields []string, now time.Time) (Risk, error) {
	line := strings.Join(fields, " ")
	if len(fields) < 3 {
		return Risk{}, fmt.Errorf("%.80q is not of the form FINDING_ID YYYY-MM-DD REASON", line)
	}
	findingID := strings.ToLower(fields[0])
	if !findingIDPattern.MatchString(findingID) {
		return Risk{}, fmt.Errorf("finding ID %.80q is not 12 hexadecimal digits, or a whole Acceptance ID", fields[0])
	}
	lastDay, err := time.Parse(time.DateOnly, fields[1])
	if err != nil {
		return Risk{}, fmt.Errorf("expiry %.80q is not a date of the form YYYY-MM-DD", fields[1])
	}
	return Risk{findingID, fields[1], strings.Join(fields[2:], " "), !now.Before(lastDay.AddDate(0, 0, 1))}, nil
}
