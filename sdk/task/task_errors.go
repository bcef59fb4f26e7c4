package task

// VacuousCheckError is a result of Phase.Validate that counts only if no state fails in the phase's layer.
type VacuousCheckError struct {
	Cause error
	// LabelErrors, unless empty, has the Cause for each label that the execution lacks. It counts only if no schedule marks one.
	LabelErrors map[string]error
}

func (e VacuousCheckError) Error() string { return e.Cause.Error() }

// ReplacementError ends all runs of a task with lazy disks, in an independent phase. The task with Key then runs in all its states.
type ReplacementError struct{ Key string }

func (e ReplacementError) Error() string { return "another task replaces the current one" }
