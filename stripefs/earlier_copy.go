package stripefs

import (
	"fmt"
	"slices"
	"syscall"
)

// An earlier copy of a server's directory has the right membership, and lacks synced data. So the metadata servers
// record how far each server has progressed, and no client activates one whose own record is behind that.
//
// Those tables are lost with both metadata servers, and return to the past with their copies. So each server also has a generation,
// which all servers record on their disks. A metadata server advances its own when it loads saved tables, and metadata0 when it
// starts with empty ones. Either makes each copy of the stopped server obsolete. The counts of sync_count.go do that for a running one.

const acceptCommand = `"stripefs recover --accept-earlier-copy"`

// generationVector is indexed by the server.
type generationVector [ServerCount]uint64

func (v generationVector) mergeWith(other generationVector) generationVector {
	for server := range v {
		v[server] = max(v[server], other[server])
	}
	return v
}

func mergeGenerations(statuses []bootStatus) (merged generationVector) {
	for _, status := range statuses {
		merged = merged.mergeWith(status.Record.Generations)
	}
	return merged
}

// mergeCounters returns a record with the highest Generations and SyncCounts of statuses.
func mergeCounters(statuses []bootStatus) bootRecord {
	merged := bootRecord{Generations: mergeGenerations(statuses)}
	for _, status := range statuses {
		merged.SyncCounts = merged.SyncCounts.mergeWith(status.Record.SyncCounts)
	}
	return merged
}

func (s *restartableServer) advanceGeneration() error {
	record := s.record
	record.Generations[s.index]++
	return s.storeRecord(record)
}

// learnGenerations records the generations of the other servers. An inactive server stores them in its activation.
func (s *restartableServer) learnGenerations(generations generationVector) error {
	record := s.record
	generations[s.index] = 0
	if record.Generations = record.Generations.mergeWith(generations); !s.isActive || record == s.record {
		s.record = record
		return nil
	}
	err := s.storeRecordOrDiscardBoot(record)
	if isOutOfSpace(err) && s.isActive && !s.hasReserve() {
		// Only a client can free space, and none runs before the generations are known. The next record stores them.
		s.record, err = record, nil
	}
	return err
}

// progress is a lower bound of the ActiveBoot and Durable of a server's bootRecord.
type progress struct {
	_          struct{} `cbor:",toarray"`
	ActiveBoot uint64
	Durable    stamp
}

func (p progress) isAheadOf(other progress) bool {
	return p.ActiveBoot > other.ActiveBoot || p.Durable.isAfter(other.Durable)
}

func (r bootRecord) getProgress() progress {
	return progress{ActiveBoot: r.ActiveBoot, Durable: r.Durable}
}

func (s *restartableServer) recordProgress(server int, observed progress) {
	known := s.progress.groups[noGroup][server]
	if !observed.isAheadOf(known) {
		return
	}
	if known.ActiveBoot = max(known.ActiveBoot, observed.ActiveBoot); observed.Durable.isAfter(known.Durable) {
		known.Durable = observed.Durable
	}
	s.progress.setValue(noGroup, server, known)
}

// listKnownProgress returns the rows of the progress tables of both metadata servers, if this one has them.
func (s *restartableServer) listKnownProgress() (known []map[int]progress) {
	var snapshots []*rowStore
	if s.saved != nil {
		snapshots = []*rowStore{newRowStore(s.saved.Own), newRowStore(s.saved.Backup)}
	} else if s.backup != nil {
		snapshots = []*rowStore{&s.log.rowStore, s.backup}
	}
	for _, snapshot := range snapshots {
		values := map[int]progress{}
		for server := range ServerCount {
			if value, exists := s.progress.readValue(snapshot, noGroup, server); exists {
				values[server] = value
			}
		}
		known = append(known, values)
	}
	return known
}

// getStatuses returns the statuses of all servers, or an error if one of them runs on an earlier copy of its directory.
func (c *connection) getStatuses() ([]bootStatus, error) {
	var previousKnown []map[int]progress
	var previousCounters bootRecord
	for {
		replies, err := c.sendEnvelopes(addressEnvelopes(ServerCount, requestEnvelope{Command: getStatusCommand}))
		if err != nil {
			return nil, err
		}
		statuses := make([]bootStatus, ServerCount)
		for server, reply := range replies {
			statuses[server] = *reply.BootStatus
		}
		if server := findEarlierCopy(statuses, previousKnown, previousCounters); server >= 0 {
			const format = `%s runs on an earlier copy of its directory; start it on its own directory, or accept the loss with ` + acceptCommand
			return nil, &describedErrno{fmt.Sprintf(format, GetServerName(server)), syscall.EUCLEAN}
		}
		// A server may have progressed since its reply, so only a later status proves that it is behind.
		previousKnown, previousCounters = slices.Concat(replies[0].KnownProgress, replies[1].KnownProgress), mergeCounters(statuses)
		if findEarlierCopy(statuses, previousKnown, previousCounters) < 0 {
			return statuses, nil
		}
	}
}

// isBehind compares the record of server with the result of mergeCounters.
func (r bootRecord) isBehind(server int, counters bootRecord) bool {
	return r.Generations[server] < counters.Generations[server] || r.SyncCounts[server] < counters.SyncCounts[server]
}

// findEarlierCopy returns the first inactive server that is behind known or the result of mergeCounters, or -1.
func findEarlierCopy(statuses []bootStatus, known []map[int]progress, counters bootRecord) int {
	for server, status := range statuses {
		if !status.IsActive && status.Record.isBehind(server, counters) {
			return server
		}
		for _, values := range known {
			if !status.IsActive && values[server].isAheadOf(status.Record.getProgress()) {
				return server
			}
		}
	}
	return -1
}
