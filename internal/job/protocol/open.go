package protocol

import (
	"context"
	"fmt"

	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
)

// version2Engine is the engine version of every target of version2.
const version2Engine = "2"

// OpenTrace is AcquireTrace outside a work unit. graph is that of the trace.
func OpenTrace(
	ctx context.Context, launcher Launcher, targetPath, tracePath string, spec job.Spec, graph *persistence.Graph,
) (*Client, error) {
	client, err := StartTarget(ctx, launcher, targetPath)
	if err != nil {
		return nil, err
	}
	return client.openOrClose(tracePath, spec, graph)
}

// openOrClose opens the trace of spec and returns c, or else closes c.
func (c *Client) openOrClose(tracePath string, spec job.Spec, graph *persistence.Graph) (_ *Client, err error) {
	request := OpenRequest{TracePath: tracePath, Contract: spec.Options.Contract, IsSameTrace: c.process.HasSection}
	request.IsOtherBuild = !spec.Target.IsZero() && graph.Trace.Target != spec.Target.String()
	if err = c.openTrace(request, graph); err == nil {
		err = c.Declarations.RequireEngine(spec)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Client) openTrace(request OpenRequest, graph *persistence.Graph) (err error) {
	if c.Version == version2 {
		if request.IsOtherBuild {
			return &TargetError{Message: "the target declares no disk format, so it evaluates only the traces that it has recorded"}
		}
		c.Declarations.EngineVersion = version2Engine
		_, err = callMethod[bool](c, "Open", request)
		return err
	}
	if c.Declarations, err = callMethod[Declarations](c, "Open", request); err == nil && c.Declarations.GraphDigest != graph.ComputeDigest() {
		return &TargetError{Message: fmt.Sprintf("the target (engine version %.20s) and crashcut (engine version %s) build different graphs "+
			"from the trace; build both from one release", c.Declarations.EngineVersion, version.Engine)}
	}
	return err
}

// DescribeTarget returns the declarations that do not depend on a trace.
func (c *Client) DescribeTarget() (Declarations, error) {
	if c.Version == version2 {
		return Declarations{EngineVersion: version2Engine}, nil
	}
	return callMethod[Declarations](c, "Describe", true)
}

// RequireEngine returns a *TargetError if spec does not admit the target's engine.
func (d Declarations) RequireEngine(spec job.Spec) error {
	if err := version.RequireEngine(d.EngineVersion); err != nil && !version.IsOlderEngine(spec.EngineVersion) {
		return &TargetError{Message: err.Error()}
	}
	return nil
}

// SummarizeDeclarations returns the part of a job's report that comes from OpenTrace.
func (c *Client) SummarizeDeclarations() report.Summary {
	return report.Summary{Configuration: report.Configuration{EngineVersion: c.Declarations.EngineVersion}}
}
