package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/version"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/model/trace"
)

const (
	// fallbackContract is the default of a target that declares no contracts.
	fallbackContract = "commit"
	describeTimeout  = time.Minute
)

var errCanceledComputation = errors.New("the context of the computation has ended")

// Finder selects the builds of one command. It is safe for concurrent use.
type Finder struct {
	// Path is the value of --target.
	Path string
	// FetchTarget downloads a build from the cluster, and returns its path.
	FetchTarget func(ctx context.Context, hash digest.Hash) (string, error)
	// Launcher confines the builds that the user has not named or installed.
	Launcher sandbox.Launcher
	// Messages receives one line for each selected build.
	Messages io.Writer

	localTargets, fetchedTargets onceMap[Target]
	declarations                 onceMap[protocol.Declarations]
	printedHashes                sync.Map
}

// onceMap computes the result for each key once.
type onceMap[V any] struct{ functions sync.Map }

func (m *onceMap[V]) getValue(key any, compute func() (V, error)) (V, error) {
	function, _ := m.functions.LoadOrStore(key, sync.OnceValues(compute))
	return function.(func() (V, error))()
}

// getValueWithContext is getValue for a compute that ends with ctx. Such a failure is no result for a caller with another context.
func (m *onceMap[V]) getValueWithContext(ctx context.Context, key any, compute func() (V, error)) (V, error) {
	for {
		value, err := m.getValue(key, func() (V, error) {
			value, err := compute()
			if err != nil && ctx.Err() != nil {
				m.functions.Delete(key)
				return value, errCanceledComputation
			}
			return value, err
		})
		if !errors.Is(err, errCanceledComputation) {
			return value, err
		} else if ctx.Err() != nil {
			return value, context.Cause(ctx)
		}
	}
}

// GetLocalTarget returns the build at f.Path, or else the default one.
func (f *Finder) GetLocalTarget() (Target, error) { return f.printChoice(f.findLocalTarget()) }

func (f *Finder) findLocalTarget() (Target, error) {
	return f.localTargets.getValue(f.Path, func() (Target, error) { return FindTarget(f.Path) })
}

func (f *Finder) printChoice(target Target, err error) (Target, error) {
	if _, isPrinted := f.printedHashes.LoadOrStore(target.Hash, true); err == nil && !isPrinted {
		fmt.Fprintf(f.Messages, "target: %s\n", target)
	}
	return target, err
}

// GetExactTarget returns the build with the given hash: the local one, or else a download.
func (f *Finder) GetExactTarget(ctx context.Context, hash digest.Hash) (Target, error) {
	local, localErr := f.findLocalTarget()
	if local.Hash == hash || localErr != nil && f.Path != "" {
		return f.printChoice(local, localErr)
	}
	fetched, err := f.fetchedTargets.getValueWithContext(ctx, hash, func() (Target, error) {
		path, err := f.FetchTarget(ctx, hash)
		return Target{Path: path, Hash: hash, IsConfined: true, Launcher: f.Launcher, Origin: "from the cluster"}, err
	})
	if err != nil {
		localErr = cmp.Or(localErr, fmt.Errorf("%s is the build %.*s", local.Path, shortHashLength, local.Hash))
		err = fmt.Errorf("wrong target: the build %.*s is needed, but %w, and it was not fetched: %w. "+
			"--target FILE applies any build of the same disk format", shortHashLength, hash, localErr, err)
	}
	return f.printChoice(fetched, err)
}

// SelectTraceTarget returns the build that evaluates a trace with the given header. It is zero for a trace that needs none.
func (f *Finder) SelectTraceTarget(ctx context.Context, header trace.Header) (Target, error) {
	if header.IsHistory && (header.Target == "" || f.Path != "") {
		return f.GetLocalTarget()
	}
	if header.Target == "" {
		return Target{}, nil
	}
	hash, err := digest.ParseHash(header.Target)
	if err != nil {
		return Target{}, err
	}
	return f.SelectTarget(ctx, hash, header)
}

// SelectTarget returns the build that evaluates a stored trace: that of --target, or else the one with the given hash.
func (f *Finder) SelectTarget(ctx context.Context, hash digest.Hash, header trace.Header) (Target, error) {
	if f.Path == "" {
		if header.ProgramPath == "" {
			return f.GetExactTarget(ctx, hash)
		}
		return f.findProgram(ctx, hash, header.ProgramPath)
	}
	target, err := f.GetLocalTarget()
	if err != nil || target.Hash.String() == header.Target {
		return target, err
	}
	// The target itself tests a trace that names no format.
	declared, err := f.DescribeTarget(ctx, target)
	if err == nil && (declared.DiskFormat == "" || header.DiskFormat != "" && header.DiskFormat != declared.DiskFormat) {
		err = fmt.Errorf("its disk format is %.40q, expected %.40q", declared.DiskFormat, header.DiskFormat)
	}
	if err != nil {
		return Target{}, fmt.Errorf("wrong target: the trace was recorded with the build %.*s, and %s cannot replace it: %w",
			shortHashLength, header.Target, target.Path, err)
	}
	return target, nil
}

// findProgram is GetExactTarget for a program that may still be at path. A trace names path, so the program is confined.
func (f *Finder) findProgram(ctx context.Context, hash digest.Hash, path string) (Target, error) {
	program, _ := f.localTargets.getValue(path, func() (Target, error) { return FindTarget(path) })
	if program.Hash == hash {
		program.IsConfined, program.Launcher, program.Origin = true, f.Launcher, strconv.Quote(path)
		return f.printChoice(program, nil)
	}
	program, err := f.GetExactTarget(ctx, hash)
	if err != nil {
		err = fmt.Errorf("the trace's check is in the program %q, which is missing or has changed; name it with --target FILE", path)
	}
	return program, err
}

// DescribeTarget runs target once to get its declarations.
func (f *Finder) DescribeTarget(ctx context.Context, target Target) (protocol.Declarations, error) {
	return f.declarations.getValueWithContext(ctx, target.Hash, func() (protocol.Declarations, error) {
		ctx, cancel := context.WithTimeout(ctx, describeTimeout)
		defer cancel()
		client, err := protocol.StartTarget(ctx, target, target.Path)
		if err != nil {
			return protocol.Declarations{}, err
		}
		defer client.Close()
		return client.DescribeTarget()
	})
}

// SelectContract validates the value of --contract, and replaces the empty one with the default of target.
// It refuses a target with an older engine.
func (f *Finder) SelectContract(ctx context.Context, target Target, name string) (string, error) {
	if target.Path == "" {
		return cmp.Or(name, fallbackContract), nil
	}
	switch declared, err := f.DescribeTarget(ctx, target); {
	case err != nil:
		return name, nil //nolint:nilerr // The target may run only on the workers, where it validates the name itself.
	case version.IsOlderEngine(declared.EngineVersion):
		return "", version.RequireEngine(declared.EngineVersion)
	case len(declared.Contracts) == 0:
		return cmp.Or(name, fallbackContract), nil
	case name != "" && !slices.Contains(declared.Contracts, name):
		return "", fmt.Errorf("--contract is %.40q; expected one of %s", name, strings.Join(declared.Contracts, ", "))
	default:
		return cmp.Or(name, declared.Contracts[0]), nil
	}
}
