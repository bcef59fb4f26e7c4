package load

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/test/fault/history"
)

// nextScriptSuffix ends the name of a workload that the next release records, since it may select other executions.
const nextScriptSuffix = "-script"

// ComputeNextReferences checks all traces and their scripts with the crashcut at programPath and the stripefs beside it.
func (n *Night) ComputeNextReferences(ctx context.Context, programPath string, parallelism int) error {
	traceResults, scriptResults := make([]history.Result, len(n.workloads)), make([]history.Result, len(n.workloads))
	var checks errgroup.Group
	checks.SetLimit(parallelism)
	for index, w := range n.workloads {
		checks.Go(func() error {
			checkInput := func(result *history.Result, path string, flags ...string) error {
				output, err := n.runCheck(ctx, programPath, w.options.Engine, parallelism, path, flags...)
				return errors.Join(err, json.Unmarshal(output, result))
			}
			directory, err := os.MkdirTemp("", "crashcut-script-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			scriptPath, flags, err := extractScript(w.tracePath, directory)
			return errors.Join(err, checkInput(&traceResults[index], w.tracePath), checkInput(&scriptResults[index], scriptPath, flags...))
		})
	}
	err := checks.Wait()
	n.NextReferences = map[string]history.Result{}
	for index, w := range n.workloads {
		n.NextReferences[w.name] = traceResults[index]
		n.References[w.name+nextScriptSuffix], n.NextReferences[w.name+nextScriptSuffix] = scriptResults[index], scriptResults[index]
	}
	return err
}

// UpgradePrograms makes all later commands use the crashcut and the stripefs in programDirectory.
func (l *Load) UpgradePrograms(programDirectory string) error {
	target, err := os.ReadFile(filepath.Join(programDirectory, "stripefs"))
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clientPath, l.target = filepath.Join(programDirectory, "crashcut"), target
	return l.addBuild()
}

func (l *Load) runClient(ctx context.Context, arguments ...string) commandOutput {
	l.mutex.Lock()
	path := l.clientPath
	l.mutex.Unlock()
	return runProgram(ctx, path, arguments...)
}
