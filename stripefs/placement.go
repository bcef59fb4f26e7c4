package stripefs

import (
	"path"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/instrument"
)

// GetPlacement tells the recorder how directories and files are spread over the servers.
func GetPlacement() instrument.Placement {
	return instrument.Placement{
		ServerCount: MetadataServerCount, GetServer: func(id uint64) int { return ID(id).GetServer() },
		HasLocalChanges: true, DiscardsUnsyncedData: true,
		StorageCount: StorageServerCount, GetFirstStorage: func(id uint64) int { return ID(id).getFirstStorage() },
	}
}

// MkdirOnServer is Mkdir for a directory whose entries the given metadata server holds.
func (c *Client) MkdirOnServer(name string, server int) (Change, error) {
	c.placement = RootID + ID(server)
	defer func() { c.placement = 0 }()
	return c.Mkdir(name)
}

// CreateOnServer is Create for a file whose first stripe is on the given storage server, counted from 0.
func (c *Client) CreateOnServer(name string, layout Layout, server int) (Change, error) {
	c.placement = RootID + ID(server)*idsPerSequenceNumber
	defer func() { c.placement = 0 }()
	return c.Create(name, layout)
}

// applyPlacement returns a new ID with the server of placement, unless that is 0.
func (id ID) applyPlacement(placement ID) ID {
	if placement == 0 {
		return id
	}
	return id - ID(id.GetServer()) + ID(placement.GetServer())
}

// makePlacedDirectory makes a directory on the server that the recorded execution selects, if it selects one.
func (s *Session) makePlacedDirectory(name string) (Change, error) {
	if server, isPlaced := instrument.GetPlacement(s.rank, path.Clean(name)); isPlaced {
		return s.client.MkdirOnServer(name, server)
	}
	return s.client.Mkdir(name)
}

// createPlacedFile is Create for a file that starts on the storage server that the recorded execution selects, if it selects one.
func (s *Session) createPlacedFile(name string, layout Layout) (Change, error) {
	if server, isPlaced := instrument.GetFilePlacement(s.rank, path.Clean(name)); isPlaced {
		return s.client.CreateOnServer(name, layout, server)
	}
	return s.client.Create(name, layout)
}

// allocatePlacedID returns the ID for a new object like template, whose ID is the client's placement.
func (s *metadataServer) allocatePlacedID(template Entry) (ID, error) {
	id, err := s.allocateID(template.Kind)
	if template.ID == 0 || template.Kind == disk.Directory {
		return id.applyPlacement(template.ID), err
	}
	for count := 1; err == nil && count < StorageServerCount && id.getFirstStorage() != template.ID.getFirstStorage(); count++ {
		id, err = s.allocateID(template.Kind)
	}
	return id, err
}
