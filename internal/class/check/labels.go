package check

import (
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// labelExemption is the reason why a query for an unmarked label may be no error.
type labelExemption int

const (
	noExemption labelExemption = iota
	// continuesSeries is that of a computed label in a marked series, such as that of the step after the last.
	continuesSeries
	// markedInRace is that of a label that another schedule or a fault may mark.
	markedInRace
)

// newSpellingTest returns usageLog.findExemption.
func (c *Check) newSpellingTest(recorded *trace.Trace) func(label string) labelExemption {
	if recorded.Execution.Index > 0 {
		return nil // A further execution may have ended early.
	}
	var markedFamilies map[string]bool
	return func(label string) labelExemption {
		if markedFamilies == nil {
			markedFamilies = map[string]bool{}
			for marked := range c.marks {
				markedFamilies[script.GetLabelFamily(marked)] = true
			}
		}
		switch {
		case (len(recorded.Processes)-len(recorded.Servers) > 1 || c.loaded.MayUseName("run", "attempt")) && c.loaded.MayMarkInRace(label):
			return markedInRace
		case markedFamilies[script.GetLabelFamily(label)] && !c.loaded.HasStringLiteral(label):
			return continuesSeries
		}
		return noExemption
	}
}
