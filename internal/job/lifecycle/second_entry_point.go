package lifecycle

import (
	"iter"
	"maps"
	"math/bits"
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// entryPointKey describes a second crash by the change that it follows.
type entryPointKey struct {
	diskSite, callSite trace.Site
	isPowerLoss        bool
	// deviation is the result of describeDeviation, if hasDeviation is set.
	deviation    string
	hasDeviation bool
}

// After denseChangeCount changes of one site in a trace, only those whose number is a power of two give crashes. A recovery
// that removes n files would otherwise be repeated n times.
const denseChangeCount = 16

// iterateEntryPointCrashes yields a kill and a power loss after each change that follows start.
// The many restarts of a scenario with a classifier share those of each call site.
func (s *secondTrace) iterateEntryPointCrashes(start persistence.Node) iter.Seq2[entryPointKey, persistence.Set] {
	return func(yield func(entryPointKey, persistence.Set) bool) {
		t, recovered := s.graph.Trace, s.graph.NewSet() // A power loss keeps all changes of the recovery.
		counts := map[entryPointKey]uint{}
		for node := range s.graph.NewPersistSet().GetNodes() {
			event := s.graph.GetEvent(node)
			if event < s.recoveryEnd {
				recovered.Add(node)
			}
			if first, _ := s.graph.GetPersistNodes(event); node != first || !s.graph.Precedes(start, node) {
				continue
			}
			key := entryPointKey{diskSite: getSite(t, t.Events[event].Site)}
			if call := t.Events[event].Call; call != trace.None {
				key.callSite = getSite(t, t.Calls[call].Site)
			}
			if counts[key]++; counts[key] > denseChangeCount && bits.OnesCount(counts[key]) > 1 {
				continue
			}
			if s.scenario.BuildClassifier != nil && s.runner.passedEntryPoints[key] {
				continue
			}
			kill := buildCrash(s.graph, []persistence.Node{node}, nil)
			if !yield(key, kill) {
				return
			}
			powerLoss := slices.Clone(recovered)
			powerLoss.Add(node)
			s.graph.CloseDownward(powerLoss)
			if key.isPowerLoss = true; !slices.Equal(powerLoss, kill) && !yield(key, powerLoss) {
				return
			}
		}
	}
}

// findEntryPointFailure runs Recover, which may trust what an earlier recovery has stored, on iterateEntryPointCrashes.
// The class engine has passed them with the recovery phases, so the oracle runs once per site and deviation from those.
// That of a scenario with a classifier runs once per deviation.
func (s *secondTrace) findEntryPointFailure(start persistence.Node) explain.Category {
	builder, program, passed := image.NewBuilder(s.graph), s.program.UseEntryPoint(), s.runner.passedEntryPoints
	runProgram := func(crash persistence.Set) ([]task.Failure, []task.LimitError) {
		hasExecuted := s.hasExecuted
		if hasExecuted == nil {
			hasExecuted = newCutPredicate(s.graph, crash)
		}
		return task.RunProgram(program, builder.Build(crash).GetDisks(), hasExecuted)
	}
	listFailures := func(crash persistence.Set) []task.Failure {
		failures, _ := runProgram(crash)
		return failures
	}
	fails := func(crash persistence.Set) bool { return crash.Contains(start) && len(listFailures(crash)) > 0 }
	keys := map[entryPointKey]bool{}
	for key, crash := range s.iterateEntryPointCrashes(start) {
		keys[key] = true
		if calls, result := traceRecovery(builder.Build(crash).GetDisks(), program.Recover); hasPassed(result) {
			key.callSite, key.deviation, key.hasDeviation = trace.Site{}, s.runner.describeDeviation(builder.Build(crash).GetDisks(), calls), true
			if s.scenario.BuildClassifier != nil {
				key.diskSite, key.isPowerLoss = trace.Site{}, false
			}
			if passed[key] {
				continue
			}
		}
		failures, limits := runProgram(crash)
		if len(failures) > 0 {
			witness, cause := finding.Explain(s.graph, crash, fails)
			found := finding.Build(s.graph, slices.MinFunc(listFailures(witness), finding.CompareFailures), witness, []finding.Cause{cause})
			attributeToEntryPoint(&found, program)
			return explain.Category{Finding: &found, Witness: witness}
		}
		if len(limits) > 0 {
			return explain.Category{Limit: &limits[0]}
		}
		passed[key] = true
	}
	maps.Copy(passed, keys)
	return explain.Category{}
}

// attributeToEntryPoint names Recover without the damage, which depends on the workload.
func attributeToEntryPoint(found *report.Finding, program task.Program) {
	site := record.GetFunctionSite(program.Recover)
	finding.AttributeToSite(found, task.Failure{Layer: task.Filesystem, Damage: "incomplete recovery", Site: site})
	found.Fix += " It must repair what the recovery phases repair."
}
