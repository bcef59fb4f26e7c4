package stripefs

import (
	"maps"
	"slices"
	"time"
)

// collectionPeriod is the time between two runs of a metadata server's collector.
const collectionPeriod = 30 * time.Second

// collectGarbage deletes the files that have lost their names, without waiting for a client to sync their directories.
func (s *metadataServer) collectGarbage() error {
	defer s.host.StartTimer(collectionPeriod, s.collectGarbage)
	// The sync covers only the removals that precede it.
	garbage := s.takeGarbage()
	if len(garbage) == 0 {
		return nil
	}
	if err := s.host.SyncConcurrently(s.disk.Syncfs); err != nil {
		return err
	}
	return newPeerClient(s.host).deleteFiles(garbage)
}

func (s *metadataServer) takeGarbage() (garbage []Entry) {
	for _, id := range slices.Sorted(maps.Keys(s.directories)) {
		state := s.directories[id]
		garbage, state.garbage = append(garbage, state.garbage...), nil
	}
	return garbage
}
