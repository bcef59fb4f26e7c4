package blobstore

import (
	"errors"
	"os"
	"path/filepath"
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

func TestNodeThatCannotWriteIsNotVerified(t *testing.T) {
	cluster := startCluster(t, 1)
	node := cluster.nodes[0]
	cluster.runMaintenance()
	// A file in place of the directory makes writes fail for root too.
	path := filepath.Join(node.config.Directory, temporaryDirectoryName)
	if err := errors.Join(os.Remove(path), os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	node.getStatus(time.Hour)
	if cluster.runMaintenance(); node.getStatus(time.Hour).IsVerified {
		t.Error("the node is verified although it cannot write")
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if cluster.runMaintenance(); !node.getStatus(time.Hour).IsVerified {
		t.Error("the node is not verified although it can write again")
	}
}
