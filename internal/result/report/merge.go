package report

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"math/big"
	"slices"
	"strings"
)

// Merge adds other to s. It is commutative and associative, apart from the rounding of
// Statistics.CPUSeconds. The result shares no mutable memory with other, and a copy of s that was
// made before the call stays unchanged.
func (s *Summary) Merge(other Summary) {
	s.States = s.States.Add(other.States)
	s.Statistics = s.Statistics.Add(other.Statistics)
	s.Findings = mergeLists(s.Findings, other.Findings, compareFindingIDs, cloneFinding, mergeFindings)
	s.LatentFindings = mergeLatentFindings(s.LatentFindings, other.LatentFindings)
	s.addContributions(other.Contributions)
	s.Unexplorable = mergeLists(s.Unexplorable, other.Unexplorable, compareReasons,
		func(entry Unexplorable) Unexplorable { return entry },
		func(a, b Unexplorable) Unexplorable {
			a.States = a.States.Add(b.States)
			return a
		})
	s.DeferredError = cmp.Or(min(s.DeferredError, other.DeferredError), s.DeferredError, other.DeferredError)
	s.Recording = mergeRecordings(s.Recording, other.Recording)
	s.Artifacts = mergeMaps(s.Artifacts, other.Artifacts)
	s.Configuration = mergeConfigurations(s.Configuration, other.Configuration)
	s.AddCoverage(other.Coverage...)
}

// Add returns the sum of each count.
func (s States) Add(other States) States {
	return States{
		Total:        s.Total.Add(other.Total),
		Passed:       s.Passed.Add(other.Passed),
		Failed:       s.Failed.Add(other.Failed),
		Unexplorable: s.Unexplorable.Add(other.Unexplorable),
	}
}

// GetReportedCount returns the number of states that have been reported with any verdict.
func (s States) GetReportedCount() Count { return s.Passed.Add(s.Failed).Add(s.Unexplorable) }

// Validate returns an error unless every state has exactly one verdict, as in a complete job.
func (s States) Validate() error {
	if s.GetReportedCount().ToInt().Cmp(s.Total.ToInt()) != 0 {
		return errors.New("the passed, failed and unexplorable states of all units do not add up to the total")
	}
	return nil
}

// Add returns the sum of each measure.
func (s Statistics) Add(other Statistics) Statistics {
	s.ReplayCount += other.ReplayCount
	s.RunCount += other.RunCount
	s.FixTrialCount += other.FixTrialCount
	s.SubproblemCount += other.SubproblemCount
	s.SuiteWorkloadCount += other.SuiteWorkloadCount
	s.EvaluatedWorkloadCount += other.EvaluatedWorkloadCount
	s.UnitCount += other.UnitCount
	s.ReusedUnitCount += other.ReusedUnitCount
	s.CPUSeconds += other.CPUSeconds
	return s
}

// GetProgress returns the processed and the total number of states. For a suite, whose total of states is known only
// at its end, it counts workloads.
func (s *Summary) GetProgress() (processed, total Count) {
	if s.Statistics.SuiteWorkloadCount > 0 {
		return NewCount(big.NewInt(s.Statistics.EvaluatedWorkloadCount)), NewCount(big.NewInt(s.Statistics.SuiteWorkloadCount))
	}
	return s.States.GetReportedCount(), s.States.Total
}

// IsFinal reports whether a job with this status does no more work.
func (s Status) IsFinal() bool { return s != Queued && s != Running }

// GetLostCount returns the number of micro-operations that were executed but did not persist.
func (c *Crash) GetLostCount() int64 {
	var lostCount int64
	for _, lost := range c.Lost {
		lostCount += int64(lost.Count)
	}
	return lostCount
}

// mergeLists returns a sorted list in which the elements that compare as equal are combined.
// It does not modify its arguments.
func mergeLists[T any](current, added []T, compare func(a, b T) int, clone func(T) T, combine func(a, b T) T) []T {
	if len(added) == 0 {
		return current
	}
	all := append(make([]T, 0, len(current)+len(added)), current...)
	for _, element := range added {
		all = append(all, clone(element))
	}
	slices.SortFunc(all, compare)
	merged := all[:1]
	for _, element := range all[1:] {
		if last := &merged[len(merged)-1]; compare(*last, element) == 0 {
			*last = combine(*last, element)
		} else {
			merged = append(merged, element)
		}
	}
	return merged
}

func compareFindingIDs(a, b Finding) int { return strings.Compare(a.ID, b.ID) }

func compareReasons(a, b Unexplorable) int {
	return cmp.Or(strings.Compare(a.Reason, b.Reason), strings.Compare(a.Source, b.Source))
}

func cloneFinding(finding Finding) Finding {
	finding.Files, finding.Assumptions = uniteStrings(finding.Files, nil), uniteStrings(finding.Assumptions, nil)
	finding.CrashedServers = slices.Clone(finding.CrashedServers)
	finding.Orderings = slices.Clone(finding.Orderings)
	if finding.Crash != nil {
		crash := *finding.Crash
		crash.Cut, crash.Lost = slices.Clone(crash.Cut), slices.Clone(crash.Lost)
		finding.Crash = &crash
	}
	return finding
}

func mergeFindings(a, b Finding) Finding {
	best := a
	if compareDescriptions(b, a) < 0 {
		best = b
	}
	best.FailedStates = a.FailedStates.Add(b.FailedStates)
	best.Files, best.OtherIDs = uniteStrings(a.Files, b.Files), uniteStrings(a.OtherIDs, b.OtherIDs)
	best.Assumptions = uniteStrings(a.Assumptions, b.Assumptions)
	return best
}

// GetContribution returns the fields of f that add to the finding with the given ID, without a description.
func (f Finding) GetContribution(id string) Finding {
	return Finding{ID: id, FailedStates: f.FailedStates, Files: f.Files, Assumptions: f.Assumptions}
}

func uniteStrings(a, b []string) []string {
	files := slices.Concat(a, b)
	slices.Sort(files)
	return slices.Compact(files)
}

// compareDescriptions is a total order on all fields but FailedStates and Files. The simplest
// witness is the least, and a finding without a witness is greater than any that has one.
func compareDescriptions(a, b Finding) int {
	var order int
	switch {
	case a.Workload != nil && b.Workload != nil && *a.Workload != *b.Workload:
		order = cmp.Or(
			cmp.Compare(a.GetRestartCount(), b.GetRestartCount()),
			cmp.Compare(a.Workload.CallCount, b.Workload.CallCount),
			bytes.Compare(a.Workload.Trace[:], b.Workload.Trace[:]),
		)
	case a.Crash != nil && b.Crash != nil:
		order = cmp.Or(
			cmp.Compare(a.Crash.Execution, b.Crash.Execution),
			cmp.Compare(len(a.CrashedServers), len(b.CrashedServers)),
			cmp.Compare(a.Crash.GetLostCount(), b.Crash.GetLostCount()),
			slices.Compare(a.Crash.Cut, b.Crash.Cut),
		)
	case a.Crash != nil:
		order = -1
	case b.Crash != nil:
		order = 1
	}
	if order != 0 {
		return order
	}
	return bytes.Compare(encodeDescription(a), encodeDescription(b))
}

func encodeDescription(finding Finding) []byte {
	finding.FailedStates, finding.Files = Count{}, nil
	finding.OtherIDs, finding.Assumptions = nil, nil
	encoded, err := finding.MarshalJSON()
	if err != nil {
		panic(err) // A Finding holds only strings and integers.
	}
	return encoded
}

// mergeMaps keeps the least value for a key that both maps hold.
func mergeMaps(current, added map[string]string) map[string]string {
	if len(added) == 0 {
		return current
	}
	merged := maps.Clone(added)
	for key, value := range current {
		if other, exists := merged[key]; !exists || value < other {
			merged[key] = value
		}
	}
	return merged
}
