package analysis

import (
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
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
	// HasRankGroup means that the result is that of some ranks. Replacement, unless nil, is the part that voids all such results.
	HasRankGroup      bool
	Replacement       *protocol.LifecyclePart
	ConfirmedFindings report.Findings
}

func (u *classUnit) decodeBlob(hash digest.Hash, decoded any) error {
	return job.DecodeBlob(u.ctx, u.environment, hash, decoded)
}

// listRestartUnits returns a unit for each of u.lifecycleParts.
func (u *classUnit) listRestartUnits(parentPath []int) (units []job.Unit, err error) {
	for index, part := range u.lifecycleParts {
		hash, err := u.encodeBlob(part)
		if err != nil {
			return nil, err
		}
		units = append(units, restartKind.NewUnit(append(slices.Clip(parentPath), index), hash))
	}
	return units, nil
}

// suspendExplanation returns the result that searches u.lifecycleParts. Only its join reports the findings that
// must be grouped with all others of the execution.
func (u *classUnit) suspendExplanation(explanation *explain.Explanation, precount tally.Precount) (job.Result, error) {
	hash, err := u.encodeBlob(suspendedExplanation{explanation.Guards, explanation.Categories, precount, u.summary.Findings})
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
	output := restartOutput{Path: path, Result: searched, HasRankGroup: len(request.Part.RankGroup) > 0}
	if searched.HasDependentRanks {
		output.Replacement, request.Part.RankGroup = request.Part, nil
	}
	return u.storeLifecycleResult(output)
}

// storeLifecycleResult passes output to the join, and starts u.lifecycleParts.
func (u *classUnit) storeLifecycleResult(output restartOutput) (result job.Result, err error) {
	if result.Children, err = u.listRestartUnits(output.Path); err != nil {
		return result, err
	}
	output.Result.Parts = nil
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

// addRestartOutputs adds outputs to explanation. If the ranks of a part depend on others, it sets u.lifecycleParts to their replacement.
func (u *classUnit) addRestartOutputs(explanation *explain.Explanation, outputs []restartOutput) error {
	for _, output := range outputs {
		if output.Replacement != nil {
			u.lifecycleParts = []protocol.LifecyclePart{*output.Replacement}
		}
	}
	for _, output := range outputs {
		if u.summary.Findings = append(u.summary.Findings, output.ConfirmedFindings...); output.HasRankGroup && u.lifecycleParts != nil {
			continue
		}
		if err := u.addLifecycleResult(explanation, output.Result); err != nil {
			return err
		}
	}
	return nil
}
