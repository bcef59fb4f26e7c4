package report

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lakemoor.example/crashcut/internal/base/digest"
)

// OtherBuild has in Items the hash of the build that recorded the trace, if that is not the job's target.
const OtherBuild CoverageKind = "other_build"

// applicationLayer is task.Application.
const applicationLayer = "application"

var lineNumber = regexp.MustCompile(`(\.go|\.star):\d+`)

// Acceptance is what an accepted risk must name for one finding of one job.
type Acceptance struct {
	ID string
	// IsBound means that different bugs can have the ID of the finding. ID then has the form FINDING_ID-CODE-DAMAGE, and either
	// hash shows that the bug is the same. A suite, whose workloads are constant, has only DAMAGE.
	IsBound bool
}

// GetAcceptance returns the Acceptance of found, which is one of s.Findings. Its damage is final once the job is complete.
func (s *Summary) GetAcceptance(found Finding) Acceptance {
	if found.Layer == applicationLayer && !found.IsAmbiguous {
		return Acceptance{ID: found.GetAcceptanceID()}
	}
	hashPart := func(description string) string {
		return digest.HashBytes([]byte(found.GetAcceptanceID() + description)).String()[:IDLength]
	}
	code, damage := s.describeCode(found), s.describeDamage(found)
	if c := s.Configuration; found.FileCallsHash != "" { // The counts and the witness of a traced program vary with its schedule.
		damage = fmt.Sprintln(found.FileCallsHash, listDigitlessPaths(found.Files), c.AssertionHash, c.Contract, c.Models, c.SectorSize)
	} else if !s.countsAllStates(found) {
		damage += code
	}
	if found.Workload != nil {
		return Acceptance{hashPart(damage), true}
	}
	return Acceptance{found.ID + "-" + hashPart(code) + "-" + hashPart(damage), true}
}

// ListPrintedFindings returns s.Findings with the AcceptanceID of each bound Acceptance.
func (s *Summary) ListPrintedFindings() Findings {
	findings := slices.Clone(s.Findings)
	for index, found := range s.Findings {
		if acceptance := s.GetAcceptance(found); acceptance.IsBound {
			findings[index].AcceptanceID = acceptance.ID
		}
	}
	return findings
}

// countsAllStates is false if other findings or limits cover the states of found, or if the coverage lists it. A finding of a
// restart counts only its witness.
func (s *Summary) countsAllStates(found Finding) bool {
	return !found.FailedStates.IsZero() && s.States.Unexplorable.IsZero() && (found.Crash == nil || found.Crash.Restart == nil) &&
		!slices.ContainsFunc(s.Coverage, func(entry CoverageEntry) bool { return slices.Contains(entry.Items, found.ID) })
}

func (s *Summary) describeCode(found Finding) string {
	c := s.Configuration
	description := fmt.Sprintln(c.WorkloadHash, c.AssertionHash, c.Contract, c.Models, c.SectorSize)
	description += strings.Join(s.Coverage.ListItems(CheckerFiles), "\n")
	if found.Layer != applicationLayer {
		description += fmt.Sprintln(c.Target, s.Coverage.ListItems(OtherBuild))
	}
	return description
}

func (s *Summary) describeDamage(found Finding) string {
	description := fmt.Sprintln(
		s.States.Total, s.States.Failed, found.FailedStates, found.Files, found.CrashedServers,
		lineNumber.ReplaceAllString(found.Message, ""), found.Expected, found.Recovered,
	)
	if found.Crash != nil {
		description += fmt.Sprintln(found.Crash.Cut, found.Crash.Lost)
	}
	return description
}

// listDigitlessPaths returns the distinct paths without their digits, which can be those of whichever rank a witness shows.
func listDigitlessPaths(paths []string) (patterns []string) {
	for _, path := range paths {
		patterns = append(patterns, strings.Join(strings.FieldsFunc(path, unicode.IsDigit), ""))
	}
	return uniteStrings(patterns, nil)
}

// IsNamedBy reports whether an entry with entryID accepts the finding.
func (a Acceptance) IsNamedBy(entryID string) bool {
	entry, own := strings.Split(entryID, "-"), strings.Split(a.ID, "-")
	return entryID == a.ID || len(entry) == 3 && len(own) == 3 && entry[0] == own[0] && (entry[1] == own[1] || entry[2] == own[2])
}

// SharesFinding reports whether a.ID has three parts, and entryID begins with the first.
func (a Acceptance) SharesFinding(entryID string) bool {
	findingID, _, _ := strings.Cut(entryID, "-")
	return strings.HasPrefix(a.ID, findingID+"-")
}
