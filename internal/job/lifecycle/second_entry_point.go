package lifecycle

import (
	"slices"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/finding"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
)

// findEntryPointFailure runs Recover, which may trust what an earlier recovery has stored, on a kill and a power
// loss after each change that follows start. The class engine has passed them with the recovery phases.
func (s *secondTrace) findEntryPointFailure(start persistence.Node) explain.Category {
	builder, program := image.NewBuilder(s.graph), s.program.UseEntryPoint()
	listFailures := func(crash persistence.Set) []task.Failure {
		hasExecuted := s.hasExecuted
		if hasExecuted == nil {
			hasExecuted = newCutPredicate(s.graph, crash)
		}
		failures, _ := task.RunProgram(program, builder.Build(crash).GetDisks(), hasExecuted)
		return failures
	}
	fails := func(crash persistence.Set) bool { return crash.Contains(start) && len(listFailures(crash)) > 0 }
	recovered := s.graph.NewSet() // A power loss keeps all changes of the recovery.
	for node := range s.graph.NewPersistSet().GetNodes() {
		if s.graph.GetEvent(node) < s.recoveryEnd {
			recovered.Add(node)
		}
		if first, _ := s.graph.GetPersistNodes(s.graph.GetEvent(node)); node != first {
			continue
		}
		powerLoss := slices.Clone(recovered)
		powerLoss.Add(node)
		s.graph.CloseDownward(powerLoss)
		for _, crash := range []persistence.Set{buildCrash(s.graph, []persistence.Node{node}, nil), powerLoss} {
			if !fails(crash) {
				continue
			}
			witness, cause := finding.Explain(s.graph, crash, fails)
			found := finding.Build(s.graph, slices.MinFunc(listFailures(witness), finding.CompareFailures), witness, []finding.Cause{cause})
			attributeToEntryPoint(&found, program)
			return explain.Category{Finding: &found, Witness: witness}
		}
	}
	return explain.Category{}
}

// attributeToEntryPoint names Recover without the damage, which depends on the workload.
func attributeToEntryPoint(found *report.Finding, program task.Program) {
	site := record.GetFunctionSite(program.Recover)
	finding.AttributeToSite(found, task.Failure{Layer: task.Filesystem, Damage: "incomplete recovery", Site: site})
	found.Fix += " It must repair what the recovery phases repair."
}
