package analysis

import (
	"cmp"
	"slices"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/tally"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/result/finding"
)

// The unit that explains the findings of an execution leaves the rest to others, so that the fix trials start early. If whole images are
// costly, the steps of verifyExplanation run concurrently, and a unit of restartJoinKind waits for all but the audit.
const (
	// verifyKind runs finishExplanation.
	verifyKind job.Kind[verificationArguments] = "verify"
	// confirmKind replays the witnesses of the categories in its blob.
	confirmKind job.Kind[struct{}] = "confirm"
	// lifecycleKind searches the life cycle, and auditKind audits the explanation.
	lifecycleKind job.Kind[verificationArguments] = "lifecycle"
	auditKind     job.Kind[verificationArguments] = "audit"
)

// confirmUnitLimit is the largest number of units of confirmKind, and of auditKind, in one execution.
const confirmUnitLimit = 8

// verificationArguments names a suspendedExplanation and its verificationInput.
type verificationArguments struct {
	Explanation, Input digest.Hash
	// Audit selects the boundary samples of a unit of auditKind.
	Audit shard
}

// verificationInput is what the tally does not need of an explanation.
type verificationInput struct {
	// Rejected is the result of explain.Explanation.ExportRejected.
	Rejected         guard.Exported
	Samples          []sample
	PassingLifecycle *protocol.LifecycleResult
}

func (u *classUnit) encodeBlob(value any) (digest.Hash, error) {
	return u.environment.PutBlob(u.ctx, codec.MustMarshal(value))
}

// scheduleVerification returns the units that replace finishExplanation.
func (u *classUnit) scheduleVerification(explanation *explain.Explanation, samples []sample, precount tally.Precount) (job.Result, error) {
	var blobs verificationArguments
	var err error
	suspended := suspendedExplanation{Guards: explanation.Guards, Categories: explanation.Categories, Precount: precount}
	if blobs.Explanation, err = u.encodeBlob(suspended); err != nil {
		return job.Result{}, err
	}
	if blobs.Input, err = u.encodeBlob(verificationInput{explanation.ExportRejected(), samples, u.passingLifecycle}); err != nil {
		return job.Result{}, err
	}
	if !hasCostlyReplays(u.graph) {
		return job.Result{Children: []job.Unit{verifyKind.NewUnit(blobs, blobs.Explanation, blobs.Input)}}, nil
	}
	result := job.Result{Join: new(restartJoinKind.NewUnit(blobs.Explanation, blobs.Explanation))}
	findingCount := len(explanation.ListFindings())
	groups := slices.Collect(slices.Chunk(explanation.Categories[:findingCount], (findingCount-1)/confirmUnitLimit+1))
	var audits []job.Unit
	for index, categories := range groups {
		arguments := verificationArguments{blobs.Explanation, blobs.Input, shard{Index: index, Count: len(groups)}}
		audits = append(audits, auditKind.NewUnit(arguments, blobs.Explanation, blobs.Input))
		hash, err := u.encodeBlob(categories)
		if err != nil {
			return job.Result{}, err
		}
		result.Children = append(result.Children, confirmKind.NewUnit(struct{}{}, hash))
	}
	result.Children = append(result.Children, lifecycleKind.NewUnit(blobs, blobs.Explanation, blobs.Input))
	result.AddIndependentSubtrees(job.Subtree{Children: audits})
	return result, nil
}

// loadedExplanation holds the arguments of scheduleVerification, and verificationArguments.Audit.
type loadedExplanation struct {
	explanation *explain.Explanation
	samples     []sample
	precount    tally.Precount
	audit       shard
}

// newVerificationHandler returns the handler that loads an explanation for execute.
func newVerificationHandler(
	kind job.Kind[verificationArguments], execute func(*classUnit, loadedExplanation) (job.Result, error),
) job.Handler {
	return newClassHandler(kind, func(u *classUnit, blobs verificationArguments) (job.Result, error) {
		loaded, err := u.loadExplanation(blobs)
		if err != nil {
			return job.Result{}, err
		}
		return execute(u, loaded)
	})
}

func (u *classUnit) loadExplanation(blobs verificationArguments) (loaded loadedExplanation, err error) {
	var suspended suspendedExplanation
	var input verificationInput
	if err := u.decodeBlob(blobs.Explanation, &suspended); err != nil {
		return loaded, err
	}
	if err := u.decodeBlob(blobs.Input, &input); err != nil {
		return loaded, err
	}
	u.passingLifecycle = input.PassingLifecycle
	explanation := explain.RestoreExplanation(guard.NewTable(u.graph), suspended.Guards, suspended.Categories)
	return loadedExplanation{explanation, input.Samples, suspended.Precount, blobs.Audit}, explanation.ImportRejected(input.Rejected)
}

func (u *classUnit) executeVerify(loaded loadedExplanation) (job.Result, error) {
	return u.finishExplanation(loaded.explanation, loaded.samples, loaded.precount)
}

// executeConfirm reports its findings at once, unless they must be grouped with all others of the execution.
func (u *classUnit) executeConfirm(struct{}) (job.Result, error) {
	var categories []explain.Category
	if err := u.decodeBlob(u.blobs[0], &categories); err != nil {
		return job.Result{}, err
	}
	if err := u.confirmFindings(categories); err != nil {
		return job.Result{}, err
	}
	hash, err := u.encodeBlob(restartOutput{ConfirmedFindings: u.summary.Findings})
	u.summary.Findings = slices.DeleteFunc(u.summary.Findings, finding.HasScheduleDependentID)
	return job.Result{Outputs: []digest.Hash{hash}}, err
}

func (u *classUnit) executeLifecycle(loaded loadedExplanation) (job.Result, error) {
	searched, err := u.searchLifecycle(loaded.explanation)
	if err != nil {
		return job.Result{}, err
	}
	return u.storeLifecycleResult(restartOutput{Result: searched})
}

func (u *classUnit) executeAudit(loaded loadedExplanation) (_ job.Result, err error) {
	u.isAuditUnit = true
	a := u.newAudit(loaded.explanation)
	if loaded.audit.Index == 0 {
		err = a.auditProjection()
	}
	if err == nil {
		err = a.auditVerdicts(loaded.samples, loaded.audit)
	}
	if isTargetError(err) { // A finding of the life cycle may explain the disagreement. Another unit reports it.
		if err = u.verifyExplanation(loaded.explanation, loaded.samples); err == nil {
			u.summary.Findings, u.summary.Coverage = nil, nil
		}
	}
	return job.Result{}, cmp.Or(err, a.limitDisagreement)
}
