package reference

import (
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// Verdict is the result of a crash state or of a (cut, state) pair. A larger one takes precedence.
type Verdict int

// The verdicts.
const (
	Passed Verdict = iota
	Unexplorable
	Failed
)

func (v Verdict) String() string { return [...]string{"passed", "unexplorable", "failed"}[v] }

// Run is one execution of a program on the image of a state.
type Run struct {
	// Cut is the first cut that led to the run.
	Cut      []int32
	Failures []task.Failure
	Limits   []task.LimitError
	// answers holds all that the run learned about the cut.
	answers map[int32]bool
}

// GetVerdict returns the verdict of the pairs that lead to the run.
func (r *Run) GetVerdict() Verdict {
	switch {
	case len(r.Failures) > 0:
		return Failed
	case len(r.Limits) > 0:
		return Unexplorable
	}
	return Passed
}

// BuildImage returns fresh, writable disks that hold the image of state.
func (s *Space) BuildImage(state *State) []disk.Disk {
	disks := make([]disk.Disk, len(s.servers))
	for index, current := range s.servers {
		disks[index] = current.buildImage(state.sets[index])
	}
	return disks
}

// JudgeCuts runs program on the image of state for each of its cuts, and returns the run of each.
// Cuts that give the same answers to all questions of a run share that run.
func (s *Space) JudgeCuts(program task.Program, state *State) []*Run {
	var distinctRuns []*Run
	runs := make([]*Run, len(state.Cuts))
	for index, cut := range state.Cuts {
		if runs[index] = s.findRun(distinctRuns, cut); runs[index] != nil {
			continue
		}
		run := &Run{Cut: cut, answers: map[int32]bool{}}
		run.Failures, run.Limits = task.RunProgram(program, s.BuildImage(state), func(event int32) bool {
			run.answers[event] = s.Contains(cut, event)
			return run.answers[event]
		})
		distinctRuns, runs[index] = append(distinctRuns, run), run
	}
	return runs
}

func (s *Space) findRun(runs []*Run, cut []int32) *Run {
nextRun:
	for _, run := range runs {
		for event, isExecuted := range run.answers {
			if s.Contains(cut, event) != isExecuted {
				continue nextRun
			}
		}
		return run
	}
	return nil
}
