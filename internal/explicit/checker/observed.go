package checker

import (
	"context"
	_ "embed"
	"encoding/gob"
	"io"
	"path/filepath"
	"regexp"
	"slices"

	"lakemoor.example/crashcut/internal/explicit/observer"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
)

// maxReplyLength bounds the observer's description of one run.
const maxReplyLength = 256 << 20

var pythonLinePattern = regexp.MustCompile(`^#!.*[/ ]python[\d.]*( .*)?\n`)

// fastExitScript takes the place of a Python checker, which becomes the file sourceName.
//
//go:embed fast_exit.py
var fastExitScript []byte

const sourceName = programName + "-source"

// StartObserved returns a runner that also reports what the checker reads. It builds images below scratchDirectory.
func StartObserved(ctx context.Context, launcher protocol.Launcher, program []byte, scratchDirectory string) (*Runner, error) {
	source, interpreterLine := program, pythonLinePattern.Find(program)
	if interpreterLine != nil {
		program = slices.Concat(interpreterLine, fastExitScript)
	}
	r, err := startServer(ctx, launcher, program, filepath.Join(scratchDirectory, "image"), func(directory, imageDirectory string) []string {
		return append([]string{observer.ProgramPath}, observer.ListArguments(
			filepath.Join(directory, programName), imageDirectory, filepath.Join(directory, outputName), filepath.Join(directory, logName))...)
	})
	if err != nil {
		return nil, err
	}
	if interpreterLine != nil {
		if err := r.directory.WriteFile(sourceName, source, 0o700); err != nil {
			r.Close()
			return nil, err
		}
	}
	replies := &io.LimitedReader{R: r.replies}
	decoder := gob.NewDecoder(replies)
	r.readReply = func() (run observer.Run, err error) {
		replies.N = maxReplyLength
		err = decoder.Decode(&run)
		return run, err
	}
	return r, nil
}

// GetAccesses returns what the checker has learned in the last run of a runner from StartObserved.
func (r *Runner) GetAccesses() []image.Access { return r.lastRun.Accesses }
