package blobstore

import (
	"slices"
	"testing"
	"time"
)

func TestMissingGaugeIsPositiveUntilTheFirstScan(t *testing.T) {
	var repair repairStatus
	values := []float64{repair.getMissingGauge()}
	repair.finishRound(time.Now(), []error{ErrUnavailable, ErrNotFound, nil})
	values = append(values, repair.getMissingGauge())
	repair.finishRound(time.Now(), []error{nil})
	if values = append(values, repair.getMissingGauge()); !slices.Equal(values, []float64{1, 2, 0}) {
		t.Errorf("the gauge had the values %v, expected [1 2 0]", values)
	}
}
