package finding

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// AddRestartDamage returns the assumptions of found, with one for each of restartDamaged. damaged are the files that fail
// the check in the witness's image, and restartDamaged those of them that the restart function has changed.
//
// The other assumptions name only the file that the check has read last. That one can be intact, and the check stops before later ones.
func AddRestartDamage(t *trace.Trace, found report.Finding, damaged, restartDamaged []string) []string {
	if len(restartDamaged) == 0 || found.Comparison == nil || len(found.Assumptions) == 0 || slices.Contains(found.Assumptions, assumption.None) {
		return found.Assumptions
	}
	readFiles := found.Comparison.ReadFiles
	isUnnamed := func(file string) bool {
		return !slices.Contains(readFiles, file) || GetPathPattern(file) != GetPathPattern(readFiles[0])
	}
	if !slices.ContainsFunc(damaged, isUnnamed) {
		return found.Assumptions
	}
	texts, getPattern := slices.Clone(found.Assumptions), NewRulePatternFunction(t)
	for _, file := range restartDamaged {
		texts = append(texts, formatFileRule(getPattern(file), assumption.MayBeDamagedByRestart))
	}
	return sortDistinct(texts)
}

// HasRestart reports whether the script of t has a restart function.
func HasRestart(t *trace.Trace) bool { return runsRestart(t, task.Application) }

// NewRulePatternFunction returns a function that converts a path of the restart of t to the pattern of a rule.
// A crash has the damage of one rank and step, so a computed number stands for all.
func NewRulePatternFunction(t *trace.Trace) func(filePath string) string {
	names := parseConstantNames(sourcetext.ParseWorkload(t.Workload).ListReachableStrings("run", "restart"))
	return func(filePath string) string {
		return strings.ReplaceAll(assumption.EscapeLiteral(names.getPattern(filePath)), assumption.EscapeLiteral("*"), assumption.AnyNumber)
	}
}

// FormatRestartChanges returns the assumptions for patterns, which match the paths that restart changes in the states
// of a finding. The empty pattern matches every path.
func FormatRestartChanges(patterns ...string) (texts []string) {
	for _, pattern := range patterns {
		texts = append(texts, formatFileRule(pattern, assumption.MayBeChangedByRestart))
	}
	return sortDistinct(texts)
}

func formatFileRule(pattern string, relation assumption.Relation) string {
	return assumption.Assumption{First: assumption.Operation{Call: "file", Path: pattern}, Relation: relation}.String()
}
