package input

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/input/script"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/recording"
	"lakemoor.example/crashcut/internal/model/trace"
)

// unrecordedCost is the cost of a script, in addition to its length. It is that of a large job, so that the large jobs
// among scripts are found early, and each starts as soon as it is recorded.
const unrecordedCost = 100_000

// prepareScript returns a job whose first unit records source.
func (p Preparer) prepareScript(ctx context.Context, source Source) (_ Job, err error) {
	target := p.Recorder
	if target.Path == "" {
		if target, err = p.Targets.GetLocalTarget(); err != nil {
			return Job{}, err
		}
	}
	workload, err := script.ReadSource(ctx, source.Path)
	if err != nil {
		return Job{}, NameScript(source.Path, err.Error())
	}
	prepared := Job{
		Spec:   job.Spec{IsScript: true, Target: target.Hash, Options: p.Options, EngineVersion: version.Engine},
		Target: target, NeedsSandbox: target.IsConfined, Cost: unrecordedCost + source.Size,
	}
	if prepared.Spec.Options.Contract, err = p.Targets.SelectContract(ctx, target, p.Options.Contract); err != nil {
		return Job{}, err
	}
	if prepared.Spec.Options.Engine, err = analysis.SelectEngine(trace.Header{Target: target.Hash.String()}, prepared.Spec); err != nil {
		return Job{}, err
	}
	file, err := os.CreateTemp(p.Directory, "script")
	if err != nil {
		return Job{}, err
	}
	prepared.TracePath = file.Name()
	_, err = file.Write(recording.Script{Main: workload.Main, Files: workload.Files, Seed: source.Seed, Disks: p.Disks}.Encode())
	return prepared, errors.Join(err, file.Close())
}

// NameScript returns the error of the script at path for a message that names files relative to its directory.
func NameScript(path, message string) error {
	directory, name := filepath.Split(filepath.Clean(path))
	message = strings.ReplaceAll(message, recording.ScriptDirectory+"/", directory)
	if position, startsWithName := strings.CutPrefix(message, name+":"); startsWithName {
		message = path + ":" + position
	}
	return NameFile(path, errors.New(message))
}
