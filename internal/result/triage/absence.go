package triage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/recorder/faults"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// classEngine searches all that the explicit engine does, and also masked failures.
	classEngine = "classes"
	// checkDamage is the damage of a failure in check, as opposed to one in restart.
	checkDamage = "check failed"
)

// Absence is what follows from a job that lacks a finding of an earlier one.
type Absence struct {
	// Change is Fixed, Absent or Undetermined.
	Change Change
	// Reason lists the inputs that have changed, or says why the job may still have the finding. It is empty for Fixed.
	Reason string
	// HasSameCriteria is whether the check and the settings are unchanged.
	HasSameCriteria bool
}

// ExplainAbsence describes current, which lacks finding. earlier is the result that had it. Only a controlled experiment
// gives Fixed: the same workload on another build, or the same script with other syncs and barriers.
func ExplainAbsence(finding report.Finding, earlier report.Summary, current report.Report) Absence {
	if reason := explainPossiblePresence(finding, earlier, current); reason != "" {
		return Absence{Change: Undetermined, Reason: reason}
	}
	a, b := earlier.Configuration, current.Configuration
	if a.Seed == "" || b.Seed == "" {
		return Absence{Change: Absent, Reason: "one report comes from a release that did not record all inputs"}
	}
	criteria, isApplication := listChangedCriteria(finding, earlier, current.Summary), finding.Layer == string(task.Application)
	isOtherBuild, isOtherWorkload := a.Target != b.Target, a.WorkloadHash != b.WorkloadHash
	isOfFirstExecution := finding.Crash == nil || finding.Crash.Execution == 0 // ChangesHash describes no other.
	isOtherSynchronization := isOtherWorkload && (b.UnsynchronizedHash != "" && a.UnsynchronizedHash == b.UnsynchronizedHash ||
		isOfFirstExecution && b.ChangesHash != "" && a.ChangesHash == b.ChangesHash && b.SyncCount > a.SyncCount)
	// Nothing identifies a checker program's environment, or the code of a traced program.
	isControlled := !mayDependOnCheck(finding) || b.IsScript && !b.HasCheckerProgram
	if len(criteria) == 0 && isControlled && (isOtherBuild && !isOtherWorkload || isApplication && isOtherSynchronization) {
		return Absence{Change: Fixed, HasSameCriteria: true}
	}
	changes := append(listTrueKeys(map[string]bool{"build": isOtherBuild, "workload": isOtherWorkload}), criteria...)
	reason := "changed: " + cmp.Or(strings.Join(changes, ", "), "no recorded input")
	return Absence{Change: Absent, Reason: reason, HasSameCriteria: len(criteria) == 0}
}

// mayDependOnCheck also holds for the witness of a listed state, which has no layer.
func mayDependOnCheck(finding report.Finding) bool {
	return finding.Layer == "" || finding.Layer == string(task.Application)
}

func listTrueKeys(values map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return !values[key] })
}

// listChangedCriteria names the differences in the settings, and in the code that has detected finding.
func listChangedCriteria(finding report.Finding, earlier, current report.Summary) []string {
	a, b := earlier.Configuration, current.Configuration
	hasOtherEntries := func(kind report.CoverageKind) bool {
		return describeEntries(earlier.Coverage, kind) != describeEntries(current.Coverage, kind)
	}
	isChanged := map[string]bool{
		"persistence model": !maps.Equal(a.Models, b.Models),
		"--sector-size":     a.SectorSize != b.SectorSize,
		"--contract":        a.Contract != b.Contract,
		"--engine":          a.Engine != b.Engine && b.Engine != classEngine,
		"--seed":            a.Seed != b.Seed,
		"--executions":      !coversExecutions(b, a),
		"--faults":          finding.Fault != "" && !coversFaults(current.Coverage, earlier.Coverage),
		"--exclude":         hasOtherEntries(trace.ExcludedNames),
	}
	if mayDependOnCheck(finding) {
		isChanged["check"] = a.AssertionHash != b.AssertionHash
		isChanged["files of the checker"] = hasOtherEntries(report.CheckerFiles)
		isChanged["restart"] = a.RestartAssertionHash != b.RestartAssertionHash &&
			(finding.Damage != checkDamage || b.RestartAssertionHash == "")
		// A deleted mark disables the part of the check that asks for it.
		for _, label := range current.Coverage.ListItems(report.UnmarkedLabels) {
			isChanged["mark "+label] = !slices.Contains(earlier.Coverage.ListItems(report.UnmarkedLabels), label)
		}
	}
	return listTrueKeys(isChanged)
}

// coversFaults reports whether current has executions with each kind of fault that earlier has.
func coversFaults(current, earlier report.Coverage) bool {
	return !slices.ContainsFunc(earlier, func(entry report.CoverageEntry) bool {
		return entry.Kind == faults.Coverage && !slices.ContainsFunc(current, func(other report.CoverageEntry) bool { return other.Text == entry.Text })
	})
}

func describeEntries(coverage report.Coverage, kind report.CoverageKind) (description string) {
	for _, entry := range coverage {
		if entry.Kind == kind {
			description += fmt.Sprintln(entry.Text, entry.Items)
		}
	}
	return description
}

// coversExecutions reports whether the --executions of configuration permits all executions that the one of other does.
func coversExecutions(configuration, other report.Configuration) bool {
	limit, otherLimit := configuration.ExecutionLimit, other.ExecutionLimit
	return limit == otherLimit || otherLimit == 1 || otherLimit > 0 && limit > otherLimit
}

// explainWeakerSearch returns why earlier has not searched for finding, which current has found, or "".
func explainWeakerSearch(finding report.Finding, earlier, current report.Configuration) string {
	switch {
	case finding.Crash == nil:
		return ""
	case finding.Crash.Restart != nil && earlier.Engine != "" && earlier.Engine != classEngine:
		return "the engine of the earlier job does not search for it"
	case earlier.Seed != "" && earlier.Seed == current.Seed && finding.Crash.Execution > 0 && !coversExecutions(earlier, current):
		return "the earlier job had another --executions"
	}
	return ""
}

// explainPossiblePresence returns why current may have finding although it does not report it, or "".
func explainPossiblePresence(finding report.Finding, earlier report.Summary, current report.Report) string {
	if !HasAllFindings(current) {
		return "some states were not judged"
	}
	if bound := current.DescribeBound(); bound != "" && finding.Crash != nil && finding.Crash.Execution > 0 {
		return "it needs another schedule, and the job has covered only " + bound
	}
	layer := task.Layer(finding.Layer)
	for _, other := range current.Findings {
		isNew := !slices.ContainsFunc(earlier.Findings, func(known report.Finding) bool { return known.ID == other.ID })
		switch {
		case task.Layer(other.Layer).GetIndex() < layer.GetIndex():
			return "the finding " + other.ID + " of a lower layer can hide it"
		case isNew && layer != task.Application:
			return "it may now have the ID " + other.ID
		}
	}
	return explainHiding(finding, earlier, current.Summary)
}
