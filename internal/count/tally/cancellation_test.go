package tally

import (
	"context"
	"errors"
	"runtime"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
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
	if _, err := StartCounting(ctx, graph, Classes{}, job.Spec{}, newEnvironment(t)); !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected %v", err, context.Canceled)
	}
}

func TestEachMethodEndsWithItsContext(t *testing.T) {
	t.Parallel()
	graph, _ := readLargeVector(t)
	space, cause := statespace.NewSpace(graph, nil, nil), errors.New("memory limit")
	for _, method := range attemptMethods {
		ctx, cancel := context.WithCancelCause(t.Context())
		err := statespace.RunInterruptibly(ctx, func(interrupt *statespace.Interrupt) error {
			for cancel(cause); ; runtime.Gosched() { // The interrupt follows the context on another goroutine.
				space.CountByMethod(statespace.Selection{}, method, &statespace.WorkBudget{Limit: workPerBudgetUnit, Interrupt: interrupt})
			}
		})
		if !errors.Is(err, cause) {
			t.Errorf("the error of method %d is %v, expected %v", method, err, cause)
		}
	}
}
