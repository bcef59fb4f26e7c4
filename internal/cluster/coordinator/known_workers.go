package coordinator

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"lakemoor.example/crashcut/internal/base/codec"
	"lakemoor.example/crashcut/internal/base/durable"
	"lakemoor.example/crashcut/internal/cluster/api"
)

// knownWorkersFileName has api.PeerList.KnownWorkers, so that the list outlasts a restart of all coordinators. No result depends on it.
const knownWorkersFileName = "workers-v1"

type knownWorkersFile struct {
	SavedAt time.Time    `json:"saved_at"`
	Workers []api.Worker `json:"workers"`
}

func isLossRecord(worker api.Worker) bool {
	return worker.State == api.WorkerLost || worker.State == api.WorkerReturned
}

// saveKnownWorkers writes workers if one has come or gone since the previous write. It runs on one goroutine.
func (s *Server) saveKnownWorkers(workers []api.Worker) {
	if slices.EqualFunc(workers, s.savedWorkers, func(a, b api.Worker) bool { return a.Name == b.Name && isLossRecord(a) == isLossRecord(b) }) {
		return
	}
	data, err := codec.Marshal(knownWorkersFile{time.Now(), workers})
	if err == nil && durable.WriteFile(filepath.Join(s.config.DataDirectory, knownWorkersFileName), data) == nil {
		s.savedWorkers = workers
	}
}

// loadKnownWorkers returns nil if the file is missing or corrupt.
func (c *Config) loadKnownWorkers() []api.Worker {
	var file knownWorkersFile
	if data, err := os.ReadFile(filepath.Join(c.DataDirectory, knownWorkersFileName)); err != nil || codec.Unmarshal(data, &file) != nil {
		return nil
	}
	for index, worker := range file.Workers {
		if isLossRecord(worker) {
			file.Workers[index].HeartbeatAge += max(time.Since(file.SavedAt), 0)
		}
	}
	return file.Workers
}
