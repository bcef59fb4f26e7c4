package tally

import (
	"context"
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/test/testutil"
)

func TestUnitDoesNotStartAfterTheTimeout(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := executeUnit(ctx, job.Spec{}, job.Unit{}, nil, payload{Count: &countTask{}}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}

// The memory limit of check ends the context of a unit that has started.
func TestCountEndsWithItsContext(t *testing.T) {
	t.Parallel()
	graph, _ := readLargeVector(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	result, err := StartCounting(ctx, graph, Classes{}, job.Spec{}, newEnvironment(t))
	var violation error
	if !errors.Is(err, context.Canceled) {
		if requireNoError(t, err); result.Summary.States.Total.IsZero() {
			t.Fatalf("the result is %+v, expected a total or an error", result)
		}
		violation = errors.New("the count has finished, expected the error of its context")
	}
	testutil.ExpectKnownBug(t, "the memory limit of check cannot interrupt a count", violation)
}
