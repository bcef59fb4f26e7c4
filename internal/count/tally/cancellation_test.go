package tally

import (
	"context"
	"errors"
	"testing"

	"lakemoor.example/crashcut/internal/job"
)

func TestUnitDoesNotStartAfterTheTimeout(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := executeUnit(ctx, job.Spec{}, job.Unit{}, nil, payload{Count: &countTask{}}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}
