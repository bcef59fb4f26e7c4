package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/input/suite"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
)

// NewSuiteSource returns the source that stands for the generated workloads of a suite.
func NewSuiteSource(name string) Source {
	return Source{Name: "suite-" + name, Path: "--suite " + name, Suite: name}
}

// prepareSuite returns a job whose trace file only names the suite and its version.
func (p Preparer) prepareSuite(ctx context.Context, name string) (Job, error) {
	target, err := p.Targets.GetLocalTarget()
	if err != nil {
		return Job{}, err
	}
	options := p.Options
	if options.Engine == analysis.ExplicitEngine {
		return Job{}, fmt.Errorf("a suite needs the engine %q", analysis.ClassEngine)
	}
	options.Suite, options.Engine = name, analysis.ClassEngine
	options.SuiteMetadataModel = cmp.Or(p.Disks.MetadataModel, p.Disks.Model)
	options.SuiteStorageModel = cmp.Or(p.Disks.StorageModel, p.Disks.Model)
	options.Contract, err = p.Targets.SelectContract(ctx, target, options.Contract)
	prepared := Job{
		Spec:      job.Spec{Target: target.Hash, Options: options, EngineVersion: version.Engine},
		TracePath: filepath.Join(p.Directory, "suite"), Target: target,
	}
	return prepared, errors.Join(err, os.WriteFile(prepared.TracePath, fmt.Appendln(nil, "crashcut-suite", suite.Version, name), 0o644))
}
