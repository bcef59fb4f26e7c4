package stripefs

import "lakemoor.example/crashcut/sdk/disk"

// Disks gives access to the disk of each server. A task.Context is one.
type Disks interface {
	GetDisk(server int) disk.Disk
}

// NewLocalClient returns a client whose requests run synchronously on fresh server objects over
// disks. It makes no disk call, and creates a server at its first request. The servers assume no guarantees.
func NewLocalClient(disks Disks) *Client {
	client := new(Client)
	client.local.disks = disks
	return client
}

// localServers holds the servers of a local client. One without a disk has not been created yet.
type localServers struct {
	disks    Disks
	metadata [MetadataServerCount]metadataServer
	storage  [StorageServerCount]storageServer
}

func (l *localServers) runExchanges(exchanges []exchange) {
	for index := range exchanges {
		e := &exchanges[index]
		e.response.setError(l.handleRequest(e.server, &e.request, &e.response))
	}
}

func (l *localServers) handleRequest(server int, in *request, out *response) error {
	if server < MetadataServerCount {
		s := &l.metadata[server]
		if s.disk == nil {
			s.index, s.disk = server, l.disks.GetDisk(server)
		}
		return s.handleRequest(in, out)
	}
	s := &l.storage[server-MetadataServerCount]
	if s.disk == nil {
		s.disk = l.disks.GetDisk(server)
	}
	return s.handleRequest(in, out)
}
