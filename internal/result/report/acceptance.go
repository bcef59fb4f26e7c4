package report

import (
	"fmt"
	"regexp"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
)

// OtherBuild has in Items the hash of the build that recorded the trace, if that is not the job's target.
const OtherBuild CoverageKind = "other_build"

// applicationLayer is task.Application.
const applicationLayer = "application"

// acceptancePartLength is the number of digits in each of the three parts of a bound Acceptance.
const acceptancePartLength = IDLength / 3

var lineNumber = regexp.MustCompile(`(\.go|\.star):\d+`)

// Acceptance is what an accepted risk must name for one finding of one job.
type Acceptance struct {
	ID string
	// IsBound means that different bugs can have the ID of the finding. ID then consists of a prefix of that ID,
	// a hash of the job's code and a hash of the finding's damage. Either hash shows that the bug is the same.
	IsBound bool
}

// GetAcceptance returns the Acceptance of found, which is one of s.Findings. Its damage is final once the job is complete.
func (s *Summary) GetAcceptance(found Finding) Acceptance {
	if found.Layer == applicationLayer && !found.IsAmbiguous || len(found.ID) != IDLength {
		return Acceptance{ID: found.GetAcceptanceID()}
	}
	hashPart := func(description string) string {
		return digest.HashBytes([]byte(found.GetAcceptanceID() + description)).String()[:acceptancePartLength]
	}
	code, damage := s.describeCode(found), s.describeDamage(found)
	if !s.countsAllStates(found) {
		damage += code
	}
	return Acceptance{found.ID[:acceptancePartLength] + hashPart(code) + hashPart(damage), true}
}

// countsAllStates is false if other findings or limits cover the states of found, or if the coverage lists it. A finding of a
// restart counts only its witness.
func (s *Summary) countsAllStates(found Finding) bool {
	return !found.FailedStates.IsZero() && s.States.Unexplorable.IsZero() && (found.Crash == nil || found.Crash.Restart == nil) &&
		!slices.ContainsFunc(s.Coverage, func(entry CoverageEntry) bool { return slices.Contains(entry.Items, found.ID) })
}

func (s *Summary) describeCode(found Finding) string {
	c := s.Configuration
	description := fmt.Sprintln(c.WorkloadHash, c.CheckHash, c.Contract, c.Models, c.SectorSize)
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

// IsNamedBy reports whether an entry with entryID accepts the finding.
func (a Acceptance) IsNamedBy(entryID string) bool {
	const damageStart = 2 * acceptancePartLength
	return entryID == a.ID ||
		a.SharesFinding(entryID) && (entryID[:damageStart] == a.ID[:damageStart] || entryID[damageStart:] == a.ID[damageStart:])
}

// SharesFinding reports whether a is bound, and entryID names a finding with the same ID, whatever its code and damage.
func (a Acceptance) SharesFinding(entryID string) bool {
	return a.IsBound && len(entryID) == IDLength && entryID[:acceptancePartLength] == a.ID[:acceptancePartLength]
}
