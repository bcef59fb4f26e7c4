package stripefs

import (
	"fmt"
	"slices"
	"syscall"
)

// An earlier copy of a server's directory has the right membership, and lacks synced data. So the metadata servers
// record how far each server has progressed, and no client activates one whose own record is behind that.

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
	for previousKnown := []map[int]progress(nil); ; {
		replies, err := c.sendEnvelopes(addressEnvelopes(ServerCount, requestEnvelope{Command: getStatusCommand}))
		if err != nil {
			return nil, err
		}
		statuses := make([]bootStatus, ServerCount)
		for server, reply := range replies {
			statuses[server] = *reply.BootStatus
		}
		if server := findEarlierCopy(statuses, previousKnown); server >= 0 {
			const format = `%s runs on an earlier copy of its directory; start it on its own directory, or accept the loss with "stripefs recover"`
			return nil, &describedErrno{fmt.Sprintf(format, GetServerName(server)), syscall.EUCLEAN}
		}
		// A server may have progressed since its reply, so only a later status proves that it is behind.
		if previousKnown = slices.Concat(replies[0].KnownProgress, replies[1].KnownProgress); findEarlierCopy(statuses, previousKnown) < 0 {
			return statuses, nil
		}
	}
}

// findEarlierCopy returns the first inactive server that is behind known, or -1.
func findEarlierCopy(statuses []bootStatus, known []map[int]progress) int {
	for server, status := range statuses {
		for _, values := range known {
			if !status.IsActive && values[server].isAheadOf(status.Record.getProgress()) {
				return server
			}
		}
	}
	return -1
}
