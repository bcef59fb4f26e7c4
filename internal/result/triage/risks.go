// Package triage relates findings to each other, to an earlier batch and to accepted risks.
package triage

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
)

// Risk is one line of a file of accepted risks: an ordering that is assumed until it expires.
type Risk struct {
	Rule string `json:"rule"`
	// Expiry is the last day of the acceptance, as YYYY-MM-DD in UTC.
	Expiry    string `json:"expiry"`
	Reason    string `json:"reason"`
	IsExpired bool   `json:"is_expired"`
	// findingID replaces Rule in a line of an earlier release, which accepts nothing.
	findingID string
}

func (r Risk) String() string { return r.Rule + r.findingID + " " + r.Expiry + " " + r.Reason }

// Risks is a file of accepted risks. Its zero value accepts nothing.
type Risks struct {
	entries []Risk
	// all has a rule per entry, and unexpired those that apply.
	all, unexpired assumption.Rules
}

// NewRisks returns the file with the given lines.
func NewRisks(entries ...Risk) Risks {
	var all, unexpired []string
	for _, risk := range entries {
		if all = append(all, risk.Rule); !risk.IsExpired {
			unexpired = append(unexpired, risk.Rule)
		}
	}
	return Risks{entries, assumption.NewRules(all...), assumption.NewRules(unexpired...)}
}

// AcceptsFinding reports whether no crash has finding under the rules that have not expired.
func (r Risks) AcceptsFinding(finding report.Finding) bool {
	return len(r.entries) > 0 && r.unexpired.ImpliesAll(finding.Assumptions)
}

// MatchFinding returns the entries that state a part of the assumptions of finding, and the assumptions that the file
// lacks. It omits expired entries if others accept the finding.
func (r Risks) MatchFinding(finding report.Finding) (matched []Risk, missing []string) {
	if len(r.entries) == 0 {
		return nil, nil
	}
	isAccepted := r.AcceptsFinding(finding)
	for _, text := range finding.Assumptions {
		indexes, isImplied := r.all.MatchText(text)
		if !isImplied {
			missing = append(missing, text)
		}
		for _, index := range indexes {
			if risk := r.entries[index]; !slices.Contains(matched, risk) && (!isAccepted || !risk.IsExpired) {
				matched = append(matched, risk)
			}
		}
	}
	return matched, assumption.OmitImplied(missing)
}

// ProposeRisks returns the entries that accept finding.
func ProposeRisks(finding report.Finding, expiry, reason string) (proposed []Risk, err error) {
	switch {
	case len(finding.Assumptions) == 0:
		return nil, errors.New("the finding comes from a release that derived no assumptions; run its job again")
	case slices.Contains(finding.Assumptions, assumption.None):
		return nil, fmt.Errorf("no ordering assumption was found that excludes the finding %s", finding.ID)
	}
	for _, text := range assumption.OmitImplied(finding.Assumptions) {
		proposed = append(proposed, Risk{Rule: text, Expiry: expiry, Reason: strings.Join(strings.Fields(reason), " ")})
	}
	return proposed, nil
}

// ListNotes returns the replacement of each entry that names a finding ID, and each entry that no finding uses.
func (r Risks) ListNotes(reports []report.Report) (notes []string) {
	isUsed := map[Risk]bool{}
	for _, jobReport := range reports {
		for _, finding := range jobReport.Findings {
			matched, _ := r.MatchFinding(finding)
			for _, risk := range r.entries {
				if risk.findingID != "" && report.IsSameSite(risk.findingID, finding.ID) {
					matched, notes = append(matched, risk), append(notes, describeReplacement(risk, finding))
				}
			}
			for _, risk := range matched {
				isUsed[risk] = true
			}
		}
	}
	hasFailed := slices.ContainsFunc(reports, r.HasUnacceptedFinding)
	for _, risk := range r.entries {
		switch {
		case !hasFailed || isUsed[risk]:
		case risk.findingID != "":
			notes = append(notes, describeFormerRisk(risk)+`; "crashcut accept WITNESS" prints the rule`)
		default:
			notes = append(notes, "the accepted risk '"+risk.Rule+"' matches no finding")
		}
	}
	slices.Sort(notes)
	return slices.Compact(notes)
}

func describeFormerRisk(risk Risk) string {
	return "the accepted risk " + risk.findingID + " is an ID, and accepts nothing"
}

func describeReplacement(risk Risk, finding report.Finding) string {
	proposed, err := ProposeRisks(finding, risk.Expiry, risk.Reason)
	if err != nil {
		return fmt.Sprintf("%s; %v", describeFormerRisk(risk), err)
	}
	lines := []string{fmt.Sprintf("%s; if it means %q, replace it with:", describeFormerRisk(risk), finding.Title)}
	for _, replacement := range proposed {
		lines = append(lines, replacement.String())
	}
	return strings.Join(lines, "\n")
}

var (
	findingIDPattern = regexp.MustCompile(`^(?i)[0-9a-f]{12}((-[0-9a-f]{12}){2})?\b`)
	lineEnding       = regexp.MustCompile(`\r\n?|\n`)
)

// ReadRisks reads lines of the form "RULE YYYY-MM-DD REASON". It skips blank lines and lines
// that start with #. Entries that end before the day of now are marked as expired.
func ReadRisks(path string, now time.Time) (Risks, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Risks{}, err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(data))
	if err != nil {
		return Risks{}, fmt.Errorf("%s: %w", path, err)
	}
	var entries []Risk
	for index, line := range lineEnding.Split(text, -1) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		risk, err := parseRisk(line, now)
		if err != nil {
			return Risks{}, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
		entries = append(entries, risk)
	}
	return NewRisks(entries...), nil
}

func parseRisk(line string, now time.Time) (Risk, error) {
	risk := Risk{findingID: strings.ToLower(findingIDPattern.FindString(line))}
	fields := strings.Fields(line[len(risk.findingID):])
	if risk.findingID == "" {
		rule, rest, err := assumption.ParsePrefix(line)
		if err != nil {
			return Risk{}, fmt.Errorf("invalid rule: %w", err)
		}
		risk.Rule, fields = rule.String(), strings.Fields(rest)
	}
	if len(fields) < 2 {
		return Risk{}, fmt.Errorf("%.80q is not of the form RULE YYYY-MM-DD REASON", line)
	}
	lastDay, err := time.Parse(time.DateOnly, fields[0])
	if err != nil {
		return Risk{}, fmt.Errorf("expiry %.80q is not a date of the form YYYY-MM-DD", fields[0])
	}
	risk.Expiry, risk.Reason, risk.IsExpired = fields[0], strings.Join(fields[1:], " "), !now.Before(lastDay.AddDate(0, 0, 1))
	return risk, nil
}
