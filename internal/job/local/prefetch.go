package local

import (
	"context"
	"sync"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/internal/job/execution"
)

// prefetchTable runs the scenarios that the jobs of a build share on an idle core, while the first job records its script.
// They take as long as the rest of a small job.
type prefetchTable struct {
	job.Table
	// runner has the inner Table.
	runner execution.Runner
	// limiter stops the scenarios without a repetition, because units with a shared admission wait for them.
	limiter *memoryLimiter
	once    sync.Once
	// fillLock is held for writing while the scenarios run.
	fillLock sync.RWMutex
}

// startPrefetch does nothing after its first call for a script. An error is left for the job to repeat.
func (t *prefetchTable) startPrefetch(ctx context.Context, spec job.Spec) {
	if !spec.IsScript || !spec.IsHermetic() || spec.Options.DisableSharedTable {
		return
	}
	t.once.Do(func() {
		t.fillLock.Lock()
		go func() {
			defer t.fillLock.Unlock()
			t.runner.Executor = analysis.PassSharedScenarios
			_ = t.limiter.runOnce(ctx, func(ctx context.Context) error {
				_, err := t.runner.Execute(ctx, spec, job.Unit{})
				return err
			})
		}()
	})
}

func (t *prefetchTable) waitForPrefetch() {
	t.fillLock.RLock()
	defer t.fillLock.RUnlock()
}

// Exchange implements job.Table.
func (t *prefetchTable) Exchange(ctx context.Context, request job.TableRequest) [][]byte {
	if request.IsPerBuild {
		t.waitForPrefetch()
	}
	return t.Table.Exchange(ctx, request)
}
