package recorder

import "lakemoor.example/crashcut/internal/base/recordbatch"

// ReadNextScript lets a record command that has written its trace continue with another script of `crashcut record`,
// with the same other flags. If none exists, the command must exit. Calling it is optional.
func ReadNextScript() (scriptPath, outputPath string, seed uint64, exists bool) {
	request, exists := recordbatch.ReadNextRequest()
	return string(request.ScriptPath), string(request.OutputPath), request.Seed, exists
}
