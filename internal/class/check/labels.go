package check

import (
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/sdk/trace"
)

// labelExcuse is the reason why asking for an unmarked label may be no mistake.
type labelExcuse int

const (
	noExcuse labelExcuse = iota
	// continuesSeries is that of a computed label in a marked series, such as that of the step after the last.
	continuesSeries
	// markedInRace is that of a label that another schedule or a fault may mark.
	markedInRace
)

// newSpellingTest returns usageLog.findExcuse.
func (c *Check) newSpellingTest(recorded *trace.Trace) func(label string) labelExcuse {
	if recorded.Execution.Index > 0 {
		return nil // A further execution may have ended early.
	}
	var markedFamilies map[string]bool
	return func(label string) labelExcuse {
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
		return noExcuse
	}
}
