package input

import (
	"context"
	"errors"
	"testing"
)

func TestCanceledComputationIsRepeatedForTheNextCaller(t *testing.T) {
	var values onceMap[int]
	cause := errors.New("memory limit")
	canceled, cancel := context.WithCancelCause(t.Context())
	cancel(cause)
	if _, err := values.getValueWithContext(canceled, "key", func() (int, error) { return 0, errors.New("killed") }); !errors.Is(err, cause) {
		t.Errorf("the error is %v, expected %v", err, cause)
	}
	for _, computed := range []int{1, 2} {
		if value, err := values.getValueWithContext(t.Context(), "key", func() (int, error) { return computed, nil }); value != 1 || err != nil {
			t.Errorf("the result is %d with the error %v, expected 1", value, err)
		}
	}
}
