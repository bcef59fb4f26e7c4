package check

import (
	"slices"

	"lakemoor.example/crashcut/sdk/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// newSpellingTest returns usageLog.isMisspelled. Asking for an unmarked label is no mistake if the label is computed and
// continues a marked series, as that of the step after the last does, or if another schedule may mark it.
func (c *Check) newSpellingTest(recorded *trace.Trace) func(label string) bool {
	if recorded.Execution.Index > 0 {
		return nil // A further execution may have ended early.
	}
	var markedFamilies map[string]bool
	return func(label string) bool {
		if markedFamilies == nil {
			markedFamilies = map[string]bool{}
			for marked := range c.marks {
				markedFamilies[script.GetLabelFamily(marked)] = true
			}
		}
		if markedFamilies[script.GetLabelFamily(label)] && !c.loaded.HasStringLiteral(label) {
			return false
		}
		return !slices.ContainsFunc(recorded.Calls, func(call trace.Call) bool { return call.Rank > 0 }) || !c.loaded.MayMarkInRace(label)
	}
}
