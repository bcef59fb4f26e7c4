package finding

import (
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/assumption"
	"lakemoor.example/crashcut/internal/result/report"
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
	// A witness has the damage of one rank and step, so a computed number stands for all.
	names := parseConstantNames(sourcetext.ParseWorkload(t.Workload).ListReachableStrings("run", "restart"))
	texts := slices.Clone(found.Assumptions)
	for _, file := range restartDamaged {
		pattern := strings.ReplaceAll(assumption.EscapeLiteral(names.getPattern(file)), assumption.EscapeLiteral("*"), assumption.AnyNumber)
		rule := assumption.Assumption{First: assumption.Operation{Call: "file", Path: pattern}, Relation: assumption.MayBeDamagedByRestart}
		texts = append(texts, rule.String())
	}
	return sortDistinct(texts)
}
