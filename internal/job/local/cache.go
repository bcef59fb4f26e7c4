package local

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/checker/observer"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/execution"
	"lakemoor.example/crashcut/internal/job/sandbox"
	"lakemoor.example/crashcut/internal/result/report"
)

// Cache keeps the results of units in a directory, so that a later run of the same jobs executes
// only the units that are left. A damaged entry is a miss.
type Cache struct {
	// Blobs must be the blobs of the executions that the cache wraps.
	Blobs *execution.LocalBlobs
	// Sandbox must be that of those executions.
	Sandbox *sandbox.Limits

	directory string
	// build is the hash of this program. It is part of each key, and so versions the entries.
	build digest.Hash
	// pathLogs has the function that returns the *pathLog of each job.Spec with a checker.
	pathLogs sync.Map
}

// OpenCache creates directory if it is missing.
func OpenCache(directory string) (*Cache, error) {
	build, err := job.GetBuildHash()
	if err := errors.Join(err, os.MkdirAll(directory, 0o755)); err != nil {
		return nil, err
	}
	return &Cache{Blobs: execution.NewLocalBlobs(directory), directory: directory, build: build}, nil
}

// getPathLog returns the log of spec under this process's variables and sandbox.
func (c *Cache) getPathLog(spec job.Spec) (*pathLog, error) {
	open, _ := c.pathLogs.LoadOrStore(spec, sync.OnceValues(func() (*pathLog, error) {
		launcher := sandbox.Launcher{Limits: c.Sandbox}
		variables := launcher.NewCommand(context.Background(), sandbox.OwnProgramPath).Env
		key, err := json.Marshal([]any{c.build, spec, c.Sandbox, variables, launcher.ListCheckerVariables()})
		if err != nil {
			return nil, err
		}
		return openPathLog(filepath.Join(c.directory, digest.HashBytes(key).String()+".paths"))
	}))
	return open.(func() (*pathLog, error))()
}

// Wrap returns a function that calls execute only for a unit whose result is not stored. It stores nothing for a program whose
// use of the machine's files is not observed.
func (c *Cache) Wrap(execute ExecuteFunc) ExecuteFunc {
	return func(ctx context.Context, spec job.Spec, unit job.Unit) (job.Result, error) {
		var epoch string
		switch {
		case spec.IsHermetic():
		case spec.IsProgram || !observer.IsSupported:
			return execute(ctx, spec, unit)
		default:
			log, err := c.getPathLog(spec)
			if err != nil {
				return job.Result{}, err
			}
			epoch = log.epoch
			ctx = job.WithPathRecorder(ctx, log.addPaths)
		}
		key, err := json.Marshal([]any{c.build, spec, unit, epoch})
		if err != nil {
			return job.Result{}, err
		}
		path := filepath.Join(c.directory, digest.HashBytes(key).String()+".result")
		if result, isStored := c.loadResult(ctx, path); isStored {
			return result, nil
		}
		result, err := execute(ctx, spec, unit)
		if err != nil || result.Error != "" {
			return result, err
		}
		return result, storeResult(path, result)
	}
}

// storeResult writes the hash of the result's JSON, and then the JSON.
func storeResult(path string, result job.Result) error {
	result.Summary.Statistics = report.Statistics{ReusedUnitCount: 1}
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	checksum := digest.HashBytes(encoded)
	return durable.WriteFile(path, append(checksum[:], encoded...))
}

// loadResult returns a result only if the blobs that it names are intact too.
func (c *Cache) loadResult(ctx context.Context, path string) (result job.Result, isStored bool) {
	const checksumSize = len(digest.Hash{})
	data, err := os.ReadFile(path)
	if err != nil || len(data) < checksumSize || digest.Hash(data[:checksumSize]) != digest.HashBytes(data[checksumSize:]) ||
		json.Unmarshal(data[checksumSize:], &result) != nil {
		return job.Result{}, false
	}
	for _, hash := range result.ListBlobs() {
		if _, release, err := c.Blobs.Acquire(ctx, hash); err == nil {
			release()
		} else if actual, err := c.Blobs.AddFile(filepath.Join(c.directory, hash.String())); err != nil || actual != hash {
			return job.Result{}, false
		}
	}
	return result, true
}
