package checker

import (
	"context"
	_ "embed"
	"encoding/gob"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/model/image"
)

// maxReplyLength bounds the observer's description of one run.
const maxReplyLength = 256 << 20

// pythonDirectoryName is the directory of siteScript, which is first on PYTHONPATH.
const pythonDirectoryName = "python"

var pythonLinePattern = regexp.MustCompile(`^#!.*[/ ]python[\d.]*( .*)?\n`)

// fastExitScript replaces a Python checker, whose file name gets observer.SourceSuffix.
//
//go:embed fast_exit.py
var fastExitScript []byte

//go:embed sitecustomize.py
var siteScript []byte

// StartForking returns a runner for many runs, each a fork of the checker where that is possible. It requires
// observer.IsSupported, and builds images below scratchDirectory.
func StartForking(ctx context.Context, launcher Launcher, program []byte, scratchDirectory string) (*Runner, error) {
	request := observer.Request{AllowsFork: true}
	return startServer(ctx, launcher, program, filepath.Join(scratchDirectory, "image"), request)
}

// GetAccesses returns what the checker has learned of the last image. It requires observer.IsSupported.
func (r *Runner) GetAccesses() []image.Access { return r.accesses }

// writeProgram stores the checker and its support files in the runner's directory.
func (r *Runner) writeProgram(program []byte) (err error) {
	r.isPython = pythonLinePattern.Match(program)
	if interpreterLine := pythonLinePattern.Find(program); interpreterLine != nil && r.firstRequest.AllowsFork {
		err = r.directory.WriteFile(programName+observer.SourceSuffix, program, 0o500)
		program = slices.Concat(interpreterLine, fastExitScript)
	}
	return errors.Join(err, r.directory.WriteFile(programName, program, 0o500), r.directory.Mkdir(workName, 0o700),
		r.directory.Mkdir(pythonDirectoryName, 0o700), r.directory.WriteFile(pythonDirectoryName+"/sitecustomize.py", siteScript, 0o400))
}

// formatPythonPath returns the PYTHONPATH entry that puts siteScript before the directories in environment.
func (r *Runner) formatPythonPath(environment []string) string {
	entry := "PYTHONPATH=" + filepath.Join(r.directory.Name(), pythonDirectoryName)
	for _, existing := range environment {
		if directories, isPythonPath := strings.CutPrefix(existing, "PYTHONPATH="); isPythonPath && directories != "" {
			return entry + ":" + directories
		}
	}
	return entry
}

func (r *Runner) listObserverCommand() []string {
	getPath := func(name string) string { return filepath.Join(r.directory.Name(), name) }
	arguments := observer.ListArguments(getPath(programName), r.imageDirectory, getPath(outputName), getPath(logName), getPath(workName))
	return append([]string{observer.ProgramPath}, arguments...)
}

func newObserverExchange(requests io.Writer, replies io.Reader) exchangeFunc {
	limitedReplies := &io.LimitedReader{R: replies}
	encoder, decoder := gob.NewEncoder(requests), gob.NewDecoder(limitedReplies)
	return func(request observer.Request) (run observer.Run, err error) {
		if err := encoder.Encode(request); err != nil {
			return run, err
		}
		limitedReplies.N = maxReplyLength
		err = decoder.Decode(&run)
		return run, err
	}
}
