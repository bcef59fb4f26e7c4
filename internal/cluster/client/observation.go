package client

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
)

const (
	observationInterval = 2 * time.Second
	observationFileName = "ledger-observation.json"
	observationVersion  = 1
)

// observationFile is the content of observationFileName.
type observationFile struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	api.LedgerObservation
}

// ReadObservation returns the zero observation, which proves nothing, unless directory has a valid one of the cluster.
func ReadObservation(directory, clusterID string) api.LedgerObservation {
	var stored observationFile
	data, err := os.ReadFile(filepath.Join(directory, observationFileName))
	if err != nil || json.Unmarshal(data, &stored) != nil || stored.Version != observationVersion || stored.ClusterID != clusterID {
		return api.LedgerObservation{}
	}
	return stored.LedgerObservation
}

// CompareLedger implements api.CompareLedger.
func (c *Client) CompareLedger(ctx context.Context, observation api.LedgerObservation) (api.LedgerObservation, error) {
	return callMethod(ctx, c, api.CompareLedger, observation, 0)
}

// MonitorLedger keeps the latest observation of the ledger in directory and shows it to the leader, until ctx ends.
func (c *Client) MonitorLedger(ctx context.Context, directory, clusterID string, logger *slog.Logger) {
	path := filepath.Join(directory, observationFileName)
	latest := ReadObservation(directory, clusterID)
	for ctx.Err() == nil {
		// A coordinator of an earlier release lacks the method. The node's other calls report all other failures.
		if current, err := c.CompareLedger(ctx, latest); err == nil && current.Revision > latest.Revision {
			latest = current
			data, _ := json.Marshal(observationFile{observationVersion, clusterID, latest}) // The type has an encoding.
			if err := durable.WriteFile(path, data); err != nil {
				logger.Warn("the observation of the ledger was not saved", "error", err)
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(observationInterval):
		}
	}
}
