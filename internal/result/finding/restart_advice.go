package finding

import (
	"fmt"

	"lakemoor.example/crashcut/internal/input/sourcetext"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
)

// runsRestart reports whether the restart function of a script runs before the oracle of layer.
func runsRestart(t *trace.Trace, layer task.Layer) bool {
	return layer == task.Application && sourcetext.ParseWorkload(t.Workload).FormatReachableCode("restart") != ""
}

// formatRestartPattern is formatPattern for a script with a restart function. Such a script has intermediate states by design,
// so the ordering only locates the crash, and pattern applies only if no restart can recover from it.
func formatRestartPattern(crash, pattern string) string {
	return fmt.Sprintf("`restart` does not recover from a crash %s. Correct `restart`, so that it "+
		"completes or undoes the interrupted update, also if an earlier `restart` began it. "+
		"Only if the files then lack the information for that, avoid the state. %s", crash, pattern)
}
