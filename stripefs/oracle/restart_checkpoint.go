package oracle

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
)

// describedChildCount is the number of names per subdirectory of a checkpoint that give features.
const describedChildCount = 2

// checkpointRestart is a program that restarts from the checkpoint directory which was last in use.
type checkpointRestart struct {
	restartedCluster
	directory *checkpointDirectory
	// started holds the steps whose Save had started before the crash. It is not empty.
	started []*savedStep
	// latest is the result of FindLatest on the recovered image.
	latest *checkpoint.Step
	// followsAbandonedStep means that the crash has interrupted the first Save after a copied or abandoned step. The library
	// then promises no earlier step, so the only requirement is that it can save again.
	followsAbandonedStep bool
	retention            declaredRetention
	saves                scenarioSaves
	// isOldFile reports whether the file with an ID has been created before the scenario.
	isOldFile func(id uint64) bool
}

func (h *history) buildCheckpointScenarios(directories map[string]*checkpointDirectory) []task.Scenario {
	if len(directories) == 0 {
		return nil
	}
	newScenario := func(name string, describe func(*checkpointRestart) []string, run func(*checkpointRestart, *stripefs.Session) error) task.Scenario {
		return task.Scenario{
			Name: name, Layer: task.Checkpoint,
			ListFeatures: func(recovered task.Restart) []string {
				if r := h.newCheckpointRestart(directories, recovered); r.isRestorable() {
					return describe(r)
				}
				return nil
			},
			Run: func(recovered task.Restart) (*trace.Trace, error) {
				r := h.newCheckpointRestart(directories, recovered)
				if !r.isRestorable() {
					return r.recordJob(record.Job{RankCount: 1, Run: func(record.Rank) error { return nil }})
				}
				return r.recordUse(len(r.getLastStep().ranks), r.addListedSteps, func(session *stripefs.Session) error { return run(r, session) })
			},
		}
	}
	saveAgain := newScenario("save-again", (*checkpointRestart).describeDirectory, (*checkpointRestart).saveAgain)
	saveAgain.BuildOracle = func(restarted *trace.Trace, recovered task.Restart) ([]task.Phase, error) {
		if h.newCheckpointRestart(directories, recovered).followsAbandonedStep {
			return nil, nil
		}
		return buildCheckpointOracle(restarted, recovered)
	}
	return []task.Scenario{
		saveAgain,
		newScenario("save-later", (*checkpointRestart).describeRemainingFiles, (*checkpointRestart).saveLater),
		newScenario("save-same-size", (*checkpointRestart).describeInterruptedData, (*checkpointRestart).saveSameSize),
	}
}

// newCheckpointRestart leaves directory nil if no Save had started, or if the program had abandoned the last step.
func (h *history) newCheckpointRestart(directories map[string]*checkpointDirectory, recovered task.Restart) *checkpointRestart {
	r := &checkpointRestart{restartedCluster: restartedCluster{history: h, Restart: recovered, limitsWaits: true}}
	r.isOldFile = func(id uint64) bool { return h.objects[id] != nil }
	for _, directoryPath := range slices.Sorted(maps.Keys(directories)) {
		steps := directories[directoryPath].steps
		hasNotStarted := func(step *savedStep) bool { return !r.hasMet(step.started) }
		if count := slices.IndexFunc(steps, hasNotStarted); count >= 0 {
			steps = steps[:count]
		}
		isAbandoned := func(step *savedStep) bool { return r.hasMet(step.abandoned) && !r.hasMet(step.superseded) }
		followsAbandonedStep := slices.ContainsFunc(steps, isAbandoned)
		if followsAbandonedStep && isAbandoned(steps[len(steps)-1]) {
			continue
		}
		if len(steps) > 0 && (r.directory == nil || steps[len(steps)-1].ranks[0].call.Begin > r.getLastStep().ranks[0].call.Begin) {
			r.directory, r.started, r.followsAbandonedStep = directories[directoryPath], steps, followsAbandonedStep
		}
	}
	return r
}

// isRestorable is false without a directory, or if the program's own changes have left a listed step unreadable.
func (r *checkpointRestart) isRestorable() bool {
	if !r.followsAbandonedStep {
		return r.directory != nil
	}
	client := stripefs.NewLocalClient(r.Restart)
	listed, err := checkpoint.ListSteps(client, r.directory.path)
	for _, step := range listed {
		for rank := 0; err == nil && rank < len(step.Sizes); rank++ {
			_, err = checkpoint.ReadExtent(client, step.GetExtent(r.directory.path, rank))
		}
	}
	if err == nil {
		_, _, err = checkpoint.Restore(client, r.directory.path, 0)
	}
	return err == nil
}

// hasMet reports whether the first crash meets c, which has no pairs.
func (r *checkpointRestart) hasMet(c condition) bool {
	return c.isAlwaysMet || slices.ContainsFunc(c.events, r.HasExecuted)
}

func (r *checkpointRestart) getLastStep() *savedStep { return r.started[len(r.started)-1] }

func (s *savedStep) getLayout() checkpoint.Layout { return cmp.Or(s.layout, checkpoint.FilePerRank) }

// getDataPath returns the file of a rank in a step.
func (s *savedStep) getDataPath(directory string, rank int) string {
	return (&checkpoint.Step{Number: s.number, Layout: s.getLayout(), Sizes: make([]int64, len(s.ranks))}).GetExtent(directory, rank).Path
}

// describeDirectory returns the patterns of the names in the directory that no listed step explains.
func (r *checkpointRestart) describeDirectory() []string {
	client := stripefs.NewLocalClient(r.Restart)
	listed, _ := checkpoint.ListSteps(client, r.directory.path)
	last := r.getLastStep()
	latest, _ := checkpoint.FindLatest(client, r.directory.path)
	isListed := slices.ContainsFunc(listed, func(found checkpoint.Step) bool { return found.Number == last.number })
	progress := fmt.Sprint(last.getLayout(), isListed, r.followsAbandonedStep)
	features := []string{fmt.Sprint(progress, latest != nil, latest != nil && latest.Number == last.number)}
	var describeNames func(directory string, limit int)
	describeNames = func(directory string, limit int) {
		names, _ := client.ListPath(directory)
		for _, name := range names[:min(len(names), limit)] {
			name = path.Join(directory, name)
			holdsData := func(step checkpoint.Step) bool {
				return strings.HasPrefix(step.GetExtent(r.directory.path, 0).Path+"/", name+"/")
			}
			if slices.ContainsFunc(listed, holdsData) {
				continue
			}
			var size int64
			if entry, _ := client.LookupPath(name); entry.Kind == disk.File {
				size, _ = client.GetSize(entry)
			} else {
				describeNames(name, describedChildCount)
			}
			features = append(features, fmt.Sprint(progress, fsview.GetNameShape(name[len(r.directory.path):]), size > 0))
		}
	}
	describeNames(r.directory.path, len(r.directory.steps)+removedTreeLimit)
	return features
}

// describeRemainingFiles tells apart the steps with a data file: listed, interrupted, and not yet pruned. The end of
// the last Save is a feature too, because it has every step that the library never prunes.
func (r *checkpointRestart) describeRemainingFiles() (features []string) {
	if r.followsAbandonedStep {
		return nil
	}
	client := stripefs.NewLocalClient(r.Restart)
	listed, _ := checkpoint.ListSteps(client, r.directory.path)
	for _, step := range r.started {
		if entry, _ := client.LookupPath(step.getDataPath(r.directory.path, 0)); entry.Kind == disk.File {
			isListed := slices.ContainsFunc(listed, func(found checkpoint.Step) bool { return found.Number == step.number })
			features = append(features, fmt.Sprint(step.getLayout(), isListed, !isListed && step == r.getLastStep()))
		}
	}
	if r.hasMet(r.directory.steps[len(r.directory.steps)-1].returned) {
		features = append(features, "follows the last Save in "+r.directory.path)
	}
	return features
}

// addListedSteps adds the steps that the library lists to the setup calls.
func (r *checkpointRestart) addListedSteps() (err error) {
	client := stripefs.NewLocalClient(r.Restart)
	listed, err := checkpoint.ListSteps(client, r.directory.path)
	if err == nil {
		r.latest, err = checkpoint.FindLatest(client, r.directory.path)
	}
	for _, found := range listed {
		for _, step := range slices.Backward(r.started) {
			if !step.hasNumber(found.Number) {
				continue
			}
			for rank := range found.Sizes {
				call := *step.ranks[rank%len(step.ranks)].call
				call.Path, call.Offset, call.Rank = r.directory.path, found.Number, int32(rank) // They differ for a moved or imported step.
				r.calls = append(r.calls, call)
			}
			isPromised := r.hasMet(step.durable) && !r.hasMet(step.abandoned)
			if !isPromised && (r.latest == nil || r.latest.Number != step.number) {
				r.calls = append(r.calls, trace.Call{Name: checkpoint.PendingCall, Path: r.directory.path, Offset: found.Number})
			}
			break
		}
	}
	return wrapError(err, damageRestoreFailed, r.directory.path)
}

// saveStep saves prefix followed by bytes that no earlier step had.
func (r *checkpointRestart) saveStep(session *stripefs.Session, number int64, keep int, prefix []byte) error {
	data := append(slices.Clip(prefix), bytes.Repeat(fmt.Appendf(nil, "step %d of rank %d;", number, session.GetRank()), 8)...)
	return r.saveData(session, number, keep, data)
}

func (r *checkpointRestart) saveData(session *stripefs.Session, number int64, keep int, data []byte) error {
	options := checkpoint.Options{Directory: r.directory.path, Step: number, Layout: r.getLastStep().getLayout(), Keep: keep}
	session.SetNextSite(record.GetFunctionSite(checkpoint.Save))
	amendOptions := checkpoint.NewOptionsAmender(session, options)
	session.SetCallAmender(func(call *record.Call) {
		amendOptions(call)
		r.retention.addCall(number, call)
		r.saves.addCall(number, session.GetRank(), call)
	})
	err := checkpoint.Save(session, data, options)
	if err == nil {
		return nil
	}
	failure := newFailure(damageSaveFailed, r.directory.path, "no error", fmt.Sprintf("the error %q", err))
	failure.Site = cmp.Or(r.failedCallSite, record.GetFunctionSite(checkpoint.Save))
	return failure
}

// saveAgain saves the interrupted step, or else the next one, and one more. Their data starts as that of the last step did.
func (r *checkpointRestart) saveAgain(session *stripefs.Session) error {
	last := r.getLastStep()
	number, keep, data := last.number, max(last.keep, 1), last.ranks[session.GetRank()].call.Data
	if number > math.MaxInt64-2 {
		return nil // No later step exists.
	}
	if r.latest != nil {
		number = max(number, r.latest.Number+1)
	}
	// All of the old data would complete the interrupted step, which a library may then restore.
	prefix := data[:min(len(data)*3/4, pageSize)]
	for index := range int64(2) {
		if err := r.saveStep(session, number+index, keep, prefix); err != nil {
			return err
		}
	}
	if session.GetRank() != 0 {
		return nil
	}
	_, err := r.listExemptSteps(session, keep)
	return err
}

// saveLater skips the interrupted step, and saves two more than keep. No data file from before the crash may remain then.
func (r *checkpointRestart) saveLater(session *stripefs.Session) error {
	if r.followsAbandonedStep {
		return nil // An abandoned step may be listed with a higher number.
	}
	last := r.getLastStep()
	keep := min(max(last.keep, 1), len(r.directory.steps))
	if last.number > math.MaxInt64-int64(keep+4) {
		return nil // No later step exists.
	}
	for index := range int64(keep + 2) {
		if err := r.saveStep(session, last.number+1+index, keep, nil); err != nil {
			return err
		}
	}
	if session.GetRank() != 0 {
		return nil
	}
	extentErr := r.checkListedExtents(session.GetClient()) // The tests for pruning remove files.
	if err := cmp.Or(r.checkPruning(session, keep), r.checkDeclaredKeep(), extentErr); err != nil {
		return err
	}
	return r.checkLeftovers(session, last.number+1)
}

func (r *checkpointRestart) checkPruning(session *stripefs.Session, keep int) error {
	exemptNumbers, listErr := r.listExemptSteps(session, keep)
	var names []string
	for _, step := range r.started {
		if r.hasMet(step.abandoned) || slices.Contains(exemptNumbers, step.number) {
			continue
		}
		for rank := range step.ranks {
			names = append(names, step.getDataPath(r.directory.path, rank))
		}
	}
	for _, name := range slices.Compact(names) {
		entry, _ := session.GetClient().LookupPath(name)
		if entry.Kind != disk.File || !r.isOldFile(uint64(entry.ID)) || session.Unlink(name) != nil {
			continue
		}
		if restored, _, err := checkpoint.Restore(session.GetClient(), r.directory.path, 0); restored == nil || err != nil {
			return &task.LimitError{Reason: "the latest step depends on one from before the crash", Source: "the test for pruning"}
		}
		return attributeError(newFailure(damageStepNotPruned, name, "no file of a step that keep excludes", "this one"), checkpoint.Save)
	}
	return listErr
}
