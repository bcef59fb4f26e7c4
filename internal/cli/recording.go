package cli

import (
	"errors"
	"fmt"

	"lakemoor.example/crashcut/internal/base/terminal"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/input"
)

// startSources is startProgress for a command that makes one job of each source.
func (r *reporter) startSources(sources []input.Source, isWaiting bool) {
	r.sources = sources
	r.startProgress(len(sources), isWaiting)
}

// observeRecording prints the output or the error of the script of current, once. It reports whether the input
// with the given index remains a job; an invalid script among r.sources becomes a rejected input.
func (r *reporter) observeRecording(index int, current api.Job) (isJob bool) {
	isInvalid := current.Report.HasInvalidScript()
	if !isInvalid && current.Report.Recording.Output == "" {
		return true // The recording of the first execution may still add output.
	}
	_, isPrinted := r.printedRecordings.LoadOrStore(index, true)
	switch output := current.Report.Recording.Output; {
	case isPrinted:
	case isInvalid && r.sources == nil:
		r.addErrors(input.NameFile(current.Report.Name, errors.New(current.Report.Error)))
	case isInvalid:
		r.rejectInput(index, current.Report.Name, input.NameScript(r.sources[index].Path, current.Report.Error))
	case r.sources != nil:
		fmt.Fprintln(r, terminal.EscapeLines(output))
	}
	return !isInvalid || r.sources == nil
}
