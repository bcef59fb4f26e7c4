package sourcetext

import "lakemoor.example/crashcut/internal/model/trace"

// IsRecordingOfRun reports whether the function run of the script of t has made the traced calls. A program that is recorded
// with a script replaces that function.
func IsRecordingOfRun(t *trace.Trace) bool {
	if len(t.Checker) > 0 || ParseWorkload(t.Workload).FormatReachableCode("run") == "" {
		return false
	}
	for index := range t.Calls {
		if call := &t.Calls[index]; call.Begin != trace.None && call.Parent == trace.None && call.Site != trace.None {
			_, isInScript := t.Workload.Files[t.Sites[call.Site].File]
			return isInScript
		}
	}
	return true
}
