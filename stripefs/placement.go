package stripefs

import (
	"path"

	"lakemoor.example/crashcut/sdk/record"
)

// GetPlacement tells the recorder how directories are spread over the metadata servers.
func GetPlacement() record.Placement {
	return record.Placement{ServerCount: MetadataServerCount, GetServer: func(id uint64) int { return ID(id).GetServer() }}
}

// MkdirOnServer is Mkdir for a directory whose entries the given metadata server holds.
func (c *Client) MkdirOnServer(name string, server int) (Change, error) {
	c.placement = RootID + ID(server)
	defer func() { c.placement = 0 }()
	return c.Mkdir(name)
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
	if server, isPlaced := record.GetPlacement(s.rank, path.Clean(name)); isPlaced {
		return s.client.MkdirOnServer(name, server)
	}
	return s.client.Mkdir(name)
}
