package readset

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// sampledPathCount is the number of classes that the audit may choose from.
const sampledPathCount = 32

const (
	// BudgetReason is why the states outside all classes are unexplorable.
	BudgetReason = "the checker reads too much unsynced data to run on every combination"
	// refutationReason replaces it if all regions have been run.
	refutationReason = "the declaration is wrong: the checker passes some torn contents of the file, and fails others"
)

// GetClasses returns the result of a search. failingPairs are known to fail, besides the failing runs of s.
func (r *Runner) GetClasses(s *Search, table *guard.Table, failingPairs []persistence.Set) (result explore.Result) {
	s.indexRuns()
	classes := make([]guard.Guard, len(s.Runs))
	level, isComplete := s.findIncompleteLevel()
	var failed []guard.Guard
	for _, pair := range failingPairs {
		failed = append(failed, table.NewSingleton(pair))
	}
	isOmitted := s.omitWideFailures(isComplete)
	for index, run := range s.Runs {
		// Regions cover the other runs of a complete search. Only that has tested its declarations.
		if run.HasNoClass || isOmitted[index] ||
			isComplete && run.Request.Probe != nil && run.Damage == "" || !isComplete && len(run.Declarations) > 0 {
			classes[index] = guard.False
			continue
		}
		classes[index] = r.buildFormula(table, run.getClass())
		if run.Damage != "" && (!isComplete || run.Request.isRegion() || s.HasDeclarations()) {
			// The replay of a witness supplies the checker's message.
			failure := &task.Failure{Layer: task.Application, Damage: run.Damage, Message: run.Damage}
			result.Leaves = append(result.Leaves, explore.Leaf{Guard: classes[index], Failure: failure})
			failed = append(failed, classes[index])
		}
		if run.HasNoFiles { // A failure of the file system takes precedence over this limit.
			limit := &task.LimitError{Reason: "the recovered files could not be read", Source: "the target"}
			result.Leaves = append(result.Leaves, explore.Leaf{Guard: classes[index], Limit: limit})
		}
		if index%(len(s.Runs)/sampledPathCount+1) == 0 {
			result.SampledPaths = append(result.SampledPaths, classes[index])
		}
	}
	if isComplete {
		addDeclaredClasses(&result, s, table, classes, table.Or(failed...))
		return result
	}
	limit := &task.LimitError{Reason: BudgetReason, Source: fmt.Sprint("--run-budget ", s.getBudgets(r.spec).sample)}
	result.Leaves = append(result.Leaves, explore.Leaf{Guard: table.Or(classes...).Not(), Limit: limit})
	if s.HasDeclarations() {
		level = 0
	}
	result.Coverage = []task.Coverage{{Kind: string(report.SearchLevel), Level: level - 1, HasLevel: true, Text: "the checker has evaluated"}}
	return result
}

// addDeclaredClasses names the declarations on which classes rest. A class in which a pair has failed becomes unexplorable.
func addDeclaredClasses(result *explore.Result, s *Search, table *guard.Table, classes []guard.Guard, failed guard.Guard) {
	solver := table.NewSolver()
	var flags []string
	for index, run := range s.Runs {
		if len(run.Declarations) == 0 {
			continue
		}
		isRefuted := solver.Solve(table.And(failed, classes[index]), conditionStepBudget, nil) != guard.Unsatisfiable
		for _, declaration := range run.Declarations {
			if isRefuted {
				limit := &task.LimitError{Reason: refutationReason, Source: declaration.String()}
				result.Leaves = append(result.Leaves, explore.Leaf{Guard: classes[index], Limit: limit})
			} else if !slices.Contains(flags, declaration.String()) {
				flags = append(flags, declaration.String())
			}
		}
	}
	if len(flags) > 0 {
		const text = "torn contents of these files are assumed to have one verdict; states that have tested this"
		result.Coverage = []task.Coverage{{Kind: string(report.DeclaredFiles), Text: text, Count: int64(s.TestCount)}}
		for _, flag := range flags {
			result.Coverage = append(result.Coverage, task.Coverage{Kind: string(report.DeclaredFiles), Text: text, Item: flag})
		}
	}
}

// DescribeWidestRead returns entries with the read that has kept s from finishing, and the declaration that would cover it.
func (r *Runner) DescribeWidestRead(ctx context.Context, s *Search) (report.Coverage, error) {
	s.indexRuns()
	// The sizes of a file are a chain, so a class has one of them, but a region is split by all.
	listNodes := func(run Run) []persistence.Node {
		splits := slices.DeleteFunc(slices.Clone(run.Splits), func(node persistence.Node) bool { return !r.graph.IsPersist(node) })
		if len(splits) > len(run.In) && !run.HasNoClass {
			return splits
		}
		return run.In
	}
	if _, isComplete := s.findIncompleteLevel(); isComplete {
		return nil, nil
	}
	widest := slices.MaxFunc(s.Runs, func(a, b Run) int { return len(listNodes(a)) - len(listNodes(b)) })
	nodes := listNodes(widest)
	if len(nodes) == 0 {
		return nil, nil
	}
	pair, _, _ := r.buildPair(s, widest.Request) // A run with a class has a pair.
	result, err := r.getOutcome(ctx, pair)
	index := sort.Search(len(result.Accesses), func(index int) bool {
		return slices.Contains(r.source.FindDependencies(pair, result.Accesses[:index+1]).In, nodes[len(nodes)/2])
	})
	if err != nil || index == len(result.Accesses) {
		return nil, err
	}
	access := result.Accesses[index]
	read := access.Path
	if access.Kind == image.ContentAccess && access.Length < image.WholeLength {
		read = fmt.Sprintf("%d bytes at offset %d of %s", access.Length, access.Offset, access.Path)
	}
	coverage := report.Coverage{{Kind: "widest_read", Text: "a read by which the checker depends on much unsynced data", Items: []string{read}}}
	declared := r.findDeclaration(access.Path)
	if fileID := r.source.FindFile(pair, access.Path); fileID != 0 && (declared == nil || declared.Kind != Checksummed) && !s.hasFailure() {
		coverage = append(coverage, r.suggestDeclaration(fileID, access.Path, declared != nil))
	}
	return coverage, nil
}

// suggestDeclaration suggests AppendOnly for a file that grows past an earlier version, unless it isDeclared so, and otherwise Checksummed.
func (r *Runner) suggestDeclaration(fileID int32, imagePath string, isDeclared bool) report.CoverageEntry {
	declaration := Declaration{Checksummed, numbered.ReplaceNumbers(path.Base(imagePath), func(string) string { return "*" })}
	text := "if the checker treats all torn contents of a file alike, as by a checksum, declare that"
	versions := r.getDeclaredFile(fileKey{FileID: fileID, Kind: AppendOnly}).versions
	if !isDeclared && (len(versions) > 2 || len(versions) == 2 && versions[0].size > 0) {
		declaration.Kind = AppendOnly
		text = "if the checker ignores what follows the last complete append to a file, declare that"
	}
	return report.CoverageEntry{Kind: report.SuggestedDeclaration, Text: text, Items: []string{declaration.String()}}
}
