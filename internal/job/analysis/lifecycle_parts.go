package analysis

import (
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

const (
	// restartKind searches the protocol.LifecyclePart in its blob. Its argument is the path of indexes to that part.
	restartKind job.Kind[[]int] = "restart"
	// restartJoinKind adds their results to the suspendedExplanation in the blob that is its argument, and starts the tally.
	restartJoinKind job.Kind[digest.Hash] = "restart-join"
)

// suspendedExplanation is an audited explanation that waits for the parts of the life cycle.
type suspendedExplanation struct {
	Guards            guard.Exported
	Categories        []explain.Category
	Precount          tally.Precount
	ConfirmedFindings report.Findings
}

// restartOutput is the output of a unit of restartKind, lifecycleKind or confirmKind. Only the first has a Path.
type restartOutput struct {
	Path   []int
	Result protocol.LifecycleResult
	// PartFindings replaces Result.Findings in an output with a Path.
	PartFindings []encodedFinding
	// EncodedContext is a protocol.PartContext, whose formulas the join needs only after a limit or for the fallback.
	// It is the only field of an output that the first part passes on.
	EncodedContext    []byte
	ConfirmedFindings report.Findings
}

func (u *classUnit) decodeBlob(hash digest.Hash, decoded any) error {
	encoded, err := job.ReadBlob(u.ctx, u.environment, hash)
	if err == nil {
		err = codec.Unmarshal(encoded, decoded)
	}
	if err != nil {
		return fmt.Errorf("read the %T in blob %s: %w", decoded, hash, err)
	}
	return nil
}

// listRestartUnits returns a unit for each of u.lifecycleParts.
func (u *classUnit) listRestartUnits(parentPath []int) (units []job.Unit, err error) {
	for index, part := range u.lifecycleParts {
		context := part.Context
		part.Context = nil
		values := []any{part}
		if context != nil {
			values = append(values, restartOutput{EncodedContext: codec.MustMarshal(context)})
		}
		hashes := make([]digest.Hash, len(values))
		for position, value := range values {
			if hashes[position], err = u.encodeBlob(value); err != nil {
				return nil, err
			}
		}
		units = append(units, restartKind.NewUnit(append(slices.Clip(parentPath), index), hashes...))
	}
	return units, nil
}

// suspendExplanation returns the result that searches u.lifecycleParts. Only its join reports the findings that
// must be grouped with all others of the execution.
func (u *classUnit) suspendExplanation(explanation *explain.Explanation, precount tally.Precount) (job.Result, error) {
	hash, err := u.environment.PutBlob(u.ctx, codec.MustMarshal(suspendedExplanation{
		explanation.Guards, explanation.Categories, precount, u.summary.Findings,
	}))
	if u.summary.Findings = slices.DeleteFunc(u.summary.Findings, finding.HasScheduleDependentID); err != nil {
		return job.Result{}, err
	}
	children, err := u.listRestartUnits(nil)
	return job.Result{Children: children, Join: new(restartJoinKind.NewUnit(hash, hash))}, err
}

func (u *classUnit) executeRestart(path []int) (result job.Result, err error) {
	request := protocol.LifecycleRequest{RunBudget: u.spec.Options.RunBudget, MaySplit: true}
	if err := u.decodeBlob(u.blobs[0], &request.Part); err != nil {
		return result, err
	}
	searched, err := u.requestLifecycle(request)
	if err != nil {
		return result, err
	}
	result, err = u.storeLifecycleResult(path, searched)
	result.Outputs = append(result.Outputs, u.blobs[1:]...)
	return result, err
}

// storeLifecycleResult passes searched to the join, and starts u.lifecycleParts.
func (u *classUnit) storeLifecycleResult(path []int, searched protocol.LifecycleResult) (result job.Result, err error) {
	result.Children, err = u.listRestartUnits(path)
	if err != nil || len(searched.Findings)+len(searched.Damage)+len(searched.Limits)+len(searched.ClassLimits) == 0 && !searched.HasDependentRanks {
		return result, err
	}
	searched.Parts = nil
	output := restartOutput{Path: path, Result: searched}
	if len(path) > 0 {
		output.PartFindings, output.Result.Findings = encodeFindings(searched.Findings), nil
	}
	hash, err := u.encodeBlob(output)
	result.Outputs = []digest.Hash{hash}
	return result, err
}

func (u *classUnit) executeRestartJoin(suspendedHash digest.Hash) (job.Result, error) {
	var suspended suspendedExplanation
	var outputs []restartOutput
	for _, hash := range u.blobs {
		var decoded any = &suspended
		if hash != suspendedHash {
			outputs = append(outputs, restartOutput{})
			decoded = &outputs[len(outputs)-1]
		}
		if err := u.decodeBlob(hash, decoded); err != nil {
			return job.Result{}, err
		}
	}
	slices.SortFunc(outputs, func(a, b restartOutput) int { return slices.Compare(a.Path, b.Path) })
	u.summary.Findings = suspended.ConfirmedFindings
	explanation := explain.RestoreExplanation(guard.NewTable(u.graph), suspended.Guards, suspended.Categories)
	if err := u.addRestartOutputs(explanation, outputs); err != nil {
		return job.Result{}, err
	}
	if err := u.confirmFindings(explanation.Categories); err != nil {
		return job.Result{}, err
	}
	if len(u.lifecycleParts) > 0 {
		return u.suspendExplanation(explanation, suspended.Precount)
	}
	return u.countExplanation(explanation, suspended.Precount)
}

func (u *classUnit) addRestartOutputs(explanation *explain.Explanation, outputs []restartOutput) error {
	var encodedContext []byte
	var needsFallback, hasClassLimit bool
	var parts []protocol.LifecycleResult
	var partFindings []encodedFinding
	for _, output := range outputs {
		if output.EncodedContext != nil {
			encodedContext = output.EncodedContext
		}
		needsFallback, hasClassLimit = needsFallback || output.Result.HasDependentRanks, hasClassLimit || len(output.Result.ClassLimits) > 0
		if u.summary.Findings = append(u.summary.Findings, output.ConfirmedFindings...); len(output.Path) > 0 {
			// A blob that was stored before an upgrade may have its findings in Result.Findings.
			partFindings = append(append(partFindings, output.PartFindings...), encodeFindings(output.Result.Findings)...)
			output.Result.Findings = nil
			parts = append(parts, output.Result)
		} else if err := u.addLifecycleResult(explanation, output.Result); err != nil {
			return err
		}
	}
	var context protocol.PartContext
	if encodedContext != nil && (needsFallback || hasClassLimit) {
		if err := codec.Unmarshal(encodedContext, &context); err != nil {
			return fmt.Errorf("decode the context of the restart parts: %w", err)
		}
	}
	if needsFallback {
		return u.searchFallback(explanation, context.Fallback)
	}
	findings, err := decodeSmallestFindings(partFindings)
	if err != nil {
		return err
	}
	merged := protocol.LifecycleResult{Findings: findings}
	for _, part := range parts {
		merged.FinalIDs, merged.Damage = append(merged.FinalIDs, part.FinalIDs...), append(merged.Damage, part.Damage...)
		for _, limit := range part.ClassLimits {
			if limit.ClassIndex < 0 || limit.ClassIndex >= len(context.Classes.Roots) {
				return &protocol.TargetError{Message: fmt.Sprintf("the target returned a limit for the unknown class %d", limit.ClassIndex)}
			}
			if !slices.Contains(merged.ClassLimits, limit) {
				merged.ClassLimits, merged.Limits = append(merged.ClassLimits, limit), append(merged.Limits, limit.Limit)
				merged.LimitGuards.Roots = append(merged.LimitGuards.Roots, context.Classes.Roots[limit.ClassIndex])
			}
		}
		if err := u.addLifecycleResult(explanation, part); err != nil {
			return err
		}
	}
	for index, found := range merged.Findings {
		if slices.Contains(merged.FinalIDs, found.ID) {
			continue
		}
		if err := u.shrinkFirstCrash(explanation, &merged.Findings[index]); err != nil {
			return err
		}
	}
	merged.LimitGuards.Terms = context.Classes.Terms
	return u.addLifecycleResult(explanation, merged)
}

// searchFallback adds the result of the request that replaces the parts.
func (u *classUnit) searchFallback(explanation *explain.Explanation, request *protocol.LifecycleRequest) error {
	if request == nil {
		return &protocol.TargetError{Message: "the target reported dependent ranks in a search that has no fallback"}
	}
	result, err := u.requestLifecycle(*request)
	if err != nil {
		return err
	}
	return u.addLifecycleResult(explanation, result)
}

// shrinkFirstCrash replaces a part's finding of a second crash, unless explanation has it already, by one whose
// first crash needs fewer servers to lose power.
func (u *classUnit) shrinkFirstCrash(explanation *explain.Explanation, found *report.Finding) error {
	part := protocol.LifecyclePart{ClassIndexes: []int{0}, LayerLimit: task.LayerCount}
	for _, category := range explanation.Categories {
		if category.Finding != nil {
			part.KnownIDs = append(part.KnownIDs, category.Finding.ID)
		}
	}
	if slices.Contains(part.KnownIDs, found.ID) || found.Crash == nil || len(found.Crash.Lost) == 0 ||
		found.Crash.Restart == nil || found.Crash.Restart.Crash == nil {
		return nil
	}
	witness, err := u.graph.DecodeCrash(*found.Crash)
	if err != nil {
		return &protocol.TargetError{Message: err.Error()}
	}
	if err := u.startAuditor(); err != nil {
		return err
	}
	part.Scenario, part.Crashes, part.Ranks = found.Crash.Restart.Scenario, append(part.Crashes, witness), [][]int{found.Crash.Restart.Ranks}
	result, err := u.sendLifecycleRequest(protocol.LifecycleRequest{RunBudget: u.spec.Options.RunBudget, Part: &part})
	if index := slices.IndexFunc(result.Findings, func(other report.Finding) bool { return other.ID == found.ID }); index >= 0 {
		*found = result.Findings[index]
	}
	return err
}
