package analysis

import (
	"context"
	"errors"
	"sync"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
)

// declaredEngines maps the hash of a target to the engine version that it has declared.
var declaredEngines sync.Map

// resolveEngineVersion returns spec.EngineVersion, or that of the target if the submitter gave none.
func resolveEngineVersion(ctx context.Context, spec job.Spec, environment job.Environment) (string, error) {
	if spec.EngineVersion != "" {
		return spec.EngineVersion, nil
	}
	if spec.Target.IsZero() {
		return version.Engine, nil
	}
	if engine, isKnown := declaredEngines.Load(spec.Target); isKnown {
		return engine.(string), nil
	}
	var declared protocol.Declarations
	client, err := protocol.AcquireTarget(ctx, environment, spec)
	if err == nil {
		defer client.Close()
		declared, err = client.DescribeTarget()
	}
	if _, isFinal := errors.AsType[*protocol.TargetError](err); isFinal {
		return "", nil // The unit reports it.
	}
	if err == nil {
		declaredEngines.Store(spec.Target, declared.EngineVersion)
	}
	return declared.EngineVersion, err
}
